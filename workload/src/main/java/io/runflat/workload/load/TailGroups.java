package io.runflat.workload.load;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.workload.history.ReadProgress;
import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.LatencyRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** The consumer groups that follow the tail. Owned by the run's main thread. */
final class TailGroups implements AutoCloseable {
    private final RunContext context;
    private final List<GroupMember> members = new ArrayList<>();
    private final List<Future<?>> tasks = new ArrayList<>();

    TailGroups(RunContext context) {
        this.context = context;
    }

    /** Returns once every member has its partitions, so that no rebalance falls into the measurement. */
    void startGroups() {
        List<ReadProgress> groups = context.history().getGroups();
        for (ReadProgress group : groups) {
            for (int index = 0; index < context.options().getMemberCount(); index++) {
                GroupMember member = new GroupMember(context, group);
                members.add(member);
                tasks.add(Tasks.startTask("consumer-" + members.size(), member::consumeRecords));
            }
        }
        int expectedCount = groups.size() * context.history().getSettings().partitionCount();
        boolean areStable = Waits.waitUntil(
                context.clients().getTimeout(),
                () -> members.stream().allMatch(member -> member.getAssignedCount() > 0)
                        && members.stream()
                                        .mapToInt(GroupMember::getAssignedCount)
                                        .sum()
                                == expectedCount);
        if (!areStable) {
            throw new CommandException("The consumer groups did not form within "
                    + context.clients().getTimeout().toSeconds() + " s. Client errors: "
                    + context.clients().getErrors());
        }
    }

    List<LatencyRecorder> getRecorders() {
        return members.stream().map(member -> member.latencies).toList();
    }

    /** Waits until each group has read and committed up to {@code endOffsets}; no progress is a violation. */
    void drainGroups(long[] endOffsets) {
        if (!Waits.waitUntilZero(
                context.clients().getTimeout(), () -> countUnread(endOffsets) + countUncommitted(endOffsets))) {
            String description = "the tail groups have " + countUnread(endOffsets) + " unread and "
                    + countUncommitted(endOffsets) + " uncommitted records and make no progress";
            context.history().getViolations().addViolation(ViolationKind.UNAVAILABLE, description);
        }
    }

    void stopGroups() {
        close();
        tasks.forEach(Tasks::joinTask);
    }

    @Override
    public void close() {
        members.forEach(GroupMember::requestStop);
    }

    private long countUnread(long[] endOffsets) {
        return context.history().getGroups().stream()
                .mapToLong(group -> group.countRemaining(endOffsets))
                .sum();
    }

    private long countUncommitted(long[] endOffsets) {
        return context.history().getGroups().stream()
                .flatMapToLong(group -> IntStream.range(0, endOffsets.length)
                        .mapToLong(
                                partition -> Math.max(0, endOffsets[partition] - group.getCommittedOffset(partition))))
                .sum();
    }
}
