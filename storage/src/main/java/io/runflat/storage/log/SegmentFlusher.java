package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.storage.LogConfig;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.file.CompressionBackoff;
import io.runflat.storage.io.DirectoryIoStatus;
import io.runflat.storage.memory.BatchRun;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.LogTail;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.BatchLocation;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a shard's committed data moves to segments: once a log has a large run, when memory is short, for a
 * checkpoint, or by age. Owned by the shard's event loop.
 */
final class SegmentFlusher {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFlusher.class);

    /** A completion waits for a turn of the shard's loop, so small flushes need a deep queue to keep the disk busy. */
    private static final int MAX_RUNNING_FLUSHES = 32;

    private static final int MAX_RUNNING_FULL_RUNS = 4;
    private static final int MAX_BACKLOG_SEGMENT_COUNT = 16;
    private static final int SEGMENTS_PER_BACKLOG_LIMIT = 4;
    private static final int MAX_SEGMENTS_PER_RESERVE = 128;

    private final ShardResources shard;
    private final StorageConfig config;
    private final Queue<JournaledLog> queuedLogs = new ArrayDeque<>();
    private int runningCount;
    private long runningBytes;

    SegmentFlusher(ShardResources shard, StorageConfig config) {
        this.shard = shard;
        this.config = config;
    }

    void flushIfRunIsComplete(JournaledLog log) {
        long runBytes = Math.min(config.segments().flushRunBytes(), log.getMaxSegmentBytes());
        if (log.state.tail.getFlushableBytes() >= runBytes) {
            requestFlush(log);
        }
    }

    /** Runs {@code onFlushed} after a flush that took all of the log's committed data. */
    void flushCompletely(JournaledLog log, Runnable onFlushed) {
        log.flushProgress.onFlushed = onFlushed;
        requestFlush(log);
    }

    /** Flushes the logs with at least the mean backlog, which frees the most memory per write. */
    void flushLargestLogs(Stream<JournaledLog> logs) {
        MemoryBudget budget = shard.memory.getBudget();
        long flushableBytes = shard.memory.getFlushableBytes();
        boolean exceedsTarget = flushableBytes > config.memory().getFlushTargetBytes() / budget.getShardCount()
                || budget.getPinnedBytes() > config.memory().getPinnedLimitBytes() / 3;
        if (!exceedsTarget || flushableBytes == 0 || !queuedLogs.isEmpty()) {
            return;
        }
        CodeProbes.recordHit("storage.flush_for_memory");
        List<JournaledLog> candidates =
                logs.filter(log -> log.state.tail.getFlushableBytes() > 0).toList();
        for (JournaledLog log : candidates) {
            if (log.state.tail.getFlushableBytes() >= flushableBytes / candidates.size()) {
                requestFlush(log);
            }
        }
    }

    /** Retention sees only segments, so data is flushed well before it expires, however small it is. */
    void flushIfOld(JournaledLog log, long nowMs) {
        if (log.state.tail.getFlushableBytes() == 0) {
            return;
        }
        if (log.flushProgress.waitingSinceMs == FlushProgress.NOT_WAITING) {
            log.flushProgress.waitingSinceMs = nowMs;
        }
        LogConfig logConfig = log.getConfig();
        long maxAgeMs = Math.min(config.timing().idleFlushMs(), logConfig.segmentMs());
        if (logConfig.retentionMs() != LogConfig.UNLIMITED) {
            maxAgeMs = Math.min(maxAgeMs, logConfig.retentionMs() / 2);
        }
        if (nowMs - log.flushProgress.waitingSinceMs >= maxAgeMs
                || log.state.tail.getFlushedOffset() < log.flushProgress.requiredEndOffset) {
            requestFlush(log);
        }
    }

    private void requestFlush(JournaledLog log) {
        if (!log.flushProgress.requested) {
            log.flushProgress.requested = true;
            queuedLogs.add(log);
            startQueuedFlushes();
        }
    }

    private void startQueuedFlushes() {
        long maxBytes = (long) MAX_RUNNING_FULL_RUNS * config.segments().flushRunBytes();
        while (runningCount < MAX_RUNNING_FLUSHES && runningBytes < maxBytes && !queuedLogs.isEmpty()) {
            JournaledLog log = queuedLogs.remove();
            if (log.isClosed() || log.state.tail.getFlushableBytes() == 0) {
                log.flushProgress.requested = false;
                reportFlushed(log);
            } else {
                startFlush(log);
            }
        }
    }

    private void startFlush(JournaledLog log) {
        LogTail tail = log.state.tail;
        List<BatchLocation> locations = log.journal.listUnflushedLocations();
        boolean defers = shard.services.context().deferral().getFlushLevel().includesLog(log.getConfig());
        Segment target = chooseSegment(log, locations, defers);
        long maxBytes =
                Math.min(2L * config.segments().flushRunBytes(), getSegmentLimitBytes(log) - target.batchBytes());
        long limitOffset = tail.getFlushLimitOffset();
        if (!locations.isEmpty() && log.journal.getDurableOffset() > tail.getFlushedOffset()) {
            // Other replicas may have committed a large batch before it has a location here.
            limitOffset = Math.min(limitOffset, log.journal.getDurableOffset());
        }
        List<BatchRun> runs =
                tail.pinUnflushedRuns(Math.min(limitOffset, tail.findContiguousEnd(tail.getFlushedOffset())), maxBytes);
        boolean takesAll = runs.getLast().endOffset() == limitOffset;
        int generation = log.state.getGeneration();
        long sizeBytes = runs.stream().mapToLong(BatchRun::length).sum();
        runningCount++;
        runningBytes += sizeBytes;
        log.state.extents.startFlush(target);
        log.flushProgress.waitingSinceMs = FlushProgress.NOT_WAITING;
        CompressionBackoff backoff = log.flushProgress.compressionBackoff;
        boolean compresses = !shard.services.walWriter().isCompressionSuspended() && !backoff.skipAttempt();
        shard.services.context().background().submitPacedTask(() -> {
            Segment written = appendIfWritable(target, runs, locations, defers, compresses);
            boolean isWritten = written.endOffset() > target.endOffset();
            shard.loop.execute(() -> {
                shard.memory.unpinRuns(runs);
                runningBytes -= sizeBytes;
                // A small flush does not predict the compression of the next one, and referenced batches are not
                // sampled.
                if (compresses
                        && isWritten
                        && sizeBytes >= config.segments().relogLimitBytes()
                        && written.sharedBytes() == target.sharedBytes()) {
                    backoff.recordAttempt(written.endPosition() - Blocks.alignUp(target.endPosition()) < sizeBytes);
                }
                completeFlush(log, generation, target, written, takesAll && isWritten);
            });
        });
    }

    /** Returns {@code target} if an operator has restored its file with another owner. Runs on the background loop. */
    private Segment appendIfWritable(
            Segment target, List<BatchRun> runs, List<BatchLocation> locations, boolean defers, boolean compresses)
            throws IOException {
        try {
            return shard.services.segmentWriter().appendRuns(target, runs, locations, defers, compresses);
        } catch (AccessDeniedException e) {
            if (target.endPosition() == 0) {
                throw e;
            }
            LOGGER.warn("Permission to write {} is denied, so its log continues in a new segment", e.getFile());
            return target;
        }
    }

    /**
     * A flush writes one segment, so tiny segments grow with the backlog, which would otherwise fill the directory's
     * memory.
     */
    private long getSegmentLimitBytes(JournaledLog log) {
        long backlogShareBytes = log.state.tail.getFlushableBytes() / MAX_BACKLOG_SEGMENT_COUNT;
        return Math.max(
                Math.min(log.getMaxSegmentBytes(), getUnstableSegmentLimitBytes(log)),
                Math.min(backlogShareBytes, config.segments().flushRunBytes()));
    }

    /**
     * Compaction and eviction free only whole segments below the last stable offset. With overlapping transactions, the
     * newest segment is never one of them, so without spare space it rolls at a fraction of the backlog limit.
     */
    private long getUnstableSegmentLimitBytes(JournaledLog log) {
        DirectoryIoStatus status = shard.services.context().status();
        if (status.hasSpareSpace()
                || (!log.getConfig().isCompacted() && log.state.getRemoteHead() == null)
                || log.state.getTransactionHistory().getLastStableOffset(Long.MAX_VALUE) == Long.MAX_VALUE) {
            return Long.MAX_VALUE;
        }
        return Math.max(
                status.getBacklogLimitBytes() / SEGMENTS_PER_BACKLOG_LIMIT,
                config.segments().reservedDiskBytes() / MAX_SEGMENTS_PER_RESERVE);
    }

    private Segment chooseSegment(JournaledLog log, List<BatchLocation> locations, boolean defers) {
        long offset = log.state.tail.getFlushedOffset();
        Chunk chunk = log.state.tail.findChunk(offset);
        int batchBytes = chunk == null ? 0 : RecordBatches.getSize(chunk.getBuffer(), chunk.findPosition(offset));
        Segment segment = log.state.extents.findAppendableSegment(offset);
        int newestFileIndex =
                locations.stream().mapToInt(BatchLocation::getFileIndex).max().orElse(BatchLocation.NO_FILE);
        return segment != null
                        && batchBytes <= getSegmentLimitBytes(log) - segment.batchBytes()
                        && Math.abs(shard.loop.getClock().getWallClockMs() - segment.createdMs())
                                < log.getConfig().segmentMs()
                        && (newestFileIndex == BatchLocation.NO_FILE
                                || acceptsReferences(segment, newestFileIndex, defers))
                ? segment
                : shard.services.segmentFiles().createSegment(log.state.partitionId, offset);
    }

    /** The sorter scans a segment from its start, so deferred batches do not follow many copied ones. */
    private boolean acceptsReferences(Segment segment, int fileIndex, boolean defers) {
        return segment.hasReferences()
                ? segment.canReference(fileIndex, config.sharing())
                        && !shard.services.segmentFiles().getSharedFiles().isSealed(segment.firstSharedIndex())
                : !defers || segment.endPosition() <= config.segments().flushRunBytes();
    }

    private void completeFlush(JournaledLog log, int generation, Segment target, Segment written, boolean tookAll) {
        runningCount--;

        log.flushProgress.requested = false;
        if (generation == log.state.getGeneration() && !log.isClosed()) {
            log.deleteSegmentsWhenDurable(log.state.completeFlush(target, written));
            log.deleteSegmentsWhenDurable(log.state.removeSegmentsBelowStart());
            shard.memory.evictExcess();
        } else {
            CodeProbes.recordHit("storage.flush_of_discarded_data");
            if (!log.state.extents.usesSegment(written)) {
                log.deleteSegmentsWhenDurable(List.of(written));
            }
        }
        if (tookAll) {
            reportFlushed(log);
            flushIfRunIsComplete(log);
        } else {
            requestFlush(log);
        }
        startQueuedFlushes();
    }

    private static void reportFlushed(JournaledLog log) {
        Runnable onFlushed = log.flushProgress.onFlushed;
        log.flushProgress.onFlushed = null;
        if (onFlushed != null) {
            onFlushed.run();
        }
    }
}
