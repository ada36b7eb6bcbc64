package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Lost, old, corrupt and full broker disks. Each test has its own topic and leaves the shared cluster healthy. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BrokerRecoveryIT {
    /** The smallest valid budget, so that a few tens of megabytes are read from segments. */
    private static final int STORAGE_MEMORY_BYTES = 16 << 20;

    private static final int CORRUPT_POSITION = 100_000;
    private static final Map<String, Object> SINGLE_ATTEMPT = Map.of("enable.idempotence", false, "retries", 0);

    private LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(Node::isBroker, "storage.memory.bytes", Integer.toString(STORAGE_MEMORY_BYTES)));
    }

    @AfterEach
    void assertNoNodeHasCrashed() throws IOException {
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    @AfterAll
    void stopCluster() {
        cluster.close();
    }

    @Test
    void emptyAndOldDisksCatchUpAndThenHoldTheOnlyCopies() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "replaced");
        topic.appendValues(100, 0);
        cluster.killNode(2);
        cluster.saveDisk(2);
        cluster.startNode(2);
        topic.waitUntilFullyReplicated();
        topic.appendValues(100, 0);

        cluster.killNode(1);
        cluster.wipeDisk(1);
        cluster.startNode(1);
        topic.waitUntilFullyReplicated();
        cluster.killNode(2);
        cluster.restoreDisk(2);
        cluster.startNode(2);
        topic.waitUntilFullyReplicated();

        cluster.killAllNodes();
        cluster.wipeDisk(3);
        cluster.startAllNodes();
        topic.assertLogHasAcknowledgedValues();
        topic.waitUntilFullyReplicated();
    }

    @Test
    void corruptSegmentIsNotServedAndIsRepairedFromAPeer() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "corrupt");
        topic.appendRandomValues(STORAGE_MEMORY_BYTES / 10_000, 10_000);
        topic.waitUntilFullyReplicated();
        Path segment = LocalFiles.listTree(cluster.getNode(1).getDataDirectory()).stream()
                .filter(file ->
                        file.toString().endsWith(".log") && file.toFile().length() > CORRUPT_POSITION)
                .findFirst()
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
            file.seek(CORRUPT_POSITION);
            int originalByte = file.read();
            file.seek(CORRUPT_POSITION);
            file.write(~originalByte);
        }

        topic.assertLogHasAcknowledgedValues();
        assertThat(cluster.readLog(1)).contains("Repaired corrupt-0");
    }

    @Test
    void fullDisksRejectWritesServeReadsAndRecoverWithoutARestart() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "full");
        CheckedTopic probe = new CheckedTopic(cluster, "full-probe");
        topic.appendValues(100, 0);
        cluster.getBrokerIds().forEach(id -> cluster.writeFaults(id, Map.of("disk", "full")));
        // A node polls its fault control file, so the first writes may still succeed.
        assertThatThrownBy(() -> repeatWrites("full-probe"))
                .cause()
                .isInstanceOf(RetriableException.class)
                .isNotInstanceOf(TimeoutException.class);
        topic.assertLogHasAcknowledgedValues();

        cluster.getBrokerIds().forEach(cluster::clearFaults);
        topic.appendValues(100, 0);
        topic.assertLogHasAcknowledgedValues();
        probe.waitUntilFullyReplicated();
    }

    @Test
    void committedOffsetsAreReadableWithOneBroker() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "one-broker");
        Map<TopicPartition, OffsetAndMetadata> offsets =
                Map.of(new TopicPartition("one-broker", 0), new OffsetAndMetadata(7));
        try (Admin admin = new JavaClients(cluster.getBootstrapServers()).createAdmin()) {
            admin.alterConsumerGroupOffsets("readers", offsets).all().get();
            int coordinatorId = admin.describeConsumerGroups(List.of("readers"))
                    .all()
                    .get()
                    .get("readers")
                    .coordinator()
                    .id();
            List<Integer> otherIds = cluster.getBrokerIds().stream()
                    .filter(id -> id != coordinatorId)
                    .toList();
            otherIds.forEach(cluster::stopNode);
            try {
                assertThat(admin.listConsumerGroupOffsets("readers")
                                .partitionsToOffsetAndMetadata()
                                .get())
                        .isEqualTo(offsets);
            } finally {
                cluster.startNodes(otherIds);
            }
        }
        topic.waitUntilFullyReplicated();
    }

    @Test
    void endOffsetsAreKnownAfterARestartOnFullDisks() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "full-restart");
        topic.appendValues(100, 0);
        cluster.getBrokerIds().forEach(id -> cluster.writeFaults(id, Map.of("disk", "full")));
        try {
            cluster.getBrokerIds().forEach(cluster::stopNode);
            cluster.startNodes(cluster.getBrokerIds());

            topic.assertLogHasAcknowledgedValues();
        } finally {
            cluster.getBrokerIds().forEach(cluster::clearFaults);
        }
        topic.waitUntilFullyReplicated();
    }

    @Test
    void leaderRejectsWritesWhileBothFollowersAreDown() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "alone");
        topic.appendValues(100, 0);
        topic.waitUntilFullyReplicated();
        cluster.killNodes(List.of(2, 3));

        JavaClients clients = new JavaClients(cluster.getNode(1).getAddress());
        try (Admin admin = clients.createAdmin()) {
            // Until it knows of the failures, the leader appends the batch and reports that instead.
            BooleanSupplier listsOneBroker = () -> admin.describeCluster()
                            .nodes()
                            .toCompletionStage()
                            .toCompletableFuture()
                            .join()
                            .size()
                    == 1;
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, listsOneBroker)).isTrue();
            assertThatThrownBy(() -> clients.produceValues("alone", List.of("refused"), SINGLE_ATTEMPT))
                    .hasCauseInstanceOf(NotEnoughReplicasException.class);
        } finally {
            cluster.startAllNodes();
        }
        topic.appendValues(100, 0);
        topic.assertLogHasAcknowledgedValues();
        topic.waitUntilFullyReplicated();
    }

    /** Brokers 2 and 3 have the same log end in the recovery election, and broker 2 is preferred. */
    @Test
    void deletedRecordsDoNotReappearFromABrokerThatMissedTheDeletion() throws Exception {
        CheckedTopic topic = new CheckedTopic(cluster, "trimmed");
        TopicPartition partition = new TopicPartition("trimmed", 0);
        JavaClients clients = new JavaClients(cluster.getBootstrapServers());
        topic.appendValues(100, 0);
        topic.waitUntilFullyReplicated();
        cluster.stopNode(2);
        try (Admin admin = clients.createAdmin()) {
            admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(60)))
                    .all()
                    .get();
        }

        cluster.killAllNodes();
        cluster.wipeDisk(1);
        cluster.startAllNodes();
        topic.waitUntilFullyReplicated();

        try (KafkaConsumer<String, String> consumer = clients.createConsumerWithoutGroup()) {
            assertThat(consumer.beginningOffsets(List.of(partition))).containsEntry(partition, 60L);
        }
    }

    private void repeatWrites(String topic) throws Exception {
        for (int attempt = 0; attempt < 100; attempt++) {
            new JavaClients(cluster.getBootstrapServers()).produceValues(topic, List.of("probe"), SINGLE_ATTEMPT);
        }
    }
}
