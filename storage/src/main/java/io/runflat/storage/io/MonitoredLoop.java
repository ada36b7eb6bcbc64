package io.runflat.storage.io;

import io.runflat.common.EventLoop;

/** An I/O loop that knows how long its tasks have made no progress. Thread-safe. */
public final class MonitoredLoop {
    private final EventLoop loop;
    private int pendingCount;
    private long waitingSinceNanos;

    public MonitoredLoop(EventLoop loop) {
        this.loop = loop;
    }

    public void submitTask(long delayNanos, Runnable task) {
        recordSubmission(delayNanos);
        Runnable monitoredTask = () -> {
            task.run();
            recordCompletion();
        };
        if (delayNanos > 0) {
            loop.scheduleNanos(delayNanos, monitoredTask);
        } else {
            loop.execute(monitoredTask);
        }
    }

    public synchronized int getPendingCount() {
        return pendingCount;
    }

    public synchronized long getStallNanos(long nowNanos) {
        return pendingCount == 0 ? 0 : Math.max(0, nowNanos - waitingSinceNanos);
    }

    /** A long task calls this between its file operations. */
    public synchronized void recordProgress() {
        waitingSinceNanos = loop.getClock().getMonotonicNanos();
    }

    private synchronized void recordSubmission(long delayNanos) {
        if (pendingCount++ == 0) {
            waitingSinceNanos = loop.getClock().getMonotonicNanos() + delayNanos;
        }
    }

    private synchronized void recordCompletion() {
        pendingCount--;
        recordProgress();
    }
}
