package io.runflat.transport.netty;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.netty.util.concurrent.Future;
import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.LoopDelaySampler;
import io.runflat.common.ScheduledTask;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Adapts a single-threaded Netty executor. A closed loop drops tasks, so loops can be closed in any order. */
public abstract sealed class ExecutorEventLoop implements EventLoop, AutoCloseable
        permits NettyEventLoop, ThreadEventLoop {
    private static final long CLOSE_TIMEOUT_MS = 2_000;

    private final EventExecutor executor;
    private final UncaughtExceptionHandler errorHandler;
    private final LoopDelaySampler delaySampler = new LoopDelaySampler(this);

    ExecutorEventLoop(EventExecutor executor, UncaughtExceptionHandler errorHandler) {
        this.executor = executor;
        this.errorHandler = errorHandler;
    }

    static ThreadFactory createThreadFactory(String threadName) {
        return task -> {
            Thread thread = new FastThreadLocalThread(task, threadName);
            thread.setDaemon(true);
            return thread;
        };
    }

    @Override
    public final void execute(Runnable task) {
        try {
            executor.execute(guardTask(task));
        } catch (RejectedExecutionException _) {
            // The queue has no limit, so the loop is closed.
        }
    }

    @Override
    public final ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
        GuardedTask timer = new GuardedTask(task);
        try {
            timer.future = executor.schedule(timer, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The loop is closed.
        }
        return timer;
    }

    @Override
    public final LoopDelaySampler getDelaySampler() {
        return delaySampler;
    }

    @Override
    public final Clock getClock() {
        return Clock.SYSTEM;
    }

    /** Treats {@code error} like an exception that escaped a task. Netty itself only logs a channel handler's. */
    public final void reportFatalError(Throwable error) {
        errorHandler.uncaughtException(Thread.currentThread(), error);
    }

    /** Cancels the timers, closes the channels, and waits a bounded time for queued tasks. Call from another thread. */
    @Override
    public final void close() {
        executor.shutdownGracefully(0, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS).awaitUninterruptibly(CLOSE_TIMEOUT_MS);
    }

    /** Returns a task that reports an exception of {@code task} as fatal. */
    final Runnable guardTask(Runnable task) {
        return new GuardedTask(task);
    }

    private final class GuardedTask implements Runnable, ScheduledTask {
        private final Runnable task;

        /** Null unless this is a timer of an open loop. */
        private volatile @Nullable Future<?> future;

        GuardedTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            Future<?> scheduled = future;
            if (scheduled != null) {
                scheduled.cancel(false);
            }
        }

        @Override
        public void run() {
            try {
                task.run();
            } catch (Throwable error) {
                reportFatalError(error);
            }
        }
    }
}
