package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.testkit.ChecksumCollisions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
        assertThat(sendBatch(leader, batch).baseOffset).isZero();
        assertThat(leader.readCommitted()).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextLeaderRecognizesTheRetry(boolean isRestarted) {
        TestBroker nextLeader = cluster.getBroker(3);
        sendBatch(formerLeader, batch);
        if (isRestarted) {
            nextLeader.crash();
            nextLeader.start();
            cluster.publishImage();
        }
        cluster.scheduler.runForMs(500);
        leader.crash();
        cluster.electLeader(3, List.of(1, 3));
        cluster.scheduler.runForMs(120_000);

        assertThat(sendBatch(nextLeader, batch).baseOffset).isZero();
        assertThat(nextLeader.readCommitted()).containsExactly(1L);
    }

    @Test
    void nextLeaderStoresAnIdenticalBatchAfterTheRetry() {
        sendBatch(formerLeader, batch);
        cluster.scheduler.runForMs(500);
        sendBatch(leader, batch);
        cluster.scheduler.runForMs(10);
        cluster.electLeader(3, List.of(1, 2, 3));

        assertThat(sendBatch(cluster.getBroker(3), batch).baseOffset).isEqualTo(1);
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
    void batchThatIsReadAfterReadingWasSuspendedIsNotForwarded() {
        ClientActivity client = formerLeader.getClient(CONNECTION_ID);
        client.setReading(false, formerLeader.process);
        cluster.scheduler.runForMs(36_000);
        client.setReading(true, formerLeader.process);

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

        assertRejectedAndStored(stale);
    }

    @Test
    void batchThatOlderAclsAllowedIsNotStored() {
        cluster.security = new SecurityImage(
                new AclSet(List.of()),
                cluster.security.credentials(),
                cluster.security.quotas(),
                cluster.security.deletedUsers());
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

    /** A re-authentication, or a new connection's wait for its quota, can delay a request that long. */
    @Test
    @ExpectedToFail(value = "delayed-batch-is-overtaken", withExceptions = AssertionError.class)
    void batchThatReachesTheFormerLeaderLateKeepsItsOrder() {
        leader.appendFromClient(2, CONNECTION_ID);
        cluster.scheduler.runForMs(150);
        sendBatch(formerLeader, batch);
        sendBatch(leader, batch);

        assertThat(leader.readCommitted()).containsExactly(1L, 2L);
    }

    /** The retry of batch 1 arrives between batches 2 and 3, while the leader holds the connection's first batch. */
    @Test
    void newBatchDoesNotOvertakeOneThatWaitedForARetry() {
        AppendResult rejected = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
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
        leader.process.pause();
        AppendResult rejected = formerLeader.appendBatch(batch.copy(), CONNECTION_ID);
        cluster.scheduler.runForMs(5);
        cluster.electLeader(1, List.of(1, 3));
        ByteBuf secondBatch = createBatch(2);
        AppendResult second = formerLeader.appendBatch(secondBatch.copy(), CONNECTION_ID);
        assertThat(cluster.waitForResult(rejected).error).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        sendBatch(formerLeader, batch);
        if (cluster.waitForResult(second).error != PartitionError.NONE) {
            sendBatch(formerLeader, secondBatch);
        }

        assertThat(formerLeader.readCommitted()).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void identicalBatchesKeepTheirPositions(int forwardingCount) {
        List<ByteBuf> batches = List.of(batch, batch, createBatch(2));
        for (int count = 0; count < forwardingCount; count++) {
            batches.forEach(source -> formerLeader.appendBatch(source.copy(), CONNECTION_ID));
            cluster.scheduler.runForMs(200);
        }
        batches.reversed().forEach(source -> sendBatch(leader, source));

        assertThat(leader.readCommitted()).containsExactly(1L, 1L, 2L);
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
