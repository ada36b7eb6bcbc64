package io.runflat.server.overview;

import io.runflat.server.status.ActivityInterval;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.TrafficRates;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;

/** The recent responses of all brokers, and the points of the plots. Not thread-safe. */
final class ActivityHistory {
    /** Samples that are further apart form no interval, so the time without a viewer is a gap in the plots. */
    static final long MAX_SAMPLE_AGE_MS = 30_000;

    static final long PLOT_DURATION_MS = TimeUnit.MINUTES.toMillis(5);

    /** The tables average over once to twice this time, so that their rows keep their order. */
    private static final long BASELINE_INTERVAL_MS = 5_000;

    /** An operation that is this old counts as a disk's latency, since a stalled disk finishes none. */
    private static final long MIN_STALL_MS = 1_000;

    private record Sample(long timeMs, Map<Integer, BrokerActivity> responses) {
        static final Sample EMPTY = new Sample(0, Map.of());
    }

    private final Deque<Overview.Point> points = new ArrayDeque<>();
    private Sample baseline = Sample.EMPTY;
    private Sample nextBaseline = Sample.EMPTY;
    private Sample latest = Sample.EMPTY;

    /** Returns whether the next sample will have an interval. */
    boolean hasSample() {
        return !latest.responses().isEmpty();
    }

    void removeExpiredSamples(long nowMs) {
        if (nowMs - latest.timeMs() >= MAX_SAMPLE_AGE_MS) {
            baseline = Sample.EMPTY;
            nextBaseline = Sample.EMPTY;
            latest = Sample.EMPTY;
        }
    }

    /** Returns the intervals for the tables, by broker ID. */
    SortedMap<Integer, ActivityInterval> addSample(long nowMs, Map<Integer, BrokerActivity> responses) {
        SortedMap<Integer, ActivityInterval> intervals = ActivityInterval.pairResponses(latest.responses(), responses);
        if (!intervals.isEmpty()) {
            points.add(createPoint(nowMs, nowMs - latest.timeMs(), intervals.values()));
        }
        points.removeIf(point -> nowMs - point.timeMs() > PLOT_DURATION_MS);
        latest = new Sample(nowMs, responses);
        if (nextBaseline.responses().isEmpty() || nowMs - nextBaseline.timeMs() >= BASELINE_INTERVAL_MS) {
            baseline = nextBaseline;
            nextBaseline = latest;
        }
        intervals.putAll(ActivityInterval.pairResponses(baseline.responses(), responses));
        return intervals;
    }

    List<Overview.Point> getPoints() {
        return List.copyOf(points);
    }

    private static Overview.Point createPoint(long timeMs, long durationMs, Collection<ActivityInterval> intervals) {
        List<Double> diskLatenciesMs = new ArrayList<>();
        for (ActivityInterval interval : intervals) {
            for (int index = 0; index < interval.end().disks().size(); index++) {
                Double walMs = Latencies.getWalWrites(interval, index).estimateQuantileMs(0.99);
                long ageMs = interval.end().disks().get(index).oldestOperationAgeMs();
                if (ageMs >= MIN_STALL_MS) {
                    diskLatenciesMs.add(Math.max((double) ageMs, Objects.requireNonNullElse(walMs, 0.0)));
                } else if (walMs != null) {
                    diskLatenciesMs.add(walMs);
                }
            }
        }
        Collections.sort(diskLatenciesMs);
        Latencies produce = Latencies.sumProduceRequests(intervals);
        return new Overview.Point(
                timeMs,
                durationMs,
                TrafficRates.computeTotal(intervals),
                produce.estimateQuantileMs(0.5),
                produce.estimateQuantileMs(0.99),
                diskLatenciesMs.isEmpty() ? null : diskLatenciesMs.get((diskLatenciesMs.size() - 1) / 2),
                diskLatenciesMs.isEmpty() ? null : diskLatenciesMs.getLast());
    }
}
