package io.runflat.groups.membership;

import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import org.jspecify.annotations.Nullable;

/** Holds at most one scheduled task. */
public final class Timeout {
    private final EventLoop loop;
    private @Nullable ScheduledTask task;

    public Timeout(EventLoop loop) {
        this.loop = loop;
    }

    /** Replaces the scheduled task. */
    public void scheduleTask(long delayMs, Runnable action) {
        cancelTask();
        task = loop.scheduleMs(delayMs, action);
    }

    public void cancelTask() {
        if (task != null) {
            task.cancel();
            task = null;
        }
    }
}
