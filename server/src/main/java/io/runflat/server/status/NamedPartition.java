package io.runflat.server.status;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.Substitute;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A partition with the name of its topic. It is {@code stalled} if it cannot commit although its ISR allows it. */
public record NamedPartition(String topic, PartitionId id, PartitionInfo info, boolean stalled) {
    public NamedPartition(String topic, PartitionId id, PartitionInfo info) {
        this(topic, id, info, false);
    }

    /** The form in which commands print a partition. */
    public record Summary(
            String topic,
            int partition,
            int leader,
            List<Integer> replicas,
            List<Integer> isr,
            int minInsyncReplicas,
            List<Integer> targetReplicas,
            List<Integer> unhealthyReplicas,
            List<Integer> damagedReplicas,
            List<Integer> incompleteReplicas,
            List<Substitute> substitutes,
            List<Integer> awaitedBrokers,
            boolean searchingLogs,
            boolean stalled) {
        @Override
        public String toString() {
            return "%s-%d: leader %s, replicas %s, ISR %s, min.insync.replicas %d%s%s%s%s%s%s%s%s"
                    .formatted(
                            topic,
                            partition,
                            leader == PartitionInfo.NO_BROKER ? "none" : leader,
                            replicas,
                            isr,
                            minInsyncReplicas,
                            stalled ? ", cannot commit" : "",
                            targetReplicas.isEmpty() ? "" : ", moving to " + targetReplicas,
                            unhealthyReplicas.isEmpty() ? "" : ", slow or stopping on " + unhealthyReplicas,
                            damagedReplicas.isEmpty() ? "" : ", damaged on " + damagedReplicas,
                            incompleteReplicas.isEmpty() ? "" : ", incomplete on " + incompleteReplicas,
                            substitutes.stream()
                                    .map(Summary::describeSubstitute)
                                    .collect(Collectors.joining()),
                            searchingLogs ? ", in a log search" : "",
                            awaitedBrokers.isEmpty() ? "" : ", waiting for brokers " + awaitedBrokers);
        }

        private static String describeSubstitute(Substitute substitute) {
            return ", %s substitute %d for %d"
                    .formatted(
                            substitute.role().name().toLowerCase(Locale.ROOT),
                            substitute.brokerId(),
                            substitute.originalId());
        }
    }

    /** In order of topic name and index. */
    public static List<NamedPartition> listPartitions(ClusterImage image) {
        return listPartitions(image, Set.of());
    }

    /** Like {@link #listPartitions(ClusterImage)}, and marks the partitions of {@code stalledIds}. */
    public static List<NamedPartition> listPartitions(ClusterImage image, Set<PartitionId> stalledIds) {
        List<NamedPartition> partitions = new ArrayList<>();
        forEachPartition(image, stalledIds, partitions::add);
        return partitions;
    }

    static void forEachPartition(ClusterImage image, Set<PartitionId> stalledIds, Consumer<NamedPartition> visitor) {
        for (TopicInfo topic : image.topicsByName().values()) {
            int index = 0;
            for (PartitionInfo info : topic.partitions()) {
                PartitionId id = new PartitionId(topic.id(), index++);
                visitor.accept(new NamedPartition(topic.name(), id, info, stalledIds.contains(id)));
            }
        }
    }

    public boolean isOffline() {
        return info.leader() == PartitionInfo.NO_BROKER;
    }

    public boolean isReassigning() {
        return !info.targetReplicas().isEmpty();
    }

    /**
     * A replica that a reassignment is still adding does not count as missing. One that is incomplete or substituted
     * does.
     */
    public boolean isUnderReplicated(ClusterImage image) {
        return countWritable(image, info.getCompleteAssignedIsr())
                < info.getAssignedReplicas().size() - info.addingReplicas().size();
    }

    public boolean hasSubstitutes() {
        return !info.substitutes().isEmpty();
    }

    public boolean isBelowMinIsr(ClusterImage image) {
        return stalled || countWritable(image, info.isr()) < info.minInsyncReplicas();
    }

    /**
     * Returns whether stopping {@code brokerId} would stop the writes, delay the recovery election, or leave too few
     * good copies.
     */
    public boolean dependsOnBroker(ClusterImage image, int brokerId) {
        if (isOffline() && isAwaitingRepair(getBroker(image, brokerId))) {
            return false;
        }
        if (isOffline() || stalled) {
            return info.replicas().contains(brokerId);
        }
        List<Integer> damagedReplicas = getDamagedReplicas(image);
        int otherHealthyCount = info.countSlots(
                info.getCompleteIsr(),
                id -> id != brokerId
                        && !damagedReplicas.contains(id)
                        && getBroker(image, id).isHealthy(info.getDirectoryId(id)));
        // A replica outside the ISR may have the only good copy of a damaged or absent range.
        List<Integer> neededReplicas =
                damagedReplicas.isEmpty() && info.incompleteReplicas().isEmpty() ? info.isr() : info.replicas();
        return neededReplicas.contains(brokerId) && otherHealthyCount < info.minInsyncReplicas();
    }

    /** The election then waits until {@code broker} has restarted with its directory restored or replaced. */
    private boolean isAwaitingRepair(BrokerInfo broker) {
        DirectoryId directoryId = info.getDirectoryId(broker.id());
        return info.isSearchingLogs()
                ? broker.hasFailedDirectory()
                : ReplicaCondition.hasDirectory(broker, directoryId)
                        && broker.getDirectoryHealth(directoryId) == DirectoryHealth.FAILED;
    }

    public Summary createSummary(ClusterImage image, List<Integer> searchAwaitedIds) {
        return new Summary(
                topic,
                id.index(),
                info.leader(),
                info.getAssignedReplicas(),
                getWritableIsr(image),
                info.minInsyncReplicas(),
                info.targetReplicas(),
                getUnhealthyReplicas(image),
                getDamagedReplicas(image),
                info.incompleteReplicas(),
                info.substitutes(),
                AwaitedReplicas.findAwaitedBrokers(info, image.brokers(), searchAwaitedIds),
                info.isSearchingLogs(),
                stalled);
    }

    /** The replicas that cannot read some committed records. They may be in the ISR. */
    public List<Integer> getDamagedReplicas(ClusterImage image) {
        return info.replicas().stream()
                .filter(brokerId -> getBroker(image, brokerId).hasDamagedReplica(id))
                .toList();
    }

    /** The writable ISR members whose broker is demoted or stopping, or whose directory is degraded. */
    private List<Integer> getUnhealthyReplicas(ClusterImage image) {
        return getWritableIsr(image).stream()
                .filter(brokerId -> !getBroker(image, brokerId).isHealthy(info.getDirectoryId(brokerId)))
                .toList();
    }

    /** The ISR never shrinks below its minimum, so it can contain members that store nothing. */
    private List<Integer> getWritableIsr(ClusterImage image) {
        return info.isr().stream()
                .filter(brokerId -> isWritable(image, brokerId))
                .toList();
    }

    /** Runs for every partition of the cluster at each update of the overview page, so it allocates no stream. */
    private int countWritable(ClusterImage image, List<Integer> brokerIds) {
        return info.countSlots(brokerIds, brokerId -> isWritable(image, brokerId));
    }

    private boolean isWritable(ClusterImage image, int brokerId) {
        return getBroker(image, brokerId).isWritable(info.getDirectoryId(brokerId));
    }

    /** A broker that has a replica cannot be unregistered. */
    private static BrokerInfo getBroker(ClusterImage image, int brokerId) {
        return Objects.requireNonNull(image.brokers().get(brokerId), () -> "Broker " + brokerId + " is not registered");
    }
}
