package io.runflat.replication.state;

import io.runflat.common.EventLoop;

/** Runs an action once for any number of requests, no later than the earliest of them asked for. */
public final class CoalescedTask {
    private static final long NOT_SCHEDULED = Long.MAX_VALUE;

    private final EventLoop loop;
    private final Runnable action;
    private final Runnable immediateRun = this::runImmediate;
    private final Runnable delayedRun = this::runDelayed;
    private boolean requested;
    private boolean submitted;
    private long timerDelayNanos = NOT_SCHEDULED;

    public CoalescedTask(EventLoop loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    public boolean isRequested() {
        return requested;
    }

    /** Runs the action at the end of the loop's cycle. */
    public void requestRun() {
        requested = true;
        if (!submitted) {
            submitted = true;
            loop.executeAtCycleEnd(immediateRun);
        }
    }

    /** A timer that is already pending is reused if it was not set for longer, so the action may run early. */
    public void requestRunWithin(long delayNanos) {
        if (delayNanos <= 0) {
            requestRun();
            return;
        }
        requested = true;
        if (!submitted && delayNanos < timerDelayNanos) {
            timerDelayNanos = delayNanos;
            loop.scheduleNanos(delayNanos, delayedRun);
        }
    }

    private void runImmediate() {
        submitted = false;
        if (requested) {
            requested = false;
            action.run();
        }
    }

    private void runDelayed() {
        timerDelayNanos = NOT_SCHEDULED;
        if (requested) {
            requestRun();
        }
    }
}
