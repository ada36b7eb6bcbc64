package io.runflat.groups.assignment;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Keeps the previous partitions, gives each free one to its least loaded subscriber, and then moves partitions until no
 * subscriber has two fewer than the owner. With equal subscriptions, that is the fewest moves that reach balance.
 */
final class UniformAssignor {
    private static final Comparator<Member> LOAD_ORDER =
            Comparator.comparingInt((Member member) -> member.partitionCount).thenComparingInt(member -> member.index);

    private static final class Member {
        final int index;

        /** The members with the same topics, this one included. */
        final NavigableSet<Member> peers;

        /** The topic that lost a partition last comes last, so that every topic is spread. */
        final SequencedMap<TopicId, Deque<PartitionId>> partitions = new LinkedHashMap<>();

        int partitionCount;

        Member(int index, NavigableSet<Member> peers) {
            this.index = index;
            this.peers = peers;
            peers.add(this);
        }

        void addPartition(PartitionId partitionId) {
            partitions
                    .computeIfAbsent(partitionId.topicId(), _ -> new ArrayDeque<>(2))
                    .add(partitionId);
            changeCount(1);
        }

        PartitionId removePartition(TopicId topicId) {
            Deque<PartitionId> topicPartitions = Objects.requireNonNull(partitions.remove(topicId));
            PartitionId partitionId = topicPartitions.removeLast();
            if (!topicPartitions.isEmpty()) {
                partitions.put(topicId, topicPartitions);
            }
            changeCount(-1);
            return partitionId;
        }

        private void changeCount(int delta) {
            peers.remove(this);
            partitionCount += delta;
            peers.add(this);
        }
    }

    private record Topic(boolean[] isAssigned, List<NavigableSet<Member>> subscriberSets) {
        Member findLeastLoaded() {
            return subscriberSets.stream()
                    .map(NavigableSet::first)
                    .min(LOAD_ORDER)
                    .orElseThrow();
        }
    }

    private final List<Member> members = new ArrayList<>();
    private final SortedMap<TopicId, Topic> topics = new TreeMap<>();

    UniformAssignor(List<AssignorInput> inputs) {
        Map<SortedMap<TopicId, Integer>, NavigableSet<Member>> peerSets = new HashMap<>();
        for (AssignorInput input : inputs) {
            Member member =
                    new Member(members.size(), peerSets.computeIfAbsent(input.partitionCounts(), this::addPeerSet));
            members.add(member);
            for (PartitionId partitionId : input.previousPartitions()) {
                if (partitionId.index() < input.partitionCounts().getOrDefault(partitionId.topicId(), 0)
                        && !getTopic(partitionId.topicId()).isAssigned()[partitionId.index()]) {
                    getTopic(partitionId.topicId()).isAssigned()[partitionId.index()] = true;
                    member.addPartition(partitionId);
                }
            }
        }
    }

    List<Set<PartitionId>> assignPartitions() {
        topics.forEach((topicId, topic) -> {
            for (int index = 0; index < topic.isAssigned().length; index++) {
                if (!topic.isAssigned()[index]) {
                    topic.findLeastLoaded().addPartition(new PartitionId(topicId, index));
                }
            }
        });
        while (runBalancingRound()) {
            // A move can enable one from a member that the round has passed. Each lowers the sum of the squared loads.
        }
        return members.stream()
                .<Set<PartitionId>>map(member -> member.partitions.values().stream()
                        .flatMap(Deque::stream)
                        .collect(Collectors.toCollection(TreeSet::new)))
                .toList();
    }

    private NavigableSet<Member> addPeerSet(SortedMap<TopicId, Integer> partitionCounts) {
        NavigableSet<Member> peers = new TreeSet<>(LOAD_ORDER);
        partitionCounts.forEach((topicId, count) -> topics.computeIfAbsent(
                        topicId, _ -> new Topic(new boolean[count], new ArrayList<>()))
                .subscriberSets()
                .add(peers));
        return peers;
    }

    /** Returns whether a partition has moved. */
    private boolean runBalancingRound() {
        NavigableSet<Member> donors = new TreeSet<>(LOAD_ORDER);
        donors.addAll(members);
        boolean hasMoved = false;
        while (!donors.isEmpty()) {
            hasMoved |= movePartition(donors.removeLast(), donors);
        }
        return hasMoved;
    }

    /** After a move, both members are in {@code donors}. */
    private boolean movePartition(Member donor, NavigableSet<Member> donors) {
        for (TopicId topicId : donor.partitions.keySet()) {
            Member receiver = getTopic(topicId).findLeastLoaded();
            if (receiver.partitionCount <= donor.partitionCount - 2) {
                donors.remove(receiver);
                receiver.addPartition(donor.removePartition(topicId));
                donors.add(receiver);
                donors.add(donor);
                return true;
            }
        }
        return false;
    }

    private Topic getTopic(TopicId topicId) {
        return Objects.requireNonNull(topics.get(topicId));
    }
}
