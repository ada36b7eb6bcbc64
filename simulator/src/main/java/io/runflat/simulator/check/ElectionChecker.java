package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.List;

/** Checks that the running replicas could not elect a leader without a committed record. */
final class ElectionChecker {
    private final SimulatedCluster cluster;

    ElectionChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void checkElection(ClusterImage image, PartitionId partitionId, PartitionInfo info, long committedOffset) {
        List<Integer> laggingIds = info.replicas().stream()
                .filter(brokerId -> isLagging(cluster.getBroker(brokerId), image, partitionId, info, committedOffset))
                .toList();
        if (Collections.disjoint(laggingIds, info.isr())) {
            return;
        }
        checkPromise(
                info.commitRule().allowsLaggingMembers(),
                "P1: any ISR member of %s may be elected, but brokers %s are below the committed offset %d: %s",
                partitionId,
                laggingIds,
                committedOffset,
                info);
        CodeProbes.recordHit("check.lagging_isr_member");
        checkPromise(
                countOtherSlots(info, laggingIds) >= Math.max(2, info.recoveryMinInsyncReplicas()),
                "P1: brokers %s could elect a leader of %s, but are below the committed offset %d: %s",
                laggingIds,
                partitionId,
                committedOffset,
                info);
    }

    private static long countOtherSlots(PartitionInfo info, List<Integer> laggingIds) {
        return info.getVoters().stream()
                .filter(brokerId -> !laggingIds.contains(brokerId))
                .map(info::getSlot)
                .distinct()
                .count();
    }

    /** A replica outside the ISR counts unless its broker may have lost data or rebuilt it in another directory. */
    private static boolean isLagging(
            SimulatedBroker broker,
            ClusterImage image,
            PartitionId partitionId,
            PartitionInfo info,
            long committedOffset) {
        Partition replica = broker.findPartition(partitionId);
        return replica != null
                && !replica.isClosed()
                && replica.getLogEndOffset() < committedOffset
                && ReplicaChecker.isRegistered(broker, image)
                && (info.isr().contains(broker.getNodeId())
                        || (broker.getDisks().size() == 1
                                && !broker.getDisks().getFirst().isDamaged()));
    }
}
