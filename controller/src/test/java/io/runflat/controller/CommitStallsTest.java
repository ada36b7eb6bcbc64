package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.DescribeQuorumRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The controller names the partitions that cannot commit although their ISR is large enough. */
class CommitStallsTest {
    private static final List<Integer> BROKER_IDS = List.of(1, 2, 3);

    private final TestCluster cluster = new TestCluster(3);
    private final PartitionId replicatedId = cluster.createPartition("replicated", 1, 2, 3);
    private final PartitionId singleId = cluster.createPartition("single", 1);

    @Test
    void reportsIdlePartitionWhoseBrokersCannotReachEachOther() {
        cluster.scheduler.runForMs(1_000);
        assertThat(queryStalledPartitions()).isEmpty();
        for (int source : BROKER_IDS) {
            BROKER_IDS.forEach(target ->
                    cluster.network.blockLink(cluster.getBroker(source).endpoint, cluster.getBroker(target).endpoint));
        }
        cluster.scheduler.runForMs(1_500);
        assertThat(cluster.getPartition(replicatedId).isr()).hasSize(3);
        assertThat(queryStalledPartitions()).containsExactly(replicatedId);

        cluster.network.unblockAllLinks();
        cluster.scheduler.runForMs(500);
        assertThat(queryStalledPartitions()).isEmpty();
    }

    @Test
    void reportsIdlePartitionWithTwoStalledDisksButNotWithSlowOnes() {
        cluster.getBroker(2).directory.health = DirectoryHealth.DEGRADED;
        cluster.getBroker(3).directory.health = DirectoryHealth.DEGRADED;
        cluster.scheduler.runForMs(2_500);
        assertThat(queryStalledPartitions()).containsExactly(replicatedId);

        for (int count = 0; count < 5; count++) {
            cluster.getBroker(2).directory.durableSequence++;
            cluster.getBroker(3).directory.durableSequence++;
            cluster.scheduler.runForMs(1_000);
            assertThat(queryStalledPartitions()).isEmpty();
        }
    }

    @Test
    void reportsWhatTheCurrentLeaderReports() {
        cluster.getBroker(1).lifecycle.getPeerMonitor().setStalledPartitionSupplier(() -> List.of(singleId));
        cluster.getBroker(2).lifecycle.getPeerMonitor().setStalledPartitionSupplier(() -> List.of(replicatedId));
        cluster.scheduler.runForMs(300);
        assertThat(queryStalledPartitions()).containsExactly(singleId);
    }

    private List<PartitionId> queryStalledPartitions() {
        return cluster.send(new DescribeQuorumRequest()).stalledPartitions();
    }
}
