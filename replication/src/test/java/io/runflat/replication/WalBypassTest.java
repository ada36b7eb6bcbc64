package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.BatchLookup;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with a stalled disk stays for a producer without idempotence, which writes several times its memory. */
class WalBypassTest {
    private static final long CONNECTION_ID = 1;
    private static final long IDEMPOTENT_CONNECTION_ID = 2;
    private static final long PRODUCER_ID = 42;

    /** About three times the memory budget. */
    private static final int BATCH_COUNT = 2_000;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void stallDisk() {
        commitBatches(1);
        cluster.scheduler.runForMs(100);
        leader.setDiskStalled(true);
        commitBatches(1);
        cluster.waitUntil(() -> leader.directory.getHealth() == DirectoryHealth.DEGRADED);
        leader.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.handoverTarget = 2;
        cluster.publishImage();
    }

    @ParameterizedTest
    @EnumSource(names = {"QUORUM", "ALL_MEMBERS"})
    void leaderOutlivesTheStallAndBackfillsAfterIt(CommitRule rule) {
        cluster.setCommitRule(rule);
        long durableOffset = leader.getLog().getDurableOffset();
        dropBatches();
        cluster.scheduler.runForMs(60_000);

        assertThat(leader.getLog().getDurableOffset()).isEqualTo(durableOffset);
        assertThat(leader.readCommitted()).isEqualTo(listValues());

        leader.setDiskStalled(false);
        cluster.waitUntil(() -> leader.directory.getHealth() == DirectoryHealth.HEALTHY);
        leader.reportedHealth = DirectoryHealth.HEALTHY;
        cluster.publishImage();
        cluster.waitUntil(() -> cluster.incompleteReplicas.isEmpty());

        assertThat(cluster.proposals).noneMatch(proposal -> proposal.action() == Action.COMPLETE_HANDOVER);
        cluster.isolate(1);
        assertThat(leader.readCommitted()).isEqualTo(listValues());
    }

    @Test
    void nothingIsDroppedBeforeTheMetadataRecordsTheLeaderAsIncomplete() {
        commitUntilBypass();
        commitBatches(100);

        assertThat(cluster.proposals.getLast().incompleteReplicas()).containsExactly(1);
        assertThat(leader.getLog().getRanges().isComplete()).isTrue();

        cluster.incompleteReplicas = List.of(1);
        cluster.publishImage();

        assertThat(leader.getLog().getRanges().isComplete()).isFalse();
    }

    @Test
    void nothingIsDroppedWhileAnEarlierProposalCanRecordTheLeaderAsComplete() {
        cluster.incompleteReplicas = List.of(1);
        cluster.publishImage();
        cluster.waitUntil(() -> !cluster.proposals.isEmpty());
        assertThat(cluster.proposals.getLast().incompleteReplicas()).isEmpty();

        commitUntilBypass();
        commitBatches(100);

        assertThat(leader.getLog().getRanges().isComplete()).isTrue();
    }

    @Test
    void leaderIsNotCompleteWhenItsEarlierEntriesBecomeDurable() {
        cluster.acceptCompletenessChanges();
        commitUntilBypass();
        leader.setDiskStalled(false);
        cluster.scheduler.runForMs(500);

        assertThat(cluster.incompleteReplicas).containsExactly(1);
    }

    @Test
    void leaderThatHasDroppedNothingIsCompleteAfterTheBypass() {
        commitUntilBypass();
        leader.setDiskStalled(false);
        cluster.waitUntil(() -> !leader.getLog().getBypass().isActive());
        cluster.scheduler.runForMs(100);
        cluster.incompleteReplicas = List.of(1);
        cluster.publishImage();
        cluster.scheduler.runForMs(100);

        assertThat(cluster.proposals.getLast().incompleteReplicas()).isEmpty();
    }

