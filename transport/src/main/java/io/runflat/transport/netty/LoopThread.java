package io.runflat.transport.netty;

import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.netty.util.concurrent.Ticker;
import io.netty.util.internal.ThreadExecutorMap;
import io.runflat.common.EventLoop;
import java.lang.Thread.UncaughtExceptionHandler;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A thread and a poller that run any number of the loops of a {@link LoopGroup}, in cycles. A cycle reads the sockets
 * of those loops, runs their tasks, and then the tasks that flush their output. The next cycle starts at once if there
 * is input, so cycles grow with the load and need no timer.
 *
 * <p>The poller is epoll, whose timers have microsecond resolution, and elsewhere NIO, which rounds them to
 * milliseconds.
 */
final class LoopThread implements ThreadAwareExecutor, IoHandlerContext {
    private static final Ticker TICKER = Ticker.systemTicker();
    private static final long NO_DEADLINE = -1;
    private static final long CLOSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Netty's epoll handler returns at least this many ready sockets per poll. */
    private static final int MIN_EVENTS_PER_POLL = 4_096;

    private final LoopGroup group;
    private final int index;
    private final IoHandler ioHandler;
    private final List<MovableExecutor> executors = new ArrayList<>();

    /** Changes of {@link #executors} from other threads, which run between cycles. */
    private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();

    private @Nullable Thread thread;
    private int nextExecutorIndex;
    private long inputNanos;
    private boolean mayBlock;

    LoopThread(LoopGroup group, int index) {
        this.group = group;
        this.index = index;
        this.ioHandler =
                (Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()).newHandler(this);
    }

    /** Netty's allocator caches buffers only on a thread that it knows to belong to an executor. */
    void startThread(String threadName, MovableExecutor anyExecutor, UncaughtExceptionHandler errorHandler) {
        Thread started = ThreadExecutorMap.apply(ExecutorEventLoop.createThreadFactory(threadName), anyExecutor)
                .newThread(this::runCycles);
        started.setUncaughtExceptionHandler(errorHandler);
        thread = started;
        started.start();
    }

    IoHandler getIoHandler() {
        return ioHandler;
    }

    /** Returns 0 unless the thread runs. Call after its start. */
    long getCpuNanos() {
        return thread == null
                ? 0
                : Math.max(0, ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()));
    }

    /** Ends a wait for input. Thread-safe. */
    void wakeUp() {
        ioHandler.wakeup();
    }

    /** Runs {@code command} between two cycles. Thread-safe. */
    @Override
    public void execute(Runnable command) {
        commands.add(command);
        wakeUp();
    }

    @Override
    public boolean isExecutorThread(Thread other) {
        return other.equals(thread);
    }

    /** {@code executor} must be detached. Thread-safe. */
    void addExecutor(MovableExecutor executor) {
        execute(() -> {
            executors.add(executor);
            executor.attach();
        });
    }

    /** Call on this thread, between two cycles. */
    void moveExecutor(MovableExecutor executor, LoopThread target) {
        runCommands();
        executors.remove(executor);
        executor.detach(target);
        target.addExecutor(executor);
    }

    private void runCycles() {
        ioHandler.initialize();
        while (!group.isClosing()) {
            runCommands();
            pollSockets();
            long startNanos = TICKER.nanoTime();
            for (int i = 0; i < executors.size(); i++) {
                executors.get(i).enqueueDueTimers(startNanos);
            }
            long endNanos = finishCycle(startNanos);
            group.recordCycle(index, inputNanos + endNanos - startNanos, endNanos);
        }
        closeExecutors();
    }

    private void runCommands() {
        for (Runnable command = commands.poll(); command != null; command = commands.poll()) {
            command.run();
        }
    }

    /**
     * Repeats a full poll, whose events may include two internal descriptors, so that no loop waits for another's
     * sockets.
     */
    private void pollSockets() {
        inputNanos = 0;
        mayBlock = true;
        int pollCount = 1;
        while (ioHandler.run(this) >= MIN_EVENTS_PER_POLL - 2 && pollCount++ * MIN_EVENTS_PER_POLL < countSockets()) {
            mayBlock = false;
        }
    }

    int countSockets() {
        return executors.stream()
                .mapToInt(MovableExecutor::getRegistrationCount)
                .sum();
    }

    /** Runs tasks until none is left or the quantum has passed, and returns the time. */
    private long finishCycle(long startNanos) {
        long deadlineNanos = startNanos + EventLoop.TASK_QUANTUM_NANOS;
        long nowNanos;
        do {
            runTasks(deadlineNanos);
            for (int i = 0; i < executors.size(); i++) {
                executors.get(i).runCycleEndTasks();
            }
            nowNanos = TICKER.nanoTime();
        } while (nowNanos < deadlineNanos && hasTasks());
        return nowNanos;
    }

    /** The loops take turns, also across cycles, so that a chain of tasks on one does not starve the others. */
    private void runTasks(long deadlineNanos) {
        int idleCount = 0;
        while (idleCount < executors.size()) {
            nextExecutorIndex = nextExecutorIndex + 1 < executors.size() ? nextExecutorIndex + 1 : 0;
            if (!executors.get(nextExecutorIndex).runNextTask()) {
                idleCount++;
            } else if (TICKER.nanoTime() < deadlineNanos) {
                idleCount = 0;
            } else {
                return;
            }
        }
    }

    private boolean hasTasks() {
        for (int i = 0; i < executors.size(); i++) {
            if (executors.get(i).hasTasks()) {
                return true;
            }
        }
        return false;
    }

    private void closeExecutors() {
        runCommands();
        ioHandler.prepareToDestroy();
        long deadlineNanos = TICKER.nanoTime() + CLOSE_TIMEOUT_NANOS;
        do {
            executors.forEach(MovableExecutor::cancelTimers);
        } while (finishCycle(TICKER.nanoTime()) < deadlineNanos && hasTasks());
        executors.forEach(MovableExecutor::markTerminated);
        finishCycle(TICKER.nanoTime());
        executors.forEach(MovableExecutor::cancelTimers);
        ioHandler.destroy();
        group.recordThreadExit();
    }

    @Override
    public boolean canBlock() {
        if (!mayBlock || hasTasks() || !commands.isEmpty() || group.isClosing()) {
            return false;
        }
        long deadlineNanos = deadlineNanos();
        return deadlineNanos == NO_DEADLINE || deadlineNanos > TICKER.nanoTime();
    }

    /** {@code currentTimeNanos} is from {@link System#nanoTime}. */
    @Override
    public long delayNanos(long currentTimeNanos) {
        long deadlineNanos = deadlineNanos();
        return deadlineNanos == NO_DEADLINE
                ? TimeUnit.SECONDS.toNanos(1)
                : Math.max(0, deadlineNanos - (currentTimeNanos - TICKER.initialNanoTime()));
    }

    @Override
    public long deadlineNanos() {
        long earliestNanos = NO_DEADLINE;
        for (int i = 0; i < executors.size(); i++) {
            long deadlineNanos = executors.get(i).getDeadlineNanos();
            if (deadlineNanos != NO_DEADLINE && (earliestNanos == NO_DEADLINE || deadlineNanos < earliestNanos)) {
                earliestNanos = deadlineNanos;
            }
        }
        return earliestNanos;
    }

    @Override
    public boolean shouldReportActiveIoTime() {
        return true;
    }

    @Override
    public void reportActiveIoTime(long activeNanos) {
        inputNanos += activeNanos;
    }
}
