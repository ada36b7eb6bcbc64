package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.file.DiskFullException;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogOutline;
import io.runflat.storage.LostRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.HistoryBuilder;
import io.runflat.storage.memory.BatchRun;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentFiles;
import io.runflat.storage.segment.SegmentWriter;
import io.runflat.storage.wal.EntryHeader;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Rebuilds the logs from checkpoint images and WAL entries. A checkpoint captures each log at its own time, possibly
 * ahead of the WAL, so versions and log IDs decide which entries apply. Runs on the background loop.
 */
public final class LogReplayer {
    private final MemoryBudget budget;
    private final List<ShardMemory> memories;
    private final SegmentFiles segmentFiles;
    private final SegmentWriter segmentWriter;
    private final long nowMs;
    private final Map<PartitionId, LogState> logsByPartition = new LinkedHashMap<>();
    private final Long2ObjectHashMap<LogState> logsById = new Long2ObjectHashMap<>();
    private long highestLogId;
    private long replayedBytes;
    private boolean diskFull;

    public LogReplayer(MemoryBudget budget, SegmentFiles segmentFiles, SegmentWriter segmentWriter, long nowMs) {
        this.budget = budget;
        this.memories = Stream.generate(() -> new ShardMemory(budget))
                .limit(budget.getShardCount())
                .toList();
        this.segmentFiles = segmentFiles;
        this.segmentWriter = segmentWriter;
        this.nowMs = nowMs;
    }

    public Collection<LogState> getLogs() {
        return logsByPartition.values();
    }

    public List<LogState> getLogsOfShard(int shardIndex) {
        return getLogs().stream()
                .filter(log -> log.partitionId.getShardIndex(memories.size()) == shardIndex)
                .toList();
    }

    public List<ShardMemory> getMemories() {
        return memories;
    }

    public long getHighestLogId() {
        return highestLogId;
    }

    public long getReplayedBytes() {
        return replayedBytes;
    }

    public ImageParts createImageParts() {
        return new ImageParts(nowMs);
    }

    public void restoreImage(ByteBuf state, ImageParts parts, int formatVersion) throws IOException {
        LogState log = addLog(LogCodec.decodePartitionId(state), state.readLong());
        queuePages(parts.history);
        if (parts.receivedHistory != null) {
            queuePages(parts.receivedHistory);
        }
        LogCodec.restoreImage(log, state, parts, formatVersion, nowMs);
        log.removeSegmentsBelowStart();
        flushIfOverBudget();
    }

    public void replayEntry(EntryHeader header, ByteBuf payload, int formatVersion) throws IOException {
        highestLogId = Math.max(highestLogId, header.logId());
        replayedBytes += payload.readableBytes();
        if (header.type() == EntryHeader.Type.CREATE) {
            PartitionId partitionId = LogCodec.decodePartitionId(payload);
            LogState existing = logsByPartition.get(partitionId);
            if (existing == null || existing.logId < header.logId()) {
                addLog(partitionId, header.logId()).version = header.version();
            }
            return;
        }
        LogState log = logsById.get(header.logId());
        if (log == null || header.version() <= log.version) {
            return;
        }
        checkState(
                header.version() == log.version + 1,
                "WAL entry skips a version: entryVersion=%s, logVersion=%s",
                header.version(),
                log.version);
        log.version = header.version();
        log.advanceCommittedOffset(header.committedOffset());
        switch (header.type()) {
            case BATCHES -> {
                flushIfOverBudget();
                LogCodec.appendBatches(log, payload, nowMs);
            }
            case EPOCH_MARKER ->
                log.appendEpochMarker(
                        payload.readInt(), payload.isReadable() ? payload.readLong() : EpochMarker.UNKNOWN_ID);
            case TRUNCATE ->
                log.rollBackTo(LogCodec.decodePosition(payload), LogCodec.decodeReopenedTransactions(payload));
            case START_OFFSET -> {
                log.advanceStartOffset(payload.readLong(), payload.readLong());
                log.removeSegmentsBelowStart();
            }
            case LOWER_START ->
                log.replayLowerStart(payload.readLong(), payload.readLong(), LogOutline.readFrom(payload));
            case SNAPSHOT_PIECE -> {
                int pieceFormatVersion = payload.readByte();
                queuePages(log.addSnapshotPiece(payload.readBoolean(), payload, pieceFormatVersion, nowMs));
            }
            case RESET -> {
                LogPosition start = LogCodec.decodePosition(payload);
                if (formatVersion == FormatVersion.FIRST) {
                    log.addSnapshotPiece(true, payload, formatVersion, nowMs);
                }
                log.resetTo(start);
            }
            case SKIP -> log.skipTo(LogCodec.decodePosition(payload), payload.readLong(), payload.readLong());
            case LOST_RANGE -> log.appendLostRange(LostRange.readFrom(payload), nowMs);
            case REPLACE -> log.replaceRange(Replacement.decodeReplacement(log.partitionId, payload, formatVersion));
            case REMOTE_HEAD -> log.adoptRemoteHead(RemoteHead.readFrom(payload));
            case INTEGRITY -> log.restoreIntegrity(payload, formatVersion);
            case DELETE -> removeLog(log);
            case CREATE, BARRIER -> throw new IllegalStateException("Unexpected WAL entry " + header);
        }
    }

