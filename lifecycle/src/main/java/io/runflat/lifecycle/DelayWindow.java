package io.runflat.lifecycle;

import io.runflat.control.protocol.HealthReport.Delay;
import java.util.Arrays;

/** The delay samples of the last 6 s, in buckets of {@link #BUCKET_MS}. Thread-safe. */
final class DelayWindow {
    private static final long BUCKET_MS = 500;

    private static final int BUCKET_COUNT = 12;
    private static final int RECURRENCE_COUNT = 3;
    private static final int RECENT_BUCKET_COUNT = 4;

    /** A delay is sustained if each of these buckets has it. */
    private static final int SUSTAINED_BUCKET_COUNT = 3;

    /** The completed buckets, newest first. */
    private final long[] peaksNanos = new long[BUCKET_COUNT];

    private final long[] meansNanos = new long[RECENT_BUCKET_COUNT];
    private long bucketStartMs;
    private long lastMeanNanos;
    private long lastMeanTimeMs;
    private long peakNanos;
    private long sumNanos;
    private int sampleCount;

    DelayWindow(long nowMs) {
        this.bucketStartMs = nowMs;
    }

    synchronized void addSample(long delayNanos) {
        peakNanos = Math.max(peakNanos, delayNanos);
        sumNanos += delayNanos;
        sampleCount++;
    }

    /** Completes at most one bucket, so that a pause of this process fills only one. */
    synchronized void advanceTime(long nowMs) {
        if (nowMs - bucketStartMs < BUCKET_MS) {
            return;
        }
        bucketStartMs = nowMs;
        pushValue(peaksNanos, peakNanos);
        // A delay above the bucket's length leaves buckets without a sample. They repeat the last mean, for that long.
        if (sampleCount > 0) {
            lastMeanNanos = sumNanos / sampleCount;
            lastMeanTimeMs = nowMs;
        }
        boolean isMeanCurrent = nowMs - lastMeanTimeMs <= lastMeanNanos / 1_000_000 + BUCKET_MS;
        pushValue(meansNanos, isMeanCurrent ? lastMeanNanos : 0);
        peakNanos = 0;
        sumNanos = 0;
        sampleCount = 0;
    }

    synchronized Delay getDelay() {
        return new Delay(
                selectHighestMs(meansNanos, SUSTAINED_BUCKET_COUNT, SUSTAINED_BUCKET_COUNT),
                Math.min(
                        selectHighestMs(peaksNanos, BUCKET_COUNT, RECURRENCE_COUNT),
                        selectHighestMs(peaksNanos, RECENT_BUCKET_COUNT, 1)),
                selectHighestMs(meansNanos, RECENT_BUCKET_COUNT, 1),
                Math.max(selectHighestMs(peaksNanos, BUCKET_COUNT, 1), convertToMs(peakNanos)));
    }

    private static void pushValue(long[] values, long newestValue) {
        System.arraycopy(values, 0, values, 1, values.length - 1);
        values[0] = newestValue;
    }

    /** Selects among the newest {@code bucketCount} values. A {@code rank} of 1 is their maximum. */
    private static int selectHighestMs(long[] valuesNanos, int bucketCount, int rank) {
        long[] sorted = Arrays.copyOf(valuesNanos, bucketCount);
        Arrays.sort(sorted);
        return convertToMs(sorted[bucketCount - rank]);
    }

    private static int convertToMs(long nanos) {
        return Math.clamp(nanos / 1_000_000, 0, Integer.MAX_VALUE);
    }
}
