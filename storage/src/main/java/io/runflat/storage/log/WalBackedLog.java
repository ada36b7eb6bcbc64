package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogConfig;
import io.runflat.storage.LogDamage;
import io.runflat.storage.LogOutline;
import io.runflat.storage.LogRanges;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.LostRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.OpenTransaction;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.ProducerLookup;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.WalBypass;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.HistoryBuilder;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.TailChunk;
import io.runflat.storage.segment.ProducerPageFiles;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.EntryHeader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Applies each operation to the log's state and submits it to the WAL. Once closed, it ignores mutations. */
final class WalBackedLog implements PartitionLog {

    final JournaledLog core;
    final LogRetention retention;
    final LogState state;
    final DamageTracker damage;

    private final ShardResources shard;
    private final SegmentFlusher flusher;
    final RangeTracker ranges;
    private final LogJournal journal;
    private final JournalBypass bypass;
    private final ColdLogReader coldReader;

    /** The snapshot whose pieces are all in the state and in the WAL. */
    private @Nullable LogSnapshot receivedSnapshot;

    WalBackedLog(
            JournaledLog core, SegmentFlusher flusher, ColdCache coldCache, Consumer<WalBackedLog> onFirstCorruption) {
        this.core = core;
        this.shard = core.shard;
        this.state = core.state;
        this.journal = core.journal;
        this.flusher = flusher;
        this.damage = new DamageTracker(core, () -> onFirstCorruption.accept(this));
        this.coldReader = new ColdLogReader(core, damage, coldCache);
        this.bypass = core.bypass;
        bypass.setDropListener(coldReader::addDroppedChunk);
        this.ranges = new RangeTracker(core, damage, coldReader);
        this.retention = new LogRetention(core, ranges);
    }

    @Override
    public PartitionId getPartitionId() {
        return state.partitionId;
    }

    @Override
    public void setListener(Listener newListener) {
        core.setListener(newListener);
    }

    @Override
    public void setExpiryListener(LongConsumer listener) {
        core.setExpiryListener(listener);
    }

    @Override
    public void setConfig(LogConfig newConfig) {
        core.setConfig(newConfig);
    }

    @Override
    public long getStartOffset() {
        return state.getStartOffset();
    }

    @Override
    public long getCommittedOffset() {
        return state.tail.getCommittedOffset();
    }

    @Override
    public long getEndOffset() {
        return state.tail.getEndOffset();
    }

    @Override
    public int getEndEpoch() {
        return state.epochs.getEndEpoch();
    }

    @Override
    public long getDurableOffset() {
        return journal.getDurableOffset();
    }

    @Override
    public int getDurableEpoch() {
        return journal.getDurableEpoch();
    }

    @Override
    public long getSizeBytes() {
        return state.getSizeBytes();
    }

    @Override
    public long getStoredBytes() {
        return state.extents.getStoredBytes() + state.tail.getUnflushedBytes();
    }

    @Override
    public EpochHistory getEpochHistory() {
        return state.epochs;
    }

    @Override
    public long findEpochMarkerId(int epoch) {
        return state.epochs.findEpochMarkerId(epoch);
    }

    @Override
    public @Nullable EpochMarker findConflictingEpochMarker(List<EpochMarker> peerMarkers) {
        return state.epochs.findConflictingEpochMarker(peerMarkers);
    }

    @Override
    public List<EpochMarker> listEpochMarkers(OffsetRange range) {
        return state.epochs.listEpochMarkers(range);
    }

    @Override
    public ProducerHistory getProducerHistory() {
        return state.producers;
    }

    @Override
    public ProducerLookup createProducerLookup(long producerId) {
        return new EvictedRowLookup(core, producerId);
    }

    @Override
    public TransactionHistory getTransactionHistory() {
        return state.getTransactionHistory();
    }

    @Override
    public boolean exceedsUncommittedLimit(int sizeBytes) {
        long uncommittedBytes = state.tail.getUncommittedBytes();
        // The WAL is first in, first out, so more than a second of its rate would only delay the other logs.
        long rateLimitBytes = bypass.isActive()
                ? Long.MAX_VALUE
                : shard.services.walWriter().getRateLimit().getBytesPerSecond();
        long shardLimitBytes = Math.min(shard.config.wal().getUncommittedLimitBytes(), rateLimitBytes)
                / shard.memory.getBudget().getShardCount();
        return uncommittedBytes > 0
                && (uncommittedBytes + sizeBytes > shard.config.memory().getUncommittedLimitBytesPerLog()
                        || shard.memory.exceedsUncommittedShare(uncommittedBytes + sizeBytes, shardLimitBytes));
    }

    @Override
    public void appendEpochMarker(int epoch, long markerId) {
        if (!core.isClosed()) {
            bypass.endBypass();
            state.appendEpochMarker(epoch, markerId);
            journal.logMutation(
                    EntryHeader.Type.EPOCH_MARKER,
                    Unpooled.buffer(Integer.BYTES + Long.BYTES).writeInt(epoch).writeLong(markerId));
        }
    }

