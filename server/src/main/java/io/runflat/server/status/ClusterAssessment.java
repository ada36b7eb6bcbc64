package io.runflat.server.status;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.replication.status.BrokerStatus;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The nodes of a cluster, and its partitions that need attention. */
public record ClusterAssessment(
        List<ControllerSummary> controllers,
        List<BrokerSummary> brokers,
        int partitionCount,
        List<NamedPartition> offline,
        List<NamedPartition> belowMinIsr,
        List<NamedPartition> underReplicated,
        List<NamedPartition> damaged,
        List<NamedPartition> reassigning,
        List<NamedPartition> substituted) {

    /** {@code statuses} only add the paths of the directories. */
    public static ClusterAssessment assessCluster(
            ClusterImage image,
            Set<PartitionId> stalledIds,
            List<ControllerSummary> controllers,
            Map<Integer, BrokerStatus> statuses) {
        List<NamedPartition> partitions = NamedPartition.listPartitions(image, stalledIds);
        return new ClusterAssessment(
                controllers,
                BrokerSummary.describeBrokers(image, partitions, statuses),
                partitions.size(),
                selectPartitions(partitions, NamedPartition::isOffline),
                selectPartitions(partitions, partition -> !partition.isOffline() && partition.isBelowMinIsr(image)),
                selectPartitions(
                        partitions, partition -> partition.isUnderReplicated(image) && !partition.isBelowMinIsr(image)),
                selectPartitions(
                        partitions,
                        partition -> !partition.getDamagedReplicas(image).isEmpty()),
                selectPartitions(partitions, NamedPartition::isReassigning),
                selectPartitions(partitions, NamedPartition::hasSubstitutes));
    }

    public ClusterHealth getHealth() {
        if (!offline.isEmpty()
                || !belowMinIsr.isEmpty()
                || brokers.stream().allMatch(broker -> broker.state().equals("fenced"))) {
            return ClusterHealth.UNAVAILABLE;
        }
        boolean isRedundant = underReplicated.isEmpty()
                && damaged.isEmpty()
                && brokers.stream().allMatch(BrokerSummary::isHealthy)
                && controllers.stream().allMatch(ControllerSummary::isHealthy);
        return isRedundant ? ClusterHealth.HEALTHY : ClusterHealth.DEGRADED;
    }

    private static List<NamedPartition> selectPartitions(
            List<NamedPartition> partitions, Predicate<NamedPartition> condition) {
        return partitions.stream().filter(condition).toList();
    }
}
