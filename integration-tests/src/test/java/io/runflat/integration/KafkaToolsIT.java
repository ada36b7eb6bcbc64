package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterLayout;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.BrokerIdNotRegisteredException;
import org.apache.kafka.tools.BrokerApiVersionsCommand;
import org.apache.kafka.tools.ClusterTool;
import org.apache.kafka.tools.ConfigCommand;
import org.apache.kafka.tools.DeleteRecordsCommand;
import org.apache.kafka.tools.GetOffsetShell;
import org.apache.kafka.tools.LeaderElectionCommand;
import org.apache.kafka.tools.LogDirsCommand;
import org.apache.kafka.tools.ProducerPerformance;
import org.apache.kafka.tools.TopicCommand;
import org.apache.kafka.tools.consumer.ConsoleConsumer;
import org.apache.kafka.tools.consumer.group.ConsumerGroupCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's unchanged tools. {@link ReassignmentIT} has kafka-reassign-partitions, and {@link SecurityIT} kafka-acls. */
@Timeout(300)
class KafkaToolsIT {
    private static final long FIRST_TIMESTAMP_MS = 1_700_000_000_000L;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(
                TestCluster.createOptions(directory, 3, 1).setProperty("auto.leader.rebalance.enable", "false"));
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster;
                Admin _ = admin) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @Test
    void topicsCreatesDescribesAddsPartitionsAndDeletes() throws IOException {
        runTool(TopicCommand.class, "--create --topic managed --partitions 6 --config retention.ms=3600000");
        assertThat(runTool(TopicCommand.class, "--describe --topic managed"))
                .contains("PartitionCount: 6", "ReplicationFactor: 3", "retention.ms=3600000");
        runTool(TopicCommand.class, "--alter --topic managed --partitions 8");
        assertThat(runTool(TopicCommand.class, "--describe --topic managed"))
                .contains("PartitionCount: 8")
                .containsPattern("Partition: 7\\s+Leader: \\d\\s+Replicas: \\d,\\d,\\d\\s+Isr: \\d,\\d,\\d");
        runTool(TopicCommand.class, "--delete --topic managed");
        assertThat(runTool(TopicCommand.class, "--list")).doesNotContain("managed");
    }

    @Test
    void configsAltersAndDescribesTopicsAndBrokers() throws Exception {
        createTopicWithTenRecords("configured");
        runTool(
                ConfigCommand.class,
                "--topic configured --alter --add-config min.insync.replicas=3,retention.bytes=123456789");
        runTool(ConfigCommand.class, "--topic configured --alter --delete-config retention.bytes");
        assertThat(runTool(ConfigCommand.class, "--topic configured --describe"))
                .contains("min.insync.replicas=3")
                .doesNotContain("retention.bytes");

        runTool(ConfigCommand.class, "--broker 2 --alter --add-config leader.replication.throttled.rate=5000000");
        assertThat(runTool(ConfigCommand.class, "--broker 2 --describe --all"))
                .contains("leader.replication.throttled.rate=5000000", "node.id=2");
    }

    @Test
    void consumerGroupsShowsLagResetsToATimestampAndDeletes() throws Exception {
        createTopicWithTenRecords("lagging");
        assertThat(runTool(ConsoleConsumer.class, "--topic lagging --group billing --from-beginning --max-messages 7")
                        .lines())
                .containsExactlyElementsOf(JavaClients.createValues(7));
        assertThat(runTool(ConsumerGroupCommand.class, "--describe --group billing"))
                .containsPattern("billing\\s+lagging\\s+0\\s+7\\s+10\\s+3\\s");

        String time = Instant.ofEpochMilli(FIRST_TIMESTAMP_MS + 3_500).toString();
        runTool(
                ConsumerGroupCommand.class,
                "--reset-offsets --group billing --topic lagging --execute --to-datetime " + time);
        assertThat(clients.consumeValues("lagging", "billing", 6))
                .isEqualTo(JavaClients.createValues(10).subList(4, 10));

        assertThat(runTool(ConsumerGroupCommand.class, "--list").lines()).contains("billing");
        assertThat(runTool(ConsumerGroupCommand.class, "--delete --group billing"))
                .contains("was successful");
        assertThat(runTool(ConsumerGroupCommand.class, "--list").lines()).doesNotContain("billing");
    }

    @Test
    void getOffsetsFindsTimestampsAndTheStartAfterDeleteRecords() throws Exception {
        createTopicWithTenRecords("trimmed");
        Path file = Files.writeString(
                directory.resolve("offsets.json"),
                "{\"version\":1,\"partitions\":[{\"topic\":\"trimmed\",\"partition\":0,\"offset\":2}]}");
        assertThat(runTool(DeleteRecordsCommand.class, "--offset-json-file " + file.getFileName()))
                .contains("low_watermark: 2");

        Map<String, Integer> expectedOffsets =
                Map.of("earliest", 2, "latest", 10, "max-timestamp", 9, Long.toString(FIRST_TIMESTAMP_MS + 4_500), 5);
        for (var expected : expectedOffsets.entrySet()) {
            assertThat(runTool(GetOffsetShell.class, "--topic trimmed --time " + expected.getKey())
                            .lines())
                    .as(expected.getKey())
                    .containsExactly("trimmed:0:" + expected.getValue());
        }
    }

    @Test
    void leaderElectionMovesLeadershipToThePreferredReplica() throws Exception {
        createTopicWithTenRecords("elected");
        admin.alterPartitionReassignments(Map.of(
                        new TopicPartition("elected", 0), Optional.of(new NewPartitionReassignment(List.of(2, 1, 3)))))
                .all()
                .get();
        waitForPartition(
                "elected",
                partition -> partition.replicas().getFirst().id() == 2
                        && partition.leader().id() == 1);

        assertThat(runTool(LeaderElectionCommand.class, "--election-type preferred --topic elected --partition 0"))
                .contains("Successfully completed leader election");
        waitForPartition("elected", partition -> partition.leader().id() == 2);
        assertThat(runTool(LeaderElectionCommand.class, "--election-type unclean --topic elected --partition 0"))
                .contains("Valid replica already elected");
    }

    @Test
    void logDirsReportsEachReplicaWithItsSize() throws Exception {
        createTopicWithTenRecords("sized");
        String json = runTool(LogDirsCommand.class, "--describe --topic-list sized")
                .lines()
                .toList()
                .getLast();
        List<JsonElement> brokers =
                OperatorCommands.parseJson(json).getAsJsonArray("brokers").asList();
        assertThat(brokers).hasSize(3).allSatisfy(element -> {
            JsonObject broker = element.getAsJsonObject();
            JsonObject logDirectory = broker.getAsJsonArray("logDirs").get(0).getAsJsonObject();
            assertThat(Path.of(logDirectory.get("logDir").getAsString()))
                    .isEqualTo(cluster.getNode(broker.get("broker").getAsInt()).getDataDirectory());
            JsonObject replica =
                    logDirectory.getAsJsonArray("partitions").get(0).getAsJsonObject();
            assertThat(replica.get("partition").getAsString()).isEqualTo("sized-0");
            assertThat(replica.get("size").getAsLong()).isBetween(100L, 10_000L);
        });
        long totalBytes = Files.getFileStore(directory).getTotalSpace();
        assertThat(admin.describeLogDirs(List.of(1))
                        .allDescriptions()
                        .get()
                        .get(1)
                        .values())
                .singleElement()
                .satisfies(volume -> {
                    assertThat(volume.totalBytes()).hasValue(totalBytes);
                    assertThat(volume.usableBytes().orElseThrow()).isBetween(1L, totalBytes);
                });
    }

    @Test
    void producerPerformanceSendsAllRecords() throws Exception {
        clients.createTopic(new NewTopic("performance", 6, (short) 3));
        assertThat(runTool(
                        ProducerPerformance.class,
                        "--topic performance --num-records 20000 --record-size 1000 --throughput -1"))
                .contains("20000 records sent");
        assertThat(clients.consumeValues("performance", "performance", 20_000)).hasSize(20_000);
    }

    @Test
    void clusterAndApiVersionToolsDescribeTheCluster() throws IOException {
        String clusterId =
                ClusterLayout.loadLayout(cluster.getDirectory()).orElseThrow().clusterId();
        assertThat(runTool(ClusterTool.class, "cluster-id")).contains(clusterId);
        assertThat(runTool(BrokerApiVersionsCommand.class, "")).contains("Fetch(1): 4 to 18");
    }

    @Test
    void unregisterBrokerReportsTheRejectionsOfTheController() throws Exception {
        createTopicWithTenRecords("assigned");
        assertThatThrownBy(() -> admin.unregisterBroker(1).all().get()).hasMessageContaining("drain it first");
        assertThatThrownBy(() -> admin.unregisterBroker(9).all().get())
                .hasCauseInstanceOf(BrokerIdNotRegisteredException.class);
    }

    /** The records are one second apart from {@link #FIRST_TIMESTAMP_MS}, and broker 1 leads. */
    private static void createTopicWithTenRecords(String topic) throws Exception {
        clients.createTopic(new NewTopic(topic, Map.of(0, List.of(1, 2, 3))).configs(Map.of("retention.ms", "-1")));
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < 10; index++) {
                producer.send(new ProducerRecord<>(
                                topic, 0, FIRST_TIMESTAMP_MS + 1_000L * index, null, "value-" + index))
                        .get();
            }
        }
    }

    private static void waitForPartition(String topic, Predicate<TopicPartitionInfo> condition) {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT,
                        () -> condition.test(Tasks.waitForResult(
                                        admin.describeTopics(List.of(topic)).allTopicNames(),
                                        JavaClients.TIMEOUT,
                                        "DescribeTopics")
                                .get(topic)
                                .partitions()
                                .getFirst())))
                .isTrue();
    }

    /** {@code arguments} are separated by spaces. */
    private static String runTool(Class<?> mainClass, String arguments) throws IOException {
        List<String> words = Pattern.compile(" ")
                .splitAsStream(arguments)
                .filter(word -> !word.isEmpty())
                .toList();
        return ExternalCommand.runKafkaTool(
                directory, mainClass, words, "--bootstrap-server", cluster.getBootstrapServers());
    }
}
