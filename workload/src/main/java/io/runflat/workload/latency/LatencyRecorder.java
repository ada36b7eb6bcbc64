package io.runflat.workload.latency;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;

/**
 * One thread's latencies, in microseconds, without locks. A sample counts in every window that overlaps it, so a record
 * that was in flight when a fault began belongs to that fault.
 *
 * <p>One thread records. {@link #drainInterval} may be called concurrently; the totals only after that thread ended.
 */
public final class LatencyRecorder {
    public static final String OUTSIDE_WINDOWS = "outside the windows";

    private static final int SIGNIFICANT_DIGITS = 2;
    private static final List<PartitionClass> CLASSES = List.of(PartitionClass.values());

    public record Scope(String window, PartitionClass partitionClass) {}

    private final RunClock clock;
    private final FaultWindows windows;
    private final SingleWriterRecorder interval = new SingleWriterRecorder(SIGNIFICANT_DIGITS);
    private final Histogram total = createHistogram();
    private final Histogram outsideWindows = createHistogram();

    /** Indexed by window name index times class count plus class ordinal. */
    private final List<Histogram> windowHistograms = new ArrayList<>();

    private @Nullable Histogram recycledInterval;

    public LatencyRecorder(RunClock clock, FaultWindows windows) {
        this.clock = clock;
        this.windows = windows;
    }

    public static Histogram createHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    /** Samples that start before the measured period count only in the interval histogram. */
    public void recordLatency(int partition, long fromNs, long toNs) {
        long latencyUs = Math.max(0, toNs - fromNs) / 1000;
        interval.recordValue(latencyUs);
        if (fromNs < clock.getMeasurementStartNs()) {
            return;
        }
        total.recordValue(latencyUs);
        boolean isInWindow = false;
        List<FaultWindow> latest = windows.getLatestWindows();
        for (int nameIndex = 0; nameIndex < latest.size(); nameIndex++) {
            PartitionClass partitionClass = latest.get(nameIndex).findClass(partition, fromNs, toNs);
            if (partitionClass != null) {
                getWindowHistogram(nameIndex * CLASSES.size() + partitionClass.ordinal())
                        .recordValue(latencyUs);
                isInWindow = true;
            }
        }
        if (!isInWindow) {
            outsideWindows.recordValue(latencyUs);
        }
    }

    /** Adds the samples since the previous call to {@code sum}. */
    public void drainInterval(Histogram sum) {
        recycledInterval = interval.getIntervalHistogram(recycledInterval);
        sum.add(recycledInterval);
    }

    public Histogram getTotal() {
        return total;
    }

    /** Visits each scope that has samples. */
    public void visitScopes(BiConsumer<Scope, Histogram> visitor) {
        if (outsideWindows.getTotalCount() > 0) {
            visitor.accept(new Scope(OUTSIDE_WINDOWS, PartitionClass.ALL), outsideWindows);
        }
        for (int index = 0; index < windowHistograms.size(); index++) {
            if (windowHistograms.get(index).getTotalCount() > 0) {
                String name =
                        windows.getLatestWindows().get(index / CLASSES.size()).getName();
                visitor.accept(new Scope(name, CLASSES.get(index % CLASSES.size())), windowHistograms.get(index));
            }
        }
    }

    private Histogram getWindowHistogram(int index) {
        while (windowHistograms.size() <= index) {
            windowHistograms.add(createHistogram());
        }
        return windowHistograms.get(index);
    }
}
