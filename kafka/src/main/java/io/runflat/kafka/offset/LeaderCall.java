package io.runflat.kafka.offset;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** An action on one partition's leader, which completes at most once. Owned by the partition's shard. */
final class LeaderCall {
    private static final long RETRY_INTERVAL_MS = 4;
    private static final int MAX_RETRY_COUNT = 125;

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
    private int retryCount;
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
        return leader.confirmLeadershipAfter(startNanos);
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
        Partition partition = shard.findPartition(partitionId);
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

    /** Returns false if no retry is left. */
    boolean tryScheduleRetry() {
        if (retryCount++ >= MAX_RETRY_COUNT) {
            return false;
        }
        shard.getLoop().scheduleMs(Math.min(retryCount, RETRY_INTERVAL_MS), this::startAttempt);
        return true;
    }

    void completeWithError(Errors error) {
        completeWithResult(() -> errorSink.accept(error));
    }

    /** Skips {@code writeResult} after a timeout, when another thread may be encoding the response. */
    void completeWithResult(Runnable writeResult) {
        if (!complete) {
            complete = true;
            completionListener.run();
            writeResult.run();
            onComplete.run();
        }
    }
}
