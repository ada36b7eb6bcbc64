package io.runflat.integration;

import static io.runflat.integration.RegisterWriters.PARTITION;
import static io.runflat.integration.RegisterWriters.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.integration.RegisterWriters.Writer;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of conflicting admin requests and commits from different connections. */
@Timeout(600)
class RequestOrderIT {
    private static final int ROUND_COUNT = Integer.getInteger("runflat.order.rounds", 1);
    private static final int LAGGING_BROKER_ID = 3;
    private static final int TIMEOUT_MS = 30_000;
    private static final String TOPIC = "settings";
    private static final String GROUP_ID = "group";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static TcpProxy controllerProxy;
    private static long lastValue = 1_000_000;

    @AutoClose
    private final RegisterWriters writers = new RegisterWriters(cluster, directory);

    @BeforeAll
    static void startCluster() throws Exception {
        ClusterOptions options =
                TestCluster.createOptions(directory, 3, 1).setProperty(Node::isBroker, "num.shards", "2");
        cluster = LocalCluster.openCluster(options);
        Node controller = cluster.getNode(cluster.getControllerIds().getFirst());
        controllerProxy = new TcpProxy(controller.port());
        options.setProperty(
                node -> node.id() == LAGGING_BROKER_ID,
                "controller.quorum.voters",
                controller.id() + "@127.0.0.1:" + controllerProxy.getPort());
        cluster.startAllNodes();
        for (String topic : List.of(TOPIC, PARTITION.topic(), "load")) {
            new JavaClients(cluster.getBootstrapServers()).createTopic(new NewTopic(topic, 1, (short) 3));
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        controllerProxy.close();
    }

    /** An alteration is acknowledged only after the lagging broker has applied it, which shows that the lag is real. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void alterationAfterAnAcknowledgedOneSucceedsThroughEveryBroker(int lagMs) throws Exception {
        List<Writer> clients = new ArrayList<>();
        for (int brokerId : cluster.getBrokerIds()) {
            clients.add(writers.createJavaSettingWriter(brokerId));
            clients.add(writers.startLibrdkafka(brokerId).getWriter("set"));
        }
        controllerProxy.setDelay(Duration.ofMillis(lagMs));
        try {
            assertThat(writeInEveryOrder(clients, TOPIC)).isGreaterThanOrEqualTo(Duration.ofMillis(lagMs));
        } finally {
            controllerProxy.setDelay(Duration.ZERO);
        }
        assertThat(readRetentionMs()).isEqualTo(lastValue);
    }

    /** Each librdkafka client has 70 KiB of other alterations in flight on the same connection. */
    @Test
    void alterationOnABusyConnectionSucceedsAfterAnAcknowledgedOne() throws Exception {
        List<Writer> clients = new ArrayList<>(List.of(writers.createJavaSettingWriter(2)));
        var busyClient = writers.startLibrdkafka(1);
        busyClient.getWriter("load").writeValue("load", 8, TIMEOUT_MS);
        clients.addAll(Collections.nCopies(3, busyClient.getWriter("set")));

        writeInEveryOrder(clients, TOPIC);

        assertThat(readRetentionMs()).isEqualTo(lastValue);
    }

    @Test
    void commitAfterAnAcknowledgedOneSucceeds() throws Exception {
        Writer librdkafkaConsumer = writers.startLibrdkafka(1).getWriter("commit");
        // Only a consumer waits for the creation of the offsets topic.
        assertThat(librdkafkaConsumer.writeValue(GROUP_ID, 0, TIMEOUT_MS)).isEqualTo(SUCCESS);
        List<Writer> clients = List.of(
                librdkafkaConsumer,
                writers.startLibrdkafka(2).getWriter("alter"),
                writers.startLibrdkafka(3).getWriter("alter"),
                writers.createJavaOffsetWriter(1),
                writers.createJavaConsumerWriter(GROUP_ID),
                writers.createJavaConsumerWriter(GROUP_ID));

        writeInEveryOrder(clients, GROUP_ID);

        var offsets = writers.createAdmin(2).listConsumerGroupOffsets(GROUP_ID).partitionsToOffsetAndMetadata();
        assertThat(offsets.get().get(PARTITION).offset()).isEqualTo(lastValue);
    }

    /**
     * A protocol limit: a request that the network has delayed looks like a new one while its connection stays open. A
     * {@code delayMs} of 0 sends it after the other change.
     */
    @ParameterizedTest
    @CsvSource({"0, false, true", "2000, false, true", "2000, true, false"})
    void delayedRequestIsAppliedOnlyIfItsConnectionStaysOpen(int delayMs, boolean closes, boolean isApplied)
            throws Exception {
        Writer other = writers.createJavaSettingWriter(2);
        long value = ++lastValue;
        try (TcpProxy proxy = new TcpProxy(cluster.getNode(1).port());
                var connection = new SettingConnection(proxy.getPort(), TOPIC)) {
            if (delayMs > 0) {
                proxy.setDelay(Duration.ofMillis(delayMs));
                connection.sendAlteration(value);
            }
            if (closes) {
                connection.socket.shutdownOutput();
            }
            assertThat(other.writeValue(TOPIC, ++lastValue, TIMEOUT_MS)).isEqualTo(SUCCESS);
            if (delayMs == 0) {
                connection.sendAlteration(value);
            }
            if (closes) {
                connection.socket.getInputStream().readAllBytes();
                Waits.sleepFor(Duration.ofSeconds(1));
            } else {
                assertThat(connection.receiveAlterationError()).isEqualTo(Errors.NONE);
            }
        }
        assertThat(readRetentionMs()).isEqualTo(isApplied ? value : lastValue);
    }

    /**
     * Another client alters the setting in the middle of a pause. A protocol limit: behind a full receive window, the
     * broker cannot tell a request from the end of the pause from one from its start.
     */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void rejectsRequestThatMayHaveWaitedInAPausedBrokerDuringAChange(boolean fillsWindow, boolean isSentLast)
            throws Exception {
        Writer other = writers.createJavaSettingWriter(2);
        long value = ++lastValue;
        long otherValue = ++lastValue;
        CompletableFuture<String> otherOutcome;
        try (var connection = new SettingConnection(cluster.getNode(1).port(), TOPIC)) {
            cluster.pauseNode(1);
            if (fillsWindow) {
                connection.fillReceiveWindow();
            }
            if (!isSentLast) {
                connection.sendAlteration(value);
            }
            Waits.sleepFor(Duration.ofMillis(200));
            otherOutcome = CompletableFuture.supplyAsync(() -> other.writeValue(TOPIC, otherValue, TIMEOUT_MS));
            while (readRetentionMs() != otherValue) {
                Waits.sleepFor(Duration.ofMillis(10));
            }
            if (isSentLast) {
                connection.sendAlteration(value);
            }
            cluster.resumeNode(1);
            if (fillsWindow) {
                connection.receiveResponse();
            }

            assertThat(connection.receiveAlterationError()).isEqualTo(Errors.NOT_CONTROLLER);
        }
        assertThat(otherOutcome.join()).isEqualTo(SUCCESS);
        assertThat(readRetentionMs()).isEqualTo(otherValue);
    }

    /** The paused broker is fenced, so the alteration is acknowledged without it. */
    @Test
    void descriptionOnAFencedBrokerIncludesAnAcknowledgedAlteration() throws Exception {
        Writer writer = writers.createJavaSettingWriter(2);
        try (var connection =
                new SettingConnection(cluster.getNode(LAGGING_BROKER_ID).port(), TOPIC)) {
            controllerProxy.setDelay(Duration.ofMillis(100));
            cluster.pauseNode(LAGGING_BROKER_ID);
            try {
                Waits.sleepFor(Duration.ofSeconds(2));
                assertThat(writer.writeValue(TOPIC, ++lastValue, TIMEOUT_MS)).isEqualTo(SUCCESS);
                connection.sendDescription();
            } finally {
                cluster.resumeNode(LAGGING_BROKER_ID);
            }

            assertThat(connection.receiveValue()).isEqualTo(lastValue);
        } catch (EOFException _) {
            // A broker that gets no lease in time closes the connection, which is no wrong answer.
        } finally {
            controllerProxy.setDelay(Duration.ZERO);
        }
        Admin admin = writers.createAdmin(2);
        while (admin.describeCluster().nodes().get().size() < 3) {
            Waits.sleepFor(Duration.ofMillis(50));
        }
    }

    /** Each client writes directly after each other one. Returns the shortest latency. */
    private static Duration writeInEveryOrder(List<Writer> clients, String registerName) {
        long minLatencyNanos = Long.MAX_VALUE;
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (int first = 0; first < clients.size(); first++) {
                for (int second = first + 1; second < clients.size(); second++) {
                    for (int index : List.of(first, second, first)) {
                        long startNanos = System.nanoTime();
                        assertThat(clients.get(index).writeValue(registerName, ++lastValue, TIMEOUT_MS))
                                .as("client %d in the pair of clients %d and %d", index, first, second)
                                .isEqualTo(SUCCESS);
                        minLatencyNanos = Math.min(minLatencyNanos, System.nanoTime() - startNanos);
                    }
                }
            }
        }
        return Duration.ofNanos(minLatencyNanos);
    }

    private static long readRetentionMs() throws IOException {
        try (var connection = new SettingConnection(cluster.getNode(2).port(), TOPIC)) {
            return connection.readValue();
        }
    }
}
