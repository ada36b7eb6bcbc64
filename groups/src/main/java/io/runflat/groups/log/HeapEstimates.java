package io.runflat.groups.log;

import io.runflat.groups.log.LogEntry.Membership;
import io.runflat.groups.log.LogEntry.StoredMember;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.GroupProtocol;
import io.runflat.groups.model.MemberProfile;
import io.runflat.groups.model.Subscription;
import org.jspecify.annotations.Nullable;

/** Upper estimates of the heap that group state takes, in bytes. */
public final class HeapEstimates {
    /** Includes the timer and the longest generated ID. */
    public static final int MEMBER_BYTES = 1024;

    /** Of a member of the consumer protocol. The coordinator's copy includes its indexes, target and assignor. */
    public static final int PARTITION_BYTES = 96;

    /** Of a topic in a coordinator's target and indexes. */
    public static final int TOPIC_BYTES = 256;

    private static final int GROUP_BYTES = 512;
    private static final int OFFSET_BYTES = 192;
    private static final int OBJECT_BYTES = 48;

    private HeapEstimates() {}

    public static long estimateMembership(Membership membership) {
        long byteCount = GROUP_BYTES
                + estimateText(membership.groupId())
                + estimateText(membership.protocolType())
                + estimateText(membership.protocolName());
        for (StoredMember member : membership.members()) {
            byteCount += estimateMember(member.identity().instanceId(), member.profile()) + member.assignment().length;
        }
        return byteCount;
    }

    /** Excludes the assignment. */
    public static long estimateMember(@Nullable String instanceId, MemberProfile profile) {
        long byteCount = MEMBER_BYTES + estimateText(instanceId) + estimateText(profile.clientId());
        for (GroupProtocol protocol : profile.protocols()) {
            byteCount += OBJECT_BYTES + estimateText(protocol.name()) + protocol.metadata().length;
        }
        return byteCount;
    }

    /** Includes the entries of its partitions in a coordinator's indexes and target. Excludes the subscription. */
    public static long estimateConsumer(ConsumerMember member) {
        MemberProfile classic = member.profile().classic();
        return (classic == null ? MEMBER_BYTES : estimateMember(null, classic))
                + estimateText(member.identity().memberId())
                + estimateText(member.identity().instanceId())
                + estimateText(member.profile().clientId())
                + estimateText(member.profile().rackId())
                + (long) PARTITION_BYTES * member.getOwnedCount();
    }

    public static long estimateSubscription(Subscription subscription) {
        return GROUP_BYTES
                + estimateText(subscription.pattern())
                + subscription.topicNames().stream()
                        .mapToLong(name -> OBJECT_BYTES + estimateText(name))
                        .sum();
    }

    public static long estimateText(@Nullable String text) {
        return text == null ? 0 : OBJECT_BYTES + (long) Character.BYTES * text.length();
    }

    static long estimateOffset(@Nullable StoredOffset offset) {
        return offset == null ? 0 : OFFSET_BYTES + estimateText(offset.value().metadata());
    }
}
