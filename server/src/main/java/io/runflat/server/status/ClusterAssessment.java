package io.runflat.server.status;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.replication.status.BrokerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The brokers of a cluster, and its partitions that need attention. */
public record ClusterAssessment(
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
            ClusterImage image, Set<PartitionId> stalledIds, Map<Integer, BrokerStatus> statuses) {
        Set<PartitionId> damagedIds = image.brokers().values().stream()
                .flatMap(broker -> broker.directories().stream())
                .flatMap(directory -> Stream.ofNullable(directory.damagedPartitions()))
                .flatMap(List::stream)
                .collect(Collectors.toSet());
        ClusterAssessment cluster = new ClusterAssessment(
                BrokerSummary.describeBrokers(image, statuses),
                image.topics().values().stream()
                        .mapToInt(topic -> topic.partitions().size())
                        .sum(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        // A list of all partitions would lengthen the garbage collections of the broker that serves the overview page.
        NamedPartition.forEachPartition(
                image, stalledIds, partition -> cluster.addPartition(partition, image, damagedIds));
        return cluster;
    }

    public ClusterHealth getHealth(List<ControllerSummary> controllers) {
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

    private void addPartition(NamedPartition partition, ClusterImage image, Set<PartitionId> damagedIds) {
        boolean isBelowMinIsr = partition.isBelowMinIsr(image);
        if (partition.isOffline()) {
            offline.add(partition);
        } else if (isBelowMinIsr) {
            belowMinIsr.add(partition);
        }
        if (!isBelowMinIsr && partition.isUnderReplicated(image)) {
            underReplicated.add(partition);
        }
        if (damagedIds.contains(partition.id())
                && !partition.getDamagedReplicas(image).isEmpty()) {
            damaged.add(partition);
        }
        if (partition.isReassigning()) {
            reassigning.add(partition);
        }
        if (partition.hasSubstitutes()) {
            substituted.add(partition);
        }
    }
}
