package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.testkit.ChecksumCollisions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 has handed over to broker 2, and gets batches of a client that reverses its retries. */
class ForwardingTest {
    private static final long CONNECTION_ID = 1;
    private static final int CHECKSUM_INDEX = 17;
    private static final int CHECKSUMMED_INDEX = 21;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker formerLeader = cluster.getBroker(1);
    private final TestBroker leader = cluster.getBroker(2);
    private final ByteBuf batch = createBatch(1);

    @BeforeEach
    void handOver() {
        List.of(1, 2, 3).forEach(id -> cluster.getBroker(id).clientsReverseRetries = true);
        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.scheduler.runForMs(5_000);
    }

    @Test
    void otherBatchWithTheSameChecksumIsStored() {
        ByteBuf other = createBatch(2);
        ChecksumCollisions.forceChecksum(other, CHECKSUMMED_INDEX, batch.getInt(CHECKSUM_INDEX));
        other.setInt(CHECKSUM_INDEX, batch.getInt(CHECKSUM_INDEX));
        assertThat(RecordBatches.isValid(other, 0, TestBroker.BATCH_SIZE)).isTrue();
        sendBatch(formerLeader, batch);

        assertThat(sendBatch(leader, other).baseOffset).isEqualTo(1);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L);
    }

    @Test
    void batchIsAcknowledgedWithTheLeadersOffsetOnlyOnceItIsCommitted() {
        cluster.commitValues(100);
        setFollowerDisksStalled(true);
        AppendResult result = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(5_000);
        assertThat(leader.getLog().getEndOffset()).isEqualTo(2);
        assertThat(result.isDone()).isFalse();
        setFollowerDisksStalled(false);

        assertThat(cluster.waitForResult(result).baseOffset).isEqualTo(1);
        assertThat(formerLeader.getClient(CONNECTION_ID).hasForwardedBatch()).isTrue();
    }

    @Test
    void batchIsAcknowledgedWithTheLeadersLogAppendTime() {
        cluster.topicConfig = TopicConfig.create(Map.of("message.timestamp.type", "LogAppendTime"), Map.of());
        cluster.publishImage();
        long startTimeMs = leader.process.getWallClockMs();

        assertThat(sendBatch(formerLeader, batch).logAppendTimeMs)
                .isBetween(startTimeMs, leader.process.getWallClockMs());
    }

    /** A protocol limit: a new, equal batch looks like a retry after a response that kafka-python has discarded. */
    @Test
    void newBatchThatIsIdenticalToAForwardedOneIsStored() {
        sendBatch(formerLeader, batch);
        sendBatch(leader, createBatch(2));

        assertThat(sendBatch(leader, batch).baseOffset).isEqualTo(2);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L, 1L);
    }

    @ParameterizedTest
    @CsvSource({"1,true", "2,false", "2,true", "3,false", "3,true"})
    void uncommittedBatchesAreStoredOnceByTheNextLeader(int nextLeaderId, boolean isQuorumElection) {
        List<AppendResult> results = forwardUncommittedValues();
        results.addAll(forwardValues(3));
        if (isQuorumElection) {
            startQuorumElection();
        }
        cluster.electLeader(nextLeaderId, List.of(1, 2, 3));
        results.addAll(forwardValues(4));
        setFollowerDisksStalled(false);

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, 2L, 3L);
        assertThat(cluster.getBroker(nextLeaderId).readCommitted()).containsExactly(1L, 2L, 3L, 4L);
    }

    /** Without a preparation, the former leader cannot tell its old input from the batches after a visit elsewhere. */
    @Test
    void uncommittedBatchesAreStoredOnceByTheirForwarderAfterADirectElection() {
        List<AppendResult> results = forwardUncommittedValues();
        results.addAll(forwardValues(3));
        cluster.electLeader(1, List.of(1, 2, 3));
        results.addAll(forwardValues(4));
        setFollowerDisksStalled(false);
        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, -1L, -1L);

        retryAtFormerLeader(3, 4);
        assertThat(formerLeader.readCommitted()).containsExactly(1L, 2L, 3L, 4L);
    }

    /** The lost leader may have fenced the forwarder, so the next one appends none of its batches. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void onlyStoredBatchesAreAcknowledgedAfterTheLossOfTheirLeader(int nextLeaderId) {
        List<AppendResult> results = forwardUncommittedValues();
        leader.crash();
        results.addAll(forwardValues(3));
        cluster.electLeader(nextLeaderId, List.of(1, 3));
        results.addAll(forwardValues(4));
        setFollowerDisksStalled(false);

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, -1L, -1L);
        assertThat(cluster.getBroker(nextLeaderId).readCommitted()).containsExactly(1L, 2L);
    }

    @Test
    void batchThatTheNextLeaderLacksIsAppendedAgain() {
        TestBroker nextLeader = cluster.getBroker(3);
        formerLeader.setDiskStalled(true);
        cluster.network.blockLink(leader.endpoint, nextLeader.endpoint);
        AppendResult result = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.waitUntil(() -> leader.getLog().getEndOffset() == 1);
        cluster.electLeader(3, List.of(1, 2, 3));
        assertThat(nextLeader.getLog().getEndOffset()).isZero();
        cluster.network.unblockAllLinks();
        formerLeader.setDiskStalled(false);

        assertThat(cluster.waitForResult(result).baseOffset).isZero();
        cluster.scheduler.runForMs(1_000);
        assertThat(nextLeader.readCommitted()).containsExactly(1L);
    }

    @Test
    void batchWhosePositionWasLostInACrashIsNotAppendedAgain() {
        sendBatch(formerLeader, createBatch(100));
        cluster.network.blockLink(leader.endpoint, formerLeader.endpoint);
        AppendResult result = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.waitUntil(() -> cluster.getBroker(3).getLog().getEndOffset() == 2);
        leader.crash();
        cluster.scheduler.runForMs(500);
        cluster.electLeader(3, List.of(1, 3));
        cluster.waitForResult(result);
        cluster.scheduler.runForMs(1_000);

        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(100L, 1L);
        assertThat(result.error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    /** Only broker 3 replicates the batch from broker 2, and it misses the epoch in which broker 4 appends it. */
    @Test
    void batchIsNotAppendedAgainByALeaderThatHasItAtAnEarlierPosition() {
        TestBroker lastLeader = cluster.getBroker(3);
        TestBroker secondLeader = cluster.getBroker(4);
        cluster.replicas = List.of(2, 3, 4);
        cluster.commitIsr(2, 3, 4);
        cluster.waitForCatchUp(4);
        cluster.network.blockLink(leader.endpoint, secondLeader.endpoint);
        leader.setDiskStalled(true);
        AppendResult result = formerLeader.redirectBatch(batch.copy(), CONNECTION_ID);
        cluster.waitUntil(() -> lastLeader.getLog().getEndOffset() == 1);
        cluster.network.blockLink(secondLeader.endpoint, lastLeader.endpoint);
        cluster.electLeader(4, List.of(2, 3, 4));
        cluster.network.unblockLink(leader.endpoint, secondLeader.endpoint);
        cluster.waitUntil(() -> secondLeader.getLog().getEndOffset() == 1);
        cluster.scheduler.runForMs(50);
        cluster.electLeader(3, List.of(2, 3, 4));
        cluster.network.unblockAllLinks();
        leader.setDiskStalled(false);
        cluster.waitForResult(result);
        cluster.scheduler.runForMs(1_000);

        assertThat(lastLeader.readCommitted()).containsExactly(1L);
        assertThat(result.error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void uncommittedBatchIsRejectedSoonAfterItsLeaderHasStoppedResponding() {
        setFollowerDisksStalled(true);
        AppendResult result = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(100);
        leader.process.pause();
        cluster.scheduler.runForMs(1_500);

        assertThat(result.error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void uncommittedBatchOfAnIsolatedLeaderTimesOut() {
        AppendResult result = appendUncommittedBatch();
        leader.setIsolated(true);

        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void uncommittedBatchThatCannotBeForwardedTimesOut() {
        AppendResult result = appendUncommittedBatch();
        leader.getClient(CONNECTION_ID).markClosed();
        cluster.electLeader(3, List.of(1, 2, 3));

        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void uncommittedBatchOfADeletedReplicaTimesOut() {
        AppendResult result = appendUncommittedBatch();
        cluster.topicDeleted = true;
        cluster.publishImage();

        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
    }

    @Test
    void batchesThatCrossTheCloseOfTheirConnectionAreStoredOnceAndInOrder() {
        formerLeader.getClient(CONNECTION_ID).markOutputClosed();
        List<ByteBuf> batches = List.of(batch, createBatch(2), createBatch(3));
        batches.forEach(source ->
                assertThat(sendBatch(formerLeader, source).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER));
        assertThat(leader.getLog().getEndOffset()).isZero();

        assertRetriesAreStoredInOrder(batches, leader);
    }

    @Test
    void batchesThatCrossTheCloseAtTheLeaderAreStoredOnceAndInOrder() {
        leader.getClient(CONNECTION_ID + 1).markOutputClosed();
        List<ByteBuf> batches = List.of(batch, createBatch(2), createBatch(3));
        batches.forEach(source -> cluster.waitForResult(leader.appendBatch(source.copy(), CONNECTION_ID + 1)));

        assertRetriesAreStoredInOrder(batches, leader);
    }

    @Test
    void rejectedBatchesKeepTheirOrderAtALaterLeader() {
        leader.process.pause();
        List<ByteBuf> batches = List.of(batch, createBatch(2), createBatch(3));
        batches.stream()
                .map(source -> formerLeader.appendBatch(source.copy(), CONNECTION_ID))
                .toList()
                .forEach(result -> assertThat(cluster.waitForResult(result).error)
                        .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER));
        cluster.electLeader(3, List.of(1, 3));

        assertRetriesAreStoredInOrder(batches, cluster.getBroker(3));
    }

    @Test
    void reversedRetriesAreNotForwarded() {
        formerLeader.getClient(CONNECTION_ID + 1).markOutputClosed();
        List<ByteBuf> batches = List.of(batch, createBatch(2), createBatch(3));
        batches.forEach(source -> cluster.waitForResult(formerLeader.appendBatch(source.copy(), CONNECTION_ID + 1)));

        batches.reversed()
                .forEach(source -> assertThat(sendBatch(formerLeader, source).error)
                        .isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER));
        assertRetriesAreStoredInOrder(batches, leader);
    }

    @Test
    void unknownClientIsForwardedOnlyOnAConnectionFromBeforeTheHandover() {
        formerLeader.clientsReverseRetries = false;
        formerLeader.otherClientsForwarding = ForwardingPolicy.AFTER_HANDOVER;
        long nowMs = formerLeader.process.getMonotonicMs();
        formerLeader.getClient(1).setOpenTimeMs(nowMs - 6_000);
        formerLeader.getClient(2).setOpenTimeMs(nowMs - 1_000);

        assertThat(cluster.waitForResult(formerLeader.appendFromClient(1, 1)).error)
                .isEqualTo(PartitionError.NONE);
        assertRejectedAndStored(formerLeader.appendFromClient(2, 2), 1L);
    }

    @Test
    void batchThatIsReadAfterAPauseIsNotForwarded() {
        formerLeader.process.pause();
        AppendResult stale = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.commitIsr(2, 3);
        sendBatch(leader, batch);
        cluster.commitValues(2);
        cluster.scheduler.runForMs(36_000);
        formerLeader.process.resume();

        assertRejectedAndStored(stale, 1L, 2L);
    }

    @Test
    void batchThatIsReadAfterAPauseIsNotForwardedWithoutAFence() {
        formerLeader.process.pause();
        AppendResult stale = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(36_000);
        formerLeader.process.resume();

        assertRejectedAndStored(stale);
    }

    @Test
    void batchThatIsReadAfterReadingWasSuspendedIsNotForwarded() {
        ClientActivity client = formerLeader.getClient(CONNECTION_ID);
        client.setReading(false, formerLeader.process);
        cluster.scheduler.runForMs(36_000);
        client.setReading(true, formerLeader.process);

        assertRejectedAndStored(formerLeader.appendBatch(batch.copy(), CONNECTION_ID));
    }

    @Test
    void batchThatIsReadAfterASuspensionBelowItsTimeoutIsForwarded() {
        suspendReading(15_000);

        assertThat(sendBatch(formerLeader, batch).baseOffset).isZero();
    }

    @Test
    void consecutiveSuspensionsAddUpToTheTimeout() {
        suspendReading(18_000);
        cluster.scheduler.runForMs(100);
        suspendReading(18_000);

        assertRejectedAndStored(formerLeader.appendBatch(batch.copy(), CONNECTION_ID));
    }

    @Test
    void batchIsNotForwardedIfTheCloseFollowsIt() {
        AppendResult stale = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(5);
        formerLeader.getClient(CONNECTION_ID).markClosed();

        assertRejectedAndStored(stale);
    }

    @Test
    void batchThatFollowsItsRetryIsNotStored() {
        sendBatch(leader, batch);

        assertRejectedAndStored(formerLeader.appendBatch(batch.copy(), CONNECTION_ID), 1L);
    }

    @Test
    void batchThatWasDelayedAfterItsForwardingIsNotStored() {
        AppendResult stale = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(15);
        leader.process.pause();
        cluster.scheduler.runForMs(5_000);
        leader.process.resume();
        cluster.scheduler.runForMs(1_000);

        assertThat(stale.error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
        assertThat(leader.getLog().getEndOffset()).isZero();
    }

    @Test
    void batchThatOlderAclsAllowedIsNotStored() {
        changeAcls();
        cluster.publishImage(2, 3);

        assertRejectedAndStored(formerLeader.appendBatch(batch.copy(), CONNECTION_ID));
    }

    @Test
    void firstDirectBatchOfAnIdleClientWaitsForTheOneInTransit() {
        AppendResult second = leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(RejectionHistory.TRANSIT_TIME_MS);
        formerLeader.appendBatch(batch.copy(), CONNECTION_ID);

        cluster.waitForResult(second);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L);
    }

    /**
     * A protocol limit. The brokers receive the same requests whether one client has delayed its first batch, or
     * another client, which has not learned of the handover, has sent a later one. That client must not be rejected.
     */
    @ParameterizedTest
    @CsvSource({"1,2", "2,1"})
    void batchThatReachesTheFormerLeaderLateIsStoredOnceInTheOrderOfArrival(long directValue, long lateValue) {
        AppendResult direct = leader.appendFromClient(directValue, CONNECTION_ID);
        cluster.scheduler.runForMs(150);

        assertThat(direct.baseOffset).isZero();
        assertThat(sendBatch(formerLeader, createBatch(lateValue)).baseOffset).isEqualTo(1);
        assertThat(leader.readCommitted()).containsExactly(directValue, lateValue);
    }

    /**
     * A protocol limit. A rebuilt retry has other bytes, so it looks like a new batch, whose records may be equal too.
     */
    @ParameterizedTest
    @ValueSource(longs = {1, 3})
    void rebuiltRetryIsStoredInTheOrderOfArrival(long lastValue) {
        for (TestBroker broker : List.of(formerLeader, leader)) {
            broker.clientsReverseRetries = false;
            broker.otherClientsForwarding = ForwardingPolicy.ALWAYS;
        }
        formerLeader.getClient(CONNECTION_ID).markOutputClosed();
        assertRejectedAndStored(formerLeader.appendFromClient(1, CONNECTION_ID));
        cluster.waitForResult(leader.appendFromClient(2, CONNECTION_ID));
        cluster.waitForResult(leader.appendFromClient(lastValue, CONNECTION_ID));

        assertThat(leader.readCommitted()).containsExactly(2L, lastValue);
    }

    /** The retry of batch 1 arrives between batches 2 and 3, while the leader holds the connection's first batch. */
    @Test
    void newBatchDoesNotOvertakeOneThatWaitedForARetry() {
        AppendResult rejected = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(1);
        changeAcls();
        cluster.electLeader(1, List.of(1, 2, 3));
        formerLeader.appendFromClient(2, CONNECTION_ID);
        assertThat(cluster.waitForResult(rejected).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        formerLeader.appendFromClient(3, CONNECTION_ID);
        cluster.scheduler.runForMs(1_000);

        assertThat(formerLeader.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void reelectedLeaderDoesNotAppendAheadOfABatchThatItIsForwarding() {
        sendBatch(formerLeader, createBatch(100));
        leader.process.pause();
        // After this time, the first batch waits for a probe and is not sent.
        cluster.scheduler.runForMs(200);
        AppendResult first = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(30);
        startQuorumElection();
        cluster.electLeader(1, List.of(1, 3));
        AppendResult second = formerLeader.appendFromClient(2, CONNECTION_ID);
        leader.process.resume();

        assertThat(cluster.waitForResult(first).baseOffset).isEqualTo(1);
        assertThat(cluster.waitForResult(second).baseOffset).isEqualTo(2);
        assertThat(formerLeader.readCommitted()).containsExactly(100L, 1L, 2L);
    }

    @Test
    void reelectedLeaderWithASilentPredecessorDoesNotAppendAheadOfABatchThatItIsForwarding() {
        sendBatch(formerLeader, createBatch(100));
        leader.process.pause();
        cluster.scheduler.runForMs(200);
        AppendResult first = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(30);
        cluster.electLeader(1, List.of(1, 3));
        AppendResult second = formerLeader.appendFromClient(2, CONNECTION_ID);
        assertThat(cluster.waitForResult(first).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.waitForResult(second).error).isEqualTo(PartitionError.EARLIER_BATCH_REJECTED);

        retryAtFormerLeader(1, 2);
        assertThat(formerLeader.readCommitted()).containsExactly(100L, 1L, 2L);
    }

    @Test
    void reelectedLeaderDoesNotAppendAheadOfTheRetryOfABatchWithAnUnknownPosition() {
        sendBatch(formerLeader, createBatch(100));
        leader.process.pause();
        AppendResult first = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(30);
        cluster.electLeader(1, List.of(1, 3));
        ByteBuf secondBatch = createBatch(2);
        AppendResult second = formerLeader.appendBatch(secondBatch.copy(), CONNECTION_ID);
        assertThat(cluster.waitForResult(first).error).isEqualTo(PartitionError.REQUEST_TIMED_OUT);
        assertThat(cluster.waitForResult(second).error).isEqualTo(PartitionError.EARLIER_BATCH_REJECTED);

        assertThat(sendBatch(formerLeader, batch).baseOffset).isEqualTo(1);
        assertThat(sendBatch(formerLeader, secondBatch).baseOffset).isEqualTo(2);
        assertThat(formerLeader.readCommitted()).containsExactly(100L, 1L, 2L);
    }

    @Test
    void identicalBatchesKeepTheirPositions() {
        List<AppendResult> results = Stream.of(batch, batch, createBatch(2))
                .map(source -> formerLeader.appendBatch(source.copy(), CONNECTION_ID))
                .toList();

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, 2L);
        assertThat(leader.readCommitted()).containsExactly(1L, 1L, 2L);
    }

    @Test
    void forwardingForAnotherClientDoesNotDelayAnEstablishedConnection() {
        sendBatch(leader, batch);
        cluster.scheduler.runForMs(1_000);
        cluster.waitForResult(formerLeader.appendFromClient(2, CONNECTION_ID + 1));
        AppendResult direct = leader.appendFromClient(3, CONNECTION_ID);
        cluster.scheduler.runForMs(20);

        assertThat(direct.baseOffset).isEqualTo(2);
    }

    @Test
    void directBatchWaitsUntilAnEarlierBacklogIsForwarded() {
        long[] values = LongStream.rangeClosed(1, 300).toArray();
        cluster.network.setConnectionRate(formerLeader.endpoint, 100_000);
        List<AppendResult> forwarded = forwardValues(values);
        AppendResult direct = leader.appendFromClient(301, CONNECTION_ID);
        cluster.scheduler.runForMs(600);
        assertThat(forwarded.getLast().isDone())
                .as("the backlog outlasts a handover's wait")
                .isFalse();

        assertThat(cluster.waitForResult(direct).baseOffset).isEqualTo(300);
    }

    @Test
    void forwardingIsNotLimitedToOneBatchPerRoundTrip() {
        cluster.network.setSlowdown(formerLeader.endpoint, 10_000_000, 0);
        long[] values = LongStream.range(0, 300).toArray();
        List<AppendResult> results = forwardValues(values);
        cluster.scheduler.runForMs(200);

        assertThat(results.stream().mapToLong(result -> result.baseOffset).toArray())
                .isEqualTo(values);
    }

    /** The leader rejects the first batch because it has stored its retry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void successorOfARejectedBatchIsNotStored(boolean isFirstBatchHeld) {
        sendBatch(leader, batch);
        if (isFirstBatchHeld) {
            cluster.electLeader(2, List.of(1, 2, 3), 1, 3);
        }
        formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        AppendResult successor = formerLeader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(50);
        cluster.publishImage();

        assertRejectedAndStored(successor, 1L);
    }

    @Test
    void successorsOfAHeldBatchAreStoredAfterIt() {
        cluster.electLeader(3, List.of(1, 2, 3), 1, 2);
        List<AppendResult> results = new ArrayList<>(forwardValues(1, 2, 3));
        cluster.scheduler.runForMs(50);
        results.addAll(forwardValues(4));
        cluster.scheduler.runForMs(20);
        cluster.publishImage();

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(0L, 1L, 2L, 3L);
        assertThat(cluster.getBroker(3).readCommitted()).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void batchThatViolatesTheTopicRulesIsNotForwarded() {
        formerLeader.batchesViolateTopicRules = true;

        assertRejectedAndStored(formerLeader.appendBatch(batch.copy(), CONNECTION_ID));
    }

    @Test
    void stoppingBrokerCompletesItsQueuedBatches() {
        AppendResult queued = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(1);
        formerLeader.stopReads();
        cluster.scheduler.runForMs(1);

        assertThat(queued.error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    /** Sends {@code batches}, whose values are 1 to 3, in reverse order. */
    private void assertRetriesAreStoredInOrder(List<ByteBuf> batches, TestBroker broker) {
        List<AppendResult> results = batches.reversed().stream()
                .map(source -> broker.appendBatch(source.copy(), CONNECTION_ID))
                .toList();

        assertThat(results)
                .map(result -> cluster.waitForResult(result).baseOffset)
                .containsExactly(2L, 1L, 0L);
        assertThat(broker.readCommitted()).containsExactly(1L, 2L, 3L);
    }

    /** Retries on a new connection, after the Java client's backoff. */
    private void retryAtFormerLeader(long... values) {
        cluster.scheduler.runForMs(100);
        for (long value : values) {
            assertThat(cluster.waitForResult(formerLeader.appendBatch(createBatch(value), CONNECTION_ID + 1)).error)
                    .isEqualTo(PartitionError.NONE);
        }
    }

    private void startQuorumElection() {
        cluster.electLeader(PartitionInfo.NO_BROKER, List.of(1, 2, 3));
    }

    private List<AppendResult> forwardUncommittedValues() {
        setFollowerDisksStalled(true);
        List<AppendResult> results = new ArrayList<>(forwardValues(1, 2));
        cluster.scheduler.runForMs(100);
        assertThat(leader.getLog().getEndOffset()).isEqualTo(2);
        return results;
    }

    private AppendResult appendUncommittedBatch() {
        setFollowerDisksStalled(true);
        AppendResult result = leader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.waitUntil(() -> leader.getLog().getEndOffset() == 1);
        return result;
    }

    private List<AppendResult> forwardValues(long... values) {
        return LongStream.of(values)
                .mapToObj(value -> formerLeader.appendFromClient(value, CONNECTION_ID))
                .toList();
    }

    /** From the next image, the leader rejects the batches that are being forwarded. */
    private void changeAcls() {
        cluster.security = new SecurityImage(
                new AclSet(List.of()),
                cluster.security.credentials(),
                cluster.security.quotas(),
                cluster.security.deletedUsers());
    }

    private void suspendReading(long durationMs) {
        ClientActivity client = formerLeader.getClient(CONNECTION_ID);
        client.setReading(false, formerLeader.process);
        cluster.scheduler.runForMs(durationMs);
        client.setReading(true, formerLeader.process);
    }

    private void setFollowerDisksStalled(boolean isStalled) {
        List.of(1, 3).forEach(id -> cluster.getBroker(id).setDiskStalled(isStalled));
    }

    private void assertRejectedAndStored(AppendResult result, Long... expectedValues) {
        assertThat(cluster.waitForResult(result).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        cluster.scheduler.runForMs(1_000);
        assertThat(leader.getLog().getEndOffset()).isEqualTo(expectedValues.length);
        assertThat(leader.readCommitted()).containsExactly(expectedValues);
    }

    private AppendResult sendBatch(TestBroker broker, ByteBuf source) {
        return cluster.waitForResult(broker.appendBatch(source.copy(), CONNECTION_ID));
    }

    private ByteBuf createBatch(long value) {
        return formerLeader.createBatch(value, RecordBatches.NO_PRODUCER_ID, -1, -1);
    }
}
