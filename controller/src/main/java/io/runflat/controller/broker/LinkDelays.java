package io.runflat.controller.broker;

import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.HealthReport.LateTime;
import io.runflat.controller.partition.BrokerLink;
import io.runflat.metadata.Impairment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the late probes of all links. The test is relative to the other links, so a delay that all brokers have
 * makes none of them an outlier. A link has the worse of its two ends' measurements.
 *
 * <p>A link's <em>delay</em> is its late time, multiplied by the round trip of the late probes in units of
 * {@link #UNIT_ROUND_TRIP_MS}. On a busy network every link is often late, and only the round trips differ much. But a
 * pause counts in both factors and can hide a slow broker, so a difference in the late time alone suffices too.
 */
final class LinkDelays {
    /** 3% of the window: three lost packets, or three pauses of 150 ms. */
    private static final int MIN_LATE_MS = 300;

    private static final int UNIT_ROUND_TRIP_MS = 20;
    private static final int OUTLIER_FACTOR = 4;

    /** Below this, client traffic and its replication saturate no link of 1 Gbit/s. */
    private static final long MIN_BULK_BYTES_PER_SECOND = 10_000_000;

    private static final int BULK_FACTOR = 2;

    record Outlier(int brokerId, Impairment cause, int delayMs, int usualDelayMs) {}

    private final SortedMap<Integer, HealthReport> reports;
    private final Map<Integer, Map<Integer, LateTime>> lateTimesByBroker = new HashMap<>();
    private final Map<Integer, Integer> medianDelayMsByBroker = new HashMap<>();
    private final int[] sortedTotalsMs;

    /** False during an upgrade from 0.4.0, whose links would otherwise look faster. */
    private final boolean hasRoundTrips;

    /** The same comparison without round trips, or null if this is that comparison. */
    private final @Nullable LinkDelays unweightedDelays;

    LinkDelays(SortedMap<Integer, HealthReport> reports) {
        this(
                reports,
                reports.values().stream()
                        .flatMap(report -> report.peers().stream())
                        .allMatch(peer ->
                                peer.lateTime() == null || peer.lateTime().roundTripMs() != null));
    }

    private LinkDelays(SortedMap<Integer, HealthReport> reports, boolean hasRoundTrips) {
        this.reports = reports;
        this.hasRoundTrips = hasRoundTrips;
        this.unweightedDelays = hasRoundTrips ? new LinkDelays(reports, /* hasRoundTrips= */ false) : null;
        Map<BrokerLink, LateTime> lateTimes = new HashMap<>();
        reports.forEach((brokerId, report) -> report.peers().forEach(peer -> {
            if (peer.lateTime() != null && !peer.unreachable() && reports.containsKey(peer.brokerId())) {
                lateTimes.merge(
                        BrokerLink.create(brokerId, peer.brokerId()), peer.lateTime(), LateTime::computeMaximum);
            }
        }));
        lateTimes.forEach((link, lateTime) -> {
            lateTimesByBroker
                    .computeIfAbsent(link.lowerId(), _ -> new HashMap<>())
                    .put(link.higherId(), lateTime);
            lateTimesByBroker
                    .computeIfAbsent(link.higherId(), _ -> new HashMap<>())
                    .put(link.lowerId(), lateTime);
        });
        lateTimesByBroker.forEach((brokerId, links) ->
                medianDelayMsByBroker.put(brokerId, computeMedian(links.values(), this::computeRepeatedDelayMs)));
        this.sortedTotalsMs = sortValues(lateTimes.values(), this::computeTotalDelayMs);
    }

    /**
     * Returns null unless most of the broker's links are late, and much more so than those among the others. One link
     * does not show which end is at fault, so that needs three brokers.
     */
    @Nullable
    Outlier findOutlier(int brokerId) {
        int linkCount = getLateTimes(brokerId).size();
        int lateMs = computeMedian(getLateTimes(brokerId), LateTime::repeatedMs);
        if (linkCount < 2 || linkCount == sortedTotalsMs.length || lateMs < MIN_LATE_MS) {
            return null;
        }
        int delayMs = computeDelayMs(brokerId);
        int usualDelayMs = computeUsualDelayMs(brokerId);
        if (delayMs < Math.max(MIN_LATE_MS, OUTLIER_FACTOR * usualDelayMs)
                && (unweightedDelays == null || unweightedDelays.findOutlier(brokerId) == null)) {
            return null;
        }
        Impairment cause = isPaused(brokerId) ? Impairment.SLOW_PROCESS : Impairment.SLOW_NETWORK;
        return cause == Impairment.SLOW_NETWORK && hasBulkLoad(brokerId)
                ? null
                : new Outlier(brokerId, cause, delayMs, usualDelayMs);
    }

    /** Returns whether {@code brokerId} reports, and clients would clearly gain by a move to it from {@code slowId}. */
    boolean isMuchFaster(int brokerId, int slowId) {
        return (reports.containsKey(brokerId) && OUTLIER_FACTOR * computeDelayMs(brokerId) < computeDelayMs(slowId))
                || (unweightedDelays != null && unweightedDelays.isMuchFaster(brokerId, slowId));
    }

    /** A slower peer explains the delay of its link, so a broker between several such peers does not look slow. */
    private int computeDelayMs(int brokerId) {
        int medianMs = medianDelayMsByBroker.getOrDefault(brokerId, 0);
        List<LateTime> ownLateTimes = lateTimesByBroker.getOrDefault(brokerId, Map.of()).entrySet().stream()
                .filter(link -> medianDelayMsByBroker.getOrDefault(link.getKey(), 0) <= medianMs)
                .map(Map.Entry::getValue)
                .toList();
        return ownLateTimes.isEmpty()
                ? medianMs
                : Math.min(medianMs, computeMedian(ownLateTimes, this::computeRepeatedDelayMs));
    }

    private int computeRepeatedDelayMs(LateTime lateTime) {
        return scaleByRoundTrip(lateTime.repeatedMs(), lateTime);
    }

    private int computeTotalDelayMs(LateTime lateTime) {
        return scaleByRoundTrip(lateTime.totalMs(), lateTime);
    }

    private int scaleByRoundTrip(int lateMs, LateTime lateTime) {
        Integer roundTripMs = lateTime.roundTripMs();
        return hasRoundTrips && roundTripMs != null
                ? lateMs * Math.clamp(roundTripMs, UNIT_ROUND_TRIP_MS, HealthReport.WINDOW_MS) / UNIT_ROUND_TRIP_MS
                : lateMs;
    }

    /** Returns the lower median, so more than half of the links are at least as late. */
    private static int computeMedian(Collection<LateTime> lateTimes, ToIntFunction<LateTime> getValue) {
        int[] valuesMs = sortValues(lateTimes, getValue);
        return valuesMs.length == 0 ? 0 : valuesMs[(valuesMs.length - 1) / 2];
    }

    /** Returns the upper median of the other links. Their single pauses count, since a shared loss recurs at random. */
    private int computeUsualDelayMs(int brokerId) {
        int[] ownTotalsMs = sortValues(getLateTimes(brokerId), this::computeTotalDelayMs);
        int index = (sortedTotalsMs.length - ownTotalsMs.length) / 2;
        for (int ownTotalMs : ownTotalsMs) {
            index += ownTotalMs <= sortedTotalsMs[index] ? 1 : 0;
        }
        return sortedTotalsMs[index];
    }

    /** A paused process sends no probes, so only its peers see the delay. A slow network delays both directions. */
    private boolean isPaused(int brokerId) {
        int ownLateMs = getReport(brokerId).peers().stream()
                .map(HealthReport.Peer::lateTime)
                .filter(Objects::nonNull)
                .mapToInt(LateTime::totalMs)
                .sum();
        return 2 * ownLateMs
                < getLateTimes(brokerId).stream().mapToInt(LateTime::totalMs).sum();
    }

    /** The delay of a link that carries far more than the others' would move with the leaderships. */
    private boolean hasBulkLoad(int brokerId) {
        long[] rates = reports.values().stream()
                .mapToLong(LinkDelays::getClientRate)
                .sorted()
                .toArray();
        return getClientRate(getReport(brokerId))
                >= Math.max(MIN_BULK_BYTES_PER_SECOND, BULK_FACTOR * rates[(rates.length - 1) / 2]);
    }

    private static long getClientRate(HealthReport report) {
        return Objects.requireNonNullElse(report.peakClientBytesPerSecond(), 0L);
    }

    private HealthReport getReport(int brokerId) {
        return Objects.requireNonNull(reports.get(brokerId));
    }

    private Collection<LateTime> getLateTimes(int brokerId) {
        return lateTimesByBroker.getOrDefault(brokerId, Map.of()).values();
    }

    private static int[] sortValues(Collection<LateTime> lateTimes, ToIntFunction<LateTime> getValue) {
        return lateTimes.stream().mapToInt(getValue).sorted().toArray();
    }
}
