package io.runflat.groups.assignment;

import io.runflat.common.PartitionId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the previous partitions, gives each free one to its least loaded subscriber, and then moves partitions until no
 * subscriber has two fewer than the owner. With equal subscriptions, that is the fewest moves that reach balance.
 */
final class UniformAssignor {
    private static final int NO_INDEX = -1;
    private static final Comparator<Member> LOAD_ORDER =
            Comparator.comparingInt((Member member) -> member.partitionCount).thenComparingInt(member -> member.index);

    private final class Member {
        final int index;

        /** The members with the same topics, this one included. */
        final NavigableSet<Member> peers;

        /**
         * The partition of each topic that the member got last. The topic that lost a partition last comes last, so
         * that every topic is spread.
         */
        final SequencedMap<GroupTopic, Integer> lastIndexes = new LinkedHashMap<>();

        int partitionCount;

        Member(int index, NavigableSet<Member> peers) {
            this.index = index;
            this.peers = peers;
            peers.add(this);
        }

        void addPartition(GroupTopic topic, int partitionIndex) {
            owners.setOwner(topic, partitionIndex, index);
            earlierIndexes[topic.number()][partitionIndex] =
                    Objects.requireNonNullElse(lastIndexes.put(topic, partitionIndex), NO_INDEX);
            changeCount(1);
        }

        int removePartition(GroupTopic topic) {
            int partitionIndex = Objects.requireNonNull(lastIndexes.remove(topic));
            int earlierIndex = earlierIndexes[topic.number()][partitionIndex];
            if (earlierIndex != NO_INDEX) {
                lastIndexes.put(topic, earlierIndex);
            }
            changeCount(-1);
            return partitionIndex;
        }

        private void changeCount(int delta) {
            peers.remove(this);
            partitionCount += delta;
            peers.add(this);
        }
    }

    private final Steps steps;
    private final PartitionOwners owners;
    private final List<Member> members = new ArrayList<>();
    private final Map<BitSet, NavigableSet<Member>> peerSets = new LinkedHashMap<>();
    private final NavigableSet<Member> donors = new TreeSet<>(LOAD_ORDER);

    /** By topic number and partition: the one of that topic that its owner got before it. */
    private final int[][] earlierIndexes;

    /** The peer sets of one topic. Those of all topics would take memory for each pair. */
    private final List<NavigableSet<Member>> subscriberSets = new ArrayList<>();

    private @Nullable GroupTopic subscriberSetsTopic;
    private boolean needsBalancing = true;

    UniformAssignor(Steps steps, PartitionOwners owners) {
        this.steps = steps;
        this.owners = owners;
        this.earlierIndexes = new int[owners.getTopics().size()][];
        owners.getTopics().values().forEach(topic -> earlierIndexes[topic.number()] = new int[topic.partitionCount()]);
    }

    void assignPartitions(List<AssignorInput> inputs) {
        steps.addSequence(
                () -> steps.addForEach(inputs.iterator(), this::addMember),
                () -> steps.addForEach(owners.getTopics().values().iterator(), this::assignFreePartitions),
                // A move can enable one from a member that the round has passed. Each lowers the sum of the squared
                // loads.
                () -> steps.addLoop(() -> needsBalancing, this::runBalancingRound));
    }

    private void addMember(AssignorInput input) {
        Member member = new Member(
                members.size(), peerSets.computeIfAbsent(input.topicNumbers(), _ -> new TreeSet<>(LOAD_ORDER)));
        members.add(member);
        steps.addForEach(input.previousPartitions().iterator(), id -> keepPartition(member, input.topicNumbers(), id));
    }

    private void keepPartition(Member member, BitSet topicNumbers, PartitionId partitionId) {
        GroupTopic topic = owners.getTopics().get(partitionId.topicId());
        if (topic != null
                && topicNumbers.get(topic.number())
                && partitionId.index() < topic.partitionCount()
                && owners.getOwner(topic, partitionId.index()) == PartitionOwners.NO_OWNER) {
            member.addPartition(topic, partitionId.index());
        }
    }

    private void assignFreePartitions(GroupTopic topic) {
        steps.addForEach(IntStream.range(0, topic.partitionCount()).iterator(), index -> {
            if (owners.getOwner(topic, index) == PartitionOwners.NO_OWNER) {
                findLeastLoaded(topic).addPartition(topic, index);
            }
        });
    }

    private void runBalancingRound() {
        needsBalancing = false;
        steps.addSequence(
                () -> steps.addForEach(members.iterator(), donors::add),
                () -> steps.addLoop(() -> !donors.isEmpty(), () -> movePartition(donors.removeLast())));
    }

    /** After a move, both members are in {@link #donors}. */
    private void movePartition(Member donor) {
        int initialCount = donor.partitionCount;
        Iterator<GroupTopic> topics = donor.lastIndexes.keySet().iterator();
        steps.addLoop(() -> donor.partitionCount == initialCount && topics.hasNext(), () -> {
            GroupTopic topic = topics.next();
            Member receiver = findLeastLoaded(topic);
            if (receiver.partitionCount <= donor.partitionCount - 2) {
                donors.remove(receiver);
                receiver.addPartition(topic, donor.removePartition(topic));
                donors.add(receiver);
                donors.add(donor);
                needsBalancing = true;
            }
        });
    }

    private Member findLeastLoaded(GroupTopic topic) {
        if (!topic.equals(subscriberSetsTopic)) {
            subscriberSetsTopic = topic;
            subscriberSets.clear();
            peerSets.forEach((topicNumbers, peers) -> {
                if (topicNumbers.get(topic.number())) {
                    subscriberSets.add(peers);
                }
            });
        }
        return subscriberSets.stream().map(NavigableSet::first).min(LOAD_ORDER).orElseThrow();
    }
}
