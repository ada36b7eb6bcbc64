package io.runflat.server.overview;

import io.runflat.common.LatencyHistogram;
import io.runflat.server.status.ActivityInterval;
import io.runflat.server.status.BrokerActivity;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The durations that ended within an interval, by bucket of {@link LatencyHistogram}. */
final class Latencies {
    private static final long[] BOUNDS_NANOS = LatencyHistogram.getBoundsNanos();

    private final long[] counts = new long[BOUNDS_NANOS.length + 1];

    static Latencies sumProduceRequests(Collection<ActivityInterval> intervals) {
        Latencies latencies = new Latencies();
        intervals.forEach(interval -> latencies.addIncrease(
                interval.start().produceLatencyCounts(), interval.end().produceLatencyCounts()));
        return latencies;
    }

    static Latencies getWalWrites(ActivityInterval interval, int diskIndex) {
        BrokerActivity.Disk start = interval.start().disks().get(diskIndex);
        BrokerActivity.Disk end = interval.end().disks().get(diskIndex);
        return new Latencies().addIncrease(start.walLatencyCounts(), end.walLatencyCounts());
    }

    Latencies addIncrease(List<Long> startCounts, List<Long> endCounts) {
        Arrays.setAll(counts, index -> counts[index] + endCounts.get(index) - startCounts.get(index));
        return this;
    }

    /** Interpolates within a bucket, and returns at most the highest bound. Returns null if there is no duration. */
    @Nullable
    Double estimateQuantileMs(double quantile) {
        double rank = quantile * Arrays.stream(counts).sum();
        if (rank == 0) {
            return null;
        }
        long lowerNanos = 0;
        for (int index = 0; index < BOUNDS_NANOS.length; index++) {
            if (rank <= counts[index]) {
                return convertToMs(lowerNanos + (BOUNDS_NANOS[index] - lowerNanos) * rank / counts[index]);
            }
            rank -= counts[index];
            lowerNanos = BOUNDS_NANOS[index];
        }
        return convertToMs((double) lowerNanos);
    }

    /** Rounds to microseconds, which keeps the JSON short. */
    private static double convertToMs(double nanos) {
        return Math.round(nanos / 1e3) / 1e3;
    }
}
