package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Java consumers that start a group under Kafka's {@code group.initial.rebalance.delay.ms}. */
@Timeout(300)
class InitialRebalanceDelayIT {
    private static final String TOPIC = "events";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1)
                .setProperty(Node::isBroker, "offsets.topic.replication.factor", "1")
                .setProperty(Node::isBroker, "group.initial.rebalance.delay.ms", "3000"));
        clients = new JavaClients(cluster.getBootstrapServers());
        clients.createTopic(new NewTopic(TOPIC, 1, (short) 1));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @Test
    void consumerThatClosesDuringItsFirstJoinLeavesTheGroup() {
        try (Admin admin = clients.createAdmin()) {
            try (KafkaConsumer<String, String> consumer = createConsumer("closing", 600_000)) {
                assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> {
                            consumer.poll(Duration.ofMillis(100));
                            return hasState(admin, "closing", GroupState.PREPARING_REBALANCE);
                        }))
                        .isTrue();
            }

            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> hasState(admin, "closing", GroupState.EMPTY)))
                    .as("the group is empty long before the session timeout")
                    .isTrue();
        }
    }

    @Test
    void consumerThatPollsRarelyAndWithoutWaitingGetsItsAssignment() {
        try (KafkaConsumer<String, String> consumer = createConsumer("scheduled", 6_000)) {
            assertThat(Waits.waitUntil(Duration.ofSeconds(90), Duration.ofMillis(2_400), () -> {
                        consumer.poll(Duration.ZERO);
                        return !consumer.assignment().isEmpty();
                    }))
                    .isTrue();
        }
    }

    private static boolean hasState(Admin admin, String groupId, GroupState state) {
        return admin.listGroups().valid().toCompletionStage().toCompletableFuture().join().stream()
                .anyMatch(group ->
                        group.groupId().equals(groupId) && group.groupState().orElse(null) == state);
    }

    private static KafkaConsumer<String, String> createConsumer(String groupId, int sessionTimeoutMs) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        cluster.getBootstrapServers(),
                        "group.id",
                        groupId,
                        "session.timeout.ms",
                        sessionTimeoutMs,
                        "heartbeat.interval.ms",
                        400),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.subscribe(List.of(TOPIC));
        return consumer;
    }
}
