package io.runflat.groups.assignment;

import io.runflat.common.TopicId;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.PartitionSet;
import io.runflat.groups.model.Subscription;
import java.util.BitSet;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partitions that each member of one group should own. A static member's entry also serves its successor. */
public final class Target {
    /** {@code partitions} are valid only for {@code subscription}. */
    public record Entry(Subscription subscription, PartitionSet partitions) {}

    private final Assignor assignor;
    private final TopicResolver.Result topics;
    private final Map<MemberIdentity, Entry> entries;

    /** {@code entries} has the keys of {@link #getKey}. */
    Target(Assignor assignor, TopicResolver.Result topics, Map<MemberIdentity, Entry> entries) {
        this.assignor = assignor;
        this.topics = topics;
        this.entries = entries;
    }

    static MemberIdentity getKey(MemberIdentity identity) {
        return identity.instanceId() == null ? identity : new MemberIdentity("", identity.instanceId());
    }

    public Assignor getAssignor() {
        return assignor;
    }

    public @Nullable Entry findEntry(MemberIdentity identity) {
        return entries.get(getKey(identity));
    }

    public boolean hasTopic(TopicId topicId) {
        return topics.topics().containsKey(topicId);
    }

    /** Matches the topics of {@code subscription}, or all if it was not resolved. */
    public Predicate<TopicId> createTopicFilter(Subscription subscription) {
        BitSet topicNumbers = topics.numbersBySubscription().get(subscription);
        return topicId -> {
            GroupTopic topic = topics.topics().get(topicId);
            return topicNumbers == null || (topic != null && topicNumbers.get(topic.number()));
        };
    }

    /** Returns whether subscribed partitions have no member, because {@code group.memory.bytes} is exhausted. */
    public boolean isIncomplete() {
        return topics.isIncomplete();
    }

    /** Returns whether the group had no partition, and the memory admitted none. */
    public boolean isRejected() {
        return topics.isRejected();
    }

    public long getPartitionCount() {
        return topics.partitionCount();
    }

    /** Excludes the partitions, which count as those of the members. */
    public long getHeapBytes() {
        return topics.heapBytes();
    }

    /** Returns whether {@link AssignmentWorker#checkTopics} can tell that this target is still valid. */
    public boolean isFromWorker() {
        return topics.indexChangeCount() > 0;
    }

    TopicResolver.Result getTopics() {
        return topics;
    }

    /** For a result that {@link TopicResolver.Result#hasSameTopics}. */
    Target replaceTopics(TopicResolver.Result sameTopics) {
        return new Target(assignor, sameTopics, entries);
    }
}
