package io.runflat.controller.broker;

import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.HealthReport.Delay;
import io.runflat.metadata.Impairment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the current reports of all brokers. Every test is relative to the rest of the cluster, so a delay that all
 * brokers have makes none of them an outlier.
 */
final class ClusterHealth {
    /** Above this usual delay the cluster is overloaded, and its outliers are random. */
    private static final int OVERLOAD_DELAY_MS = 100;

    private static final int STARVATION_DELAY_MS = 25;
    private static final int BUSY_LOOP_PERCENT = 50;
    private static final int SATURATED_LOOP_PERCENT = 85;
    /** The substitutes and leaderships of a demoted broker go to its neighbors in the placement ring. */
    private static final int MAX_SUCCESSOR_COUNT = 4;

    /**
     * @param delayMs orders outliers by severity
     * @param isConclusive whether the delay also stands out from the others' maxima. A delay that all brokers share
     *     begins and ends at different times in their reports, and a shared packet loss recurs on some links first.
     */
    record Outlier(int brokerId, Impairment impairment, int delayMs, boolean isConclusive, String description) {}

    private record Link(int lowerId, int higherId) {
        static Link create(int brokerId, int peerId) {
            return new Link(Math.min(brokerId, peerId), Math.max(brokerId, peerId));
        }

        boolean contains(int brokerId) {
            return lowerId == brokerId || higherId == brokerId;
        }
    }

    private final SortedMap<Integer, HealthReport> reports;
    private final IntUnaryOperator getMinDelayMs;

    /** The worse of the two ends' measurements. */
    private final Map<Link, Delay> linkDelays = new HashMap<>();

    private final Map<Integer, Map<Link, Delay>> linkDelaysByBroker = new HashMap<>();
    private final Delay usualLinkDelay;
    private @Nullable ClusterHealth probeHealth;

    /**
     * An outlier's sustained delay exceeds the usual one by its {@code getMinDelayMs}, or its peaks do by three times
     * that.
     */
    ClusterHealth(SortedMap<Integer, HealthReport> reports, IntUnaryOperator getMinDelayMs) {
        this.reports = reports;
        this.getMinDelayMs = getMinDelayMs;
        reports.forEach((brokerId, report) -> report.peers().stream()
                .filter(peer -> reports.containsKey(peer.brokerId()) && !peer.unreachable())
                .forEach(peer -> linkDelays.merge(
                        Link.create(brokerId, peer.brokerId()), peer.roundTrip(), Delay::computeMaximum)));
        linkDelays.forEach((link, delay) -> {
            linkDelaysByBroker
                    .computeIfAbsent(link.lowerId(), _ -> new HashMap<>())
                    .put(link, delay);
            linkDelaysByBroker
                    .computeIfAbsent(link.higherId(), _ -> new HashMap<>())
                    .put(link, delay);
        });
        this.usualLinkDelay = linkDelays.isEmpty() ? Delay.NONE : computeMedian(linkDelays.values());
    }

    /** Returns null unless the broker is much slower than the others, and not because of its own load. */
    @Nullable
    Outlier findOutlier(int brokerId) {
        HealthReport report = reports.get(brokerId);
        if (report == null || reports.size() < 2) {
            return null;
        }
        List<HealthReport> others = reports.entrySet().stream()
                .filter(entry -> entry.getKey() != brokerId)
                .map(Map.Entry::getValue)
                .toList();
        int usualPercent = computeMedian(others, HealthReport::loopUsagePercent);
        if (usualPercent >= SATURATED_LOOP_PERCENT) {
            return null;
        }
        if (!hasComparableLinks(brokerId)) {
            Delay usual = computeMedian(
                    others.stream().map(HealthReport::schedulingDelay).toList());
            return compareDelays(brokerId, Impairment.SLOW_PROCESS, report.schedulingDelay(), usual);
        }
        boolean isOverloaded = report.loopUsagePercent()
                >= Math.clamp(usualPercent * 3L / 2, BUSY_LOOP_PERCENT, SATURATED_LOOP_PERCENT);
        return isOverloaded ? null : findLinkOutlier(brokerId, report.schedulingDelay());
    }

    /** Returns whether the broker's probes alone would not make it an outlier. */
    boolean hasOnlyReplicationDelay(Outlier outlier) {
        if (probeHealth == null) {
            SortedMap<Integer, HealthReport> probeReports = new TreeMap<>(reports);
            probeReports.replaceAll((_, report) -> report.removeReplicationDelays());
            probeHealth = new ClusterHealth(probeReports, getMinDelayMs);
        }
        return probeHealth.findOutlier(outlier.brokerId()) == null;
    }

    /** Returns whether a broker that {@code isIncluded} accepts reports {@link HealthReport#longTransfer}. */
    boolean hasLongTransfer(IntPredicate isIncluded) {
        return reports.entrySet().stream()
                .anyMatch(entry -> isIncluded.test(entry.getKey())
                        && Boolean.TRUE.equals(entry.getValue().longTransfer()));
    }

