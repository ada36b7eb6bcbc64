package io.runflat.common;

import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks one at a time in submission order, not always on the same thread. All methods are thread-safe.
 *
 * <p>An exception that escapes a task is a violated invariant and terminates the process.
 */
public interface EventLoop extends Executor {
    /** A cycle ends after this much task time, so that a chain of tasks starves neither sockets nor output. */
    long TASK_QUANTUM_NANOS = 1_000_000;

    /** Never runs {@code task} inline, so a task submitted by the loop itself batches the pending events. */
    @Override
    void execute(Runnable task);

    /**
     * Runs {@code task} once the loop has read its sockets and run its queued tasks, or after
     * {@link #TASK_QUANTUM_NANOS}. Output that is flushed here takes one system call per cycle. Only the loop itself
     * may call this.
     */
    default void executeAtCycleEnd(Runnable task) {
        execute(task);
    }

    /** If a task calls this, the loop polls its sockets before it runs {@code task}, even without a delay. */
    ScheduledTask scheduleNanos(long delayNanos, Runnable task);

    Clock getClock();

    /** A loop with several listeners returns one instance for all of them. */
    default LoopDelaySampler getDelaySampler() {
        return new LoopDelaySampler(this);
    }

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
