package io.runflat.integration;

import static io.runflat.integration.TieredCluster.TOPIC_SETTINGS;
import static io.runflat.integration.TieredCluster.VALUE_BYTES;
import static io.runflat.integration.TieredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.Clock;
import io.runflat.local.cluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A tiered topic on an S3 service that rejects the credentials, stalls and dies. */
@Timeout(300)
class S3OutageIT {
    private static final String TOPIC_NAME = "tiered";
    private static final int VALUE_COUNT = TieredCluster.UNCACHED_VALUE_COUNT;

    /** Several fetches and their retries, after the leader has noticed the outage. */
    private static final long REPLAY_POLL_MS = 3_000;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void producersAndTailReadersContinueAndUploadsCatchUp() throws Throwable {
        Path credentialsFile = directory.resolve("credentials");
        SeaweedServer.writeCredentials(credentialsFile, "wrong");
        try (SeaweedServer server = new SeaweedServer(directory.resolve("s3"));
                TieredCluster cluster = TieredCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                        .setProperty(Node::isBroker, "remote.storage.url", "s3://" + SeaweedServer.BUCKET + "/test")
                        .setProperty(
                                Node::isBroker,
                                "remote.storage.endpoint",
                                server.getEndpoint().toString())
                        .setProperty(Node::isBroker, "remote.storage.credentials.file", credentialsFile.toString()))) {
            waitUntil(
                    "the log names the setting",
                    () -> cluster.nodes()
                            .readLog(1)
                            .contains("remote.storage.credentials.file=" + credentialsFile + " are rejected"));
            CheckedTopic topic = cluster.createTopic(TOPIC_NAME, Map.of());
            assertThatThrownBy(() -> cluster.alterTopic(TOPIC_NAME, TOPIC_SETTINGS))
                    .hasMessageContaining("no broker has reached one");
            Files.write(credentialsFile, Files.readAllBytes(server.getCredentialsFile()));
            waitUntil(
                    "the controller has the store's identity",
                    () -> cluster.nodes().readLog(1001).contains("Topics can now be tiered"));
            cluster.alterTopic(TOPIC_NAME, TOPIC_SETTINGS);
            topic.appendRandomValues(VALUE_COUNT, VALUE_BYTES);
            cluster.waitForEviction(TOPIC_NAME, VALUE_COUNT);

            cluster.waitUntilNoReplicaHasRecords(TOPIC_NAME);
            server.sendSignal("STOP");
            checkOutage(cluster, topic, VALUE_COUNT, () -> server.sendSignal("CONT"));
            cluster.waitForEviction(TOPIC_NAME, 2 * VALUE_COUNT);

            cluster.waitUntilNoReplicaHasRecords(TOPIC_NAME);
            server.close();
            checkOutage(cluster, topic, 2 * VALUE_COUNT, () -> {
                cluster.nodes().killNode(1);
                server.startProcess();
                cluster.nodes().startNode(1);
            });
            cluster.waitForEviction(TOPIC_NAME, 3 * VALUE_COUNT);
            topic.assertLogHasAcknowledgedValues();
            TestCluster.assertNoNodeHasCrashed(cluster.nodes());
        }
    }

    /**
     * The replay gets neither records nor an error, and resumes after {@code endOutage}. The new records stay on the
     * disks.
     */
    private static void checkOutage(
            TieredCluster cluster, CheckedTopic topic, long uploadedOffset, Executable endOutage) throws Throwable {
        TopicPartition partition = new TopicPartition(TOPIC_NAME, 0);
        try (KafkaConsumer<String, String> replay = cluster.clients().createConsumerWithoutGroup();
                KafkaConsumer<String, String> tail = cluster.clients().createConsumerWithoutGroup()) {
            replay.assign(List.of(partition));
            replay.seek(partition, 0);
            topic.appendRandomValues(VALUE_COUNT, VALUE_BYTES);
            waitUntil("the leader reports the outage", () -> {
                assertThat(replay.poll(Duration.ofMillis(100))).isEmpty();
                return cluster.readMetric(1, "store_available") == 0
                        && cluster.readMetric(1, "upload_backlog_bytes") > 0;
            });
            long endTimeMs = Clock.SYSTEM.getMonotonicMs() + REPLAY_POLL_MS;
            while (Clock.SYSTEM.getMonotonicMs() < endTimeMs) {
                assertThat(replay.poll(Duration.ofMillis(100))).isEmpty();
            }
            assertThat(cluster.readMetric(1, "store_available")).isZero();
            assertThat(replay.position(partition)).isZero();
            assertThat(cluster.listOffset(TOPIC_NAME, OffsetSpec.earliestLocal()))
                    .isEqualTo(uploadedOffset);
            tail.assign(List.of(partition));
            tail.seek(partition, uploadedOffset);
            TieredCluster.assertConsumerReadsOffsets(tail, uploadedOffset, uploadedOffset + VALUE_COUNT);
            Map<TopicPartition, RecordsToDelete> deletion = Map.of(partition, RecordsToDelete.beforeOffset(0));
            assertThatThrownBy(() -> cluster.admin()
                            .deleteRecords(deletion, new DeleteRecordsOptions().timeoutMs(2_000))
                            .all()
                            .get())
                    .as("a deletion that the catalog lacks")
                    .hasCauseInstanceOf(TimeoutException.class);

            endOutage.execute();
            TieredCluster.assertConsumerReadsOffsets(replay, 0, uploadedOffset + VALUE_COUNT);
        }
    }
}
