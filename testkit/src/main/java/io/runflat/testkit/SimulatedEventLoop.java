package io.runflat.testkit;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in submission order, each after a random latency, which interleaves different loops. An exception in a
 * task propagates out of the scheduler's run method.
 */
public final class SimulatedEventLoop implements EventLoop {
    private static final ThreadLocal<@Nullable SimulatedEventLoop> CURRENT = new ThreadLocal<>();

    private final SimulationScheduler scheduler;
    private final SimulatedProcess process;
    private final String name;
    private final RandomGenerator random;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Runnable runAction = this::runNextTask;
    private long minLatencyNanos = 1_000;
    private long maxLatencyNanos = 20_000;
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
            scheduler.scheduleNanos(random.nextLong(minLatencyNanos, maxLatencyNanos + 1), runAction);
        }
    }

    void dropTasks() {
        tasks.clear();
    }

    private boolean canRunTask() {
        return !tasks.isEmpty() && !stalled && !process.isPaused();
    }

    private void runNextTask() {
        scheduled = false;
        if (!canRunTask()) {
            return;
        }
        CURRENT.set(this);
        try {
            tasks.remove().run();
        } catch (SimulatedCrashError _) {
            process.handleCrashError();
        } finally {
            CURRENT.set(null);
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
