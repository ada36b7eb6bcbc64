package io.runflat.groups.assignment;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.groups.model.MemberIdentity;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides each topic into consecutive ranges. Topics of equal size and subscribers thus have each index on one member.
 * Members are ordered by instance ID first, so that a static member keeps its ranges across a restart.
 */
final class RangeAssignor {
    private static final Comparator<MemberIdentity> MEMBER_ORDER = Comparator.comparing(
                    (MemberIdentity identity) -> identity.instanceId() == null)
            .thenComparing(identity -> Objects.requireNonNullElse(identity.instanceId(), identity.memberId()));

    private record Topic(int partitionCount, List<Set<PartitionId>> subscribers) {}

    private RangeAssignor() {}

    static List<Set<PartitionId>> assignPartitions(List<AssignorInput> members) {
        List<Set<PartitionId>> assignments = Stream.<Set<PartitionId>>generate(TreeSet::new)
                .limit(members.size())
                .toList();
        Map<TopicId, Topic> topics = new HashMap<>();
        IntStream.range(0, members.size())
                .boxed()
                .sorted(Comparator.comparing(index -> members.get(index).identity(), MEMBER_ORDER))
                .forEach(index -> members.get(index)
                        .partitionCounts()
                        .forEach((topicId, count) -> topics.computeIfAbsent(
                                        topicId, _ -> new Topic(count, new ArrayList<>()))
                                .subscribers()
                                .add(assignments.get(index))));
        topics.forEach(RangeAssignor::divideTopic);
        return assignments;
    }

    private static void divideTopic(TopicId topicId, Topic topic) {
        int nextIndex = 0;
        int remainingMemberCount = topic.subscribers().size();
        for (Set<PartitionId> assignment : topic.subscribers()) {
            int endIndex = nextIndex + Math.ceilDiv(topic.partitionCount() - nextIndex, remainingMemberCount--);
            while (nextIndex < endIndex) {
                assignment.add(new PartitionId(topicId, nextIndex++));
            }
        }
    }
}
