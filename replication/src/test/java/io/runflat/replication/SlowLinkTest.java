package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One batch takes longer on the link than the idle time timeout of the follower (5 s) or of the leader (10 s). */
class SlowLinkTest {
    private static final int BYTES_PER_SECOND = 20_000;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void limitLeaderRate() {
        cluster.commitValues(1);
        cluster.network.setConnectionRate(leader.endpoint, BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 25})
    void largeBatchCommitsAfterOneTransfer(int transferSeconds) {
        appendLargeBatch(transferSeconds);
        cluster.scheduler.runForMs((transferSeconds - 1) * 1_000L);
        assertThat(leader.getPartition().getHighWatermark()).isEqualTo(1);

        cluster.scheduler.runForMs(2_000);

        assertThat(leader.getPartition().getHighWatermark()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "large-batch-delays-its-replication-connection", withExceptions = AssertionError.class)
    void otherPartitionCommitsDuringTheTransfer() {
        cluster.partitionCount = 2;
        cluster.publishImage();
        leader.selectPartition(1);
        cluster.commitValues(1);
        leader.selectPartition(0);
        appendLargeBatch(7);
        cluster.scheduler.runForMs(100);

        leader.selectPartition(1);
        leader.append(2);
        cluster.scheduler.runForMs(2_000);

        assertThat(leader.getPartition().getHighWatermark()).isEqualTo(2);
    }

    private void appendLargeBatch(int transferSeconds) {
        leader.appendLargeBatch(0, transferSeconds * BYTES_PER_SECOND);
    }
}
