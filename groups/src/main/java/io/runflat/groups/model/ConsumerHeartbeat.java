package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request of the consumer group protocol. Null, and a negative {@code rebalanceTimeoutMs}, mean unchanged.
 *
 * @param member has an empty ID if the coordinator must generate one
 * @param topicNames sorted and distinct
 * @param pattern valid, or empty for none
 * @param subject see {@link Subscription}; null does not mean unchanged
 */
public record ConsumerHeartbeat(
        String groupId,
        MemberIdentity member,
        int epoch,
        ConsumerMember.Profile profile,
        @Nullable List<String> topicNames,
        @Nullable String pattern,
        Subscription.@Nullable Subject subject,
        @Nullable Set<PartitionId> ownedPartitions) {
    public static final int JOIN_EPOCH = 0;
    public static final int LEAVE_EPOCH = -1;
    public static final int STATIC_LEAVE_EPOCH = -2;

    /**
     * @param intervalMs shorter while the member awaits partitions
     * @param longIntervalMs replaces {@code intervalMs} for a client that also uses it as a request's timeout
     * @param assignment null if the member has confirmed it, or it is unknown
     */
    public record Result(
            CoordinatorError error,
            String memberId,
            int epoch,
            int intervalMs,
            int longIntervalMs,
            @Nullable Set<PartitionId> assignment) {
        public static Result createFailure(CoordinatorError error) {
            return new Result(error, "", 0, 0, 0, null);
        }
    }

    /** Returns a heartbeat of the member that got {@code result}, which changes and reports nothing. */
    public ConsumerHeartbeat createFollowUp(Result result) {
        return new ConsumerHeartbeat(
                groupId,
                new MemberIdentity(result.memberId(), member.instanceId()),
                result.epoch(),
                profile,
                null,
                null,
                subject,
                null);
    }

    /** A join keeps nothing of an earlier session or of a predecessor. */
    public Subscription mergeSubscription(Subscription current) {
        Subscription previous = epoch == JOIN_EPOCH ? Subscription.NONE : current;
        String mergedPattern = Objects.requireNonNullElse(pattern, previous.pattern());
        return new Subscription(
                Objects.requireNonNullElse(topicNames, previous.topicNames()),
                mergedPattern,
                mergedPattern.isEmpty() ? null : subject);
    }

    public ConsumerMember.Profile mergeProfile(ConsumerMember.Profile previous) {
        if (epoch == JOIN_EPOCH) {
            return profile;
        }
        return new ConsumerMember.Profile(
                profile.clientId(),
                profile.clientHost(),
                profile.rackId() == null ? previous.rackId() : profile.rackId(),
                profile.rebalanceTimeoutMs() < 0 ? previous.rebalanceTimeoutMs() : profile.rebalanceTimeoutMs(),
                profile.assignorName() == null ? previous.assignorName() : profile.assignorName(),
                profile.classic());
    }
}
