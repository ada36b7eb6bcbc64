package io.runflat.groups;

import io.runflat.common.PartitionId;
import io.runflat.control.ordering.ResourceAccess;
import io.runflat.groups.model.ProducerEpoch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Names the resources of offset commits and deletions. Each offset is one resource. */
final class OffsetResources {
    // These follow from a group's ID as the IDs of its offsets do.
    private static final long ANY_COMMIT = 1;
    private static final long GROUP_DELETION = 2;
    private static final long GENERATION = 3;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private OffsetResources() {}

    static ResourceAccess createCommit(String groupId, Collection<PartitionId> partitionIds) {
        long groupHash = ResourceAccess.computeResourceId(groupId);
        List<Long> checkedIds = listOffsetIds(groupHash, partitionIds);
        List<Long> changedIds = new ArrayList<>(checkedIds);
        checkedIds.add(groupHash + GROUP_DELETION);
        changedIds.add(groupHash + ANY_COMMIT);
        return new ResourceAccess(checkedIds, changedIds);
    }

    static ResourceAccess createOffsetDeletion(String groupId, Collection<PartitionId> partitionIds) {
        List<Long> offsetIds = listOffsetIds(ResourceAccess.computeResourceId(groupId), partitionIds);
        return new ResourceAccess(offsetIds, offsetIds);
    }

    static ResourceAccess createGroupDeletion(String groupId) {
        long groupHash = ResourceAccess.computeResourceId(groupId);
        return new ResourceAccess(List.of(groupHash + ANY_COMMIT), List.of(groupHash + GROUP_DELETION));
    }

    /** Returns the resource that changes with each TxnOffsetCommit in one epoch of a producer. */
    static long getProducerResourceId(ProducerEpoch producer) {
        return ResourceAccess.computeResourceId("producer/" + producer.producerId() + "/" + producer.epoch());
    }

    /** Returns the resource that changes at the start of each generation. */
    static long getGenerationId(String groupId) {
        return ResourceAccess.computeResourceId(groupId) + GENERATION;
    }

    /** Returns the resource that changes when a member of the consumer protocol gets {@code epoch}. */
    static long getMemberEpochId(String groupId, int epoch) {
        return ResourceAccess.computeResourceId(epoch + "/" + groupId) + GENERATION;
    }

    private static List<Long> listOffsetIds(long groupHash, Collection<PartitionId> partitionIds) {
        List<Long> ids = new ArrayList<>(partitionIds.size() + 1);
        for (PartitionId id : partitionIds) {
            long topicHash =
                    (id.topicId().high() * HASH_MULTIPLIER + id.topicId().low()) * HASH_MULTIPLIER;
            ids.add(groupHash + (topicHash + id.index() + 1) * HASH_MULTIPLIER);
        }
        return ids;
    }
}
