package io.runflat.common;

/** Reschedules itself after each run, so a paused process does not run a burst of missed ticks. */
final class PeriodicTask implements ScheduledTask {
    private final EventLoop loop;
    private final long intervalMs;
    private final Runnable task;
    private volatile boolean cancelled;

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
        if (!cancelled) {
            task.run();
            loop.scheduleMs(intervalMs, this::runOnce);
        }
    }

    @Override
    public void cancel() {
        cancelled = true;
    }
}
