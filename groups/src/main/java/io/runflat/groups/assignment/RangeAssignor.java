package io.runflat.groups.assignment;

import io.runflat.groups.model.MemberIdentity;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Divides each topic into consecutive ranges. Topics of equal size and subscribers thus have each index on one member.
 * Members are ordered by instance ID first, so that a static member keeps its ranges across a restart.
 */
final class RangeAssignor {
    private static final Comparator<MemberIdentity> MEMBER_ORDER = Comparator.comparing(
                    (MemberIdentity identity) -> identity.instanceId() == null)
            .thenComparing(identity -> Objects.requireNonNullElse(identity.instanceId(), identity.memberId()));

    private RangeAssignor() {}

    static void assignPartitions(Steps steps, List<AssignorInput> members, PartitionOwners owners) {
        int[] orderedMembers = IntStream.range(0, members.size())
                .boxed()
                .sorted(Comparator.comparing(index -> members.get(index).identity(), MEMBER_ORDER))
                .mapToInt(index -> index)
                .toArray();
        steps.addForEach(owners.getTopics().values().iterator(), topic -> {
            int[] subscribers = Arrays.stream(orderedMembers)
                    .filter(index -> members.get(index).topicNumbers().get(topic.number()))
                    .toArray();
            divideTopic(topic, subscribers, owners);
        });
    }

    private static void divideTopic(GroupTopic topic, int[] subscribers, PartitionOwners owners) {
        int nextIndex = 0;
        int remainingMemberCount = subscribers.length;
        for (int memberIndex : subscribers) {
            int endIndex = nextIndex + Math.ceilDiv(topic.partitionCount() - nextIndex, remainingMemberCount--);
            while (nextIndex < endIndex) {
                owners.setOwner(topic, nextIndex++, memberIndex);
            }
        }
    }
}
