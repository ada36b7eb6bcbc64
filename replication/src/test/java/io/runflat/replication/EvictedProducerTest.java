package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryHealth;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.replication.admission.DuplicateDetector;
import io.runflat.storage.StorageConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every replica answers an idle producer exactly, although its row has left the heap. */
class EvictedProducerTest {
    private static final long EXPIRATION_MS = 4_000;
    private static final long FIRST_ID = AllocateProducerIdsRequest.MIN_PRODUCER_ID + 50_000;
    private static final long NEW_ID = FIRST_ID + 1;
    private static final long LAST_ID = FIRST_ID + 2;

    private final TestCluster cluster = new TestCluster();
    private List<ByteBuf> batches;

    @BeforeEach
    void evictTwoProducers() {
        cluster.topicCreation = new TopicCreation(0, /* hasPredecessor= */ false, FIRST_ID);
        for (int brokerId : cluster.replicas) {
            TestBroker broker = cluster.getBroker(brokerId);
            StorageConfig.Timing timing = broker.storageConfig.timing();
            broker.storageConfig = broker.storageConfig.withTiming(new StorageConfig.Timing(
                    timing.tickMs(),
                    timing.retentionCheckMs(),
                    timing.idleFlushMs(),
                    timing.stallTimeoutMs(),
                    timing.healthyPeriodMs(),
                    EXPIRATION_MS));
        }
        restartBrokers();
        batches = IntStream.range(0, 4)
                .mapToObj(sequence -> getLeader().createBatch(sequence, FIRST_ID, 0, sequence))
                .toList();
        batches.subList(0, 3).forEach(this::sendBatch);
        sendBatch(getLeader().createBatch(9, LAST_ID, 0, 0));
        waitForEviction();
    }

