package io.runflat.control.protocol;

import io.runflat.common.PartitionId;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a broker has measured about itself and its peers in the last seconds.
 *
 * @param schedulingDelay how late its event loops ran, apart from the time that they spent on their own work
 * @param loopUsagePercent the CPU time of its busiest event loop
 * @param stalledPartitions partitions that it leads and that cannot commit, or null if there is none
 * @param controllerProbeAgeMs how long the active controller has answered heartbeats but no padded probe, or null if
 *     that is less than 1 s
 * @param longTransfer true if, within the last 3 s, it was sending a follower one batch that took over 0.5 s; otherwise
 *     null
 */
public record HealthReport(
        Delay schedulingDelay,
        int loopUsagePercent,
        List<Peer> peers,
        @Nullable List<PartitionId> stalledPartitions,
        @Nullable Long controllerProbeAgeMs,
        @Nullable Boolean longTransfer) {
    public HealthReport(Delay schedulingDelay, int loopUsagePercent, List<Peer> peers) {
        this(schedulingDelay, loopUsagePercent, peers, null, null, null);
    }

    public HealthReport removeReplicationDelays() {
        List<Peer> probedPeers = peers.stream()
                .map(peer -> new Peer(
                        peer.brokerId(),
                        Objects.requireNonNullElse(peer.probeRoundTrip(), peer.roundTrip()),
                        peer.unreachable()))
                .toList();
        return new HealthReport(
                schedulingDelay, loopUsagePercent, probedPeers, stalledPartitions, controllerProbeAgeMs, longTransfer);
    }

    public HealthReport addControllerProbeAge(@Nullable Long ageMs) {
        return new HealthReport(schedulingDelay, loopUsagePercent, peers, stalledPartitions, ageMs, longTransfer);
    }

    /**
     * @param sustainedMs the mean delay, if that has lasted for 1.5 s
     * @param recurringMs a peak that occurred at least three times in 6 s and once in the last 2 s, so that one pause
     *     does not count
     * @param maxMeanMs the highest mean delay of the last 2 s
     * @param maxPeakMs the highest delay of the last 6 s
     */
    public record Delay(int sustainedMs, int recurringMs, int maxMeanMs, int maxPeakMs) {
        public static final Delay NONE = new Delay(0, 0, 0, 0);

        public Delay computeMaximum(Delay other) {
            return new Delay(
                    Math.max(sustainedMs, other.sustainedMs),
                    Math.max(recurringMs, other.recurringMs),
                    Math.max(maxMeanMs, other.maxMeanMs),
                    Math.max(maxPeakMs, other.maxPeakMs));
        }
    }

    /**
     * @param roundTrip of the probes or of replicated data, whichever is higher
     * @param probeRoundTrip of the probes alone, or null if that equals {@code roundTrip}
     */
    public record Peer(
            int brokerId,
            Delay roundTrip,
            boolean unreachable,
            @Nullable Delay probeRoundTrip) {
        public Peer(int brokerId, Delay roundTrip, boolean unreachable) {
            this(brokerId, roundTrip, unreachable, null);
        }
    }
}
