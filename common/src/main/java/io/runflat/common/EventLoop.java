package io.runflat.common;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * One thread that runs tasks in submission order. All methods are thread-safe.
 *
 * <p>An exception that escapes a task is a violated invariant and terminates the process.
 */
public interface EventLoop extends Executor {
    /** Never runs {@code task} inline, so a task submitted by the loop itself batches the pending events. */
    @Override
    void execute(Runnable task);

    /**
     * Runs {@code task} once the loop has read its sockets and run its queued tasks, or after 1 ms of those tasks.
     * Output that is flushed here takes one system call per cycle. Only the loop itself may call this.
     */
    default void executeAtCycleEnd(Runnable task) {
        execute(task);
    }

    /** If a task calls this, the loop polls its sockets before it runs {@code task}, even without a delay. */
    ScheduledTask scheduleNanos(long delayNanos, Runnable task);

    Clock getClock();

    /** Adds the time since {@code startNanos} to the metrics of {@code stage}, if this loop has any. */
    default void recordStage(RecordStage stage, long startNanos) {}

    default ScheduledTask scheduleMs(long delayMs, Runnable task) {
        return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    /** Runs {@code task} with {@code intervalMs} between runs until it is cancelled. */
    default ScheduledTask schedulePeriodic(long intervalMs, Runnable task) {
        return PeriodicTask.start(this, intervalMs, task);
    }
}
