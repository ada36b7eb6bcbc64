package io.runflat.groups.assignment;

import io.runflat.common.TopicId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the cluster's topics in the order of their appearance, so that a pattern's matches are a bit set and it tests
 * each topic once. Owned by the assignor's thread.
 */
final class TopicIndex {
    /** Deleted topics keep their numbers until they outnumber the others by this count. */
    private static final int MAX_EXCESS_DELETED_COUNT = 1_024;

    private final List<TopicId> topicIds = new ArrayList<>();
    private final Map<TopicId, Integer> partitionCounts = new HashMap<>();
    private ClusterImage image;
    private long changeCount;
    private long aclChangeCount;
    private long renumberingCount;

    /** Numbers no topic before {@link #applyImage}. */
    TopicIndex(ClusterImage image) {
        this.image = image;
    }

    /** Ignores an older image, which another shard may still have. */
    @SuppressWarnings("ReferenceEquality")
    void applyImage(ClusterImage next) {
        if (changeCount > 0 && next.version() <= image.version()) {
            return;
        }
        boolean haveAclsChanged = next.security().acls() != image.security().acls();
        boolean hasChanged = changeCount == 0 || haveAclsChanged;
        aclChangeCount += haveAclsChanged ? 1 : 0;
        image = next;
        for (TopicInfo topic : next.topics().values()) {
            Integer previousCount =
                    partitionCounts.put(topic.id(), topic.partitions().size());
            if (previousCount == null) {
                topicIds.add(topic.id());
            }
            hasChanged |=
                    previousCount == null || previousCount != topic.partitions().size();
        }
        if (partitionCounts.size() > next.topics().size()) {
            partitionCounts.keySet().removeIf(id -> !next.topics().containsKey(id));
            hasChanged = true;
        }
        if (topicIds.size() > 2 * partitionCounts.size() + MAX_EXCESS_DELETED_COUNT) {
            topicIds.removeIf(id -> !partitionCounts.containsKey(id));
            renumberingCount++;
        }
        changeCount += hasChanged ? 1 : 0;
    }

    ClusterImage getImage() {
        return image;
    }

    /** Includes deleted topics. */
    int getNumberCount() {
        return topicIds.size();
    }

    /** Returns null for a deleted topic. */
    @Nullable
    TopicInfo findTopic(int number) {
        return image.topics().get(topicIds.get(number));
    }

    /** Rises with the set of topics, their partition counts and the ACLs. It is 0 before {@link #applyImage}. */
    long getChangeCount() {
        return changeCount;
    }

    long getAclChangeCount() {
        return aclChangeCount;
    }

    long getRenumberingCount() {
        return renumberingCount;
    }
}
