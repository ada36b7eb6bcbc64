package io.runflat.replication.leader;

import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;

/** Appends that wait for the high watermark, in arrival order. A callback may append again. */
final class PendingAppends {
    private record Append(long baseOffset, long endOffset, long deadlineMs, AppendCallback callback) {}

    private final ArrayDeque<Append> appends = new ArrayDeque<>(4);
    /** A lower bound of the deadlines. */
    private long nextDeadlineMs = Long.MAX_VALUE;

    boolean isEmpty() {
        return appends.isEmpty();
    }

    void addAppend(long baseOffset, long endOffset, long deadlineMs, AppendCallback callback) {
        nextDeadlineMs = appends.isEmpty() ? deadlineMs : Math.min(nextDeadlineMs, deadlineMs);
        appends.add(new Append(baseOffset, endOffset, deadlineMs, callback));
    }

    void completeUpTo(long highWatermark) {
        while (!appends.isEmpty() && appends.element().endOffset() <= highWatermark) {
            Append append = appends.remove();
            append.callback().onAppendComplete(PartitionError.NONE, append.baseOffset());
        }
    }

    void failExpired(long nowMs) {
        if (!appends.isEmpty() && nowMs > nextDeadlineMs) {
            failMatching(append -> nowMs > append.deadlineMs(), PartitionError.REQUEST_TIMED_OUT);
            nextDeadlineMs =
                    appends.stream().mapToLong(Append::deadlineMs).min().orElse(Long.MAX_VALUE);
        }
    }

    void failAll(PartitionError error) {
        failMatching(_ -> true, error);
    }

    private void failMatching(Predicate<Append> condition, PartitionError error) {
        List<Append> failed = appends.stream().filter(condition).toList();
        appends.removeIf(condition);
        failed.forEach(append -> append.callback().onAppendComplete(error, -1));
    }
}