    /** librdkafka would report the first batch as delivered. */
    @ParameterizedTest
    @ValueSource(strings = {"none", "election", "restart", "rebuild"})
    void secondBatchOfANewProducerAmongEvictedOnesIsNotStoredWithoutTheFirst(String fault) {
        deleteRecords();
        injectFault(fault);

        for (int attempt = 0; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            assertThat(sendBatch(getLeader().createBatch(1, NEW_ID, 0, 1)).error)
                    .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }

        assertThat(sendBatch(getLeader().createBatch(0, NEW_ID, 0, 0)).baseOffset)
                .isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "election", "restart", "rebuild"})
    void retryOfADeletedBatchKeepsItsOffsetAndTheNextBatchIsAcceptedAtOnce(String fault) {
        deleteRecords();
        injectFault(fault);

        assertThat(batches.stream().map(batch -> sendBatch(batch).baseOffset)).containsExactly(0L, 1L, 2L, 4L);
    }

    /** Only the leader reads the page before it appends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void followerJoinsItsNewRowWithTheEvictedOne(boolean isEvictedAgain) {
        deleteRecords();
        sendBatch(batches.get(3));
        if (isEvictedAgain) {
            waitForEviction();
        }
        injectFault("election");

        assertThat(batches.stream().map(batch -> sendBatch(batch).baseOffset)).containsExactly(0L, 1L, 2L, 4L);
    }

    @Test
    void evictedRowAppliesAgainAfterATruncation() {
        List.of(2, 3).forEach(id -> cluster.getBroker(id).crash());
        getLeader().appendBatch(batches.get(3).copy(), 2);
        cluster.waitUntil(() -> getLeader().getLog().getEndOffset() == 5);
        List.of(2, 3).forEach(id -> cluster.getBroker(id).start());
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitUntil(() -> cluster.getBroker(1).getLog().getEndEpoch() == cluster.leaderEpoch);
        cluster.electLeader(1, List.of(1, 2, 3));

        assertThat(batches.stream().map(batch -> sendBatch(batch).baseOffset)).containsExactly(0L, 1L, 2L, 4L);
    }

    @Test
    void stalledReadDelaysOnlyTheProducersOfItsPage() {
        getLeader().setReadsStalled(true);
        AppendResult result = getLeader().appendBatch(batches.get(3).copy(), 2);

        assertThat(sendBatch(getLeader().createBatch(7, LAST_ID + 1, 0, 0)).baseOffset)
                .isEqualTo(4);
        assertThat(result.isDone()).isFalse();
        getLeader().setReadsStalled(false);
        assertThat(cluster.waitForResult(result).baseOffset).isEqualTo(5);
    }

    @Test
    void leaderWithAStalledDiskGetsTheRowsFromAFollower() {
        stallLeader();
        for (int attempt = 0; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            assertThat(sendBatch(getLeader().createBatch(1, NEW_ID, 0, 1)).error)
                    .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }

        assertThat(sendBatch(batches.get(3)).baseOffset).isEqualTo(4);
        assertThat(sendBatch(getLeader().createBatch(0, NEW_ID, 0, 0)).baseOffset)
                .isEqualTo(5);
    }

    @Test
    void followerThatHasForgottenTheProducerDoesNotCallItNew() {
        List.of(2, 3).forEach(id -> ProducerTables.forgetProducers(cluster.getBroker(id)));
        stallLeader();

        AppendResult result = getLeader().appendBatch(batches.getFirst().copy(), 1);
        cluster.scheduler.runForMs(700);
        assertThat(getLeader().getLog().getEndOffset()).isEqualTo(4);

        getLeader().setReadsStalled(false);
        assertThat(cluster.waitForResult(result).baseOffset).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "rebuild"})
    void retryIsFoundInTheLogIfItsPageIsCorrupt(String fault) throws IOException {
        sendBatch(getLeader().createBatch(9, LAST_ID + 1, 0, 0));
        deleteRecords(1);
        List<Path> files = listPageFiles(getLeader());
        assertThat(files).isNotEmpty();
        for (Path file : files) {
            getLeader().fileSystem.corruptByte(file, 20);
        }
        injectFault(fault);

        assertThat(sendBatch(batches.get(2)).baseOffset).isEqualTo(2);
        assertThat(getLeader().getLog().getProducerHistory().findExpiredEndOffset(FIRST_ID))
                .isPositive();
        assertThat(getLeader().getLog().getEndOffset()).isEqualTo(5);
    }

    @Test
    void returningProducerCountsTowardTheLimit() {
        for (int index = 1; index <= TestBroker.MAX_PRODUCER_COUNT; index++) {
            sendBatch(getLeader().createBatch(index, LAST_ID + index, 0, 0));
        }

        assertThat(sendBatch(batches.get(3)).error).isEqualTo(PartitionError.TOO_MANY_PRODUCERS);
        assertThat(getLeader().getLog().getProducerHistory().containsProducer(FIRST_ID))
                .isFalse();
    }

    private void stallLeader() {
        getLeader().setReadsStalled(true);
        getLeader().reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();
    }

    private void injectFault(String fault) {
        switch (fault) {
            case "election" -> cluster.electLeader(2, List.of(1, 2, 3));
            case "restart" -> restartBrokers();
            case "rebuild" -> {
                TestBroker nextLeader = cluster.getBroker(3);
                nextLeader.crash();
                nextLeader.fileSystem.wipeDisk();
                nextLeader.start();
                cluster.publishImage();
                cluster.waitForCatchUp(3);
                cluster.electLeader(3, List.of(1, 2, 3));
            }
            default -> {}
        }
    }

    private void restartBrokers() {
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).crash());
        cluster.replicas.forEach(brokerId -> cluster.getBroker(brokerId).start());
        cluster.electLeader(1, List.of(1, 2, 3));
    }

    private void waitForEviction() {
        cluster.scheduler.runForMs(2 * EXPIRATION_MS);
        for (int brokerId : cluster.replicas) {
            assertThat(cluster.getBroker(brokerId).getLog().getProducerHistory().listProducers())
                    .isEmpty();
        }
    }

    private static List<Path> listPageFiles(TestBroker broker) {
        return broker.fileSystem.listFiles().stream()
                .filter(file -> file.toString().endsWith(".producers"))
                .toList();
    }

    private void deleteRecords() {
        deleteRecords(getLeader().getLog().getCommittedOffset());
    }

    private void deleteRecords(long offset) {
        getLeader().execute(() -> getLeader().getPartition().advanceLogStartOffset(offset, 5_000, _ -> {}));
        cluster.scheduler.runForMs(1_000);
    }

    private TestBroker getLeader() {
        return cluster.getBroker(cluster.leader);
    }

    private AppendResult sendBatch(ByteBuf batch) {
        return cluster.waitForResult(getLeader().appendBatch(batch.copy(), 1));
    }
}
