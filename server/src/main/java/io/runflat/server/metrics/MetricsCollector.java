package io.runflat.server.metrics;

import io.prometheus.metrics.config.EscapingScheme;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Produces the text of a scrape on its own thread. Requests that arrive while a collection is queued share it, so the
 * shards are queried by at most one collection at a time. Thread-safe.
 */
final class MetricsCollector {
    private final List<MetricSource> sources = new CopyOnWriteArrayList<>();
    private final PrometheusRegistry jvmMetrics = new PrometheusRegistry();
    private final Executor executor;
    private @Nullable CompletableFuture<byte[]> queuedCollection;

    MetricsCollector(Executor executor) {
        this.executor = executor;
        JvmMemoryMetrics.builder().register(jvmMetrics);
        JvmBufferPoolMetrics.builder().register(jvmMetrics);
        JvmGarbageCollectorMetrics.builder().register(jvmMetrics);
        ProcessMetrics.builder().register(jvmMetrics);
    }

    void addSource(MetricSource source) {
        sources.add(source);
    }

    /** The values are read after this call. */
    synchronized CompletableFuture<byte[]> collectText() {
        if (queuedCollection == null) {
            queuedCollection = CompletableFuture.supplyAsync(this::formatScrape, executor);
        }
        return queuedCollection;
    }

    private byte[] formatScrape() {
        synchronized (this) {
            queuedCollection = null;
        }
        Scrape scrape = new Scrape();
        sources.forEach(source -> source.collectMetrics(scrape));
        List<MetricSnapshot> snapshots = new ArrayList<>(scrape.createSnapshots());
        jvmMetrics.scrape().forEach(snapshots::add);
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create()
                    .write(text, new MetricSnapshots(snapshots), EscapingScheme.UNDERSCORE_ESCAPING);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toByteArray();
    }
}
