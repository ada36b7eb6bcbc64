package io.runflat.common;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/** Counts durations in fixed buckets. Recording takes no lock and allocates only on first contention. Thread-safe. */
public final class LatencyHistogram {
    /** Inclusive upper bounds. One more bucket holds the longer durations. */
    private static final long[] BOUNDS_NANOS = LongStream.of(
                    250,
                    500,
                    1_000,
                    2_500,
                    5_000,
                    10_000,
                    25_000,
                    50_000,
                    100_000,
                    250_000,
                    500_000,
                    1_000_000,
                    2_500_000,
                    10_000_000)
            .map(TimeUnit.MICROSECONDS::toNanos)
            .toArray();

    private final LongAdder[] counts = new LongAdder[BOUNDS_NANOS.length + 1];
    private final LongAdder sumNanos = new LongAdder();

    public LatencyHistogram() {
        Arrays.setAll(counts, _ -> new LongAdder());
    }

    public static long[] getBoundsNanos() {
        return BOUNDS_NANOS.clone();
    }

    public void recordNanos(long durationNanos) {
        int index = 0;
        while (index < BOUNDS_NANOS.length && durationNanos > BOUNDS_NANOS[index]) {
            index++;
        }
        counts[index].increment();
        sumNanos.add(durationNanos);
    }

    /** Returns each bucket's own count, not cumulative ones. */
    public long[] getCounts() {
        return Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
    }

    /** Returns the number of durations above {@code boundNanos}, which is one of the bounds. */
    public long countAbove(long boundNanos) {
        return Arrays.stream(counts, Arrays.binarySearch(BOUNDS_NANOS, boundNanos) + 1, counts.length)
                .mapToLong(LongAdder::sum)
                .sum();
    }

    public long getSumNanos() {
        return sumNanos.sum();
    }
}
