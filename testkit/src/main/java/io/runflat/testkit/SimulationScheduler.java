package io.runflat.testkit;

import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A discrete-event scheduler: the seed alone determines the order and the time of all events. */
public final class SimulationScheduler {
    private static final long FUTURE_TIMEOUT_MS = 60_000;
    private static final int MAX_EVENTS_PER_MILLISECOND = 5_000_000;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }

    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long nextSequence;
    private long eventCount;
    private long eventCountAtTick;
    private long fingerprint;

    public SimulationScheduler(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
    }

    /** Returns an independent generator, so that draws from it do not shift the draws of others. */
    public RandomGenerator createRandom() {
        return random.split();
    }

    public SimulatedProcess createProcess(String name) {
        return new SimulatedProcess(this, name);
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public long getNowMs() {
        return nowNanos / 1_000_000;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** A hash of the time and order of all events so far. Equal for two runs of the same seed. */
    public long getFingerprint() {
        return fingerprint;
    }

    /** Runs {@code action} outside of any process, so that no crash or pause affects it. */
    public void scheduleNanos(long delayNanos, Runnable action) {
        long boundedDelayNanos = Math.clamp(delayNanos, 0, Long.MAX_VALUE - nowNanos);
        events.add(new Event(nowNanos + boundedDelayNanos, nextSequence++, action));
    }

    public void scheduleMs(long delayMs, Runnable action) {
        scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), action);
    }

    public void runForMs(long durationMs) {
        tryRunUntil(() -> false, durationMs);
    }

    /** Evaluates {@code condition} after each event, and returns false if {@code timeoutMs} passes first. */
    public boolean tryRunUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos() > deadlineNanos) {
                nowNanos = deadlineNanos;
                return false;
            }
            runEvent(events.remove());
        }
        return true;
    }

    /** Like {@link #tryRunUntil}, but a timeout is an {@link AssertionError}. */
    public void runUntil(BooleanSupplier condition, long timeoutMs) {
        if (!tryRunUntil(condition, timeoutMs)) {
            throw new AssertionError("Condition not met within " + timeoutMs + " simulated ms with seed " + seed);
        }
    }

    /** Returns the result of {@code future}, which must complete within a simulated minute. */
    public <T> T runUntilComplete(CompletableFuture<T> future) {
        runUntil(future::isDone, FUTURE_TIMEOUT_MS);
        return future.join();
    }

    private void runEvent(Event event) {
        if (event.timeNanos() / 1_000_000 != getNowMs()) {
            eventCountAtTick = eventCount;
        }
        if (++eventCount - eventCountAtTick > MAX_EVENTS_PER_MILLISECOND) {
            throw new AssertionError("Livelock: time does not advance beyond " + getNowMs() + " ms with seed " + seed);
        }
        nowNanos = event.timeNanos();
        fingerprint = (fingerprint ^ nowNanos) * 0x9E3779B97F4A7C15L + event.sequence();
        event.action().run();
    }
}
