package io.runflat.server.metrics;

import io.runflat.common.Clock;
import io.runflat.common.LatencyHistogram;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Times one kind of blocking operation, including unfinished ones. Neither locks nor allocates. Thread-safe. */
final class OperationMeter {
    /** More than the I/O threads of a directory. An operation without a slot is counted only when it ends. */
    private static final int SLOT_COUNT = 16;

    private static final long FREE = Long.MIN_VALUE;

    private final Clock clock;
    private final AtomicLongArray startTimesNanos = new AtomicLongArray(SLOT_COUNT);
    private final LatencyHistogram latencies = new LatencyHistogram();
    private final LongAdder byteCount = new LongAdder();

    OperationMeter(Clock clock) {
        this.clock = clock;
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            startTimesNanos.set(slot, FREE);
        }
    }

    /** Returns the argument of {@link #endOperation}. */
    long startOperation() {
        long nowNanos = clock.getMonotonicNanos();
        replaceFirst(FREE, nowNanos);
        return nowNanos;
    }

    void endOperation(long startTimeNanos) {
        replaceFirst(startTimeNanos, FREE);
        latencies.recordNanos(clock.getMonotonicNanos() - startTimeNanos);
    }

    void recordBytes(int count) {
        byteCount.add(count);
    }

    long getOldestAgeNanos() {
        long nowNanos = clock.getMonotonicNanos();
        return IntStream.range(0, SLOT_COUNT)
                .mapToLong(startTimesNanos::get)
                .filter(start -> start != FREE)
                .map(start -> nowNanos - start)
                .reduce(0, Math::max);
    }

    LatencyHistogram getLatencies() {
        return latencies;
    }

    long getByteCount() {
        return byteCount.sum();
    }

    private void replaceFirst(long expected, long replacement) {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            if (startTimesNanos.get(slot) == expected && startTimesNanos.compareAndSet(slot, expected, replacement)) {
                return;
            }
        }
    }
}
