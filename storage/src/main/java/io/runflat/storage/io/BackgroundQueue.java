package io.runflat.storage.io;

import io.runflat.common.file.DiskFullException;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks on the background loop. An I/O error fails the directory, and no task starts after a failure or after
 * closing. Each submitter bounds its own number of tasks. Thread-safe.
 */
public final class BackgroundQueue {
    private final MonitoredLoop loop;
    private final IoScheduler scheduler;
    private final DirectoryIoStatus status;
    private final long retryDelayNanos;
    private final Queue<IoTask> pacedTasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger pacedTaskCount = new AtomicInteger();

    BackgroundQueue(MonitoredLoop loop, IoScheduler scheduler, DirectoryIoStatus status, long retryDelayMs) {
        this.loop = loop;
        this.scheduler = scheduler;
        this.status = status;
        this.retryDelayNanos = TimeUnit.MILLISECONDS.toNanos(retryDelayMs);
    }

    public MonitoredLoop getLoop() {
        return loop;
    }

    /**
     * Paced tasks run in order. One that finds the disk full runs again until it succeeds, so it must be idempotent.
     */
    public void submitPacedTask(IoTask task) {
        pacedTasks.add(task);
        if (pacedTaskCount.getAndIncrement() == 0 && !status.isStopped()) {
            loop.submitTask(scheduler.startPause(), this::runPacedTask);
        }
    }

    /** Runs {@code task} once, without waiting for the paced tasks. */
    public void submitTask(long delayNanos, IoTask task) {
        if (!status.isStopped()) {
            loop.submitTask(delayNanos, () -> tryRunTask(task));
        }
    }

    /**
     * Like {@link #submitTask}, but runs {@code onFinished} on any thread afterwards, also if the task never starts.
     */
    public void submitTask(IoTask task, Runnable onFinished) {
        if (status.isStopped()) {
            onFinished.run();
            return;
        }
        loop.submitTask(0, () -> {
            tryRunTask(task);
            onFinished.run();
        });
    }

    private void runPacedTask() {
        if (tryRunTask(pacedTasks.element())) {
            pacedTasks.remove();
            if (pacedTaskCount.decrementAndGet() > 0) {
                loop.submitTask(scheduler.startPause(), this::runPacedTask);
            }
        } else if (!status.isStopped()) {
            loop.submitTask(retryDelayNanos, this::runPacedTask);
        }
    }

    private boolean tryRunTask(IoTask task) {
        if (status.isStopped()) {
            return false;
        }
        try {
            task.run();
            return true;
        } catch (DiskFullException e) {
            status.recordDiskFull();
        } catch (IOException e) {
            status.failDirectory(e);
        }
        return false;
    }
}
