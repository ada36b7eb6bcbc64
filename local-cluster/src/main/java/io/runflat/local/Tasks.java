package io.runflat.local;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Work on named daemon threads, whose failures reach the thread that waits for them. */
public final class Tasks {
    private Tasks() {}

    public static Future<?> startTask(String threadName, Runnable work) {
        FutureTask<Boolean> task = new FutureTask<>(work, true);
        Thread.ofPlatform().name(threadName).daemon().start(task);
        return task;
    }

    /** Waits for work that bounds its own duration. */
    public static void joinTask(Future<?> task) {
        waitForResult(task, Duration.ofNanos(Long.MAX_VALUE), "A background task");
    }

    public static <T> T waitForResult(Future<T> future, Duration timeout, String description) {
        try {
            return future.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof CommandException expected) {
                throw expected;
            }
            throw new CommandException(description + " failed", e.getCause() != null ? e.getCause() : e);
        } catch (TimeoutException e) {
            throw new CommandException(description + " did not finish within " + timeout.toSeconds() + " s");
        } catch (InterruptedException e) {
            throw Waits.restoreInterrupt(e);
        }
    }
}
