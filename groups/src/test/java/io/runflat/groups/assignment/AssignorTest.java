package io.runflat.groups.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.PartitionSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AssignorTest {
    private static final TopicId FIRST = new TopicId(1, 1);
    private static final TopicId SECOND = new TopicId(1, 2);

    private record Member(
            MemberIdentity identity,
            SortedMap<TopicId, Integer> partitionCounts,
            Set<PartitionId> previousPartitions) {}

    @ParameterizedTest
    @EnumSource
    void assignsEachPartitionToOneSubscriberAndKeepsItsOwnResult(Assignor assignor) {
        for (int seed = 0; seed < 300; seed++) {
            List<Member> members = createRandomMembers(new SplittableRandom(seed));

            List<Set<PartitionId>> result = assignPartitions(assignor, members);

            Set<PartitionId> subscribed = new TreeSet<>();
            for (int index = 0; index < members.size(); index++) {
                Set<PartitionId> eligible = listPartitions(members.get(index).partitionCounts());
                assertThat(eligible.containsAll(result.get(index)))
                        .as("seed %d", seed)
                        .isTrue();
                subscribed.addAll(eligible);
            }
            assertThat(result.stream().flatMap(Set::stream).sorted().toList()).isEqualTo(List.copyOf(subscribed));
            assertThat(assignPartitions(assignor, setPrevious(members, result))).isEqualTo(result);
        }
    }

    @Test
    void uniformLeavesNoSubscriberWithTwoFewerPartitionsThanAnOwner() {
        for (int seed = 0; seed < 300; seed++) {
            List<Member> members = createRandomMembers(new SplittableRandom(seed));

            List<Set<PartitionId>> result = assignPartitions(Assignor.UNIFORM, members);

            for (Set<PartitionId> owned : result) {
                for (int index = 0; index < members.size(); index++) {
                    Set<TopicId> topicIds = members.get(index).partitionCounts().keySet();
                    if (owned.stream().anyMatch(id -> topicIds.contains(id.topicId()))) {
                        assertThat(result.get(index).size()).as("seed %d", seed).isGreaterThan(owned.size() - 2);
                    }
                }
            }
        }
    }

    @Test
    void uniformMovesOnlyThePartitionsOfAMemberThatJoinsOrLeaves() {
        List<Member> members = createEqualMembers(2_000, new TreeMap<>(Map.of(FIRST, 20_000, SECOND, 30_000)));
        List<Set<PartitionId>> initial = assignPartitions(Assignor.UNIFORM, members);

        List<Set<PartitionId>> afterLeave =
                assignPartitions(Assignor.UNIFORM, setPrevious(members, initial).subList(0, 1_999));
        List<Set<PartitionId>> afterJoin = assignPartitions(Assignor.UNIFORM, setPrevious(members, afterLeave));

        for (int index = 0; index < 1_999; index++) {
            assertThat(afterLeave.get(index)).containsAll(initial.get(index)).containsAll(afterJoin.get(index));
        }
        assertThat(afterJoin).allMatch(partitions -> partitions.size() == 25);
    }

    @Test
    void uniformSpreadsEveryTopicOverANewMember() {
        SortedMap<TopicId, Integer> topics = new TreeMap<>(Map.of(FIRST, 10, SECOND, 10));

        List<Set<PartitionId>> result = assignPartitions(
                Assignor.UNIFORM, setPrevious(createEqualMembers(2, topics), List.of(listPartitions(topics))));

        assertThat(result.getLast())
                .filteredOn(id -> id.topicId().equals(FIRST))
                .hasSize(5);
    }

    @Test
    void rangeOrdersStaticMembersByInstanceIdAndAlignsTopics() {
        SortedMap<TopicId, Integer> topics = new TreeMap<>(Map.of(FIRST, 4, SECOND, 4));
        List<Member> members = Stream.of(
                        new MemberIdentity("a", null), new MemberIdentity("b", "y"), new MemberIdentity("c", "x"))
                .map(identity -> new Member(identity, topics, Set.of()))
                .toList();

        assertThat(assignPartitions(Assignor.RANGE, members))
                .map(partitions -> partitions.stream().map(PartitionId::index).toList())
                .containsExactly(List.of(3, 3), List.of(2, 2), List.of(0, 1, 0, 1));
    }

    @Test
    void selectsTheMostRequestedAssignor() {
        assertThat(Assignor.selectAssignor(List.of("", ""))).isEqualTo(Assignor.UNIFORM);
        assertThat(Assignor.selectAssignor(List.of("", "", "range"))).isEqualTo(Assignor.RANGE);
        assertThat(Assignor.selectAssignor(List.of("range", "uniform"))).isEqualTo(Assignor.UNIFORM);
    }

    private static List<Set<PartitionId>> assignPartitions(Assignor assignor, List<Member> members) {
        SortedMap<TopicId, GroupTopic> topics = new TreeMap<>();
        List<AssignorInput> inputs = new ArrayList<>();
        for (Member member : members) {
            BitSet topicNumbers = new BitSet();
            member.partitionCounts().forEach((id, count) -> {
                topics.putIfAbsent(id, new GroupTopic(id, topics.size(), count));
                topicNumbers.set(topics.get(id).number());
            });
            inputs.add(new AssignorInput(
                    member.identity(), topicNumbers, PartitionSet.copyPartitions(member.previousPartitions())));
        }
        List<Set<PartitionId>> result = new ArrayList<>();
        Steps steps = new Steps();
        assignor.assignPartitions(steps, inputs, topics, result::addAll);
        while (steps.runStep()) {
            // The last step fills the result.
        }
        return result;
    }

    /** The previous partitions overlap, and include some that do not exist. */
    private static List<Member> createRandomMembers(SplittableRandom random) {
        int[] partitionCounts = random.ints(random.nextInt(1, 6), 1, 30).toArray();
        List<Member> members = new ArrayList<>();
        for (int remaining = random.nextInt(1, 12); remaining > 0; remaining--) {
            SortedMap<TopicId, Integer> topics = new TreeMap<>();
            Set<PartitionId> previous = new TreeSet<>();
            for (int index = 0; index < partitionCounts.length; index++) {
                TopicId topicId = new TopicId(1, index);
                if (random.nextInt(3) > 0) {
                    topics.put(topicId, partitionCounts[index]);
                }
                random.ints(random.nextInt(20), 0, 35)
                        .forEach(partition -> previous.add(new PartitionId(topicId, partition)));
            }
            members.add(new Member(new MemberIdentity("member-" + remaining, null), topics, previous));
        }
        return members;
    }

    private static List<Member> createEqualMembers(int memberCount, SortedMap<TopicId, Integer> topics) {
        return IntStream.range(0, memberCount)
                .mapToObj(index -> new Member(new MemberIdentity("member-" + index, null), topics, Set.of()))
                .toList();
    }

    private static List<Member> setPrevious(List<Member> members, List<Set<PartitionId>> previous) {
        return IntStream.range(0, members.size())
                .mapToObj(index -> new Member(
                        members.get(index).identity(),
                        members.get(index).partitionCounts(),
                        index < previous.size() ? previous.get(index) : Set.of()))
                .toList();
    }

    private static Set<PartitionId> listPartitions(Map<TopicId, Integer> partitionCounts) {
        Set<PartitionId> partitionIds = new TreeSet<>();
        partitionCounts.forEach((topicId, count) ->
                IntStream.range(0, count).forEach(index -> partitionIds.add(new PartitionId(topicId, index))));
        return partitionIds;
    }
}
