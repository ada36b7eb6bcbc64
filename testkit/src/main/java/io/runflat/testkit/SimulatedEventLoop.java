package io.runflat.testkit;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.LoopDelaySampler;
import io.runflat.common.ScheduledTask;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in submission order, each after a random latency, which interleaves different loops. A cycle ends when no
 * task is queued or its quantum has passed. An exception in a task propagates out of the scheduler's run method.
 */
public final class SimulatedEventLoop implements EventLoop {
    private static final long NO_CYCLE = Long.MIN_VALUE;
    private static final ThreadLocal<@Nullable SimulatedEventLoop> CURRENT = new ThreadLocal<>();

    private final SimulationScheduler scheduler;
    private final SimulatedProcess process;
    private final String name;
    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Queue<Runnable> cycleEndTasks = new ArrayDeque<>();
    private final Runnable runAction = this::runNextTask;
    private final LoopDelaySampler delaySampler = new LoopDelaySampler(this);
    private long minLatencyNanos = 1_000;
    private long maxLatencyNanos = 20_000;
    private long cycleStartNanos = NO_CYCLE;
    private boolean scheduled;
    private boolean stalled;

    SimulatedEventLoop(SimulationScheduler scheduler, SimulatedProcess process, String name, RandomGenerator random) {
        this.scheduler = scheduler;
        this.process = process;
        this.name = name;
        this.random = random;
    }

    /** Returns the loop whose task is running, or null outside of any task. */
    public static @Nullable SimulatedEventLoop getCurrent() {
        return CURRENT.get();
    }

    @Override
    public void execute(Runnable task) {
        if (process.isRunning()) {
            tasks.add(task);
            scheduleNextTask();
        }
    }

    @Override
    public void executeAtCycleEnd(Runnable task) {
        SimulatedEventLoop current = getCurrent();
        if (current != null && !current.equals(this)) {
            throw new IllegalStateException("Loop " + current + " has added a task to the cycle of loop " + this);
        }
        if (process.isRunning()) {
            cycleEndTasks.add(task);
            scheduleNextTask();
        }
    }

    @Override
    public ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
        Timer timer = new Timer(task);
        scheduler.scheduleNanos(delayNanos, () -> {
            if (timer.task != null) {
                execute(timer);
            }
        });
        return timer;
    }

    @Override
    public LoopDelaySampler getDelaySampler() {
        return delaySampler;
    }

    @Override
    public Clock getClock() {
        return process;
    }

    /** Both bounds are inclusive. */
    public void setLatencyNanos(long minNanos, long maxNanos) {
        minLatencyNanos = minNanos;
        maxLatencyNanos = maxNanos;
    }

    /** A stalled loop holds its tasks, like a thread that is blocked in a system call. */
    public void setStalled(boolean value) {
        stalled = value;
        scheduleNextTask();
    }

    void scheduleNextTask() {
        if (!scheduled && canRunTask()) {
            scheduled = true;
            if (cycleStartNanos == NO_CYCLE) {
                cycleStartNanos = scheduler.getNowNanos();
            }
            scheduler.scheduleNanos(random.nextLong(minLatencyNanos, maxLatencyNanos + 1), runAction);
        }
    }

    void dropTasks() {
        tasks.clear();
        cycleEndTasks.clear();
    }

    private boolean canRunTask() {
        return hasTasks() && !stalled && !process.isPaused();
    }

    private boolean hasTasks() {
        return !tasks.isEmpty() || !cycleEndTasks.isEmpty();
    }

    private void runNextTask() {
        if (!canRunTask()) {
            scheduled = false;
            cycleStartNanos = NO_CYCLE;
            return;
        }
        boolean isOverdue = scheduler.getNowNanos() - cycleStartNanos >= TASK_QUANTUM_NANOS;
        CURRENT.set(this);
        try {
            boolean isAtCycleEnd = tasks.isEmpty() || isOverdue;
            if (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            for (int count = isAtCycleEnd ? cycleEndTasks.size() : 0; count > 0 && hasTasks(); count--) {
                cycleEndTasks.remove().run();
            }
        } catch (SimulatedCrashError _) {
            process.handleCrashError();
        } finally {
            CURRENT.set(null);
            scheduled = false;
        }
        if (isOverdue || !hasTasks()) {
            cycleStartNanos = NO_CYCLE;
        }
        scheduleNextTask();
    }

    @Override
    public String toString() {
        return name;
    }

    private static final class Timer implements ScheduledTask, Runnable {
        private @Nullable Runnable task;

        Timer(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }

        @Override
        public void cancel() {
            task = null;
        }
    }
}
