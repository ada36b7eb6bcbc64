package io.runflat.workload.latency;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One interval during which a fault, or the replay, was active. Times are {@link RunClock} times. */
public final class FaultWindow {
    private static final long OPEN = Long.MAX_VALUE;

    private final String name;
    private final long startNs;
    private final List<PartitionClass> classes;
    private final @Nullable FaultWindow previous;
    private volatile long endNs = OPEN;
    private volatile long controlDelayNs;

    FaultWindow(String name, long startNs, List<PartitionClass> classes, @Nullable FaultWindow previous) {
        this.name = name;
        this.startNs = startNs;
        this.classes = classes;
        this.previous = previous;
    }

    public String getName() {
        return name;
    }

    public long getStartNs() {
        return startNs;
    }

    public long getEndNs() {
        return endNs;
    }

    public void setControlDelayNs(long controlDelayNs) {
        this.controlDelayNs = controlDelayNs;
    }

    long getControlDelayNs() {
        return controlDelayNs;
    }

    List<PartitionClass> getClasses() {
        return classes;
    }

    boolean containsTime(long timeNs) {
        return startNs <= timeNs && timeNs < endNs;
    }

    public void closeWindow(long nowNs) {
        endNs = nowNs;
    }

    /** Classifies by the latest window of this name, this one or an earlier one, that overlaps the interval. */
    @Nullable
    PartitionClass findClass(int partition, long fromNs, long toNs) {
        for (FaultWindow window = this; window != null && window.endNs >= fromNs; window = window.previous) {
            if (window.startNs <= toNs) {
                return window.classes.get(partition);
            }
        }
        return null;
    }
}