    /**
     * Returns whether the others can take the outlier's load, or its delay is as high as their overload would cause.
     */
    boolean isDemotionUseful(Outlier outlier) {
        double otherPercent = reports.entrySet().stream()
                .filter(entry -> entry.getKey() != outlier.brokerId())
                .mapToInt(entry -> entry.getValue().loopUsagePercent())
                .average()
                .orElseThrow();
        double addedPercent = otherPercent / Math.min(reports.size() - 1, MAX_SUCCESSOR_COUNT);
        return otherPercent + addedPercent < SATURATED_LOOP_PERCENT || outlier.delayMs() >= OVERLOAD_DELAY_MS;
    }

    /** Returns whether half of the brokers, and at least two, wait for a CPU. Their order by delay is then random. */
    boolean isStarved() {
        long starvedCount = reports.values().stream()
                .map(HealthReport::schedulingDelay)
                .filter(delay -> Math.max(delay.sustainedMs(), delay.recurringMs()) >= STARVATION_DELAY_MS)
                .count();
        return starvedCount >= Math.max(2, Math.ceilDiv(reports.size(), 2));
    }

    /** One slow link does not show which end is at fault, and the comparison needs a link between two other brokers. */
    private boolean hasComparableLinks(int brokerId) {
        int linkCount = linkDelaysByBroker.getOrDefault(brokerId, Map.of()).size();
        return linkCount >= 2 && linkCount < linkDelays.size();
    }

    private @Nullable Outlier findLinkOutlier(int brokerId, Delay schedulingDelay) {
        Collection<Delay> ownDelays =
                linkDelaysByBroker.getOrDefault(brokerId, Map.of()).values();
        // In a large cluster, one broker's links hardly move the median of all.
        Delay usualDelay = ownDelays.size() * 10 < linkDelays.size()
                ? usualLinkDelay
                : computeMedian(linkDelays.entrySet().stream()
                        .filter(entry -> !entry.getKey().contains(brokerId))
                        .map(Map.Entry::getValue)
                        .toList());
        Delay delay = computeMedian(ownDelays);
        // The peers can report a third pause before the broker itself does.
        boolean isPaused = 2L * schedulingDelay.maxPeakMs() >= Math.max(delay.sustainedMs(), delay.recurringMs());
        return compareDelays(brokerId, isPaused ? Impairment.SLOW_PROCESS : Impairment.SLOW_NETWORK, delay, usualDelay);
    }

    private @Nullable Outlier compareDelays(int brokerId, Impairment impairment, Delay delay, Delay usual) {
        long minDelayMs = getMinDelayMs.applyAsInt(brokerId);
        if (!isStandingOut(delay, usual.sustainedMs(), usual.recurringMs(), minDelayMs)) {
            return null;
        }
        // Links with a long round trip carry few probes, so they can share a packet loss and still show no peak.
        long usualPeakMs = Math.max(usual.recurringMs(), Math.max(usual.maxPeakMs() / 2, 2L * usual.maxMeanMs()));
        return new Outlier(
                brokerId,
                impairment,
                Math.max(delay.sustainedMs(), delay.recurringMs()),
                isStandingOut(delay, usual.maxMeanMs(), usualPeakMs, minDelayMs),
                "its delay is " + delay.sustainedMs() + " ms with peaks of " + delay.recurringMs()
                        + " ms, and that of the others is at most " + usual.maxMeanMs() + " ms with peaks of "
                        + usual.maxPeakMs() + " ms");
    }

    private static boolean isStandingOut(Delay delay, long usualMeanMs, long usualPeakMs, long minDelayMs) {
        long marginMs = Math.max(minDelayMs, Math.max(usualMeanMs, usualPeakMs / 2));
        boolean isSustained = delay.sustainedMs() >= usualMeanMs + marginMs;
        boolean isRecurring = delay.recurringMs() >= Math.max(usualPeakMs + 3 * minDelayMs, 3 * usualPeakMs);
        return (isSustained && usualMeanMs < OVERLOAD_DELAY_MS) || (isRecurring && usualPeakMs < OVERLOAD_DELAY_MS);
    }

    private static Delay computeMedian(Collection<Delay> delays) {
        return new Delay(
                computeMedian(delays, Delay::sustainedMs),
                computeMedian(delays, Delay::recurringMs),
                computeMedian(delays, Delay::maxMeanMs),
                computeMedian(delays, Delay::maxPeakMs));
    }

    /** Returns the lower median, so more than half of the values are at least as high. */
    private static <T> int computeMedian(Collection<T> items, ToIntFunction<T> getValue) {
        return items.stream().mapToInt(getValue).sorted().toArray()[(items.size() - 1) / 2];
    }
}
