package io.runflat.controller.broker;

import io.runflat.controller.protocol.HealthReport;
import io.runflat.controller.protocol.HealthReport.Delay;
import io.runflat.metadata.Impairment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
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

    /** {@code delayMs} orders outliers by severity. */
    record Outlier(int brokerId, Impairment impairment, int delayMs, String description) {}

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

    /** An outlier's sustained delay exceeds the usual one by its {@code getMinDelayMs}, or its peaks do by three times that. */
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
            return isOutlier(brokerId, report.schedulingDelay(), usual)
                    ? createOutlier(brokerId, Impairment.SLOW_PROCESS, report.schedulingDelay(), usual)
                    : null;
        }
        boolean isOverloaded = report.loopUsagePercent()
                >= Math.clamp(usualPercent * 3L / 2, BUSY_LOOP_PERCENT, SATURATED_LOOP_PERCENT);
        return isOverloaded ? null : findLinkOutlier(brokerId, report.schedulingDelay());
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
        if (!isOutlier(brokerId, delay, usualDelay)) {
            return null;
        }
        // The peers can report a third pause before the broker itself does.
        boolean isPaused = 2L * schedulingDelay.recentPeakMs() >= Math.max(delay.sustainedMs(), delay.recurringMs());
        return createOutlier(brokerId, isPaused ? Impairment.SLOW_PROCESS : Impairment.SLOW_NETWORK, delay, usualDelay);
    }

    private boolean isOutlier(int brokerId, Delay delay, Delay usual) {
        long minDelayMs = getMinDelayMs.applyAsInt(brokerId);
        long marginMs = Math.max(minDelayMs, Math.max(usual.sustainedMs(), usual.recurringMs() / 2));
        boolean isSustained = delay.sustainedMs() >= usual.sustainedMs() + marginMs;
        // A cause that all links share, such as packet loss, can recur on some of them first.
        boolean isRecurring =
                delay.recurringMs() >= Math.max(usual.recurringMs() + 3 * minDelayMs, 3L * usual.recurringMs())
                        && delay.recurringMs() >= usual.recentPeakMs() * 3L / 2;
        return (isSustained && usual.sustainedMs() < OVERLOAD_DELAY_MS)
                || (isRecurring && usual.recurringMs() < OVERLOAD_DELAY_MS);
    }

    private static Outlier createOutlier(int brokerId, Impairment impairment, Delay delay, Delay usual) {
        return new Outlier(
                brokerId,
                impairment,
                Math.max(delay.sustainedMs(), delay.recurringMs()),
                "its delay is " + delay.sustainedMs() + " ms with peaks of " + delay.recurringMs()
                        + " ms, and that of the others is " + usual.sustainedMs() + " ms with peaks of "
                        + usual.recurringMs() + " ms");
    }

    private static Delay computeMedian(Collection<Delay> delays) {
        return new Delay(
                computeMedian(delays, Delay::sustainedMs),
                computeMedian(delays, Delay::recurringMs),
                computeMedian(delays, Delay::recentPeakMs));
    }

    /** Returns the lower median, so more than half of the values are at least as high. */
    private static <T> int computeMedian(Collection<T> items, ToIntFunction<T> getValue) {
        return items.stream().mapToInt(getValue).sorted().toArray()[(items.size() - 1) / 2];
    }
}
