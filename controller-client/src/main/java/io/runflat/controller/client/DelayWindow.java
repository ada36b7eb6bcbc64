package io.runflat.controller.client;

import io.runflat.controller.protocol.HealthReport.Delay;
import java.util.Arrays;

/** The delay samples of the last 6 s, in buckets of {@link #BUCKET_MS}. Thread-safe. */
final class DelayWindow {
    private static final long BUCKET_MS = 500;

    private static final int BUCKET_COUNT = 12;
    private static final int RECURRENCE_COUNT = 3;
    private static final int RECENT_BUCKET_COUNT = 4;

    /** A delay is sustained if each of these buckets has it. */
    private static final int SUSTAINED_BUCKET_COUNT = 3;

    private final long[] peaksNanos = new long[BUCKET_COUNT];
    private final long[] meansNanos = new long[SUSTAINED_BUCKET_COUNT];
    private final long[] recentPeaksNanos = new long[RECENT_BUCKET_COUNT];
    private long bucketStartMs;
    private long bucketIndex;
    private long lastMeanNanos;
    private long lastMeanTimeMs;
    private long peakNanos;
    private long sumNanos;
    private int sampleCount;
    private Delay delay = Delay.NONE;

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
        peaksNanos[(int) (bucketIndex % BUCKET_COUNT)] = peakNanos;
        // A delay above the bucket's length leaves buckets without a sample. They repeat the last mean, for that long.
        if (sampleCount > 0) {
            lastMeanNanos = sumNanos / sampleCount;
            lastMeanTimeMs = nowMs;
        }
        boolean isMeanCurrent = nowMs - lastMeanTimeMs <= lastMeanNanos / 1_000_000 + BUCKET_MS;
        meansNanos[(int) (bucketIndex % SUSTAINED_BUCKET_COUNT)] = isMeanCurrent ? lastMeanNanos : 0;
        recentPeaksNanos[(int) (bucketIndex % RECENT_BUCKET_COUNT)] = peakNanos;
        bucketIndex++;
        peakNanos = 0;
        sumNanos = 0;
        sampleCount = 0;
        delay = new Delay(
                selectMs(meansNanos, 0),
                selectMs(peaksNanos, BUCKET_COUNT - RECURRENCE_COUNT),
                selectMs(recentPeaksNanos, RECENT_BUCKET_COUNT - 1));
    }

    synchronized Delay getDelay() {
        return delay;
    }

    private static int selectMs(long[] valuesNanos, int rank) {
        long[] sorted = valuesNanos.clone();
        Arrays.sort(sorted);
        return Math.clamp(sorted[rank] / 1_000_000, 0, Integer.MAX_VALUE);
    }
}
