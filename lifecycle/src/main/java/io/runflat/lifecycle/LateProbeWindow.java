package io.runflat.lifecycle;

import static io.runflat.control.protocol.HealthReport.WINDOW_MS;

import io.runflat.control.protocol.HealthReport.LateTime;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The late probes of one link. Each probe stands for the time since the previous response, so the result hardly depends
 * on the probe rate. Thread-safe.
 */
final class LateProbeWindow {
    /** A delay has ended once no probe was late for this long. */
    static final int RECENT_MS = 2_500;

    /**
     * A link starts with the session of one end, and a JVM that has just started is slow until its code is compiled.
     */
    private static final long WARM_UP_MS = 9_000;

    private record LateProbe(long responseTimeMs, long durationMs, long roundTripMs) {
        long getWeightedRoundTrip() {
            return durationMs * roundTripMs;
        }
    }

    private final Deque<LateProbe> lateProbes = new ArrayDeque<>();
    private final long startTimeMs;
    private long lastResponseTimeMs;

    LateProbeWindow(long nowMs) {
        this.startTimeMs = nowMs + WARM_UP_MS;
        this.lastResponseTimeMs = startTimeMs;
    }

    synchronized void addResponse(long nowMs, long roundTripMs, boolean isLate) {
        if (nowMs > lastResponseTimeMs) {
            if (isLate) {
                removeExpiredProbes(nowMs);
                lateProbes.add(new LateProbe(nowMs, nowMs - lastResponseTimeMs, roundTripMs));
            }
            lastResponseTimeMs = nowMs;
        }
    }

    /** Returns null during the warm-up. */
    synchronized @Nullable LateTime computeLateTime(long nowMs) {
        if (nowMs <= startTimeMs) {
            return null;
        }
        removeExpiredProbes(nowMs);
        LongSummaryStatistics durationsMs =
                lateProbes.stream().mapToLong(LateProbe::durationMs).summaryStatistics();
        boolean isRecent = !lateProbes.isEmpty() && nowMs - lateProbes.getLast().responseTimeMs() < RECENT_MS;
        long observedMs = Math.min(WINDOW_MS, nowMs - startTimeMs);
        return new LateTime(
                Math.clamp(durationsMs.getSum() * WINDOW_MS / observedMs, 0, WINDOW_MS),
                isRecent ? Math.clamp(durationsMs.getSum() - durationsMs.getMax(), 0, WINDOW_MS) : 0,
                computeRoundTripMs());
    }

    private int computeRoundTripMs() {
        LateProbe longest = lateProbes.stream()
                .max(Comparator.comparingLong(LateProbe::durationMs))
                .orElse(new LateProbe(0, 0, 0));
        long durationMs = lateProbes.stream().mapToLong(LateProbe::durationMs).sum() - longest.durationMs();
        long weightedSum =
                lateProbes.stream().mapToLong(LateProbe::getWeightedRoundTrip).sum() - longest.getWeightedRoundTrip();
        return Math.clamp(durationMs == 0 ? longest.roundTripMs() : weightedSum / durationMs, 0, WINDOW_MS);
    }

    private void removeExpiredProbes(long nowMs) {
        while (!lateProbes.isEmpty() && lateProbes.element().responseTimeMs() <= nowMs - WINDOW_MS) {
            lateProbes.remove();
        }
    }
}
