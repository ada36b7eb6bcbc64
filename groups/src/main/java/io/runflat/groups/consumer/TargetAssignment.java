package io.runflat.groups.consumer;

import io.runflat.common.TopicId;
import io.runflat.groups.assignment.Assignor;
import io.runflat.groups.assignment.Target;
import io.runflat.groups.assignment.TargetComputation;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.PartitionSet;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that each member of one group should own. Heartbeats start the computation, at most one at a time. A
 * large one runs on the assignor's thread, so its result is checked against the present subscription and topics
 * whenever it is read. Owned by the shard's event loop.
 */
final class TargetAssignment {
    /** Of partitions times distinct subscriptions, and of members times topics. */
    private static final int MAX_INLINE_WORK = 1_000;

    /** After a computation that lacked memory. */
    private static final long RETRY_DELAY_MS = 1_000;

    private final GroupContext context;
    private final ConsumerMembers members;
    private final boolean isNewGroup;
    private @Nullable Target result;
    private long resultInputVersion;
    private long resolvedImageVersion = -1;
    private @Nullable TargetComputation computation;
    private boolean isCheckingTopics;
    private boolean hasFailed;
    private long retryTimeMs;
    private boolean isClosed;

    TargetAssignment(GroupContext context, ConsumerMembers members, boolean isNewGroup) {
        this.context = context;
        this.members = members;
        this.isNewGroup = isNewGroup;
    }

    /** Returns whether the target is that of the present members and subscriptions. */
    boolean isCurrent() {
        return result != null && resultInputVersion == members.getAssignorInputVersion();
    }

    /** See {@link Target#isIncomplete}. */
    boolean isIncomplete() {
        return result != null && result.isIncomplete();
    }

    /** See {@link Target#isRejected}. */
    boolean isRejected() {
        return result != null && isCurrent() && result.isRejected();
    }

    /** Returns null unless a computation for the member's present subscription has ended. */
    @Nullable
    PartitionSet findPartitions(MemberSession session) {
        Target.Entry entry = result == null ? null : result.findEntry(session.member.identity());
        return entry == null || !entry.subscription().equals(session.subscription)
                ? null
                : entry.partitions().filterTopics(topicId -> isSelectable(session.subscription, topicId));
    }

    /** Matches the existing topics of {@code subscription}, and any that its pattern may match until that is known. */
    Predicate<TopicId> createTopicFilter(Subscription subscription) {
        if (subscription.pattern().isEmpty()) {
            return topicId -> isNamed(subscription, topicId);
        }
        Predicate<TopicId> isResolved = result == null ? _ -> true : result.createTopicFilter(subscription);
        return topicId ->
                isNamed(subscription, topicId) || (isSelectable(subscription, topicId) && isResolved.test(topicId));
    }

    /** Returns whether the topic exists, and {@code subscription} has its name. */
    boolean isNamed(Subscription subscription, TopicId topicId) {
        TopicInfo topic = context.shard().getImage().topics().get(topicId);
        return topic != null && subscription.hasName(topic.name());
    }

    Assignor getAssignor() {
        return result == null ? Assignor.UNIFORM : result.getAssignor();
    }

    /** Returns true while that is unknown. */
    boolean hasSubscriber(String topicName) {
        TopicInfo topic = context.shard().getImage().topicsByName().get(topicName);
        return result == null || !isCurrent() || result.isIncomplete() || topic == null || result.hasTopic(topic.id());
    }

    void refreshTarget() {
        boolean isRetryDue = context.loop().getClock().getMonotonicMs() >= retryTimeMs;
        if (computation != null || isCheckingTopics || (hasFailed && !isRetryDue)) {
            return;
        }
        ClusterImage image = context.shard().getImage();
        if (result == null || !isCurrent() || hasFailed || (result.isIncomplete() && isRetryDue)) {
            startComputation();
        } else if (image.version() != resolvedImageVersion && result.isFromWorker()) {
            checkTopics(result, image);
        } else if (image.version() != resolvedImageVersion) {
            startComputation();
        }
    }

    void close() {
        isClosed = true;
        if (computation != null) {
            computation.cancel();
        }
    }

    private boolean isSelectable(Subscription subscription, TopicId topicId) {
        ClusterImage image = context.shard().getImage();
        TopicInfo topic = image.topics().get(topicId);
        return topic != null && (subscription.hasName(topic.name()) || subscription.mayMatch(topic.name(), image));
    }

    /** Most images change no topic, and then need no work for each member. */
    private void checkTopics(Target previous, ClusterImage image) {
        resolvedImageVersion = image.version();
        isCheckingTopics = true;
        context.assignments()
                .checkTopics(
                        previous,
                        image,
                        haveChanged -> context.loop().execute(() -> {
                            isCheckingTopics = false;
                            if (!isClosed && (haveChanged || !isCurrent())) {
                                startComputation();
                            }
                        }));
    }

    private void startComputation() {
        ClusterImage image = context.shard().getImage();
        resolvedImageVersion = image.version();
        long inputVersion = members.getAssignorInputVersion();
        List<TargetComputation.Member> inputs = members.getSessions().stream()
                .map(session -> new TargetComputation.Member(session.member, session.subscription))
                .toList();
        Assignor assignor = Assignor.selectAssignor(members.getSessions().stream()
                .map(session ->
                        Objects.requireNonNullElse(session.member.profile().assignorName(), ""))
                .toList());
        TargetComputation started = new TargetComputation(
                new TargetComputation.Input(inputs, assignor, result, isCurrent(), isNewGroup), context.memory());
        if (isSmall(inputs, image)) {
            started.runInline(image);
            completeComputation(started, inputVersion);
        } else {
            computation = started;
            context.assignments()
                    .startComputation(
                            started,
                            image,
                            () -> context.loop().execute(() -> completeComputation(started, inputVersion)));
        }
    }

    private void completeComputation(TargetComputation ended, long inputVersion) {
        computation = null;
        Target computed = ended.getResult();
        hasFailed = computed == null;
        retryTimeMs = context.loop().getClock().getMonotonicMs() + RETRY_DELAY_MS;
        if (computed != null && !isClosed) {
            result = computed;
            resultInputVersion = inputVersion;
            members.chargeTarget(computed.getPartitionCount(), computed.getHeapBytes());
        }
        ended.releaseMemory();
    }

    private boolean isSmall(List<TargetComputation.Member> inputs, ClusterImage image) {
        long work = 0;
        Set<Subscription> subscriptions = new HashSet<>();
        for (TargetComputation.Member input : inputs) {
            work += 1 + input.subscription().topicNames().size();
            if (!input.subscription().pattern().isEmpty() || work > MAX_INLINE_WORK) {
                return false;
            }
            subscriptions.add(input.subscription());
        }
        work += subscriptions.stream()
                .flatMap(subscription -> subscription.topicNames().stream())
                .map(name -> image.topicsByName().get(name))
                .mapToLong(topic -> topic == null ? 0 : topic.partitions().size())
                .sum();
        long previousCount = Math.max(members.getPartitionCount(), result == null ? 0 : result.getPartitionCount());
        return work <= MAX_INLINE_WORK && previousCount <= MAX_INLINE_WORK;
    }
}
