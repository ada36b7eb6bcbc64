package io.runflat.transport.netty;

import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.Ticker;
import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Event loops that share threads as {@link LoopBalancer} decides, and that close together. Thread-safe. */
final class LoopGroup {
    private final List<LoopThread> threads;
    private final List<MovableExecutor> executors;
    private final int usableThreadCount;
    private final LoopBalancer balancer;
    private final Promise<Boolean> terminationFuture = GlobalEventExecutor.INSTANCE.newPromise();
    private final AtomicInteger runningThreadCount;
    private volatile boolean closing;

    LoopGroup(int loopCount, int maxThreadCount) {
        this.threads = IntStream.range(0, loopCount)
                .mapToObj(index -> new LoopThread(this, index))
                .toList();
        this.executors = threads.stream()
                .map(_ -> new MovableExecutor(this, threads.getFirst()))
                .toList();
        this.usableThreadCount = Math.min(loopCount, maxThreadCount);
        this.balancer = new LoopBalancer(
                loopCount, maxThreadCount, Ticker.systemTicker().nanoTime());
        this.runningThreadCount = new AtomicInteger(loopCount);
    }

    List<MovableExecutor> startThreads(List<String> threadNames, UncaughtExceptionHandler errorHandler) {
        executors.forEach(threads.getFirst()::addExecutor);
        // Thread 0 starts last, so that it moves no loop to a thread that has not started.
        for (int index = threads.size() - 1; index >= 0; index--) {
            threads.get(index).startThread(threadNames.get(index), executors.get(index), errorHandler);
        }
        if (executors.size() > 1) {
            // An idle thread must report too, or no neighbour would merge with it.
            long intervalNanos = LoopBalancer.MERGE_WINDOW_NANOS / 2;
            for (MovableExecutor executor : executors) {
                var _ = executor.scheduleWithFixedDelay(() -> {}, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
            }
        }
        return executors;
    }

    /** Called by each thread between its cycles. */
    void recordCycle(int threadIndex, long busyNanos, long nowNanos) {
        if (balancer.recordCycle(threadIndex, busyNanos, nowNanos)) {
            moveLoops(threadIndex, nowNanos);
        }
    }

    /** Under the lock, the loops of every range have reached the command queue of that range's thread. */
    private synchronized void moveLoops(int threadIndex, long nowNanos) {
        LoopBalancer.Move move = closing
                ? null
                : balancer.findMove(threadIndex, threads.get(threadIndex).countSockets(), nowNanos);
        if (move != null) {
            for (MovableExecutor executor : executors.subList(move.startIndex(), move.endIndex())) {
                threads.get(threadIndex).moveExecutor(executor, threads.get(move.threadIndex()));
            }
        }
    }

    /** No loop moves once {@link #isClosing} is true. */
    synchronized void requestClose() {
        if (!closing) {
            closing = true;
            threads.forEach(LoopThread::wakeUp);
        }
    }

    long getMeanCpuNanos() {
        return threads.stream().mapToLong(LoopThread::getCpuNanos).sum() / usableThreadCount;
    }

    boolean isClosing() {
        return closing;
    }

    void recordThreadExit() {
        if (runningThreadCount.decrementAndGet() == 0) {
            terminationFuture.setSuccess(true);
        }
    }

    Future<?> getTerminationFuture() {
        return terminationFuture;
    }
}
