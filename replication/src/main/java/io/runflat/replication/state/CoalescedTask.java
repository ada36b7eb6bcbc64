package io.runflat.replication.state;

import io.runflat.common.EventLoop;

/** Runs an action once for any number of requests, at the end of the cycle that the earliest of them asked for. */
public final class CoalescedTask {
    private static final long NEVER = Long.MAX_VALUE;

    private final EventLoop loop;
    private final Runnable action;
    private final Runnable runTask = this::runAction;
    private final Runnable timerTask = this::onTimer;
    private boolean submitted;
    private long dueNanos = NEVER;

    /** The time of the earliest pending timer. Timers are not cancelled, since a later request can use them. */
    private long timerNanos = NEVER;

    public CoalescedTask(EventLoop loop, Runnable action) {
        this.loop = loop;
        this.action = action;
    }

    public boolean isRequested() {
        return submitted || dueNanos != NEVER;
    }

    /** Runs the action at the end of the loop's cycle. */
    public void requestRun() {
        if (!submitted) {
            submitted = true;
            loop.executeAtCycleEnd(runTask);
        }
    }

    public void requestRunWithin(long delayNanos) {
        requestRunAt(loop.getClock().getMonotonicNanos() + delayNanos);
    }

    /** Runs the action at the monotonic {@code timeNanos}, unless another request runs it before. */
    public void requestRunAt(long timeNanos) {
        dueNanos = Math.min(dueNanos, timeNanos);
        long nowNanos = loop.getClock().getMonotonicNanos();
        if (dueNanos <= nowNanos) {
            requestRun();
        } else if (!submitted && dueNanos < timerNanos) {
            timerNanos = dueNanos;
            loop.scheduleNanos(dueNanos - nowNanos, timerTask);
        }
    }

    private void runAction() {
        submitted = false;
        dueNanos = NEVER;
        action.run();
    }

    private void onTimer() {
        timerNanos = NEVER;
        if (dueNanos != NEVER) {
            requestRunAt(dueNanos);
        }
    }
}
