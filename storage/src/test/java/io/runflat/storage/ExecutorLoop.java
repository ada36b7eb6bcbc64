package io.runflat.storage;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An event loop on a real thread. An exception in a task completes {@code failure}. */
final class ExecutorLoop implements EventLoop, AutoCloseable {
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final CompletableFuture<Void> failure;

    ExecutorLoop(CompletableFuture<Void> failure) {
        this.failure = failure;
    }

    @Override
    public void execute(Runnable task) {
        scheduleNanos(0, task);
    }

    @Override
    public ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
        Future<?> future = executor.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Clock getClock() {
        return Clock.SYSTEM;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | AssertionError e) {
            failure.completeExceptionally(e);
        }
    }
}