    @Override
    public void appendBatch(ByteBuf source, int index, int length) {
        int epoch = RecordBatches.getLeaderEpoch(source, index);
        checkState(
                epoch == getEndEpoch(),
                "Batch epoch is not the end epoch: epoch=%s, endEpoch=%s",
                epoch,
                getEndEpoch());
        if (core.isClosed()) {
            return;
        }

        int producerCount = state.producers.getProducerCount();
        TailChunk chunk = state.appendBatch(source, index, length, shard.getTickTimeMs());
        if (state.producers.getProducerCount() > producerCount) {
            shard.producerExpirer.publishNewRow(getPartitionId().topicId());
        }
        if (bypass.isActive()) {
            bypass.dropCommittedChunks();
        } else if (length < shard.config.sharing().minBatchBytes()) {
            boolean needsLocation =
                    shard.services.context().deferral().getWalLevel().includesLog(core.getConfig())
                            && length >= shard.config.sharing().deferral().minBatchBytes();
            journal.logBatch(chunk, length, RecordBatches.getBaseOffset(source, index), needsLocation);
        } else {
            journal.logLargeBatch(chunk, length, RecordBatches.getBaseOffset(source, index));
        }
    }

    @Override
    public void truncateTo(LogPosition position) {
        if (!core.isClosed() && !position.equals(getEndPosition())) {
            bypass.endBypass();
            core.recordRemovalOfDamage();
            state.truncateTo(position);
            logTruncation(position, List.of());
        }
    }

    @Override
    public int getGeneration() {
        return state.getGeneration();
    }

    @Override
    public void rollBackTo(LogPosition position, List<OpenTransaction> reopened) {
        if (!core.isClosed()) {
            bypass.endBypass();
            core.recordRemovalOfDamage();
            List<Segment> removed = state.rollBackTo(position, reopened);
            coldReader.removeWindows(position.offset(), Long.MAX_VALUE);
            logTruncation(position, reopened);
            core.deleteSegmentsWhenDurable(removed);
        }
    }

    @Override
    public void advanceCommittedOffset(long offset) {
        if (!core.isClosed()) {
            state.advanceCommittedOffset(offset);
            bypass.dropCommittedChunks();
            flusher.flushIfRunIsComplete(core);
        }
    }

    @Override
    public void advanceStartOffset(long offset, Object requester, Runnable onDurable) {
        bypass.requestJournalUpdate();
        ranges.raiseStartOffset(offset);
        core.submitBarrier(requester, onDurable);
    }

    @Override
    public LogOutline createOutline() {
        return new LogOutline(
                getStartOffset(),
                state.getFirstBatchOffset(),
                Math.min(ranges.findFirstAbsentOffset(), getEndOffset()),
                state.epochs.listEpochMarkers(Long.MAX_VALUE),
                getTransactionHistory().listDivergentTransactions(getEpochHistory()));
    }

    @Override
    public LogSnapshot createSnapshot() {
        return HistorySnapshot.createSnapshot(shard, state, state.getFirstBatchOffset());
    }

    @Override
    public LogSnapshot createCommittedSnapshot() {
        return HistorySnapshot.createSnapshot(shard, state, getCommittedOffset());
    }

    @Override
    public @Nullable LogSnapshot receiveSnapshotPiece(SnapshotPiece piece) {
        receivedSnapshot = null;
        if (core.isClosed()) {
            return null;
        }
        bypass.endBypass();
        long nowMs = shard.getTickTimeMs();
        HistoryBuilder history = state.addSnapshotPiece(
                piece.isFirst(), Unpooled.wrappedBuffer(piece.history()), piece.formatVersion(), nowMs);
        ProducerPageFiles pageFiles = shard.services.segmentFiles().getProducerPages();
        history.queuePages(pageFiles::tryAddPage);
        pageFiles.startWriting();
        // Done for each piece, so that installing the history does not visit all rows in one turn of the loop.
        history.removeBatchesFrom(piece.start().offset());
        journal.logSnapshotPiece(piece);
        receivedSnapshot = piece.isLast()
                ? new HistorySnapshot(shard.pageLoader, state, piece.start(), history.createImage(nowMs))
                : null;
        return receivedSnapshot;
    }

    @Override
    public void resetTo(LogSnapshot snapshot) {
        if (core.isClosed()) {
            return;
        }
        receiveSnapshot(snapshot);
        core.recordRemovalOfDamage();
        List<Segment> removed = state.resetTo(snapshot.start());
        coldReader.removeWindows(0, Long.MAX_VALUE);
        journal.limitDurablePosition(LogPosition.EMPTY);
        journal.logMutation(EntryHeader.Type.RESET, LogCodec.encodePosition(snapshot.start()));
        core.deleteSegmentsWhenDurable(removed);
    }

    @Override
    public void skipTo(LogSnapshot snapshot, long absentBytes, long startOffset) {
        if (core.isClosed()) {
            return;
        }
        receiveSnapshot(snapshot);
        core.recordRemovalOfDamage();
        List<Segment> removed = state.skipTo(snapshot.start(), absentBytes, startOffset);
        CodeProbes.recordHit("storage.skip");
        journal.logSkip(snapshot.start(), absentBytes, startOffset);
        core.deleteSegmentsWhenDurable(removed);
    }

