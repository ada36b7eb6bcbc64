package io.runflat.replication.state;

import io.runflat.common.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's one timer for timeouts. It visits only the tasks that have work, so idle partitions cost nothing.
 *
 * <p>Its time stands still while the event loop does not run. A leader therefore never counts its own pause or overload
 * as a follower's lag.
 */
public final class Ticker {
    public static final int INTERVAL_MS = 20;

    private static final Logger LOG = LoggerFactory.getLogger(Ticker.class);

    private final EventLoop loop;
    private List<Task> activeTasks = new ArrayList<>();
    private List<Task> runningTasks = new ArrayList<>();
    private long lastTickMs;
    private long timeMs;

    public final class Task {
        private final BooleanSupplier action;
        private boolean active;

        private Task(BooleanSupplier action) {
            this.action = action;
        }

        /** Runs the action at every tick until it returns false. */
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
        loop.schedulePeriodic(INTERVAL_MS, this::runTick);
    }

    public Task createTask(BooleanSupplier action) {
        return new Task(action);
    }

    public long getTimeMs() {
        return timeMs;
    }

    private void runTick() {
        long nowMs = loop.getClock().getMonotonicMs();
        if (nowMs - lastTickMs > 2 * INTERVAL_MS) {
            LOG.debug("The event loop was {} ms late", nowMs - lastTickMs - INTERVAL_MS);
        }
        timeMs += Math.min(nowMs - lastTickMs, 2 * INTERVAL_MS);
        lastTickMs = nowMs;

        List<Task> tasks = activeTasks;
        activeTasks = runningTasks;
        runningTasks = tasks;
        for (Task task : tasks) {
            task.active = false;
            if (task.action.getAsBoolean()) {
                task.activate();
            }
        }
        tasks.clear();
    }
}
