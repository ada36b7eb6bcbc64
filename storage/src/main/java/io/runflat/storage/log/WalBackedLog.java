package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.ClusterClock;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.LogConfig;
import io.runflat.storage.LogDamage;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerHistory;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.history.HistoryBuilder;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.TailChunk;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.wal.BatchLocation;
import io.runflat.storage.wal.EntryHeader;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies each operation to the log's state and submits it to the WAL. Once closed, it ignores mutations. */
final class WalBackedLog implements PartitionLog {
    static final LogConfig DEFAULT_CONFIG =
            new LogConfig(LogConfig.UNLIMITED, LogConfig.UNLIMITED, 1L << 30, Long.MAX_VALUE);

    final LogState state;
    final DamageTracker damage;
    final SegmentFlusher.FlushProgress flushProgress = new SegmentFlusher.FlushProgress();
    private final ShardLogStore store;
    private final LogJournal journal;
    private final ColdLogReader coldReader;
    private @Nullable Listener listener;
    private LogConfig config = DEFAULT_CONFIG;
    private boolean closed;

    /** The snapshot whose pieces are all in the state and in the WAL. */
    private @Nullable LogSnapshot receivedSnapshot;

    /** Changes when all data is discarded, which voids the I/O in flight. */
    private int generation;

    /** The committed offset at the last retention check. Everything below it was committed by {@link #lastCommitTimeMs}. */
    private long stampedOffset = -1;

    private long lastCommitTimeMs = ClusterClock.UNKNOWN_TIME_MS;

    WalBackedLog(ShardLogStore store, LogState state) {
        this.store = store;
        this.state = state;
        this.journal =
                new LogJournal(state, store.submitter, store.memory, () -> notifyListener(Listener::onDurableAdvanced));
        this.damage = new DamageTracker(this, store);
        this.coldReader = new ColdLogReader(this, store.coldCache);
    }

    @Override
    public PartitionId getPartitionId() {
        return state.partitionId;
    }

    @Override
    public void setListener(Listener newListener) {
        listener = newListener;
    }

