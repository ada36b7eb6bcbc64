package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.ScheduledTask;
import io.runflat.replication.state.ReplicaState;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the fetches of one plan, one at a time. Sweeps repeat, with a backoff, while the plan has ranges. */
final class FetchSweep {
    private static final long MIN_BACKOFF_MS = 100;
    private static final long MAX_BACKOFF_MS = 5_000;

    private final ReplicaState replica;
    private final FetchPlan plan;
    private final Supplier<RangeFetchScheduler.StepQueue> queueSource;
    private final RangeFetchScheduler.StepQueue degradedQueue;
    private final RangePeers peers;
    private final LongConsumer onSweepCopied;

    /** The queue of the submitted or running fetch. */
    private RangeFetchScheduler.StepQueue queue;

    private @Nullable RangeFetch fetch;
    private @Nullable ScheduledTask nextSweep;
    private boolean running;
    private boolean stopped;
    private long backoffMs = MIN_BACKOFF_MS;
    private long sweepBytes;

    /** {@code onSweepCopied} receives the bytes of each sweep that has replaced a range. */
    FetchSweep(
            ReplicaState replica,
            FetchPlan plan,
            Supplier<RangeFetchScheduler.StepQueue> queueSource,
            RangeFetchScheduler.StepQueue degradedQueue,
            RangePeers peers,
            LongConsumer onSweepCopied) {
        this.replica = replica;
        this.plan = plan;
        this.queueSource = queueSource;
        this.degradedQueue = degradedQueue;
        this.queue = degradedQueue;
        this.peers = peers;
        peers.setPool(degradedQueue.connections);
        this.onSweepCopied = onSweepCopied;
    }

    /** The data of the running fetch, which has not replaced its range yet. */
    long getPendingBytes() {
        return fetch == null ? 0 : fetch.getReceivedBytes();
    }

    /** Starts at once if the plan has ranges. */
    void requestSweep() {
        backoffMs = MIN_BACKOFF_MS;
        startSweep();
    }

    /** Like {@link #requestSweep}, but keeps a pending backoff, so it may be called at any rate. */
    void requestSweepIfIdle() {
        if (nextSweep == null) {
            startSweep();
        }
    }

    void onBrokersChanged() {
        if (fetch != null && blocksOtherDirectories()) {
            queue.transferStep(degradedQueue);
            queue = degradedQueue;
        }
        peers.checkConnectedPeer();
    }

    void stop() {
        stopped = true;
        if (fetch != null) {
            fetch.abortFetch();
        }
        peers.closeConnection();
    }

    private void startSweep() {
        if (nextSweep != null) {
            nextSweep.cancel();
            nextSweep = null;
        }
        if (!running && !stopped && plan.hasRanges()) {
            running = true;
            plan.startSweep();
            submitFetch();
        }
    }

    private boolean isDegraded() {
        return replica.getDirectory().getHealth() == DirectoryHealth.DEGRADED;
    }

    private boolean blocksOtherDirectories() {
        return isDegraded() && !queue.equals(degradedQueue);
    }

    private void submitFetch() {
        queue = isDegraded() ? degradedQueue : queueSource.get();
        if (queue.isFull()) {
            peers.releaseConnection();
        }
        queue.submitStep(this::startFetch);
    }

    private void startFetch() {
        if (blocksOtherDirectories()) {
            queue.completeStep();
            submitFetch();
            return;
        }
        RangeFetch.Target target =
                stopped || replica.getDirectory().getHealth() == DirectoryHealth.FAILED ? null : plan.chooseTarget();
        if (target == null) {
            queue.completeStep();
            finishSweep();
        } else {
            fetch = new RangeFetch(replica, peers, plan, target, this::completeFetch);
            fetch.continueFetch();
        }
    }

    private void completeFetch(RangeFetch.Result result) {
        fetch = null;
        if (result.copiedBytes() > 0) {
            CodeProbes.recordHit("replication.range_fetched");
            sweepBytes += result.copiedBytes();
            backoffMs = MIN_BACKOFF_MS;
        }
        plan.recordResult(result);
        queue.completeStep();
        submitFetch();
    }

    private void finishSweep() {
        running = false;
        peers.releaseConnection();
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