    @Override
    public void appendLostRange(LostRange lost) {
        if (!core.isClosed()) {
            bypass.endBypass();
            state.appendLostRange(lost, shard.getTickTimeMs());
            journal.logMutation(EntryHeader.Type.LOST_RANGE, lost.writeTo(Unpooled.buffer()));
            damage.publishLostRange();
        }
    }

    @Override
    public ReadStatus read(long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if (core.isClosed() || offset < state.getFirstBatchOffset()) {
            return ReadStatus.FAILED;
        }
        checkState(
                endOffset <= getEndOffset(),
                "Read beyond the end offset: readEndOffset=%s, logEndOffset=%s",
                endOffset,
                getEndOffset());
        long nextOffset = offset;
        int readBytes = 0;
        while (nextOffset < endOffset) {
            Chunk tailChunk = state.findTailChunk(nextOffset);
            long limitOffset = tailChunk != null ? endOffset : Math.min(endOffset, ranges.findReadLimit(nextOffset));
            if (limitOffset == nextOffset) {
                return readBytes > 0 ? ReadStatus.OK : ranges.requestAudit(nextOffset);
            }
            Chunk chunk = tailChunk != null ? tailChunk : coldReader.findChunk(nextOffset);
            if (chunk == null) {
                return readBytes > 0 ? ReadStatus.OK : coldReader.startRead(nextOffset, sink.getRequester());
            }
            int start = chunk.findPosition(nextOffset);
            if (RecordBatches.isGap(chunk.getBuffer(), start)) {
                if (RecordBatches.HEADER_SIZE > maxBytes - readBytes && !(allowOversizedBatch && readBytes == 0)) {
                    break;
                }
                // The reader's offsets may be batch boundaries only on a replica that has compacted less.
                ByteBuf gap = RecordBatches.clipGap(chunk.getBuffer(), start, nextOffset, endOffset);
                nextOffset = RecordBatches.getEndOffset(gap, 0);
                sink.acceptBatches(gap, 0, RecordBatches.HEADER_SIZE, nextOffset);
                readBytes += RecordBatches.HEADER_SIZE;
                continue;
            }
            int end = chunk.findRunEnd(start, limitOffset, maxBytes - readBytes, allowOversizedBatch && readBytes == 0);
            if (end == start) {
                break;
            }

            nextOffset = chunk.getOffsetAt(end);
            sink.acceptBatches(chunk.getBuffer(), start, end - start, nextOffset);
            readBytes += end - start;
            if (tailChunk == null) {
                coldReader.recordRead(chunk, end, sink.getRequester());
            }
            if (end < chunk.getSizeBytes()) {
                break;
            }
        }
        return ReadStatus.OK;
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        shard.loop.execute(() -> new TimestampSearch(core, coldReader, callback).findBatch(timestampMs, fromOffset));
    }

    @Override
    public void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback) {
        shard.loop.execute(() -> new TimestampSearch(core, coldReader, callback).findBatchWithMaxTimestamp(fromOffset));
    }

    @Override
    public @Nullable RemoteHead getRemoteHead() {
        return state.getRemoteHead();
    }

    @Override
    public LogDamage getDamage() {
        return damage;
    }

    @Override
    public LogRanges getRanges() {
        return ranges;
    }

    @Override
    public WalBypass getBypass() {
        return bypass;
    }

    void logCreation() {
        journal.logMutation(EntryHeader.Type.CREATE, LogCodec.encodePartitionId(state.partitionId, Unpooled.buffer()));
    }

    void deleteData() {
        bypass.endBypass();
        core.recordRemovalOfDamage();
        journal.logMutation(EntryHeader.Type.DELETE, Unpooled.EMPTY_BUFFER);
        core.deleteSegmentsWhenDurable(state.discardData(getEndOffset()));
        closeLog();
    }

    void closeLog() {
        core.closeLog();
        coldReader.removeWindows(0, Long.MAX_VALUE);
    }

    LogImage createImage() {
        bypass.updateJournal();
        journal.sealNewestEntry();
        return LogCodec.createImage(state, shard.getTickTimeMs());
    }

    private void logTruncation(LogPosition position, List<OpenTransaction> reopened) {
        journal.limitDurablePosition(position);
        journal.logMutation(EntryHeader.Type.TRUNCATE, LogCodec.encodeTruncation(position, reopened));
    }

    /** Makes {@code snapshot} the received history of the state, which the caller then installs. */
    private void receiveSnapshot(LogSnapshot snapshot) {
        bypass.endBypass();
        if (!snapshot.equals(receivedSnapshot)) {
            for (int pieceIndex = 0; pieceIndex < snapshot.getPieceCount(); pieceIndex++) {
                receiveSnapshotPiece(snapshot.encodePiece(pieceIndex, FormatVersion.CURRENT));
            }
        }
        receivedSnapshot = null;
    }
}
