package io.runflat.kafka.offset;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** An action on one partition's leader, which completes at most once. Owned by the partition's shard. */
final class LeaderCall {
    /** Limits the call's waits, from the first one. */
    private static final long WAIT_TIMEOUT_MS = 500;

    @FunctionalInterface
    interface Action {
        /** Calls one of the completing methods of {@code call}, now or later on the same loop. */
        void runAction(Partition leader, LeaderCall call);
    }

    private final Shard shard;
    private final PartitionId partitionId;
    private final int leaderEpoch;
    private final Action action;
    private final Consumer<Errors> errorSink;
    private final Runnable onComplete;
    private final long startNanos;
    private Runnable completionListener = () -> {};
    private final Runnable retryTask = this::retryAttempt;

    /** The replica of the latest attempt. */
    private @Nullable Partition partition;

    private @Nullable ScheduledTask waitTimer;
    private boolean waiting;
    private boolean timedOut;
    private boolean needsConfirmation;
    private boolean awaitsConfirmation;
    private boolean complete;

    LeaderCall(
            Shard shard,
            PartitionId partitionId,
            int leaderEpoch,
            Action action,
            Consumer<Errors> errorSink,
            Runnable onComplete) {
        this.shard = shard;
        this.partitionId = partitionId;
        this.leaderEpoch = leaderEpoch;
        this.action = action;
        this.errorSink = errorSink;
        this.onComplete = onComplete;
        this.startNanos = shard.getLoop().getClock().getMonotonicNanos();
    }

    EventLoop getLoop() {
        return shard.getLoop();
    }

    /**
     * Returns whether {@code leader} is known to have led after this call's start. A lease does not delay an election,
     * so every response that depends on the end of the log needs this.
     */
    boolean confirmLeadership(Partition leader) {
        needsConfirmation = !leader.confirmLeadershipAfter(startNanos);
        return !needsConfirmation;
    }

    boolean isComplete() {
        return complete;
    }

    /** Replaces the previous listener. */
    void setCompletionListener(Runnable listener) {
        completionListener = listener;
    }

    void startAttempt() {
        if (complete) {
            return;
        }
        needsConfirmation = false;
        partition = shard.findPartition(partitionId);
        if (partition == null) {
            completeWithError(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        Errors error = Partitions.checkLeader(partition, leaderEpoch);
        if (error == Errors.NONE) {
            action.runAction(partition, this);
        } else if (!partition.isClosed() && partition.isLeadershipExpected()) {
            retryOrFail(error);
        } else {
            completeWithError(error);
        }
    }

    /** For a condition that usually ends within milliseconds, which is less than a client's retry backoff. */
    void retryOrFail(Errors error) {
        if (!tryScheduleRetry()) {
            completeWithError(error);
        }
    }

    /**
     * Starts another attempt when the replica changes, or when a failed {@link #confirmLeadership} would succeed.
     * Returns false after the timeout.
     */
    boolean tryScheduleRetry() {
        if (timedOut || complete || partition == null) {
            return false;
        }
        if (waitTimer == null) {
            waitTimer = shard.getLoop().scheduleMs(WAIT_TIMEOUT_MS, () -> {
                timedOut = true;
                retryAttempt();
            });
        }
        waiting = true;
        partition.addListener(retryTask);
        if (needsConfirmation && !awaitsConfirmation) {
            awaitsConfirmation = true;
            partition.awaitConfirmation(startNanos, WAIT_TIMEOUT_MS, _ -> {
                awaitsConfirmation = false;
                retryAttempt();
            });
        }
        return true;
    }

    private void retryAttempt() {
        if (waiting) {
            stopWaiting();
            startAttempt();
        }
    }

    private void stopWaiting() {
        if (waiting && partition != null) {
            partition.removeListener(retryTask);
        }
        waiting = false;
    }

    void completeWithError(Errors error) {
        completeWithResult(() -> errorSink.accept(error));
    }

    /** Skips {@code writeResult} after a timeout, when another thread may be encoding the response. */
    void completeWithResult(Runnable writeResult) {
        if (!complete) {
            complete = true;
            stopWaiting();
            if (waitTimer != null) {
                waitTimer.cancel();
            }
            completionListener.run();
            writeResult.run();
            onComplete.run();
        }
    }
}