    @Override
    public void setConfig(LogConfig newConfig) {
        config = newConfig;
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
    public EpochHistory getEpochHistory() {
        return state.epochs;
    }

    @Override
    public ProducerHistory getProducerHistory() {
        return state.producers;
    }

    @Override
    public boolean exceedsUncommittedLimit(int sizeBytes) {
        long uncommittedBytes = state.tail.getUncommittedBytes();
        return uncommittedBytes > 0
                && uncommittedBytes + sizeBytes > store.config.memory().getUncommittedLimitBytesPerLog();
    }

    @Override
    public void appendMarker(int epoch) {
        if (!closed) {
            state.appendMarker(epoch);
            journal.logMutation(EntryHeader.Type.MARKER, Unpooled.copyInt(epoch));
        }
    }

    @Override
    public void appendBatch(ByteBuf source, int index, int length) {
        int epoch = RecordBatches.getLeaderEpoch(source, index);
        checkState(epoch == getEndEpoch(), "Batch epoch is not the end epoch", epoch, getEndEpoch());
        if (closed) {
            return;
        }
        if (RecordBatches.isPlaceholder(source, index)) {
            store.scrubber.recordChange(this);
        }
        TailChunk chunk = state.appendBatch(source, index, length, store.getTickTimeMs());
        if (length < store.config.sharing().minBatchBytes()) {
            journal.logBatch(chunk, length);
        } else {
            journal.logLargeBatch(chunk, length, RecordBatches.getBaseOffset(source, index));
        }
    }

    @Override
    public void truncateTo(LogPosition position) {
        if (!closed && !position.equals(getEndPosition())) {
            recordRemovalOfDamage();
            state.truncateTo(position);
            journal.limitDurablePosition(position);
            journal.logMutation(EntryHeader.Type.TRUNCATE, LogState.encodePosition(position));
        }
    }

    @Override
    public void advanceCommittedOffset(long offset) {
        if (!closed) {
            state.advanceCommittedOffset(offset);
            store.flusher.flushIfRunIsComplete(this);
        }
    }

    @Override
    public void advanceStartOffset(long offset, Runnable onDurable) {
        raiseStartOffset(offset);
        store.submitter.submitBarrier(onDurable);
    }

    @Override
    public LogSnapshot createSnapshot() {
        return state.createSnapshot(state.getFirstBatchOffset(), store.getTickTimeMs());
    }

    @Override
    public LogSnapshot createCommittedSnapshot() {
        return state.createSnapshot(getCommittedOffset(), store.getTickTimeMs());
    }

    @Override
    public @Nullable LogSnapshot receiveSnapshotPiece(SnapshotPiece piece) {
        receivedSnapshot = null;
        if (closed) {
            return null;
        }
        long nowMs = store.getTickTimeMs();
        HistoryBuilder history = state.addSnapshotPiece(
                piece.isFirst(), Unpooled.wrappedBuffer(piece.history()), piece.formatVersion(), nowMs);
        journal.logMutation(
                EntryHeader.Type.SNAPSHOT_PIECE,
                Unpooled.buffer()
                        .writeByte(piece.formatVersion())
                        .writeBoolean(piece.isFirst())
                        .writeBytes(piece.history()));
        receivedSnapshot = piece.isLast() ? new HistorySnapshot(piece.start(), history.createImage(nowMs)) : null;
        return receivedSnapshot;
    }

    @Override
    public void resetTo(LogSnapshot snapshot) {
        if (closed) {
            return;
        }
        receiveSnapshot(snapshot);
        recordRemovalOfDamage();
        List<Segment> removed = state.resetTo(snapshot.start());
        startNextGeneration();
        journal.limitDurablePosition(LogPosition.EMPTY);
        journal.logMutation(EntryHeader.Type.RESET, LogState.encodePosition(snapshot.start()));
        store.deleteSegmentsWhenDurable(removed);
    }

    @Override
    public ReadStatus read(long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if (closed || offset < state.getFirstBatchOffset()) {
            return ReadStatus.FAILED;
        }
        checkState(endOffset <= getEndOffset(), "Read beyond the end offset", endOffset, getEndOffset());
        long nextOffset = offset;
        int readBytes = 0;
        while (nextOffset < endOffset) {
            Chunk tailChunk = state.tail.findChunk(nextOffset);
            Chunk chunk = tailChunk != null ? tailChunk : coldReader.findChunk(nextOffset);
            if (chunk == null) {
                return readBytes > 0 ? ReadStatus.OK : coldReader.startRead(nextOffset);
            }
            int start = chunk.findPosition(nextOffset);
            int end = chunk.findRunEnd(start, endOffset, maxBytes - readBytes, allowOversizedBatch && readBytes == 0);
            if (end == start) {
                break;
            }
            end = tailChunk == null ? end : damage.findPlaceholder(chunk, start, end);
            if (end == start) {
                return readBytes > 0 ? ReadStatus.OK : ReadStatus.LOST;
            }
            nextOffset = chunk.getOffsetAt(end);
            sink.acceptBatches(chunk.getBuffer(), start, end - start, nextOffset);
            readBytes += end - start;
            if (tailChunk == null) {
                coldReader.recordRead(chunk, end);
            }
            if (end < chunk.getSizeBytes()) {
                break;
            }
        }
        return ReadStatus.OK;
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        store.loop.execute(() -> new TimestampSearch(this, coldReader, callback).findBatch(timestampMs, fromOffset));
    }

    @Override
    public void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback) {
        store.loop.execute(() -> new TimestampSearch(this, coldReader, callback).findBatchWithMaxTimestamp(fromOffset));
    }

    @Override
    public LogDamage getDamage() {
        return damage;
    }

    /** Does nothing unless {@code boundary}, a batch boundary, is between the first batch and the start offset. */
    void raiseFirstBatchOffset(long boundary) {
        if (boundary > state.getFirstBatchOffset() && boundary <= getStartOffset()) {
            changeStart(getStartOffset(), boundary);
        }
    }

