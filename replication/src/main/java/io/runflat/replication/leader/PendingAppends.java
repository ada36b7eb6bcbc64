package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Appends that wait for the high watermark, in arrival order. A callback may append again. */
final class PendingAppends {

    private final ArrayDeque<PendingAppend> appends = new ArrayDeque<>(4);
    private final StallDetector stall;

    /** A lower bound of the deadlines. */
    private long nextDeadlineMs = Long.MAX_VALUE;

    PendingAppends(ShardContext shard) {
        this.stall = new StallDetector(shard);
    }

    boolean isEmpty() {
        return appends.isEmpty();
    }

    void addAppend(PendingAppend append) {
        long deadlineMs = append.deadlineMs();
        if (shouldFailEarly(append)) {
            append.callback().failAppend(PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
            return;
        }
        stall.recordWait();
        nextDeadlineMs = appends.isEmpty() ? deadlineMs : Math.min(nextDeadlineMs, deadlineMs);
        appends.add(append);
    }

    void completeUpTo(long highWatermark) {
        stall.recordProgress();
        while (!appends.isEmpty() && appends.element().endOffset() <= highWatermark) {
            appends.remove().complete();
        }
        if (!appends.isEmpty()) {
            stall.recordWait();
        }
    }

    /** During a stall, also fails the appends that delay their connection's other partitions. */
    void failExpired(long nowMs) {
        for (PendingAppend append : appends) {
            if (append.retryingClient() != null) {
                stall.checkClient(append.retryingClient());
            }
        }
        if (stall.isStalled()) {
            failMatching(this::shouldFailEarly, PartitionError.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        }
        if (!appends.isEmpty() && nowMs > nextDeadlineMs) {
            failMatching(append -> nowMs > append.deadlineMs(), PartitionError.REQUEST_TIMED_OUT);
            nextDeadlineMs =
                    appends.stream().mapToLong(PendingAppend::deadlineMs).min().orElse(Long.MAX_VALUE);
        }
    }

    void failAll(PartitionError error) {
        failMatching(_ -> true, error);
    }

    /**
     * Responses are ordered, so an append that cannot commit holds up its whole connection. An early error only adds a
     * backoff, unless the connection has other partitions that still commit.
     */
    private boolean shouldFailEarly(PendingAppend append) {
        ClientActivity client = append.retryingClient();
        if (client == null || !stall.isStalled() || !stall.blocksClient(client)) {
            return false;
        }
        CodeProbes.recordHit("replication.stalled_append_answered");
        return true;
    }

    private void failMatching(Predicate<PendingAppend> condition, PartitionError error) {
        List<PendingAppend> failed = new ArrayList<>(0);
        appends.removeIf(append -> condition.test(append) && failed.add(append));
        failed.forEach(append -> append.callback().failAppend(error));
    }
}
