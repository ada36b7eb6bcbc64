package io.runflat.testkit;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.runflat.common.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One incarnation of a process, with its own clock and allocator. A restart is a new instance. */
public final class SimulatedProcess implements Clock {
    /** The wall-clock time at which every simulation starts. */
    public static final long START_WALL_CLOCK_MS = 1_800_000_000_000L;

    public enum Termination {
        /** The kernel closes the sockets. */
        CRASH,
        /** Peers get no signal. */
        POWER_LOSS
    }

    private final SimulationScheduler scheduler;
    private final String name;
    private final long monotonicOriginNanos;
    private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false, true);
    private final List<SimulatedEventLoop> loops = new ArrayList<>();
    private final List<Consumer<Termination>> terminationListeners = new ArrayList<>();
    private Runnable crashHandler = this::crash;
    private long wallClockOffsetMs = START_WALL_CLOCK_MS;
    private long clockReadNanos;
    private long clockReadOffsetNanos;
    private boolean running = true;
    private boolean paused;

    SimulatedProcess(SimulationScheduler scheduler, String name) {
        this.scheduler = scheduler;
        this.name = name;
        this.monotonicOriginNanos = scheduler.createRandom().nextLong(-(1L << 50), 1L << 50);
    }

    /** Creates a loop that starts each task after 1 to 20 microseconds. */
    public SimulatedEventLoop createLoop(String loopName) {
        RandomGenerator random = scheduler.createRandom();
        SimulatedEventLoop loop = new SimulatedEventLoop(scheduler, this, name + "/" + loopName, random);
        loops.add(loop);
        return loop;
    }

    /** Creates a loop that starts each task after 0.1 to 2 ms, which stands for the time of its disk operations. */
    public SimulatedEventLoop createIoLoop(String loopName) {
        SimulatedEventLoop loop = createLoop(loopName);
        loop.setLatencyNanos(100_000, 2_000_000);
        return loop;
    }

    @Override
    public long getMonotonicNanos() {
        clockReadOffsetNanos += clockReadNanos;
        return monotonicOriginNanos + clockReadOffsetNanos + scheduler.getNowNanos();
    }

    /** Advances the monotonic clock by {@code durationNanos} at each read. By default, it is constant during a task. */
    public void setClockReadNanos(long durationNanos) {
        clockReadNanos = durationNanos;
    }

    @Override
    public long getWallClockMs() {
        return wallClockOffsetMs + scheduler.getNowMs();
    }

    public void shiftWallClock(long deltaMs) {
        wallClockOffsetMs += deltaMs;
    }

    /** An unpooled allocator: the garbage collector reclaims the buffers of a crashed process. */
    public ByteBufAllocator getAllocator() {
        return allocator;
    }

    /** The capacity of all buffers from {@link #getAllocator} that were not released, received messages included. */
    public long getAllocatedBytes() {
        return allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory();
    }

    public boolean isRunning() {
        return running;
    }

    public boolean isPaused() {
        return paused;
    }

    /** Holds all tasks until {@link #resume}. Time continues. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        loops.forEach(SimulatedEventLoop::scheduleNextTask);
    }

    /** Drops all current and future tasks and resets the connections. Does not touch any file system. */
    public void crash() {
        terminate(Termination.CRASH);
    }

    /** Drops all current and future tasks and makes the endpoint unreachable. Does not touch any file system. */
    public void losePower() {
        terminate(Termination.POWER_LOSS);
    }

    public void addTerminationListener(Consumer<Termination> listener) {
        terminationListeners.add(listener);
    }

    /** Replaces {@link #crash} as the reaction to a {@link SimulatedCrashError} in a task. */
    public void setCrashHandler(Runnable handler) {
        crashHandler = handler;
    }

    void handleCrashError() {
        crashHandler.run();
    }

    private void terminate(Termination termination) {
        if (running) {
            running = false;
            loops.forEach(SimulatedEventLoop::dropTasks);
            terminationListeners.forEach(listener -> listener.accept(termination));
        }
    }

    @Override
    public String toString() {
        return name;
    }
}
