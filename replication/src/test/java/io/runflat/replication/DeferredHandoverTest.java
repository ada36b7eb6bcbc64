package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.RecordBatches;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.ReadStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader with a stalled disk defers its handover, and no client waits for that disk. */
class DeferredHandoverTest {
    private static final long CONNECTION_ID = 1;
    private static final long IDEMPOTENT_CONNECTION_ID = 2;
    private static final long PRODUCER_ID = 42;
    private static final long RETRYING_PRODUCER_ID = 41;

    /** Exceeds the memory, so the first offsets are only on the disk. */
    private static final int INITIAL_BATCH_COUNT = 1_000;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void requestHandover() {
        cluster.waitForResult(leader.append(0, RETRYING_PRODUCER_ID, 0, 0, IDEMPOTENT_CONNECTION_ID));
        for (long value = 1; value < INITIAL_BATCH_COUNT; value++) {
            cluster.waitForResult(leader.append(value));
        }
        cluster.waitForResult(leader.appendFromClient(0, CONNECTION_ID));
        cluster.scheduler.runForMs(1_000);
        leader.setDiskStalled(true);
        leader.reportedHealth = DirectoryHealth.DEGRADED;
        cluster.handoverTarget = 2;
        cluster.publishImage();
        cluster.acceptCompletenessChanges();
    }

    @Test
    void idleConnectionKeepsTheLeaderWhileIdempotentBatchesBypassTheFullMemory() {
        for (int sequence = 0; hasMemoryCapacity(); sequence++) {
            cluster.waitForResult(leader.append(sequence, PRODUCER_ID, 0, sequence, IDEMPOTENT_CONNECTION_ID));
        }
        TestBroker.AppendResult result = leader.append(0, PRODUCER_ID + 1, 0, 0, IDEMPOTENT_CONNECTION_ID);
        cluster.scheduler.runForMs(100);
        assertThat(result.error).isEqualTo(PartitionError.NONE);

        assertNoHandoverFor(60_000);
    }

