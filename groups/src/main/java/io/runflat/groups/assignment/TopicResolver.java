package io.runflat.groups.assignment;

import io.runflat.common.TopicId;
import io.runflat.groups.log.HeapEstimates;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.TopicInfo;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the existing topics of one group's subscriptions. It admits each topic's partitions to the memory before any is
 * assigned, so moving one between members needs no admission.
 */
final class TopicResolver {
    /** A smaller bit set needs no admission, so that groups can rebalance above the limit. */
    private static final int MAX_UNCHECKED_BIT_SET_BYTES = 2_048;

    /** See {@link Target} for the components. */
    record Result(
            SortedMap<TopicId, GroupTopic> topics,
            Map<Subscription, BitSet> numbersBySubscription,
            Map<Subscription, PatternMatches> matchesBySubscription,
            long indexChangeCount,
            long partitionCount,
            long heapBytes,
            boolean isIncomplete,
            boolean isRejected) {
        static final Result NONE = new Result(Collections.emptySortedMap(), Map.of(), Map.of(), 0, 0, 0, false, false);

        boolean hasSameTopics(Result other) {
            return topics.equals(other.topics) && numbersBySubscription.equals(other.numbersBySubscription);
        }
    }

    private record Selection(List<String> topicNames, BitSet matches) {}

    private final Steps steps;
    private final TopicIndex index;
    private final GroupMemory memory;
    private final GroupMemory.Reservation growth;
    private final Result previous;
    private final boolean isNewGroup;
    private final long indexChangeCount;
    private final Map<TopicId, Integer> ownedCounts = new HashMap<>();
    private final SortedMap<TopicId, GroupTopic> topics = new TreeMap<>();
    private final Map<Subscription, BitSet> numbersBySubscription = new LinkedHashMap<>();
    private final Map<Subscription, PatternMatches> matchesBySubscription = new HashMap<>();
    private final Map<Selection, BitSet> numbersBySelection = new HashMap<>();
    private @Nullable Predicate<String> compiledPattern;
    private long partitionCount;
    private long heapBytes;
    private boolean isIncomplete;

    /** Removes all of {@code steps} if the memory does not admit a bit set. */
    TopicResolver(
            Steps steps,
            TopicIndex index,
            GroupMemory memory,
            GroupMemory.Reservation growth,
            Result previous,
            boolean isNewGroup) {
        this.steps = steps;
        this.index = index;
        this.memory = memory;
        this.growth = growth;
        this.previous = previous;
        this.isNewGroup = isNewGroup;
        this.indexChangeCount = index.getChangeCount();
    }

    /** Call for each partition that a member owns, before {@link #resolveSubscription}. Its memory is charged. */
    void countOwnedPartition(TopicId topicId) {
        ownedCounts.merge(topicId, 1, Integer::sum);
    }

    void resolveSubscription(Subscription subscription) {
        if (numbersBySubscription.containsKey(subscription)) {
            return;
        }
        if (subscription.pattern().isEmpty()) {
            selectTopics(subscription, new BitSet(0));
            return;
        }
        PatternMatches matches =
                previous.matchesBySubscription().getOrDefault(subscription, new PatternMatches(subscription));
        matchesBySubscription.put(subscription, matches);
        long initialBytes = getHeapBytes(matches.getTopicNumbers());
        releasePattern();
        steps.addSequence(() -> matches.matchTopics(steps, index, name -> matchName(subscription, name)), () -> {
            if (admitBitSet(matches.getTopicNumbers(), initialBytes)) {
                selectTopics(subscription, matches.getTopicNumbers());
            } else {
                matches.removeMatches();
            }
        });
    }

    /** Call before each pause, because a compiled pattern can take several hundred KB. */
    void releasePattern() {
        compiledPattern = null;
    }

    Result createResult() {
        return new Result(
                topics,
                numbersBySubscription,
                matchesBySubscription,
                indexChangeCount,
                partitionCount,
                heapBytes,
                isIncomplete,
                isIncomplete && topics.isEmpty() && !hadPartitions());
    }

    private boolean matchName(Subscription subscription, String topicName) {
        if (compiledPattern == null) {
            compiledPattern = TopicPatterns.compileFilter(subscription.pattern());
        }
        return compiledPattern.test(topicName);
    }

    private void selectTopics(Subscription subscription, BitSet matches) {
        BitSet topicNumbers = new BitSet(0);
        BitSet shared = numbersBySelection.putIfAbsent(new Selection(subscription.topicNames(), matches), topicNumbers);
        numbersBySubscription.put(subscription, shared == null ? topicNumbers : shared);
        if (shared == null) {
            steps.addSequence(
                    () -> steps.addForEach(
                            subscription.topicNames().iterator(),
                            name -> selectTopic(index.getImage().topicsByName().get(name), topicNumbers)),
                    () -> steps.addForEach(
                            matches.stream().iterator(), number -> selectTopic(index.findTopic(number), topicNumbers)),
                    () -> admitBitSet(topicNumbers, 0));
        }
    }

    private void selectTopic(@Nullable TopicInfo info, BitSet topicNumbers) {
        GroupTopic topic = info == null ? null : topics.get(info.id());
        if (info != null && topic == null) {
            int admittedCount = admitPartitions(info);
            if (admittedCount > 0) {
                topic = new GroupTopic(info.id(), topics.size(), admittedCount);
                topics.put(info.id(), topic);
                partitionCount += admittedCount;
                heapBytes += HeapEstimates.TOPIC_BYTES;
            }
        }
        if (topic != null) {
            topicNumbers.set(topic.number());
        }
    }

    /** Returns all partitions of {@code info} if the memory admits them, and otherwise as many as are charged. */
    private int admitPartitions(TopicInfo info) {
        GroupTopic previousTopic = previous.topics().get(info.id());
        int ownedCount = ownedCounts.getOrDefault(info.id(), 0);
        int chargedCount = Math.max(ownedCount, previousTopic == null ? 0 : previousTopic.partitionCount());
        int addedCount = info.partitions().size() - chargedCount;
        // The live group and the store each have a copy.
        long growthBytes = 2L * HeapEstimates.PARTITION_BYTES * addedCount + HeapEstimates.TOPIC_BYTES;
        // A new coordinator has no previous target, and its group may be between two owners of some partitions.
        boolean isAdmitted = addedCount <= 0
                || ((previousTopic == null && ownedCount > 0)
                        ? memory.admitUpdate(growthBytes)
                        : memory.admitGrowth(growthBytes, isNewGroup && !hadPartitions()));
        if (isAdmitted && addedCount > 0) {
            growth.addBytes(growthBytes);
        }
        isIncomplete |= !isAdmitted;
        return isAdmitted ? info.partitions().size() : chargedCount;
    }

    private boolean admitBitSet(BitSet bits, long chargedBytes) {
        long growthBytes = getHeapBytes(bits) - chargedBytes;
        if (getHeapBytes(bits) > MAX_UNCHECKED_BIT_SET_BYTES && !memory.admitUpdate(growthBytes)) {
            steps.removeLoops();
            return false;
        }
        growth.addBytes(Math.max(growthBytes, 0));
        heapBytes += getHeapBytes(bits);
        return true;
    }

    private boolean hadPartitions() {
        return !ownedCounts.isEmpty() || !previous.topics().isEmpty();
    }

    private static long getHeapBytes(BitSet bits) {
        return bits.size() / Byte.SIZE;
    }
}
