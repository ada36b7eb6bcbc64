package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Appends that wait for the high watermark, in arrival order. A callback may append again. */
final class PendingAppends {
    private record Append(long baseOffset, long endOffset, long deadlineMs, AppendCallback callback) {}

    private final ArrayDeque<Append> appends = new ArrayDeque<>(4);
    private final StallDetector stall;
    /** A lower bound of the deadlines. */
    private long nextDeadlineMs = Long.MAX_VALUE;

    PendingAppends(ShardContext shard) {
        this.stall = new StallDetector(shard);
    }

    boolean isEmpty() {
        return appends.isEmpty();
    }

    void addAppend(long baseOffset, long endOffset, long deadlineMs, AppendCallback callback) {
        if (shouldFailEarly(callback)) {
            callback.onAppendComplete(PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND, -1);
            return;
        }
        stall.recordWait();
        nextDeadlineMs = appends.isEmpty() ? deadlineMs : Math.min(nextDeadlineMs, deadlineMs);
        appends.add(new Append(baseOffset, endOffset, deadlineMs, callback));
    }

    void completeUpTo(long highWatermark) {
        stall.recordProgress();
        while (!appends.isEmpty() && appends.element().endOffset() <= highWatermark) {
            Append append = appends.remove();
            append.callback().onAppendComplete(PartitionError.NONE, append.baseOffset());
        }
        if (!appends.isEmpty()) {
            stall.recordWait();
        }
    }

    /** During a stall, also fails the appends that delay their connection's other partitions. */
    void failExpired(long nowMs) {
        if (stall.isStalled()) {
            failMatching(append -> shouldFailEarly(append.callback()), PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        }
        if (!appends.isEmpty() && nowMs > nextDeadlineMs) {
            failMatching(append -> nowMs > append.deadlineMs(), PartitionError.REQUEST_TIMED_OUT);
            nextDeadlineMs =
                    appends.stream().mapToLong(Append::deadlineMs).min().orElse(Long.MAX_VALUE);
        }
    }

    void failAll(PartitionError error) {
        failMatching(_ -> true, error);
    }

    /** Responses are ordered, so an append that cannot commit holds up its whole connection. */
    private boolean shouldFailEarly(AppendCallback callback) {
        if (!stall.isStalled() || !callback.shouldFailDuringStall(stall.getMonotonicWaitStartMs())) {
            return false;
        }
        CodeProbes.recordHit("replication.stalled_append_answered");
        return true;
    }

    private void failMatching(Predicate<Append> condition, PartitionError error) {
        List<Append> failed = new ArrayList<>(0);
        appends.removeIf(append -> condition.test(append) && failed.add(append));
        failed.forEach(append -> append.callback().onAppendComplete(error, -1));
    }
}
