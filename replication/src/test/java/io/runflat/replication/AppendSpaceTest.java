package io.runflat.replication;

import static io.runflat.replication.TestRecordFilter.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionResponse.Status;
import io.runflat.storage.LogRanges;
import io.runflat.storage.PartitionLog;
import io.runflat.testkit.store.SimulatedObjectStore;
import io.runflat.testkit.store.SimulatedObjectStore.Condition;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which appends stop first as the directories of a quorum fill. The reserve is 64 KiB, or about 330 batches. */
class AppendSpaceTest {
    private static final long PRODUCER_ID = TransactionalProducerIds.createId(0, 1);
    private static final long RETRY_TIMEOUT_MS = 2_000;

    private final TestCluster cluster = new TestCluster();
    private final SimulatedObjectStore store = new SimulatedObjectStore(cluster.scheduler);
    private final TestBroker first = cluster.getBroker(1);
    private final TestBroker second = cluster.getBroker(2);
    private final TestBroker third = cluster.getBroker(3);
    private final List<TestBroker> replicas = List.of(first, second, third);

    @BeforeEach
    void renewLeases() {
        replicas.forEach(broker -> broker.renewsLease = true);
    }

    @Test
    void backlogOfTwoFollowersStopsTheLogUntilTheyHaveEvictedIt() {
        enableTiering();
        store.setCondition(Condition.DOWN);
        commitKeys(100);
        setFreeSpace(150, second, third);
        commitKeys(1);

        assertThat(append()).isEqualTo(PartitionError.STORAGE_ERROR);
        assertThat(cluster.proposals).isEmpty();

        store.setCondition(Condition.HEALTHY);
        cluster.scheduler.runForMs(20_000);
        assertThat(append()).isEqualTo(PartitionError.NONE);
    }

    @Test
    void followerWithABacklogLeavesTheIsrAndReturnsAfterItsEviction() {
        enableTiering();
        store.setCondition(Condition.DOWN);
        commitKeys(100);
        setFreeSpace(150, third);
        commitKeys(1);
        assertThat(cluster.waitForProposal().isr()).containsExactly(1, 2);

        cluster.commitIsr(1, 2);
        cluster.proposals.clear();
        commitKeys(100);
        assertThat(third.getLog().getEndOffset()).isEqualTo(101);
        assertThat(cluster.proposals).noneMatch(proposal -> proposal.isr().contains(3));

        store.setCondition(Condition.HEALTHY);
        cluster.waitUntil(() ->
                cluster.proposals.stream().anyMatch(proposal -> proposal.isr().contains(3)));
        cluster.waitUntil(() -> third.getLog().getSizeBytes() == 0);
    }

    @Test
    void followerWithoutSpaceReturnsWhenCommitsDependOnASlowDisk() {
        enableTiering();
        store.setCondition(Condition.DOWN);
        commitKeys(100);
        setFreeSpace(150, third);
        commitKeys(1);
        cluster.commitIsr(1, 2);
        commitKeys(1);
        cluster.proposals.clear();

        first.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();
        cluster.waitUntil(() ->
                cluster.proposals.stream().anyMatch(proposal -> proposal.isr().contains(3)));
    }

    /** The leader is no copy then, so the removal of either follower would make every commit wait for its disk. */
    @Test
    void bypassKeepsAFollowerWithoutSpaceAndStopsTheLogInstead() {
        enableTiering();
        store.setCondition(Condition.DOWN);
        commitKeys(100);
        cluster.scheduler.runForMs(10_000);
        first.setDiskStalled(true);
        commitKeys(1);
        cluster.waitUntil(() -> first.directory.getHealth() == DirectoryHealth.DEGRADED);
        cluster.acceptCompletenessChanges();
        commitKeys(1_000);
        assertThat(first.getLog().getBypass().isActive()).isTrue();
        setFreeSpace(150, third);
        commitKeys(1);

        assertThat(append()).isEqualTo(PartitionError.STORAGE_ERROR);
        assertThat(cluster.proposals).allMatch(proposal -> proposal.isr().contains(3));
    }

