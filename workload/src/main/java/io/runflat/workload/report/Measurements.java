package io.runflat.workload.report;

import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.latency.PartitionClass;
import io.runflat.workload.latency.WindowEffects;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The figures of the measured period. Every latency starts at the record's intended send time, and times in seconds
 * count from the start of that period.
 *
 * @param sendDelay until the generator called {@code send}
 * @param transactions absent in a run without transactional producers
 * @param generatorLimits evidence that the generator, not the cluster, limited the run
 */
public record Measurements(
        Latency endToEnd,
        Latency acknowledgment,
        Latency sendDelay,
        List<WindowLatency> windowLatencies,
        List<Window> windows,
        List<WindowEffects> windowEffects,
        List<Second> timeline,
        double replayBytesPerSecond,
        @Nullable TransactionReport transactions,
        List<String> generatorLimits) {

    /** @param longestProduceGapMs the longest time that a producer waited on a partition without any acknowledgment */
    public record WindowLatency(
            String window, PartitionClass partitionClass, Latency endToEnd, double longestProduceGapMs) {
        private String getSortKey() {
            return (window.equals(LatencyRecorder.OUTSIDE_WINDOWS) ? "" : window) + "\0" + partitionClass.ordinal();
        }

        private WindowLatency mergeWith(WindowLatency other) {
            return new WindowLatency(
                    window,
                    partitionClass,
                    endToEnd.mergeWith(other.endToEnd),
                    Math.max(longestProduceGapMs, other.longestProduceGapMs));
        }
    }

    public record Window(String name, double startSeconds, double endSeconds) {}

    /** The acknowledgments and deliveries that arrived in the second that ends at {@code endSeconds}. */
    public record Second(int endSeconds, long acknowledgedCount, Latency endToEnd) {
        private Second mergeWith(Second other) {
            return new Second(
                    endSeconds, acknowledgedCount + other.acknowledgedCount, endToEnd.mergeWith(other.endToEnd));
        }
    }

    /** Pools entries of the same window and class, and sorts them. */
    public static List<WindowLatency> poolWindowLatencies(Stream<WindowLatency> entries) {
        return poolEntries(entries, WindowLatency::getSortKey, WindowLatency::mergeWith);
    }

    public long countAcknowledged() {
        return timeline.stream().mapToLong(Second::acknowledgedCount).sum();
    }

    public double getAcknowledgedPerSecond() {
        return (double) countAcknowledged() / timeline.size();
    }

    public double getLongestProduceGapMs() {
        return windowLatencies.stream()
                .mapToDouble(WindowLatency::longestProduceGapMs)
                .max()
                .orElse(0);
    }

    /** Shards are given the same windows, so those of this one are kept. */
    Measurements mergeWith(Measurements other) {
        return new Measurements(
                endToEnd.mergeWith(other.endToEnd),
                acknowledgment.mergeWith(other.acknowledgment),
                sendDelay.mergeWith(other.sendDelay),
                poolWindowLatencies(Stream.concat(windowLatencies.stream(), other.windowLatencies.stream())),
                windows,
                poolEntries(
                        Stream.concat(windowEffects.stream(), other.windowEffects.stream()),
                        WindowEffects::window,
                        WindowEffects::mergeWith),
                poolEntries(
                        Stream.concat(timeline.stream(), other.timeline.stream()),
                        Second::endSeconds,
                        Second::mergeWith),
                replayBytesPerSecond + other.replayBytesPerSecond,
                transactions == null || other.transactions == null ? null : transactions.mergeWith(other.transactions),
                Stream.concat(generatorLimits.stream(), other.generatorLimits.stream())
                        .toList());
    }

    private static <T, K extends Comparable<K>> List<T> poolEntries(
            Stream<T> entries, Function<T, K> getKey, BinaryOperator<T> merge) {
        return List.copyOf(entries.collect(Collectors.toMap(
                        getKey, entry -> entry, merge, () -> new TreeMap<K, T>(Comparator.naturalOrder())))
                .values());
    }
}
