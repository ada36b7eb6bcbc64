package io.runflat.cli.operator;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.PartitionInfo;
import java.util.List;
import java.util.stream.IntStream;

/** A partition with the name of its topic. */
record NamedPartition(String topic, PartitionId id, PartitionInfo info) {
    /** The form in which commands print a partition. */
    record Summary(
            String topic,
            int partition,
            int leader,
            List<Integer> replicas,
            List<Integer> isr,
            int minInsyncReplicas,
            List<Integer> targetReplicas) {
        @Override
        public String toString() {
            return "%s-%d: leader %s, replicas %s, ISR %s, min.insync.replicas %d%s"
                    .formatted(
                            topic,
                            partition,
                            leader == PartitionInfo.NO_BROKER ? "none" : leader,
                            replicas,
                            isr,
                            minInsyncReplicas,
                            targetReplicas.isEmpty() ? "" : ", moving to " + targetReplicas);
        }
    }

    /** In order of topic name and index. */
    static List<NamedPartition> listPartitions(ClusterImage image) {
        return image.topicsByName().values().stream()
                .flatMap(topic -> IntStream.range(0, topic.partitions().size())
                        .mapToObj(index -> new NamedPartition(
                                topic.name(),
                                new PartitionId(topic.id(), index),
                                topic.partitions().get(index))))
                .toList();
    }

    boolean isOffline() {
        return info.leader() == PartitionInfo.NO_BROKER;
    }

    boolean isReassigning() {
        return !info.targetReplicas().isEmpty();
    }

    /** A replica that a reassignment is still adding does not count as missing. */
    boolean isUnderReplicated(ClusterImage image) {
        return getWritableIsr(image).size()
                < info.replicas().size() - info.addingReplicas().size();
    }

    boolean isBelowMinIsr(ClusterImage image) {
        return getWritableIsr(image).size() < info.minInsyncReplicas();
    }

    /** Returns whether stopping {@code brokerId} would stop the writes, or delay the recovery election. */
    boolean dependsOnBroker(ClusterImage image, int brokerId) {
        if (isOffline()) {
            return info.replicas().contains(brokerId);
        }
        long otherHealthyCount = info.isr().stream()
                .filter(id -> id != brokerId
                        && ClusterSession.requireBroker(image, id).isAdmissible(info.getDirectoryId(id)))
                .count();
        return info.isr().contains(brokerId) && otherHealthyCount < info.minInsyncReplicas();
    }

    Summary createSummary(ClusterImage image) {
        return new Summary(
                topic,
                id.index(),
                info.leader(),
                info.replicas(),
                getWritableIsr(image),
                info.minInsyncReplicas(),
                info.targetReplicas());
    }

    /** The ISR never shrinks below its minimum, so it can contain members that store nothing. */
    private List<Integer> getWritableIsr(ClusterImage image) {
        return info.isr().stream()
                .filter(brokerId -> {
                    BrokerInfo broker = ClusterSession.requireBroker(image, brokerId);
                    return !broker.fenced()
                            && switch (broker.getDirectoryHealth(info.getDirectoryId(brokerId))) {
                                case HEALTHY, DEGRADED -> true;
                                case FULL, FAILED -> false;
                            };
                })
                .toList();
    }
}
