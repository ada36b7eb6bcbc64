package io.runflat.replication.state;

import io.runflat.common.EventLoop;
import io.runflat.replication.ClientActivity;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A shard's one timer for timeouts. It visits only the tasks that have work, so idle partitions cost nothing. A large
 * round of tasks is spread over several ticks, so thousands of busy partitions neither saturate the loop nor delay it.
 *
 * <p>Its time stands still while the event loop does not run. A leader therefore never counts its own pause or overload
 * as a follower's lag.
 */
public final class Ticker {
    public static final int INTERVAL_MS = 20;

    private static final int MIN_TASKS_PER_TICK = 128;
    private static final int MAX_TICKS_PER_ROUND = 4;

    /** One pause does not dominate the mean delay. */
    private static final long MAX_COUNTED_DELAY_NANOS = 50_000_000;

    private final EventLoop loop;
    private List<Task> activeTasks = new ArrayList<>();
    private List<Task> runningTasks = new ArrayList<>();
    private int nextTaskIndex;
    private long lastTickMs;
    private long timeMs;
    private long delaySumNanos;
    private long delaySampleCount;
    private long lastPauseEndMs = Long.MIN_VALUE;

    public final class Task {
        private final BooleanSupplier action;
        private boolean active;

        private Task(BooleanSupplier action) {
            this.action = action;
        }

        /** Runs the action in every round until it returns false. */
        public void activate() {
            if (!active) {
                active = true;
                activeTasks.add(this);
            }
        }
    }

    Ticker(EventLoop loop) {
        this.loop = loop;
        this.lastTickMs = loop.getClock().getMonotonicMs();
        loop.getDelaySampler().addListener(INTERVAL_MS, delayNanos -> {
            delaySumNanos += Math.min(delayNanos, MAX_COUNTED_DELAY_NANOS);
            delaySampleCount++;
            runTick();
        });
    }

    public Task createTask(BooleanSupplier action) {
        return new Task(action);
    }

    /**
     * Returns by how much the ticks since the previous call were late, on average. That includes waiting for a core.
     */
    public long takeMeanDelayNanos() {
        long meanNanos = delaySumNanos / Math.max(1, delaySampleCount);
        delaySumNanos = 0;
        delaySampleCount = 0;
        return meanNanos;
    }

    public long getTimeMs() {
        return timeMs;
    }

    /**
     * Returns whether a pause of the loop above {@link ClientActivity#MAX_READ_DELAY_MS} ended at or after the
     * monotonic {@code sinceMs}.
     */
    public boolean hasPausedSince(long sinceMs) {
        recordPause(loop.getClock().getMonotonicMs());
        return lastPauseEndMs >= sinceMs;
    }

    private void recordPause(long nowMs) {
        if (nowMs - lastTickMs > ClientActivity.MAX_READ_DELAY_MS) {
            lastPauseEndMs = nowMs;
        }
    }

    private void runTick() {
        long nowMs = loop.getClock().getMonotonicMs();
        recordPause(nowMs);
        timeMs += Math.min(nowMs - lastTickMs, 2 * INTERVAL_MS);
        lastTickMs = nowMs;

        if (nextTaskIndex == runningTasks.size()) {
            startRound();
        }
        int taskCount = Math.max(MIN_TASKS_PER_TICK, Math.ceilDiv(runningTasks.size(), MAX_TICKS_PER_ROUND));
        int endIndex = Math.min(runningTasks.size(), nextTaskIndex + taskCount);
        while (nextTaskIndex < endIndex) {
            Task task = runningTasks.get(nextTaskIndex++);
            task.active = false;
            if (task.action.getAsBoolean()) {
                task.activate();
            }
        }
    }

    private void startRound() {
        List<Task> finishedTasks = runningTasks;
        finishedTasks.clear();
        runningTasks = activeTasks;
        activeTasks = finishedTasks;
        nextTaskIndex = 0;
    }
}
