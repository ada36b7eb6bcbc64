package io.runflat.replication.status;

import io.runflat.common.Clock;
import io.runflat.common.PartitionId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives a broker's {@link BackfillProgress} from periodic samples of its shards, and logs it. Thread-safe. */
public final class BackfillTracker {
    public static final long SAMPLE_INTERVAL_MS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(BackfillTracker.class);
    private static final long RATE_WINDOW_MS = 30_000;
    private static final long LOG_INTERVAL_MS = 30_000;

    private record Sample(long timeMs, long completedBytes) {}

    private final Clock clock;
    private final List<Map<PartitionId, Long>> remainingBytesByShard;
    /** Spans the rate window while a backfill runs, and is empty otherwise. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long completedBytes;
    private long startMs;
    private long nextLogMs;

    public BackfillTracker(Clock clock, int shardCount) {
        this.clock = clock;
        this.remainingBytesByShard = new ArrayList<>(Collections.nCopies(shardCount, Map.of()));
    }

    /**
     * {@code remainingBytes} has an entry for each replica of the shard that backfills, and must not change afterwards.
     */
    public synchronized void recordSample(int shardIndex, Map<PartitionId, Long> remainingBytes) {
        remainingBytesByShard
                .set(shardIndex, remainingBytes)
                .forEach((partitionId, previousBytes) ->
                        completedBytes += Math.max(0, previousBytes - remainingBytes.getOrDefault(partitionId, 0L)));
        long nowMs = clock.getMonotonicMs();
        if (remainingBytesByShard.stream().allMatch(Map::isEmpty)) {
            finishBackfill(nowMs);
            return;
        }
        if (samples.isEmpty()) {
            startMs = nowMs;
            nextLogMs = nowMs + 2 * SAMPLE_INTERVAL_MS;
        }
        samples.add(new Sample(nowMs, completedBytes));
        while (samples.getFirst().timeMs() < nowMs - RATE_WINDOW_MS) {
            samples.removeFirst();
        }
        if (nowMs >= nextLogMs) {
            nextLogMs = nowMs + LOG_INTERVAL_MS;
            logProgress();
        }
    }

    public synchronized BackfillProgress getProgress() {
        List<BackfillProgress.Replica> replicas = remainingBytesByShard.stream()
                .flatMap(shard -> shard.entrySet().stream())
                .map(entry -> new BackfillProgress.Replica(entry.getKey(), entry.getValue()))
                .toList();
        return new BackfillProgress(replicas, computeBytesPerSecond());
    }

    private long computeBytesPerSecond() {
        if (samples.isEmpty()) {
            return 0;
        }
        long elapsedMs = samples.getLast().timeMs() - samples.getFirst().timeMs();
        return (completedBytes - samples.getFirst().completedBytes()) * 1_000 / Math.max(elapsedMs, SAMPLE_INTERVAL_MS);
    }

    private void logProgress() {
        BackfillProgress progress = getProgress();
        Long remainingSeconds = progress.estimateRemainingSeconds();
        LOG.info(
                "Backfilling {} replicas: {} bytes left, {} bytes/s, time left {}",
                progress.replicas().size(),
                progress.getRemainingBytes(),
                progress.bytesPerSecond(),
                remainingSeconds == null ? "unknown" : remainingSeconds + " s");
    }

    private void finishBackfill(long nowMs) {
        if (!samples.isEmpty()) {
            LOG.info("Backfill of {} bytes ended after {} ms", completedBytes, nowMs - startMs);
            samples.clear();
            completedBytes = 0;
        }
    }
}