    void persistIntegrity() {
        if (!closed) {
            journal.logMutation(EntryHeader.Type.INTEGRITY, state.integrity.encodeIntegrity(Unpooled.buffer()));
        }
    }

    LogConfig getConfig() {
        return config;
    }

    int getGeneration() {
        return generation;
    }

    boolean isClosed() {
        return closed;
    }

    void notifyListener(Consumer<Listener> notification) {
        if (listener != null && !closed) {
            notification.accept(listener);
        }
    }

    void logCreation() {
        journal.logMutation(EntryHeader.Type.CREATE, LogState.encodePartitionId(state.partitionId, Unpooled.buffer()));
    }

    void deleteData() {
        recordRemovalOfDamage();
        journal.logMutation(EntryHeader.Type.DELETE, Unpooled.EMPTY_BUFFER);
        store.deleteSegmentsWhenDurable(state.discardData(getEndOffset()));
        closeLog();
    }

    void closeLog() {
        closed = true;
        startNextGeneration();
    }

    List<BatchLocation> listUnflushedLocations() {
        return journal.listUnflushedLocations();
    }

    LogImage createImage() {
        journal.sealNewestEntry();
        return state.createImage(store.getTickTimeMs());
    }

    /** A flush leaves the segment's write time unknown, and this check lowers it to the time of the last commit. */
    void applyRetention(RetentionTimes times) {
        if (stampedOffset != getCommittedOffset()) {
            stampedOffset = getCommittedOffset();
            lastCommitTimeMs = ClusterClock.UNKNOWN_TIME_MS;
        }
        lastCommitTimeMs = Math.min(lastCommitTimeMs, times.getWriteTimeMs());
        state.segments.limitWriteTimes(lastCommitTimeMs);
        long previousStartOffset = getStartOffset();
        raiseStartOffset(state.segments.findExpiredEnd(config, getSizeBytes(), times));
        if (getStartOffset() > previousStartOffset) {
            notifyListener(Listener::onReadReady);
        }
    }

    /** A running flush may extend the last segment, so its completion calls this again. */
    void deleteSegmentsBelowStart() {
        List<Segment> segments = state.getSegments();
        if (!segments.isEmpty()) {
            long limit = flushProgress.isRunning() ? segments.getLast().baseOffset() : Long.MAX_VALUE;
            store.deleteSegmentsWhenDurable(state.segments.removeBelow(Math.min(limit, getStartOffset())));
        }
    }

    void deleteSegmentWhenDurable(Segment segment) {
        store.deleteSegmentsWhenDurable(List.of(segment));
    }

    /** Makes {@code snapshot} the received history of the state, which the caller then installs. */
    private void receiveSnapshot(LogSnapshot snapshot) {
        if (!snapshot.equals(receivedSnapshot)) {
            for (int pieceIndex = 0; pieceIndex < snapshot.getPieceCount(); pieceIndex++) {
                receiveSnapshotPiece(snapshot.encodePiece(pieceIndex));
            }
        }
        receivedSnapshot = null;
    }

    private void raiseStartOffset(long offset) {
        if (!closed && offset > getStartOffset()) {
            // A follower starts at the first batch, so that must lie above the damage that is now hidden.
            changeStart(offset, Math.max(state.getFirstBatchOffset(), state.findDamageEnd(offset)));
            deleteSegmentsBelowStart();
        }
    }

    private void changeStart(long startOffset, long knownBoundary) {
        recordRemovalOfDamage();
        state.advanceStartOffset(startOffset, knownBoundary);
        journal.logMutation(EntryHeader.Type.START_OFFSET, Unpooled.copyLong(startOffset, state.getFirstBatchOffset()));
    }

    /** Called before an operation that may remove damaged offsets. */
    private void recordRemovalOfDamage() {
        if (state.integrity.isDamaged()) {
            store.scrubber.recordChange(this);
        }
    }

    private void startNextGeneration() {
        generation++;
        stampedOffset = -1;
        coldReader.clearWindows();
    }
}