    @Test
    void followerWithoutSpaceLearnsOfTheTransactionEndThatLetsItCompact() {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "4096"));
        openTransaction(PRODUCER_ID);
        commitKeys(100);
        setFreeSpace(150, third);
        commitKeys(1);
        cluster.commitIsr(1, 2);
        commitKeys(1);
        appendToLog(ControlBatches.writeBatch(Unpooled.buffer(), PRODUCER_ID, (short) 0, false, 1, 0, 0));
        commitKeys(1);

        cluster.scheduler.runUntil(() -> third.getLog().getRanges().getCleanOffset() > 100, 15_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsAboveAnOpenTransactionAreABacklog(boolean isTiered) {
        if (isTiered) {
            enableTiering();
        } else {
            configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "4096"));
        }
        openTransaction(PRODUCER_ID);
        commitKeys(100);
        setFreeSpace(150, first);

        assertThat(append()).isEqualTo(PartitionError.STORAGE_ERROR);
    }

    /** A transaction is open at all times, so the newest segment never ends below the last stable offset. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overlappingTransactionsDoNotStopTheLogAndTheirBacklogIsFreed(boolean isTiered) {
        if (isTiered) {
            enableTiering();
        }
        configureTopic(isTiered ? Map.of("remote.storage.enable", "true") : Map.of("cleanup.policy", "compact"));
        cluster.coordinatorEpoch = 0;
        cluster.publishImage();
        commitKeys(50);
        openTransaction(PRODUCER_ID);
        setFreeSpace(190, first, second, third);

        for (int transactionIndex = 1; transactionIndex <= 20; transactionIndex++) {
            appendWithRetries(1);
            long previousStableOffset = first.getLog().getLastStableOffset();
            openTransaction(PRODUCER_ID + transactionIndex);
            appendWithRetries(2);
            // The first batch of the new transaction reaches a segment before the previous transaction ends.
            cluster.scheduler.runForMs(10_000);
            abortTransaction(PRODUCER_ID + transactionIndex - 1);
            appendWithRetries(1);
            assertThat(first.getLog().getLastStableOffset())
                    .isGreaterThan(previousStableOffset)
                    .isLessThan(first.getLog().getCommittedOffset());
        }

        for (TestBroker broker : replicas) {
            LogRanges ranges = broker.getLog().getRanges();
            long backlogStartOffset =
                    isTiered ? ranges.listHeldRanges().getFirst().range().startOffset() : ranges.getCleanOffset();
            assertThat(backlogStartOffset).isGreaterThan(broker.getLog().getEndOffset() - 40);
        }
    }

    @Test
    void compactedLogBelowItsDirtyRatioIsCompactedInsteadOfStopped() {
        configureTopic(Map.of("cleanup.policy", "compact", "segment.bytes", "4096", "min.cleanable.dirty.ratio", "1"));
        commitKeys(100);
        cluster.scheduler.runForMs(5_000);
        commitKeys(100);
        setFreeSpace(150, first, second, third);
        cluster.scheduler.runForMs(5_000);

        assertThat(first.getLog().getRanges().getCleanOffset()).isGreaterThan(150);
        assertThat(append()).isEqualTo(PartitionError.NONE);
    }

    @Test
    void smallBacklogWithinTheMinimumLagDoesNotStopItsLog() {
        configureTopic(Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "1000000"));
        commitKeys(10);
        cluster.scheduler.runForMs(10_000);
        assertThat(first.getLog().getRanges().listHeldRanges()).isNotEmpty();
        setFreeSpace(190, first, second, third);

        commitKeys(3);
    }

    @Test
    void offsetsTopicUsesAQuarterOfTheReserveAndTransactionEndsUseTheRest() {
        cluster.topicName = TopicInfo.OFFSETS_TOPIC_NAME;
        cluster.topicId = new TopicId(2, 2);
        replicas.forEach(broker -> broker.selectTopic(cluster.topicId));
        cluster.publishImage();
        cluster.waitUntil(() -> first.getPartition().isEpochMarkerCommitted());
        setFreeSpace(95, first, second, third);
        replicas.forEach(broker -> broker.reportedHealth = DirectoryHealth.FULL);
        cluster.commitIsr(1, 2);
        commitKeys(2);

        setFreeSpace(50, second);
        commitKeys(1);
        assertThat(append()).isEqualTo(PartitionError.NOT_ENOUGH_REPLICAS);

        ByteBuf batch = first.createBatch(0, -1, -1, -1);
        AppendRequest request = new AppendRequest(null, 5_000)
                .setBatch(batch, 0, batch.readableBytes())
                .setEndsTransaction(true);
        CompletableFuture<PartitionError> result = new CompletableFuture<>();
        first.execute(() -> first.getPartition().append(request, (error, _, _) -> result.complete(error)));
        assertThat(cluster.scheduler.runUntilComplete(result)).isEqualTo(PartitionError.NONE);
    }

    private void openTransaction(long producerId) {
        ByteBuf batch = first.createBatch(0, producerId, 0, 0);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, RecordBatches.TRANSACTIONAL_FLAG, 0);
        appendToLog(batch);
    }

    /** Unlike {@link #appendToLog}, this replicates the control batch without a later append. */
    private void abortTransaction(long producerId) {
        ApplyDecision decision = new ApplyDecision(producerId, (short) 0, (short) 1, 1, false, true, 0);
        CompletableFuture<Status> status = new CompletableFuture<>();
        TestBroker coordinator = cluster.getBroker(4);
        coordinator.execute(() -> coordinator
                .getTransactionRouter()
                .sendRequest(0, TestCluster.PARTITION_ID, decision, response -> status.complete(response.status())));
        assertThat(cluster.scheduler.runUntilComplete(status)).isEqualTo(Status.APPLIED);
    }

    private void appendToLog(ByteBuf batch) {
        PartitionLog log = first.getLog();
        RecordBatches.setPosition(batch, 0, log.getEndEpoch(), log.getEndOffset());
        log.appendBatch(batch, 0, batch.readableBytes());
    }

    private void setFreeSpace(int percentOfReserve, TestBroker... brokers) {
        cluster.scheduler.runForMs(10_000);
        List.of(brokers).forEach(broker -> broker.setFreeSpace(percentOfReserve));
        cluster.scheduler.runForMs(2_000);
    }

    private PartitionError append() {
        cluster.scheduler.runForMs(100);
        return cluster.waitForResult(first.append(encodeRecord(0, 0))).error;
    }

    /** A batch is rejected retriably until a due pass or eviction has run. No transaction ends during the retries. */
    private void appendWithRetries(int batchCount) {
        for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
            long deadlineMs = cluster.scheduler.getNowMs() + RETRY_TIMEOUT_MS;
            PartitionError error = append();
            while (error == PartitionError.STORAGE_ERROR && cluster.scheduler.getNowMs() < deadlineMs) {
                error = append();
            }
            assertThat(error).isEqualTo(PartitionError.NONE);
        }
    }

    private void commitKeys(int keyCount) {
        cluster.commitValues(IntStream.range(0, keyCount)
                .mapToLong(key -> encodeRecord(key, 0))
                .toArray());
    }

    private void enableTiering() {
        replicas.forEach(broker -> broker.connectObjectStore(store));
        configureTopic(Map.of("remote.storage.enable", "true", "segment.bytes", "4096"));
    }

    private void configureTopic(Map<String, String> settings) {
        cluster.topicConfig = TopicConfig.create(settings, Map.of());
        cluster.publishImage();
    }
}
