package io.runflat.common;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Holds a broker's latest reading of the {@link ClusterTime}. Thread-safe. */
public final class ClusterClock {
    private final Clock clock;
    private final LongSupplier wallClockMs;
    private volatile @Nullable ClusterTime time;

    /** {@code wallClockMs} supplies the write times before the first reading, in the form that release 0.3.0 reads. */
    public ClusterClock(Clock clock, LongSupplier wallClockMs) {
        this.clock = clock;
        this.wallClockMs = wallClockMs;
    }

    public void setTime(ClusterTime newTime) {
        time = newTime;
    }

    /** Returns null before the first reading. A cluster below version 4 has none. */
    public @Nullable ClusterTime getTime() {
        return time;
    }

    /** Returns the write time of a write that happens now. It may be lower than an earlier result. */
    public long estimateWriteTimeMs() {
        ClusterTime current = time;
        return current == null ? wallClockMs.getAsLong() : current.toWriteTimeMs(clock.getMonotonicMs());
    }
}