    @Test
    void idleConnectionKeepsTheLeaderWhileOtherClientsWaitForTheDisk() {
        startStalledRead();
        leader.getPartition().findBatchByTimestamp(0, 0, _ -> {});
        leader.append(0, RETRYING_PRODUCER_ID, 0, 0, IDEMPOTENT_CONNECTION_ID);

        assertNoHandoverFor(60_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void committingProducerKeepsTheLeaderWhileAColdReadWaits(boolean reversesRetries) {
        leader.clientsReverseRetries = reversesRetries;
        startStalledRead();
        sendBatches(200, 20_000);

        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void offsetsTopicHandsOverBecauseItCannotBypassTheWal() {
        leader.getClient(CONNECTION_ID).markClosed();
        cluster.topicName = TopicInfo.OFFSETS_TOPIC_NAME;
        cluster.publishImage();

        assertHandoverWithin(100);
    }

    @Test
    void timestampLookupDoesNotWaitForTheDiskOfALeaderThatStays() {
        leader.setReadsStalled(true);
        List<Object> results = new ArrayList<>();
        leader.getPartition().findBatchByTimestamp(0, 0, results::add);
        cluster.scheduler.runForMs(400);

        assertThat(results).singleElement().isInstanceOf(BatchLookup.Found.class);
    }

    @Test
    void deletionThatALaterBatchCommitsDoesNotMoveTheLeader() {
        leader.getPartition().advanceLogStartOffset(10, 30_000, _ -> {});
        sendBatches(2_000, 2_000);

        assertThat(leader.getPartition().getCommittedLogStartOffset()).isEqualTo(10);
        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void producerWithoutIdempotenceThatAloneWaitsForMemoryKeepsTheLeader() {
        fillMemory();
        sendBatches(500, 5_000);

        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void pipeliningProducerDoesNotDelayAColdRead() {
        List<Long> values = startConsumer(3);
        sendBatches(50, 2_000);

        assertThat(values).isEqualTo(listInitialValues(3));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void abandonedReadThatAPeerServesDoesNotMoveTheLeader(boolean isPipelining) {
        leader.setReadsStalled(true);
        assertThat(leader.getPartition().read(0, TestBroker.BATCH_SIZE, false, (_, _, _, _) -> {}))
                .isEqualTo(ReadStatus.PENDING);
        if (isPipelining) {
            sendBatches(90, 16_000);
        } else {
            cluster.scheduler.runForMs(16_000);
        }

        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void coldReadThatAPeerServesDoesNotMoveTheLeader() {
        startConsumer(0);
        sendBatches(90, 16_000);
        cluster.scheduler.runForMs(2_000);

        assertThat(hasProposedHandover()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void coldReadContinuesIfTheReadsOfOnePeerStallToo(int peerId) {
        cluster.getBroker(peerId).setReadsStalled(true);
        List<Long> values = startConsumer(0);
        sendBatches(50, 4_000);

        assertThat(values).isEqualTo(listInitialValues(0));
    }

    @Test
    void pipeliningProducerDoesNotDelayAnIdempotentBatch() {
        fillMemory();
        TestBroker.AppendResult result = leader.append(0, PRODUCER_ID, 0, 0, IDEMPOTENT_CONNECTION_ID);
        sendBatches(50, 2_000);

        assertThat(result.error == PartitionError.NONE || hasProposedHandover()).isTrue();
    }

    @Test
    void idempotentBatchesCommitWhileAPipeliningProducerKeepsItsLeaderAndOrder() {
        fillMemory();
        List<TestBroker.AppendResult> results = new ArrayList<>();
        for (int sequence = 0; sequence < 40; sequence++) {
            results.add(leader.appendFromClient(sequence, CONNECTION_ID));
            assertThat(appendIdempotentBatch(sequence, 50).error).isEqualTo(PartitionError.NONE);
        }

        assertThat(results).allMatch(result -> result.error == PartitionError.NONE);
        assertThat(results).extracting(result -> result.baseOffset).isSorted();
        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void pipeliningProducerNeitherWaitsNorMovesWhileIdempotentBatchesCommit() {
        fillMemory();
        for (int sequence = 0; sequence < 31; sequence++) {
            TestBroker.AppendResult result = leader.appendFromClient(sequence, CONNECTION_ID);
            appendIdempotentBatch(sequence, 500);
            assertThat(result.error).isEqualTo(PartitionError.NONE);
        }

        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void pipeliningProducerDoesNotDelayIdempotentBatchesBeyondTheMemoryReserve() {
        fillMemory();
        sendBatches(5, 10);
        TestBroker.AppendResult result = appendIdempotentBatch(0, 10);
        for (int sequence = 1; sequence < INITIAL_BATCH_COUNT && result.error == PartitionError.NONE; sequence++) {
            result = appendIdempotentBatch(sequence, 10);
        }

        assertThat(result.error).isEqualTo(PartitionError.NONE);
        assertThat(hasProposedHandover()).isFalse();
    }

    @Test
    void stallThatOutlastsTheMemoryDoesNotReorderADelayedBatch() {
        fillMemory();
        assertDelayedBatchKeepsItsOrder();
    }

    @Test
    void stallWithoutEnoughFollowersDoesNotReorderADelayedBatch() {
        fillMemory();
        cluster.getBroker(3).reportedHealth = DirectoryHealth.DEGRADED;
        cluster.publishImage();
        assertDelayedBatchKeepsItsOrder();
    }

    @Test
    void stallDuringAReassignmentDoesNotReorderADelayedBatch() {
        cluster.replicas = List.of(1, 2, 3, 4);
        cluster.targetReplicas = List.of(1, 2, 4);
        cluster.addingReplicas = List.of(4);
        cluster.publishImage();
        fillMemory();
        assertDelayedBatchKeepsItsOrder();
    }

    @Test
    void leaderHandsOverOnceAReassignmentCanDropIt() {
        cluster.targetReplicas = List.of(2, 3);
        cluster.publishImage();

        assertHandoverWithin(500);
    }

    @Test
    void stallWithOneFollowerDoesNotMoveTheLeader() {
        cluster.replicas = List.of(1, 2);
        cluster.commitIsr(1, 2);
        leader.appendFromClient(1, CONNECTION_ID);

        assertNoHandoverFor(16_000);
    }

    @Test
    void slowDiskDoesNotMoveTheLeaderOfAFutureProducer() {
        leader.getClient(CONNECTION_ID).markClosed();

        assertNoHandoverFor(1_000);
    }

    /** The client has delayed its first batch, as during a re-authentication, and sends the second to the leader. */
    private void assertDelayedBatchKeepsItsOrder() {
        cluster.scheduler.runForMs(16_000);
        leader.otherClientsForwarding = ForwardingPolicy.ALWAYS;
        TestBroker.AppendResult first;
        TestBroker.AppendResult second;
        if (hasProposedHandover()) {
            cluster.handoverTarget = PartitionInfo.NO_BROKER;
            cluster.electLeader(2, List.of(1, 2, 3));
            cluster.commitIsr(2, 3);
            cluster.getBroker(2).otherClientsForwarding = ForwardingPolicy.ALWAYS;
            second = cluster.getBroker(2).appendFromClient(2, CONNECTION_ID);
            cluster.scheduler.runForMs(150);
            first = leader.appendFromClient(1, CONNECTION_ID);
        } else {
            first = leader.appendFromClient(1, CONNECTION_ID);
            second = leader.appendFromClient(2, CONNECTION_ID);
        }

        assertThat(cluster.waitForResult(second).baseOffset).isEqualTo(cluster.waitForResult(first).baseOffset + 1);
    }

    private void fillMemory() {
        while (hasMemoryCapacity()) {
            sendBatches(5, 5);
        }
    }

    private TestBroker.AppendResult appendIdempotentBatch(int sequence, long waitMs) {
        TestBroker.AppendResult result = leader.append(sequence, PRODUCER_ID, 0, sequence, IDEMPOTENT_CONNECTION_ID);
        cluster.scheduler.runForMs(waitMs);
        return result;
    }

    /** Stalls the leader's reads, and reads the initial batches as a parked fetch does. The returned list grows. */
    private List<Long> startConsumer(long startOffset) {
        leader.setReadsStalled(true);
        List<Long> values = new ArrayList<>();
        Runnable readTask = () -> {
            while (startOffset + values.size() < INITIAL_BATCH_COUNT) {
                int previousCount = values.size();
                ReadStatus status = leader.getPartition()
                        .read(
                                startOffset + previousCount,
                                TestBroker.BATCH_SIZE,
                                false,
                                (source, index, _, _) -> values.add(source.getLong(index + RecordBatches.HEADER_SIZE)));
                if (status == ReadStatus.PENDING) {
                    return;
                }
                assertThat(values).hasSize(previousCount + 1);
            }
        };
        leader.getPartition().addListener(readTask);
        readTask.run();
        assertThat(values).isEmpty();
        return values;
    }

    private static List<Long> listInitialValues(long startOffset) {
        return LongStream.range(startOffset, INITIAL_BATCH_COUNT).boxed().toList();
    }

    private boolean hasMemoryCapacity() {
        return leader.directory.getLogStore(0).hasCapacity(TestBroker.BATCH_SIZE);
    }

    /** Stalls the peers' reads too, because a read that a peer serves does not wait. */
    private void startStalledRead() {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.getBroker(brokerId).setReadsStalled(true);
        }
        assertThat(leader.getPartition().read(0, TestBroker.BATCH_SIZE, true, (_, _, _, _) -> {}))
                .isEqualTo(ReadStatus.PENDING);
    }

    private void sendBatches(long intervalMs, long durationMs) {
        for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += intervalMs) {
            leader.appendFromClient(cluster.scheduler.getNowMs(), CONNECTION_ID);
            cluster.scheduler.runForMs(intervalMs);
        }
    }

    private void assertHandoverWithin(long timeoutMs) {
        cluster.scheduler.runForMs(timeoutMs);
        assertThat(hasProposedHandover()).isTrue();
    }

    private void assertNoHandoverFor(long durationMs) {
        cluster.scheduler.runForMs(durationMs);
        assertThat(hasProposedHandover()).isFalse();
    }

    private boolean hasProposedHandover() {
        return cluster.proposals.stream().anyMatch(proposal -> proposal.action() == Action.COMPLETE_HANDOVER);
    }
}
