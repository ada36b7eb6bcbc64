package io.runflat.groups.consumer;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.groups.assignment.Assignor;
import io.runflat.groups.assignment.AssignorInput;
import io.runflat.groups.assignment.TopicResolver;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that each member of one group should own. Heartbeats start the computation, at most one at a time. A
 * large one runs on the assignor's thread. Owned by the shard's event loop.
 */
final class TargetAssignment {
    /** Of partitions times distinct subscriptions, and of members times topics. */
    private static final int MAX_INLINE_WORK = 1_000;

    private record MemberInput(
            MemberIdentity identity, Subscription subscription, Set<PartitionId> previousPartitions) {}

    private record Result(
            long inputVersion,
            Assignor assignor,
            Map<Subscription, SortedMap<TopicId, Integer>> topicsBySubscription,
            Map<String, Set<PartitionId>> partitionsByMember) {}

    private final GroupContext context;
    private final ConsumerMembers members;
    private @Nullable Result result;
    private long resolvedImageVersion = -1;
    private boolean isComputing;

    TargetAssignment(GroupContext context, ConsumerMembers members) {
        this.context = context;
        this.members = members;
    }

    /** Returns whether the target is that of the present members and subscriptions. */
    boolean isCurrent() {
        return result != null && result.inputVersion() == members.getAssignorInputVersion();
    }

    /** Returns null for a member that joined after the start of the last finished computation. */
    @Nullable
    Set<PartitionId> findPartitions(String memberId) {
        return result == null ? null : result.partitionsByMember().get(memberId);
    }

    Assignor getAssignor() {
        return result == null ? Assignor.UNIFORM : result.assignor();
    }

    /** Returns true while that is unknown. */
    boolean isSubscribed(String topicName) {
        TopicInfo topic = context.shard().getImage().topicsByName().get(topicName);
        return result == null
                || !isCurrent()
                || topic == null
                || result.topicsBySubscription().values().stream().anyMatch(topics -> topics.containsKey(topic.id()));
    }

    void refreshTarget() {
        ClusterImage image = context.shard().getImage();
        if (isComputing || (isCurrent() && image.version() == resolvedImageVersion)) {
            return;
        }
        resolvedImageVersion = image.version();
        Result previous = result;
        if (previous != null && isCurrent()) {
            checkTopics(previous, image);
            return;
        }
        long inputVersion = members.getAssignorInputVersion();
        List<MemberInput> inputs = listInputs();
        Assignor assignor = Assignor.selectAssignor(members.getSessions().stream()
                .map(session ->
                        Objects.requireNonNullElse(session.member.profile().assignorName(), ""))
                .toList());
        runComputation(
                isSmall(inputs.stream().map(MemberInput::subscription).toList(), image),
                () -> computeResult(inputVersion, assignor, inputs, image),
                computed -> result = computed);
    }

    /** Most images change none of the group's topics, and then need no assignor. */
    private void checkTopics(Result previous, ClusterImage image) {
        runComputation(
                isSmall(previous.topicsBySubscription().keySet(), image),
                () -> previous.topicsBySubscription().entrySet().stream()
                        .allMatch(entry -> entry.getValue().equals(TopicResolver.resolveTopics(entry.getKey(), image))),
                isUnchanged -> {
                    if (!isUnchanged) {
                        members.invalidateAssignorInput();
                        refreshTarget();
                    }
                });
    }

    private <T> void runComputation(boolean isSmall, Supplier<T> computation, Consumer<T> callback) {
        if (isSmall) {
            callback.accept(computation.get());
            return;
        }
        isComputing = true;
        context.assignorLoop().execute(() -> {
            T value = computation.get();
            context.loop().execute(() -> {
                isComputing = false;
                callback.accept(value);
            });
        });
    }

    /** Starts from the last target, so that a change during a rebalance does not move its partitions again. */
    private List<MemberInput> listInputs() {
        return members.getSessions().stream()
                .map(session -> new MemberInput(
                        session.member.identity(),
                        session.subscription,
                        Objects.requireNonNullElse(
                                findPartitions(session.getId()),
                                session.member.assigned().keySet())))
                .toList();
    }

    private static boolean isSmall(Collection<Subscription> subscriptions, ClusterImage image) {
        long work = 0;
        for (Subscription subscription : subscriptions) {
            work += 1 + subscription.topicNames().size();
            if (!subscription.pattern().isEmpty() || work > MAX_INLINE_WORK) {
                return false;
            }
        }
        for (Subscription subscription : new HashSet<>(subscriptions)) {
            work += TopicResolver.resolveTopics(subscription, image).values().stream()
                    .mapToLong(count -> count)
                    .sum();
        }
        return work <= MAX_INLINE_WORK;
    }

    private static Result computeResult(
            long inputVersion, Assignor assignor, List<MemberInput> members, ClusterImage image) {
        Map<Subscription, SortedMap<TopicId, Integer>> topics = new HashMap<>();
        List<AssignorInput> inputs = members.stream()
                .map(member -> new AssignorInput(
                        member.identity(),
                        topics.computeIfAbsent(member.subscription(), key -> TopicResolver.resolveTopics(key, image)),
                        member.previousPartitions()))
                .toList();
        List<Set<PartitionId>> assignments = assignor.assignPartitions(inputs);
        Map<String, Set<PartitionId>> partitionsByMember = new HashMap<>();
        for (int index = 0; index < inputs.size(); index++) {
            partitionsByMember.put(inputs.get(index).identity().memberId(), assignments.get(index));
        }
        return new Result(inputVersion, assignor, topics, partitionsByMember);
    }
}