    @Test
    void bypassedBatchNeedsTheDisksOfTwoFollowers() {
        dropBatches();
        leader.setDiskStalled(false);
        cluster.getBroker(3).setDiskStalled(true);
        TestBroker.AppendResult result = leader.appendFromClient(0, CONNECTION_ID);
        cluster.scheduler.runForMs(1_000);

        assertThat(result.isDone()).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"DEGRADED", "FULL"})
    void leaderStoresBatchesAgainOnceAFollowerCannot(DirectoryHealth followerHealth) {
        dropBatches();
        leader.setDiskStalled(false);
        cluster.getBroker(3).setDiskStalled(true);
        TestBroker.AppendResult result = leader.appendFromClient(0, CONNECTION_ID);
        cluster.getBroker(3).reportedHealth = followerHealth;
        cluster.publishImage();
        cluster.scheduler.runForMs(500);

        assertThat(leader.directory.getHealth()).isEqualTo(DirectoryHealth.DEGRADED);
        assertThat(result.error).isEqualTo(PartitionError.NONE);
    }

    @Test
    void bypassContinuesInAReassignmentWhoseOtherTargetsCanCommit() {
        dropBatches();
        cluster.targetReplicas = List.of(1, 3, 2);
        cluster.publishImage();
        commitBatches(BATCH_COUNT);

        assertThat(leader.getLog().getBypass().isActive()).isTrue();
    }

    @Test
    void reassignmentEndsTheBypass() {
        dropBatches();
        cluster.targetReplicas = List.of(1, 2);
        cluster.publishImage();

        assertThat(leader.getLog().getBypass().isActive()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leaderMovesOnceEndedBypassesHaveFilledItsMemoryReserve(boolean isProducerConnected) {
        dropBatches();
        // Each end of a bypass gives the uncommitted batches WAL entries, which keeps them in memory.
        for (int round = 0; round < 50 && leader.getLog().getBypass().hasCapacity(TestBroker.BATCH_SIZE); round++) {
            cluster.getBroker(3).setDiskStalled(true);
            for (int count = 0; count < 50; count++) {
                leader.append(0);
            }
            cluster.scheduler.runForMs(20);
            cluster.getBroker(3).reportedHealth = DirectoryHealth.FULL;
            cluster.publishImage();
            cluster.getBroker(3).setDiskStalled(false);
            cluster.getBroker(3).reportedHealth = DirectoryHealth.HEALTHY;
            cluster.publishImage();
            cluster.scheduler.runForMs(100);
        }
        assertThat(leader.getLog().getBypass().hasCapacity(TestBroker.BATCH_SIZE))
                .isFalse();
        if (isProducerConnected) {
            leader.appendFromClient(0, CONNECTION_ID);
            cluster.scheduler.runForMs(14_000);
        } else {
            leader.getClient(CONNECTION_ID).markClosed();
            leader.append(0, PRODUCER_ID, 0, 0, IDEMPOTENT_CONNECTION_ID);
        }
        assertThat(cluster.proposals).noneMatch(proposal -> proposal.action() == Action.COMPLETE_HANDOVER);

        cluster.scheduler.runForMs(4_000);

        assertThat(cluster.proposals).anyMatch(proposal -> proposal.action() == Action.COMPLETE_HANDOVER);
    }

    @Test
    void offsetsTopicNeverBypasses() {
        cluster.topicName = TopicInfo.OFFSETS_TOPIC_NAME;
        cluster.publishImage();
        for (int count = 0; count < BATCH_COUNT; count++) {
            leader.append(0);
            cluster.scheduler.runForMs(2);
        }

        assertThat(leader.directory.getLogStore(0).hasCapacity(TestBroker.BATCH_SIZE))
                .isFalse();
        assertThat(leader.getLog().getBypass().isActive()).isFalse();
    }

    @Test
    void retryOfADroppedBatchGetsItsOffset() {
        dropBatches();
        long offset = leader.getLog().getEndOffset();
        cluster.waitForResult(leader.append(offset, PRODUCER_ID, 0, 0, IDEMPOTENT_CONNECTION_ID));
        commitBatches(500);

        TestBroker.AppendResult retry =
                cluster.waitForResult(leader.append(offset, PRODUCER_ID, 0, 0, IDEMPOTENT_CONNECTION_ID));

        assertThat(retry.error).isEqualTo(PartitionError.NONE);
        assertThat(retry.baseOffset).isEqualTo(offset);
    }

    @Test
    void peersAnswerLookupsOfDroppedBatchesUpToTheHighWatermark() {
        dropBatches();
        long droppedOffset = leader.getLog().getEndOffset() - 500;
        Partition partition = leader.getPartition();

        assertThat(findOffset(callback -> partition.findBatchByTimestamp(0, droppedOffset, callback)))
                .isEqualTo(droppedOffset);
        assertThat(findOffset(callback -> partition.findBatchWithMaxTimestamp(droppedOffset, callback)))
                .isGreaterThanOrEqualTo(droppedOffset);

        // The followers do not know yet that this batch is committed.
        commitBatches(1);
        long lastOffset = partition.getHighWatermark() - 1;
        assertThat(findOffset(callback -> partition.findBatchByTimestamp(0, lastOffset, callback)))
                .isEqualTo(lastOffset);
    }

    @Test
    void lookupFailsIfThePeersHaveDeletedTheOffset() {
        dropBatches();
        long droppedOffset = leader.getLog().getEndOffset() - 500;
        for (int peerId : List.of(2, 3)) {
            cluster.getBroker(peerId).getLog().advanceStartOffset(droppedOffset + 1, () -> {});
        }

        assertThat(lookUpBatch(callback -> leader.getPartition().findBatchByTimestamp(0, droppedOffset, callback)))
                .isEqualTo(new BatchLookup.Failed());
    }

    @ParameterizedTest
    @EnumSource(names = {"DEGRADED", "HEALTHY"})
    void formerLeaderRejoinsWithAllRecordsAfterAPowerLoss(DirectoryHealth healthAtPowerLoss) {
        dropBatches();
        leader.setDiskStalled(healthAtPowerLoss == DirectoryHealth.DEGRADED);
        cluster.waitUntil(() -> leader.directory.getHealth() == healthAtPowerLoss);
        cluster.scheduler.runForMs(25);
        List<Long> values = listValues();
        leader.process.crash();
        leader.fileSystem.losePower();
        leader.reportedHealth = DirectoryHealth.HEALTHY;
        leader.start();
        cluster.electLeader(2, List.of(2, 3));
        cluster.waitForCatchUp(1);
        cluster.waitUntil(() -> leader.getLog().getRanges().isComplete());

        assertThat(leader.readCommitted()).isEqualTo(values);
    }

    private void dropBatches() {
        cluster.acceptCompletenessChanges();
        commitBatches(BATCH_COUNT);
        assertThat(leader.getLog().getRanges().getAbsentBytes()).isGreaterThan(1_000L * TestBroker.BATCH_SIZE);
    }

    private void commitUntilBypass() {
        for (int count = 0; count < BATCH_COUNT && !leader.getLog().getBypass().isActive(); count++) {
            commitBatches(1);
        }
        assertThat(leader.getLog().getBypass().isActive()).isTrue();
    }

    /** The value of each batch is its offset. */
    private void commitBatches(int batchCount) {
        for (int count = 0; count < batchCount; count++) {
            long startMs = cluster.scheduler.getNowMs();
            TestBroker.AppendResult result = cluster.waitForResult(
                    leader.appendFromClient(leader.getLog().getEndOffset(), CONNECTION_ID));
            assertThat(result.error).isEqualTo(PartitionError.NONE);
            assertThat(cluster.scheduler.getNowMs() - startMs).isLessThan(200);
        }
    }

    private List<Long> listValues() {
        return LongStream.range(0, leader.getLog().getEndOffset()).boxed().toList();
    }

    private long findOffset(Consumer<Consumer<BatchLookup>> lookup) {
        BatchLookup result = lookUpBatch(lookup);
        assertThat(result).isInstanceOf(BatchLookup.Found.class);
        return RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(((BatchLookup.Found) result).batch()), 0);
    }

    private BatchLookup lookUpBatch(Consumer<Consumer<BatchLookup>> lookup) {
        List<BatchLookup> results = new ArrayList<>();
        leader.execute(() -> lookup.accept(results::add));
        cluster.scheduler.runForMs(200);
        assertThat(results).hasSize(1);
        return results.getFirst();
    }
}