    public void recordMissingSegment(Segment segment) {
        CodeProbes.recordHit("storage.segment_missing_at_start");
        Objects.requireNonNull(logsByPartition.get(segment.partitionId())).recordMissingSegment(segment);
    }

    private LogState addLog(PartitionId partitionId, long logId) {
        LogState replaced = logsByPartition.get(partitionId);
        if (replaced != null) {
            removeLog(replaced);
        }
        LogState log = new LogState(partitionId, logId, getMemory(partitionId));
        logsByPartition.put(partitionId, log);
        logsById.put(logId, log);
        highestLogId = Math.max(highestLogId, logId);
        return log;
    }

    private void removeLog(LogState log) {
        log.discardData(0);
        logsByPartition.remove(log.partitionId);
        logsById.remove(log.logId);
    }

    /** The snapshots in the WAL may have more pages of producer rows than the heap can hold. */
    private void queuePages(HistoryBuilder history) throws IOException {
        try {
            if (!diskFull) {
                segmentFiles.getProducerPages().writeExcessPages();
            }
        } catch (DiskFullException e) {
            diskFull = true;
        }
        history.queuePages(segmentFiles.getProducerPages()::tryAddPage);
    }

    /**
     * The WAL may be larger than the memory budget. Flushing the largest logs frees the most memory per write. On a
     * full disk, or if too little is committed for large writes, the budget is exceeded instead.
     */
    private void flushIfOverBudget() throws IOException {
        if (diskFull || budget.hasCapacity(0)) {
            return;
        }
        long flushableBytes =
                memories.stream().mapToLong(ShardMemory::getFlushableBytes).sum();
        long remainingBytes = budget.getConfig().getFlushTargetBytes();
        if (flushableBytes < remainingBytes) {
            return;
        }
        List<LogState> logs = getLogs().stream()
                .filter(log -> log.tail.getFlushableBytes() > 0)
                .sorted(Comparator.comparingLong(log -> -log.tail.getFlushableBytes()))
                .toList();
        for (LogState log : logs) {
            remainingBytes -= log.tail.getFlushableBytes();
            flushLog(log);
            if (diskFull || remainingBytes <= 0) {
                return;
            }
        }
    }

    private void flushLog(LogState log) throws IOException {
        CodeProbes.recordHit("storage.flush_during_recovery");
        long offset = log.tail.getFlushedOffset();
        List<BatchRun> runs = log.tail.pinUnflushedRuns(
                Math.min(log.tail.getCommittedOffset(), log.tail.findContiguousEnd(offset)), Long.MAX_VALUE);
        try {
            Segment segment = log.extents.findAppendableSegment(offset);
            if (segment == null || segment.batchBytes() >= JournaledLog.DEFAULT_CONFIG.segmentBytes()) {
                segment = segmentFiles.createSegment(log.partitionId, offset);
            }
            log.completeFlush(segment, segmentWriter.appendRuns(segment, runs, List.of(), false, true));
        } catch (DiskFullException e) {
            diskFull = true;
        }
        getMemory(log.partitionId).unpinRuns(runs);
    }

    private ShardMemory getMemory(PartitionId partitionId) {
        return memories.get(partitionId.getShardIndex(memories.size()));
    }
}
