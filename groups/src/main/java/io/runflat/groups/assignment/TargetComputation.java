package io.runflat.groups.assignment;

import io.runflat.groups.model.ConsumerMember;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.PartitionSet;
import io.runflat.groups.model.Subscription;
import io.runflat.metadata.ClusterImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Computes one {@link Target} in steps. One thread at a time runs it; {@link #cancel} is thread-safe. */
public final class TargetComputation {
    public record Member(ConsumerMember member, Subscription subscription) {}

    /**
     * @param hasSameMembers whether {@code previous} is for these members, subscriptions and assignor
     * @param isNewGroup whether the group's first partitions get only the memory of new groups
     */
    public record Input(
            List<Member> members,
            Assignor assignor,
            @Nullable Target previous,
            boolean hasSameMembers,
            boolean isNewGroup) {}

    private final Input input;
    private final GroupMemory memory;
    private final GroupMemory.Reservation growth;
    private final Steps steps = new Steps();
    private @Nullable TopicResolver resolver;
    private long renumberingCount;
    private @Nullable Target result;
    private volatile boolean isCancelled;

    public TargetComputation(Input input, GroupMemory memory) {
        this.input = input;
        this.memory = memory;
        this.growth = memory.reserveBytes(0);
    }

    /** Requires subscriptions without a pattern. */
    public void runInline(ClusterImage image) {
        runSlice(new TopicIndex(image), () -> true);
    }

    public void cancel() {
        isCancelled = true;
    }

    /** Returns null after a cancellation, a renumbering of the topics or a lack of memory. */
    public @Nullable Target getResult() {
        return result;
    }

    /** Call after the end, once the group has charged the result. */
    public void releaseMemory() {
        growth.releaseBytes();
    }

    /** Runs steps for as long as {@code mayContinue} holds after one. Returns whether the computation has ended. */
    boolean runSlice(TopicIndex index, BooleanSupplier mayContinue) {
        if (resolver == null) {
            renumberingCount = index.getRenumberingCount();
            resolver = startResolver(index);
        }
        if (isCancelled || renumberingCount != index.getRenumberingCount()) {
            return true;
        }
        boolean hasEnded;
        do {
            hasEnded = !steps.runStep();
        } while (!hasEnded && mayContinue.getAsBoolean());
        resolver.releasePattern();
        return hasEnded;
    }

    private TopicResolver startResolver(TopicIndex index) {
        Target previous = input.previous();
        TopicResolver started = new TopicResolver(
                steps,
                index,
                memory,
                growth,
                previous == null ? TopicResolver.Result.NONE : previous.getTopics(),
                input.isNewGroup());
        steps.addSequence(
                () -> steps.addForEach(
                        input.members().iterator(),
                        member -> steps.addForEach(
                                member.member().assigned().keySet().iterator(),
                                id -> started.countOwnedPartition(id.topicId()))),
                () -> steps.addForEach(
                        input.members().iterator(), member -> started.resolveSubscription(member.subscription())),
                () -> assignPartitions(started.createResult()));
        return started;
    }

    private void assignPartitions(TopicResolver.Result topics) {
        Target previous = input.previous();
        if (previous != null && input.hasSameMembers() && topics.hasSameTopics(previous.getTopics())) {
            result = previous.replaceTopics(topics);
            return;
        }
        List<AssignorInput> inputs = new ArrayList<>();
        steps.addSequence(
                () -> steps.addForEach(input.members().iterator(), member -> inputs.add(createInput(member, topics))),
                () -> input.assignor()
                        .assignPartitions(
                                steps,
                                inputs,
                                topics.topics(),
                                partitions -> result = createTarget(topics, partitions)));
    }

    /** Starts from the last target, so that a change during a rebalance does not move its partitions again. */
    private AssignorInput createInput(Member member, TopicResolver.Result topics) {
        MemberIdentity identity = member.member().identity();
        Target.Entry entry = input.previous() == null ? null : input.previous().findEntry(identity);
        return new AssignorInput(
                identity,
                Objects.requireNonNull(topics.numbersBySubscription().get(member.subscription())),
                entry == null ? member.member().getAssignedPartitions() : entry.partitions());
    }

    private Target createTarget(TopicResolver.Result topics, List<PartitionSet> partitions) {
        Map<MemberIdentity, Target.Entry> entries = new HashMap<>();
        for (int index = 0; index < partitions.size(); index++) {
            Member member = input.members().get(index);
            entries.put(
                    Target.getKey(member.member().identity()),
                    new Target.Entry(member.subscription(), partitions.get(index)));
        }
        return new Target(input.assignor(), topics, entries);
    }
}
