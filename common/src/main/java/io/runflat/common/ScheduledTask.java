package io.runflat.common;

/** A task that waits for its time on an {@link EventLoop}. */
public interface ScheduledTask {
    /** When called on the task's own loop, guarantees that the task does not run afterwards. */
    void cancel();
}
