package io.runflat.common;

import org.jspecify.annotations.Nullable;

/** Reschedules itself after each run, so a paused process does not run a burst of missed ticks. */
final class PeriodicTask implements ScheduledTask {
    private final EventLoop loop;
    private final long intervalMs;

    /** Null once cancelled, so that the pending timer does not retain the owner. */
    private volatile @Nullable Runnable task;

    private PeriodicTask(EventLoop loop, long intervalMs, Runnable task) {
        this.loop = loop;
        this.intervalMs = intervalMs;
        this.task = task;
    }

    static PeriodicTask start(EventLoop loop, long intervalMs, Runnable task) {
        PeriodicTask periodicTask = new PeriodicTask(loop, intervalMs, task);
        loop.scheduleMs(intervalMs, periodicTask::runOnce);
        return periodicTask;
    }

    private void runOnce() {
        Runnable current = task;
        if (current != null) {
            current.run();
            loop.scheduleMs(intervalMs, this::runOnce);
        }
    }

    @Override
    public void cancel() {
        task = null;
    }
}
