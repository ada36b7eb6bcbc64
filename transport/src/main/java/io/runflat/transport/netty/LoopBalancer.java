package io.runflat.transport.netty;

import io.runflat.common.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Assigns loops to as few threads as their load needs. A thread runs a contiguous range of loops, and has the index of
 * the first. A saturated thread gives half of its loops to an unused one, and two neighbours merge when one can carry
 * both. Each thread reports only its own cycles.
 */
final class LoopBalancer {
    /** Longer than a garbage collection, which looks like work. */
    static final long SPLIT_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    static final long MERGE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Shorter cycles delay nobody, even without idle time between them: more load would only make them batch more. */
    private static final long LONG_CYCLE_NANOS = EventLoop.TASK_QUANTUM_NANOS;

    /** A thread is saturated if it spends this share of a split window in long cycles. */
    private static final double SPLIT_UTILIZATION = 0.6;

    /** Of both threads together. One thread needs about a quarter less, since it has fewer wake-ups and sends. */
    private static final double MERGE_UTILIZATION = 0.75;

    /** A move stops the loops while it registers each socket again. With more, it would cause the next split. */
    static final int MAX_MERGED_SOCKET_COUNT = 1_000;

    /** The reporting thread must move the loops from {@code startIndex} up to {@code endIndex} to another thread. */
    record Move(int startIndex, int endIndex, int threadIndex) {}

    private final ThreadState[] threads;
    private final int maxThreadCount;
    private int threadCount = 1;

    private static final class ThreadState {
        final Window splitWindow = new Window();
        final Window mergeWindow = new Window();

        /** The thread's own index if it is unused. */
        int endIndex;

        /** That of the last merge window, or 1 if the range has changed since its start. */
        double utilization = 1;

        long changeNanos;
    }

    private static final class Window {
        long startNanos;
        long busyNanos;

        double takeUtilization(long nowNanos) {
            double utilization = (double) busyNanos / (nowNanos - startNanos);
            startNanos = nowNanos;
            busyNanos = 0;
            return utilization;
        }
    }

    /** Thread 0 starts with all loops. */
    LoopBalancer(int loopCount, int maxThreadCount, long nowNanos) {
        this.maxThreadCount = maxThreadCount;
        this.threads = new ThreadState[loopCount];
        for (int index = 0; index < loopCount; index++) {
            threads[index] = new ThreadState();
            threads[index].splitWindow.startNanos = nowNanos;
            threads[index].mergeWindow.startNanos = nowNanos;
            assignRange(index, index == 0 ? loopCount : index, nowNanos);
        }
    }

    /** Adds a cycle of the calling thread, and returns whether it must call {@link #findMove}. Needs no lock. */
    boolean recordCycle(int threadIndex, long busyNanos, long nowNanos) {
        ThreadState thread = threads[threadIndex];
        thread.splitWindow.busyNanos += busyNanos >= LONG_CYCLE_NANOS ? busyNanos : 0;
        thread.mergeWindow.busyNanos += busyNanos;
        return nowNanos - thread.splitWindow.startNanos >= SPLIT_WINDOW_NANOS;
    }

    /** {@code socketCount} is that of the thread's loops. Calls must not overlap. */
    @Nullable
    Move findMove(int threadIndex, int socketCount, long nowNanos) {
        ThreadState thread = threads[threadIndex];
        Move split = thread.splitWindow.takeUtilization(nowNanos) >= SPLIT_UTILIZATION
                ? splitRange(threadIndex, nowNanos)
                : null;
        return split == null && nowNanos - thread.mergeWindow.startNanos >= MERGE_WINDOW_NANOS
                ? mergeRange(threadIndex, socketCount, nowNanos)
                : split;
    }

    private @Nullable Move splitRange(int threadIndex, long nowNanos) {
        int endIndex = threads[threadIndex].endIndex;
        if (endIndex - threadIndex < 2 || threadCount == maxThreadCount) {
            return null;
        }
        int middleIndex = (threadIndex + endIndex) / 2;
        assignRange(threadIndex, middleIndex, nowNanos);
        assignRange(middleIndex, endIndex, nowNanos);
        threadCount++;
        return new Move(middleIndex, endIndex, middleIndex);
    }

    private @Nullable Move mergeRange(int threadIndex, int socketCount, long nowNanos) {
        ThreadState thread = threads[threadIndex];
        boolean isUnchanged = thread.changeNanos <= thread.mergeWindow.startNanos;
        double utilization = thread.mergeWindow.takeUtilization(nowNanos);
        thread.utilization = isUnchanged ? utilization : 1;
        int endIndex = thread.endIndex;
        if (threadIndex == 0 || endIndex == threadIndex || socketCount > MAX_MERGED_SOCKET_COUNT) {
            return null;
        }
        int previousIndex = threadIndex - 1;
        while (threads[previousIndex].endIndex == previousIndex) {
            previousIndex--;
        }
        if (threads[previousIndex].utilization + thread.utilization >= MERGE_UTILIZATION) {
            return null;
        }
        assignRange(previousIndex, endIndex, nowNanos);
        assignRange(threadIndex, threadIndex, nowNanos);
        threadCount--;
        return new Move(threadIndex, endIndex, previousIndex);
    }

    private void assignRange(int threadIndex, int endIndex, long nowNanos) {
        threads[threadIndex].endIndex = endIndex;
        threads[threadIndex].utilization = 1;
        threads[threadIndex].changeNanos = nowNanos;
    }
}
