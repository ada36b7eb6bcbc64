package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.storage.LogConfig;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.memory.BatchRun;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.LogTail;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.BatchLocation;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a shard's committed data moves to segments: once a log has a large run, when memory is short, for a
 * checkpoint, or by age. Owned by the shard's event loop.
 */
final class SegmentFlusher {
    /** A completion waits for a turn of the shard's loop, so small flushes need a deep queue to keep the disk busy. */
    private static final int MAX_RUNNING_FLUSHES = 32;

    private static final int MAX_RUNNING_FULL_RUNS = 4;
    private static final long NOT_WAITING = Long.MIN_VALUE;

    /** The flusher's state for one log, which has at most one flush queued or running. */
    static final class FlushProgress {
        private boolean requested;
        private boolean running;
        private long waitingSinceMs = NOT_WAITING;
        private @Nullable Runnable onFlushed;

        boolean isRunning() {
            return running;
        }
    }

    private final ShardLogStore store;
    private final StorageConfig config;
    private final Queue<WalBackedLog> queuedLogs = new ArrayDeque<>();
    private int runningCount;
    private long runningBytes;

    SegmentFlusher(ShardLogStore store, StorageConfig config) {
        this.store = store;
        this.config = config;
    }

    void flushIfRunIsComplete(WalBackedLog log) {
        long runBytes =
                Math.min(config.segments().flushRunBytes(), log.getConfig().segmentBytes());
        if (log.state.tail.getFlushableBytes() >= runBytes) {
            requestFlush(log);
        }
    }

    /** Runs {@code onFlushed} after a flush that took all of the log's committed data. */
    void flushCompletely(WalBackedLog log, Runnable onFlushed) {
        log.flushProgress.onFlushed = onFlushed;
        requestFlush(log);
    }

    /** Flushes the logs with at least the mean backlog, which frees the most memory per write. */
    void relieveMemory(Collection<WalBackedLog> logs) {
        MemoryBudget budget = store.memory.getBudget();
        long flushableBytes = store.memory.getFlushableBytes();
        boolean exceedsTarget = flushableBytes > config.memory().getFlushTargetBytes() / budget.getShardCount()
                || budget.getPinnedBytes() > config.memory().getPinnedLimitBytes() / 3;
        if (!exceedsTarget || flushableBytes == 0 || !queuedLogs.isEmpty()) {
            return;
        }
        CodeProbes.recordHit("storage.flush_for_memory");
        List<WalBackedLog> candidates = logs.stream()
                .filter(log -> log.state.tail.getFlushableBytes() > 0)
                .toList();
        for (WalBackedLog log : candidates) {
            if (log.state.tail.getFlushableBytes() >= flushableBytes / candidates.size()) {
                requestFlush(log);
            }
        }
    }

    /** Retention sees only segments, so data is flushed well before it expires, however small it is. */
    void flushIfOld(WalBackedLog log, long nowMs) {
        if (log.state.tail.getFlushableBytes() == 0) {
            return;
        }
        if (log.flushProgress.waitingSinceMs == NOT_WAITING) {
            log.flushProgress.waitingSinceMs = nowMs;
        }
        LogConfig logConfig = log.getConfig();
        long maxAgeMs = Math.min(config.timing().idleFlushMs(), logConfig.segmentMs());
        if (logConfig.retentionMs() != LogConfig.UNLIMITED) {
            maxAgeMs = Math.min(maxAgeMs, logConfig.retentionMs() / 2);
        }
        if (nowMs - log.flushProgress.waitingSinceMs >= maxAgeMs) {
            requestFlush(log);
        }
    }

    private void requestFlush(WalBackedLog log) {
        if (!log.flushProgress.requested) {
            log.flushProgress.requested = true;
            queuedLogs.add(log);
            startQueuedFlushes();
        }
    }

    private void startQueuedFlushes() {
        long maxBytes = (long) MAX_RUNNING_FULL_RUNS * config.segments().flushRunBytes();
        while (runningCount < MAX_RUNNING_FLUSHES && runningBytes < maxBytes && !queuedLogs.isEmpty()) {
            WalBackedLog log = queuedLogs.remove();
            if (log.isClosed() || log.state.tail.getFlushableBytes() == 0) {
                log.flushProgress.requested = false;
                reportFlushed(log);
            } else {
                startFlush(log);
            }
        }
    }

    private void startFlush(WalBackedLog log) {
        LogTail tail = log.state.tail;
        List<BatchLocation> locations = log.listUnflushedLocations();
        Segment target = chooseSegment(log, locations);
        long maxBytes =
                Math.min(2L * config.segments().flushRunBytes(), log.getConfig().segmentBytes() - target.batchBytes());
        long limitOffset = tail.getCommittedOffset();
        if (!locations.isEmpty() && log.getDurableOffset() > tail.getFlushedOffset()) {
            // Other replicas may have committed a large batch before it has a location here.
            limitOffset = Math.min(limitOffset, log.getDurableOffset());
        }
        List<BatchRun> runs = tail.pinUnflushedRuns(limitOffset, maxBytes);
        boolean takesAll = runs.getLast().endOffset() == limitOffset;
        int generation = log.getGeneration();
        long sizeBytes = runs.stream().mapToLong(BatchRun::length).sum();
        runningCount++;
        runningBytes += sizeBytes;
        log.flushProgress.running = true;
        log.flushProgress.waitingSinceMs = NOT_WAITING;
        store.services.context().background().submitPacedTask(() -> {
            Segment written = store.services.segmentWriter().appendRuns(target, runs, locations);
            store.loop.execute(() -> {
                store.memory.unpinRuns(runs);
                runningBytes -= sizeBytes;
                completeFlush(log, generation, written, takesAll);
            });
        });
    }

    private Segment chooseSegment(WalBackedLog log, List<BatchLocation> locations) {
        long offset = log.state.tail.getFlushedOffset();
        Chunk chunk = log.state.tail.findChunk(offset);
        int batchBytes = chunk == null ? 0 : RecordBatches.getSize(chunk.getBuffer(), chunk.findPosition(offset));
        Segment segment = log.state.segments.findAppendableSegment(
                log.getConfig(), batchBytes, store.loop.getClock().getWallClockMs());
        int newestFileIndex =
                locations.stream().mapToInt(BatchLocation::getFileIndex).max().orElse(BatchLocation.NO_FILE);
        return segment != null && segment.canReference(newestFileIndex, config.sharing())
                ? segment
                : store.services.segmentFiles().createSegment(log.getPartitionId(), offset);
    }

    private void completeFlush(WalBackedLog log, int generation, Segment written, boolean tookAll) {
        runningCount--;
        log.flushProgress.running = false;
        log.flushProgress.requested = false;
        if (generation == log.getGeneration()) {
            log.state.completeFlush(written);
            log.deleteSegmentsBelowStart();
            store.memory.evictExcess();
        } else {
            CodeProbes.recordHit("storage.flush_of_discarded_data");
            store.deleteSegmentsWhenDurable(List.of(written));
        }
        if (tookAll) {
            reportFlushed(log);
            flushIfRunIsComplete(log);
        } else {
            requestFlush(log);
        }
        startQueuedFlushes();
    }

    private static void reportFlushed(WalBackedLog log) {
        Runnable onFlushed = log.flushProgress.onFlushed;
        log.flushProgress.onFlushed = null;
        if (onFlushed != null) {
            onFlushed.run();
        }
    }
}
