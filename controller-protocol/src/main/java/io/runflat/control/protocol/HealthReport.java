package io.runflat.control.protocol;

import io.runflat.common.PartitionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a broker has measured about itself and its peers in the last seconds.
 *
 * @param schedulingDelay read only by release 0.3.0
 * @param loopUsagePercent the CPU time of the process, relative to its cores, but between once and twice the load of
 *     its shards; from release 0.3.0, that of its busiest event loop
 * @param stalledPartitions partitions that it leads and that cannot commit, or null if there is none
 * @param controllerProbeAgeMs how long the active controller has answered heartbeats but no padded probe, or null if
 *     that is less than 1 s
 * @param longTransfer read only by release 0.3.0
 * @param peakClientBytesPerSecond the highest rate of produced and fetched batches in the last 3 s; null from release
 *     0.3.0
 */
public record HealthReport(
        Delay schedulingDelay,
        int loopUsagePercent,
        List<Peer> peers,
        @Nullable List<PartitionId> stalledPartitions,
        @Nullable Long controllerProbeAgeMs,
        @Nullable Boolean longTransfer,
        @Nullable Long peakClientBytesPerSecond) {
    public static final int WINDOW_MS = 10_000;

    public HealthReport(
            int cpuPercent,
            long peakClientBytesPerSecond,
            List<Peer> peers,
            @Nullable List<PartitionId> stalledPartitions,
            @Nullable Long controllerProbeAgeMs) {
        this(Delay.NONE, cpuPercent, peers, stalledPartitions, controllerProbeAgeMs, null, peakClientBytesPerSecond);
    }

    /** Read only by release 0.3.0. */
    public record Delay(int sustainedMs, int recurringMs, int maxMeanMs, int maxPeakMs) {
        private static final Delay NONE = new Delay(0, 0, 0, 0);
    }

    /**
     * For how much of the last {@link #WINDOW_MS} the probes of a link were late.
     *
     * @param totalMs extrapolated if the link is newer than the window
     * @param repeatedMs without the longest probe, so that one pause does not count; 0 once no probe has been late for
     *     2.5 s
     * @param roundTripMs the mean of the late probes over that time, without the longest unless it is the only one;
     *     null from release 0.4.0
     */
    public record LateTime(
            int totalMs, int repeatedMs, @Nullable Integer roundTripMs) {
        /** The result has the round trip of the end that was late for longer. */
        public LateTime computeMaximum(LateTime other) {
            boolean isLater = repeatedMs == other.repeatedMs ? totalMs >= other.totalMs : repeatedMs > other.repeatedMs;
            return new LateTime(
                    Math.max(totalMs, other.totalMs),
                    Math.max(repeatedMs, other.repeatedMs),
                    isLater ? roundTripMs : other.roundTripMs);
        }
    }

    /**
     * @param roundTrip read only by release 0.3.0, like {@code probeRoundTrip}
     * @param lateTime null while either end warms up, and from release 0.3.0
     */
    public record Peer(
            int brokerId,
            Delay roundTrip,
            boolean unreachable,
            @Nullable Delay probeRoundTrip,
            @Nullable LateTime lateTime) {
        public Peer(int brokerId, boolean unreachable, @Nullable LateTime lateTime) {
            this(brokerId, Delay.NONE, unreachable, null, lateTime);
        }
    }
}
