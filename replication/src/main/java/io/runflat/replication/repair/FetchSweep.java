package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.ScheduledTask;
import io.runflat.replication.state.ReplicaState;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the fetches of one plan, one at a time. Sweeps repeat, with a backoff, while the plan has ranges. */
final class FetchSweep {
    private static final long MIN_BACKOFF_MS = 100;
    private static final long MAX_BACKOFF_MS = 5_000;

    private final ReplicaState replica;
    private final FetchPlan plan;
    private final RepairScheduler.StepQueue queue;
    private final RepairPeers peers;
    private final LongConsumer onSweepCopied;
    private final Runnable step = this::startFetch;

    private @Nullable RangeFetch fetch;
    private @Nullable ScheduledTask nextSweep;
    private boolean running;
    private boolean stopped;
    private long backoffMs = MIN_BACKOFF_MS;
    private long sweepBytes;
    private long copiedBytes;

    /** {@code onSweepCopied} receives the bytes of each sweep that has replaced a range. */
    FetchSweep(
            ReplicaState replica,
            FetchPlan plan,
            RepairScheduler.StepQueue queue,
            RepairPeers peers,
            LongConsumer onSweepCopied) {
        this.replica = replica;
        this.plan = plan;
        this.queue = queue;
        this.peers = peers;
        this.onSweepCopied = onSweepCopied;
    }

    /** Includes the data of the running fetch. */
    long getCopiedBytes() {
        return copiedBytes + (fetch == null ? 0 : fetch.getReceivedBytes());
    }

    /** Starts at once if the plan has ranges. */
    void requestSweep() {
        backoffMs = MIN_BACKOFF_MS;
        startSweep();
    }

    /** The next fetch precedes the waiting ones of other replicas. */
    void expediteFetch() {
        queue.moveToFront(step);
    }

    void stop() {
        stopped = true;
        if (fetch != null) {
            fetch.abortFetch();
        }
        peers.closeConnection();
    }

    private void startSweep() {
        if (!running && !stopped && plan.hasRanges()) {
            if (nextSweep != null) {
                nextSweep.cancel();
            }
            running = true;
            plan.startSweep();
            queue.submitStep(step);
        }
    }

    private void startFetch() {
        RangeFetch.Target target =
                stopped || replica.getDirectory().getHealth() == DirectoryHealth.FAILED ? null : plan.chooseTarget();
        if (target == null) {
            queue.completeStep();
            finishSweep();
        } else {
            fetch = new RangeFetch(replica, peers, target, this::completeFetch);
            fetch.continueFetch();
        }
    }

    private void completeFetch(RangeFetch.Result result) {
        copiedBytes = getCopiedBytes();
        fetch = null;
        if (result.copiedBytes() > 0) {
            CodeProbes.recordHit("replication.range_repaired");
            sweepBytes += result.copiedBytes();
            backoffMs = MIN_BACKOFF_MS;
        }
        plan.recordResult(result);
        queue.submitStep(step);
        queue.completeStep();
    }

    private void finishSweep() {
        running = false;
        peers.closeConnection();
        if (sweepBytes > 0) {
            onSweepCopied.accept(sweepBytes);
            sweepBytes = 0;
        }
        if (!stopped && plan.hasRanges()) {
            nextSweep = replica.getShard().getLoop().scheduleMs(backoffMs, this::startSweep);
            backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
        }
    }
}
