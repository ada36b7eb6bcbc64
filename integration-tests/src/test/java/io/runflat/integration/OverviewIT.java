package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.runflat.local.SystemCommands;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Broker 3 of the cluster is killed, only broker 2 has ACLs on, and a producer runs throughout. */
@Timeout(240)
class OverviewIT {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static final String CLIENT_ID = MARKUP + "\033[2J";
    private static final String GROUP_ID = "</td><script>alert(2)</script>";
    private static final String BROWSER = "chromium";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;
    private static MonitoringClient broker;
    private static MonitoringClient brokerWithAcls;
    private static KafkaProducer<String, String> producer;
    private static ScheduledExecutorService producerThread;

    @BeforeAll
    static void startCluster() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1)
                .setProperty("super.users", "User:ANONYMOUS")
                .setProperty(
                        node -> node.id() == 2,
                        "authorizer.class.name",
                        "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
        Map<Integer, MonitoringClient> listeners = MonitoringClient.configureListeners(options, List.of(1, 2));
        broker = listeners.get(1);
        brokerWithAcls = listeners.get(2);
        cluster = LocalCluster.startCluster(options);
        clients = new JavaClients(cluster.getBootstrapServers());
        clients.createTopic(new NewTopic("busy", Map.of(0, List.of(1, 2, 3), 1, List.of(2, 1, 3))));
        clients.createTopic(new NewTopic("quiet", Map.of(0, List.of(1, 2, 3))));
        clients.produceValues("quiet", JavaClients.createValues(100), Map.of("client.id", "scanner"));
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(GROUP_ID, Map.of(new TopicPartition("quiet", 0), new OffsetAndMetadata(23)))
                    .all()
                    .get();
        }
        cluster.killNode(3);
        producer = clients.createProducer(Map.of("client.id", CLIENT_ID));
        producerThread = Executors.newSingleThreadScheduledExecutor();
        var _ = producerThread.scheduleAtFixedRate(
                () -> List.of(0, 1).forEach(index -> {
                    var _ = producer.send(new ProducerRecord<>("busy", index, null, "x".repeat(1_000)));
                }),
                0,
                10,
                TimeUnit.MILLISECONDS);
        for (MonitoringClient leader : listeners.values()) {
            waitUntil(
                    "the producer has started", () -> leader.sumSamples("runflat_topic_bytes_total", "busy") > 10_000);
        }
    }

    @AfterAll
    static void stopCluster() {
        producerThread.close();
        producer.close();
        cluster.close();
    }

    @Test
    void topNamesTheBusiestTopicAndClientAndTheMissingBroker() throws Exception {
        OperatorCommands commands = new OperatorCommands(directory, cluster);
        JsonObject report = commands.runCommand(0, "cluster", "top", "--interval=1s");

        assertThat(report.get("missingBrokers").toString()).isEqualTo("[3]");
        assertThat(report.getAsJsonArray("brokers")).hasSize(2);
        JsonObject traffic = report.getAsJsonObject("traffic");
        assertThat(getBusiestName(traffic, "topics")).isEqualTo("busy");
        assertThat(getBusiestName(traffic, "clients")).isEqualTo(CLIENT_ID);
        assertThat(getBusiestName(traffic, "users")).isEqualTo("ANONYMOUS");
        assertThat(ExternalCommand.runCommand(
                        directory,
                        ExternalCommand.LAUNCHER,
                        List.of("cluster", "top", "--interval=1s", "--command-config", commands.configFile())))
                .contains("Excludes brokers [3]", MARKUP + "<U+001B>[2J")
                .doesNotContain("\033");
        commands.runCommand(1, "cluster", "top", "--interval=100ms", "--broker=3");
    }

    @Test
    void countersMatchTheBytesOfAProducerAndAConsumer() {
        clients.readTopic("quiet");

        double producedBytes =
                broker.sumSamples("runflat_client_bytes_total", "client_id=\"scanner\",direction=\"produce\"");
        assertThat(producedBytes).isGreaterThan(1_000);
        for (String direction : List.of("produce", "fetch")) {
            assertThat(broker.sumSamples(
                            "runflat_topic_bytes_total", "direction=\"" + direction + "\",topic=\"quiet\""))
                    .as(direction)
                    .isEqualTo(producedBytes);
        }
        assertThat(broker.sumSamples("runflat_user_bytes_total", "direction=\"fetch\",user=\"ANONYMOUS\""))
                .isEqualTo(producedBytes);
    }

    @Test
    void listenerOfABrokerWithAclsHidesClientIdsAndUsers() {
        assertThat(brokerWithAcls.sendRequest("GET", "/metrics").body())
                .contains("runflat_topic_bytes_total{direction=\"produce\",topic=\"busy\"}")
                .doesNotContain("onerror", "ANONYMOUS");
        assertThat(broker.sendRequest("GET", "/metrics").body()).contains("onerror", "ANONYMOUS");
        assertThat(brokerWithAcls.sendRequest("GET", "/overview.json").body())
                .contains("\"name\":\"busy\"", "\"clients\":null", "\"users\":null")
                .doesNotContain("onerror", "ANONYMOUS");
    }

    @Test
    void overviewHasTheDisksOfEveryRunningBrokerAndTheLag() {
        JsonObject overview = waitForCompleteOverview();

        assertThat(overview.get("health").getAsString()).isEqualTo("DEGRADED");
        assertThat(overview.getAsJsonArray("brokers"))
                .map(element -> element.toString().contains("usableBytes"))
                .containsExactly(true, true, false);
        assertThat(overview.getAsJsonObject("lags").get("largest").toString()).contains("\"recordCount\":77");
        assertThat(broker.sendRequest("GET", "/").headers().firstValue("content-security-policy"))
                .get()
                .asString()
                .startsWith("default-src 'none'");
    }

    @Test
    void browserShowsNamesAsTextAndTheKilledBroker() throws Exception {
        InstalledClients.requireClient(BROWSER, SystemCommands.isInstalled(BROWSER));
        waitForCompleteOverview();

        // The sandbox does not start as root or in most containers. No host name resolves.
        try (var browser = new ExternalCommand(
                directory,
                BROWSER,
                List.of("--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--no-first-run"),
                List.of("--disable-background-networking", "--disable-component-update", "--no-proxy-server"),
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + directory.resolve("browser"),
                List.of("--enable-logging=stderr", "--virtual-time-budget=1000", "--dump-dom"),
                "http://127.0.0.1:" + broker.port() + "/")) {
            assertThat(browser.expectExitCode(0).readOutput())
                    .contains("<title>Runflat: degraded</title>", "<main>", ">Broker 3: down<", ">busy<", ">77<")
                    .contains(">&lt;img src=x onerror=alert(1)&gt;&lt;U+001B&gt;[2J<")
                    .contains(">&lt;/td&gt;&lt;script&gt;alert(2)&lt;/script&gt;<")
                    .containsPattern("<path class=\"series-0\" d=\"M[\\d.]+,[\\d.]+L")
                    .doesNotContain("NaN", "undefined");
            assertThat(browser.readErrors())
                    .as("script errors and violations of the Content-Security-Policy")
                    .doesNotContain(":CONSOLE");
        }
    }

    /** Waits until broker 3 is fenced and the group's coordinator has reported its offset. */
    private static JsonObject waitForCompleteOverview() {
        waitUntil("the overview has the fenced broker and the group", () -> {
            String json = broker.sendRequest("GET", "/overview.json").body();
            return json.contains("\"state\":\"fenced\"") && json.contains("\"groupCount\":1");
        });
        return OperatorCommands.parseJson(
                broker.sendRequest("GET", "/overview.json").body());
    }

    private static String getBusiestName(JsonObject traffic, String ranking) {
        return traffic.getAsJsonObject(ranking)
                .getAsJsonArray("busiest")
                .get(0)
                .getAsJsonObject()
                .get("name")
                .getAsString();
    }

    private static void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, condition))
                .as(description)
                .isTrue();
    }
}
