package io.runflat.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricMetadata;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.runflat.common.Digests;
import io.runflat.common.LatencyHistogram;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** The samples of one scrape. Owned by the collector thread. */
final class Scrape {
    /** Longer than any topic name. Only a group ID can exceed it. */
    private static final int MAX_LABEL_LENGTH = 255;

    private static final int LABEL_DIGEST_BYTES = 16;
    private static final double[] BUCKET_BOUNDS_SECONDS = DoubleStream.concat(
                    Arrays.stream(LatencyHistogram.getBoundsNanos()).mapToDouble(Scrape::toSeconds),
                    DoubleStream.of(Double.POSITIVE_INFINITY))
            .toArray();

    private final Map<Metric, Map<Labels, DataPointSnapshot>> samples = new EnumMap<>(Metric.class);
    private final LoopQueries queries = new LoopQueries();
    private boolean hasReachedLimit;

    static double toSeconds(long nanos) {
        return nanos / 1e9;
    }

    void addValue(Metric metric, long value, Object... labelValues) {
        addValue(metric, (double) value, labelValues);
    }

    /** Adds a sample of a counter or a gauge. An enum constant becomes its lower-case name. */
    void addValue(Metric metric, double value, Object... labelValues) {
        Labels labels = createLabels(metric, labelValues);
        addSample(
                metric,
                metric.type == Metric.Type.COUNTER
                        ? CounterDataPointSnapshot.builder()
                                .labels(labels)
                                .value(value)
                                .build()
                        : GaugeDataPointSnapshot.builder()
                                .labels(labels)
                                .value(value)
                                .build());
    }

    void addFlag(Metric metric, boolean isSet, Object... labelValues) {
        addValue(metric, isSet ? 1 : 0, labelValues);
    }

    /** Adds the number of occurrences of each constant of {@code type}, including 0. */
    <S extends Enum<S>> void addCounts(Metric metric, Class<S> type, Stream<S> states) {
        Map<S, Long> counts = states.collect(Collectors.groupingBy(state -> state, Collectors.counting()));
        for (S state : type.getEnumConstants()) {
            addValue(metric, counts.getOrDefault(state, 0L), state);
        }
    }

    void addHistogram(Metric metric, LatencyHistogram histogram, Object... labelValues) {
        addSample(
                metric,
                HistogramDataPointSnapshot.builder()
                        .labels(createLabels(metric, labelValues))
                        .classicHistogramBuckets(
                                ClassicHistogramBuckets.of(BUCKET_BOUNDS_SECONDS, histogram.getCounts()))
                        .sum(toSeconds(histogram.getSumNanos()))
                        .build());
    }

    /** Returns the first {@code maxCount} of {@code series}, and marks the scrape as incomplete if there are more. */
    <T> List<T> limitSeries(List<T> series, int maxCount) {
        hasReachedLimit |= series.size() > maxCount;
        return series.subList(0, Math.min(series.size(), maxCount));
    }

    LoopQueries getQueries() {
        return queries;
    }

    List<MetricSnapshot> createSnapshots() {
        addFlag(Metric.SCRAPE_INCOMPLETE, queries.hasTimedOut(), "timeout");
        addFlag(Metric.SCRAPE_INCOMPLETE, hasReachedLimit, "series_limit");
        return samples.entrySet().stream()
                .map(entry -> createSnapshot(entry.getKey(), entry.getValue().values()))
                .toList();
    }

    private void addSample(Metric metric, DataPointSnapshot sample) {
        samples.computeIfAbsent(metric, _ -> new LinkedHashMap<>()).put(sample.getLabels(), sample);
    }

    private static MetricSnapshot createSnapshot(Metric metric, Collection<DataPointSnapshot> points) {
        // The text format appends the suffix of a counter.
        MetricMetadata metadata =
                new MetricMetadata(metric.getName().replaceFirst("_total$", ""), metric.help.replace("`", ""));
        return switch (metric.type) {
            case COUNTER ->
                new CounterSnapshot(
                        metadata,
                        points.stream()
                                .map(CounterDataPointSnapshot.class::cast)
                                .toList());
            case GAUGE ->
                new GaugeSnapshot(
                        metadata,
                        points.stream().map(GaugeDataPointSnapshot.class::cast).toList());
            case HISTOGRAM ->
                new HistogramSnapshot(
                        metadata,
                        points.stream()
                                .map(HistogramDataPointSnapshot.class::cast)
                                .toList());
        };
    }

    private static Labels createLabels(Metric metric, Object[] values) {
        return Labels.of(
                metric.labelNames,
                Arrays.stream(values).map(Scrape::formatLabel).toList());
    }

    private static String formatLabel(Object value) {
        String text = value instanceof Enum<?> constant ? constant.name().toLowerCase(Locale.ROOT) : value.toString();
        if (text.length() <= MAX_LABEL_LENGTH) {
            return text;
        }
        byte[] digest = Digests.createSha256().digest(text.getBytes(StandardCharsets.UTF_8));
        return text.substring(0, MAX_LABEL_LENGTH) + "..." + HexFormat.of().formatHex(digest, 0, LABEL_DIGEST_BYTES);
    }
}
