package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.CommitRule;
import io.runflat.storage.StorageConfig;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch that is sent in fragments takes 7 s on the link. */
class BatchFragmentTest {
    private static final int BYTES_PER_SECOND = 1_000_000;
    private static final int BATCH_BYTES = 7 * BYTES_PER_SECOND;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    @BeforeEach
    void limitLeaderRate() {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            TestBroker broker = cluster.getBroker(brokerId);
            broker.crash();
            broker.fileSystem.wipeDisk();
            broker.storageConfig = StorageConfig.createDefault(1 << 30, 1 << 30);
            broker.start();
        }
        cluster.partitionCount = 3;
        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(1_000);
        cluster.network.setConnectionRate(leader.endpoint, BYTES_PER_SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void otherPartitionCommitsDuringTheTransfer(int largeBatchCount) {
        for (int index = 0; index < largeBatchCount; index++) {
            leader.appendLargeBatch(index, BATCH_BYTES);
        }
        cluster.scheduler.runForMs(100);

        leader.selectPartition(2);
        leader.append(2);
        cluster.scheduler.runForMs(2_000);
        assertThat(leader.getPartition(2).getHighWatermark()).isEqualTo(1);
        assertThat(leader.getPartition(0).getHighWatermark()).isZero();

        cluster.scheduler.runForMs(largeBatchCount * 7_000L - 1_500);
        for (int index = 0; index < largeBatchCount; index++) {
            assertThat(leader.getPartition(index).getHighWatermark()).isEqualTo(1);
        }
    }

    @Test
    void waitForTheFragmentWindowDoesNotShrinkTheIsr() {
        startLatencyBoundTransfer();
        cluster.scheduler.runForMs(3_000);

        assertThat(leader.getPartition(2).getHighWatermark()).isEqualTo(1);
        assertThat(cluster.proposals).isEmpty();
    }

    @Test
    void transferDoesNotDelayTheRemovalOfAnUnresponsiveFollower() {
        cluster.setCommitRule(CommitRule.ALL_MEMBERS);
        startLatencyBoundTransfer();
        cluster.network.setSlowdown(cluster.getBroker(3).endpoint, TimeUnit.SECONDS.toNanos(5), 0);
        cluster.scheduler.runForMs(400);

        assertThat(cluster.proposals).isNotEmpty();
    }

    /** Each of the three batches needs 14 round trips of about 30 ms to broker 3. */
    private void startLatencyBoundTransfer() {
        cluster.network.setConnectionRate(leader.endpoint, Integer.MAX_VALUE);
        cluster.network.setSlowdown(cluster.getBroker(3).endpoint, TimeUnit.MILLISECONDS.toNanos(30), 0);
        cluster.proposals.clear();
        for (int index = 0; index < cluster.partitionCount; index++) {
            leader.appendLargeBatch(index, 2 * BATCH_BYTES);
        }
    }

    @Test
    void newLeaderEpochRestartsTheTransfer() {
        leader.appendLargeBatch(0, BATCH_BYTES);
        cluster.scheduler.runForMs(3_000);

        cluster.electLeader(1, List.of(1, 2, 3));
        cluster.scheduler.runForMs(9_000);

        assertThat(leader.getPartition().getHighWatermark()).isEqualTo(1);
    }

    @Test
    void anotherLeaderContinuesWithoutAnIncompleteBatch() {
        leader.appendLargeBatch(0, BATCH_BYTES);
        cluster.scheduler.runForMs(3_000);

        cluster.electLeader(2, List.of(1, 2, 3));
        cluster.commitValues(5);
        cluster.scheduler.runForMs(2_000);

        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            assertThat(cluster.getBroker(brokerId).readCommitted()).containsExactly(5L);
        }
    }
}
