package io.runflat.server.overview;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.lifecycle.BrokerLifecycle;
import io.runflat.server.config.NodeConfig;
import io.runflat.transport.Transport;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.ThreadEventLoop;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Produces {@code overview.json} on its own thread, and only on request. All viewers share one collection, so their
 * number does not change the load on the cluster. Thread-safe.
 *
 * <p>It queries the brokers at most once per second. It reads the lag every 10 to 60 s, from at most 250,000 offsets
 * per broker and 1,000,000 in all. The format of the result may change in any release.
 */
public final class OverviewCollector {
    private static final Gson JSON = new GsonBuilder().serializeNulls().create();
    private static final Clock CLOCK = Clock.SYSTEM;
    private static final long MIN_INTERVAL_MS = 1_000;

    private static final long MAX_INTERVAL_MS = 10_000;
    private static final long MIN_OFFSET_INTERVAL_MS = 10_000;
    private static final long MAX_OFFSET_INTERVAL_MS = 60_000;

    /** Listing offsets takes time on the shards of every broker, so a cluster with more of them is read less often. */
    private static final int OFFSETS_PER_MS = 10;

    /** The pause after a collection relative to its CPU time, which grows with the number of partitions. */
    private static final int PAUSE_FACTOR = 10;

    private final NodeConfig config;
    private final EventLoop worker = ThreadEventLoop.start("metrics-overview");
    private final ActivityHistory history = new ActivityHistory();
    private final ClusterReader reader;
    private final OverviewBuilder builder;
    private long nextOffsetTimeMs = Long.MIN_VALUE;
    private volatile long expiryTimeMs;
    private @Nullable CompletableFuture<byte[]> collection;

    public OverviewCollector(NodeConfig config, BrokerLifecycle lifecycle, Transport transport) {
        this.config = config;
        reader = new ClusterReader(
                lifecycle,
                config.createBrokerNodeConfig().controllers(),
                transport,
                NettyEventLoop.start("metrics-network"));
        builder = new OverviewBuilder(config.getClusterId(), config.getNodeId(), history);
    }

    /** Returns the running or the latest collection, or starts one if that has expired. */
    public synchronized CompletableFuture<byte[]> collectJson() {
        if (collection == null || (collection.isDone() && CLOCK.getMonotonicMs() >= expiryTimeMs)) {
            Executor delayedWorker = task -> worker.scheduleMs(MIN_INTERVAL_MS, task);
            // Rates need two readings, so the first viewer waits for another.
            collection = CompletableFuture.supplyAsync(this::collectFirstSample, worker)
                    .thenCompose(isFirst ->
                            CompletableFuture.supplyAsync(this::collectOverview, isFirst ? delayedWorker : worker));
        }
        return collection;
    }

    /** Returns false if the history already has a recent sample. */
    private boolean collectFirstSample() {
        expiryTimeMs = CLOCK.getMonotonicMs() + MIN_INTERVAL_MS;
        history.removeExpiredSamples(CLOCK.getMonotonicMs());
        if (history.hasSample()) {
            return false;
        }
        ClusterReader.Reading reading = reader.readCluster(/* includesOffsets= */ false);
        history.addSample(CLOCK.getMonotonicMs(), reading.activities());
        return true;
    }

    private byte[] collectOverview() {
        long startCpuNanos = CLOCK.getThreadCpuNanos();
        boolean includesOffsets = CLOCK.getMonotonicMs() >= nextOffsetTimeMs;
        ClusterReader.Reading reading = reader.readCluster(includesOffsets);
        long nowMs = CLOCK.getMonotonicMs();
        if (includesOffsets) {
            nextOffsetTimeMs = nowMs
                    + Math.clamp(
                            reading.countOffsets() / OFFSETS_PER_MS, MIN_OFFSET_INTERVAL_MS, MAX_OFFSET_INTERVAL_MS);
        }
        Overview overview = builder.buildOverview(
                reading, config.exposesClientNames(reading.image().security().acls()), nowMs);
        byte[] json = JSON.toJson(overview).getBytes(StandardCharsets.UTF_8);
        long cpuMs = (CLOCK.getThreadCpuNanos() - startCpuNanos) / 1_000_000;
        expiryTimeMs = CLOCK.getMonotonicMs() + Math.clamp(PAUSE_FACTOR * cpuMs, MIN_INTERVAL_MS, MAX_INTERVAL_MS);
        worker.scheduleMs(ActivityHistory.MAX_SAMPLE_AGE_MS, () -> builder.removeExpiredState(CLOCK.getMonotonicMs()));
        return json;
    }
}
