package io.runflat.storage.log;

import static io.runflat.common.Checks.checkFormat;
import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogOutline;
import io.runflat.storage.LostRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.OpenTransaction;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.history.BatchSequence;
import io.runflat.storage.history.EpochTable;
import io.runflat.storage.history.HistoryBuilder;
import io.runflat.storage.history.HistoryImage;
import io.runflat.storage.history.ProducerTable;
import io.runflat.storage.history.TransactionImage;
import io.runflat.storage.history.TransactionTable;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.LogTail;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.memory.TailChunk;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log and its mutations, without I/O. Live operations and WAL replay call the same methods. Owned by
 * recovery, then by the shard's event loop.
 *
 * <p>The extents and the unflushed tail together cover all offsets. Each {@code nowMs} is monotonic time.
 */
public final class LogState {
    final PartitionId partitionId;
    final long logId;
    final LogTail tail;
    final EpochTable epochs;
    final ProducerTable producers = new ProducerTable();
    final ExtentMap extents = new ExtentMap();
    final LogIntegrity integrity = new LogIntegrity();

    /** Null until the log has a transactional batch. */
    @Nullable
    TransactionTable transactions;

    /** The version of the last WAL entry. */
    long version;

    /** Changes when committed data is discarded, which voids the writes in flight. */
    private int generation;

    /** Rises whenever the start offset changes or a range is replaced. */
    private long removalCount;

    /** The pieces of a snapshot so far. Appending to the log abandons them. */
    private @Nullable HistoryBuilder receivedHistory;

    private long startOffset;

    /** The highest known batch boundary at or below the start offset. */
    private long firstBatchOffset;

    private @Nullable RemoteHead remoteHead;

    LogState(PartitionId partitionId, long logId, ShardMemory memory) {
        this.partitionId = partitionId;
        this.logId = logId;
        this.tail = new LogTail(memory, 0);
        this.epochs = new EpochTable(tail::getEndOffset);
    }

    public List<Segment> getSegments() {
        return extents.listSegments();
    }

    TransactionHistory getTransactionHistory() {
        return transactions == null ? TransactionTable.EMPTY : transactions;
    }

    int getGeneration() {
        return generation;
    }

    long getRemovalCount() {
        return removalCount;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getFirstBatchOffset() {
        return firstBatchOffset;
    }

    @Nullable
    RemoteHead getRemoteHead() {
        return remoteHead;
    }

    /** See {@link io.runflat.storage.LogRanges#findRemoteRange}. */
    @Nullable
    OffsetRange findRemoteRange(long offset) {
        return remoteHead == null ? null : extents.findCoveredHoles(remoteHead, offset);
    }

    /** Returns the unused segments. */
    List<Segment> adoptRemoteHead(RemoteHead head) {
        restoreRemoteHead(head);
        advanceStartOffset(head.logStartOffset(), head.firstBatchOffset());
        return removeSegmentsBelowStart();
    }

    void restoreRemoteHead(RemoteHead head) {
        checkFormat(
                head.getEndOffset() <= tail.getCommittedOffset(),
                "Remote head ends above the committed offset: head=%s, committedOffset=%s",
                head,
                tail.getCommittedOffset());
        remoteHead = head;
    }

    /** Returns null if the tail lacks {@code offset}, or has records there that compaction has removed. */
    @Nullable
    Chunk findTailChunk(long offset) {
        Extent extent = offset < Math.max(extents.getCompactedEndOffset(), extents.getStaleEndOffset())
                ? extents.findExtent(offset)
                : null;
        return extent != null
                        && (!extent.isHeld() || extent.segment().compaction().isCompacted())
                ? null
                : tail.findChunk(offset);
    }

    /** Counts each offset once, although replay also puts deleted and replaced batches into the tail. */
    long getSizeBytes() {
        return extents.getHeldBytes() + measureUnflushedBytes(startOffset, tail.getEndOffset());
    }

    /** Returns the size of the retained batches between the offsets that only the tail provides. */
    long measureUnflushedBytes(long fromOffset, long toOffset) {
        long offset = Math.max(Math.max(fromOffset, startOffset), tail.getFlushedOffset());
        long sizeBytes = 0;
        for (Extent extent : extents.listExtents(offset, toOffset)) {
            sizeBytes += tail.measureBytes(offset, extent.startOffset());
            offset = extent.endOffset();
        }
        return sizeBytes + tail.measureBytes(offset, toOffset);
    }

    void appendEpochMarker(int epoch, long markerId) {
        checkState(
                epoch > epochs.getEndEpoch(),
                "Marker epoch is not above the end epoch: epoch=%s, endEpoch=%s",
                epoch,
                epochs.getEndEpoch());
        receivedHistory = null;
        epochs.appendEpochMarker(epoch, tail.getEndOffset(), markerId);
    }

    TailChunk appendBatch(ByteBuf source, int index, int length, long nowMs) {
        long baseOffset = RecordBatches.getBaseOffset(source, index);
        checkState(
                baseOffset == tail.getEndOffset(),
                "Base offset is not the end offset: baseOffset=%s, endOffset=%s",
                baseOffset,
                tail.getEndOffset());

        receivedHistory = null;
        producers.recordBatch(
                source, index, epochs.findEpochStartOffset(RecordBatches.getLeaderEpoch(source, index)), nowMs);
        if (RecordBatches.isTransactional(source, index)) {
            transactions = Objects.requireNonNullElseGet(transactions, TransactionTable::new);
            transactions.recordBatch(source, index, nowMs);
        }
        return tail.appendBatch(source, index, length);
    }

    void appendLostRange(LostRange lost, long nowMs) {
        OffsetRange range = lost.range();
        checkFormat(
                range.startOffset() == tail.getEndOffset() && range.endOffset() > range.startOffset(),
                "Lost range does not follow the end offset: range=%s, endOffset=%s",
                range,
                tail.getEndOffset());
        BatchSequence.decodeSequences(lost).forEach(batch -> producers.recordLostBatch(batch, nowMs));
        receivedHistory = null;
        appendHole(range.endOffset(), 0, lost.maxTimestampMs());
        integrity.lostRanges.addRange(range.startOffset(), range.endOffset());
    }

    /** Continues from {@code start} with the received history, and keeps the data. Returns the unused segments. */
    List<Segment> skipTo(LogPosition start, long absentBytes, long sourceStartOffset) {
        LogPosition end = new LogPosition(epochs.getEndEpoch(), tail.getEndOffset());
        checkFormat(
                start.offset() > end.offset() && start.epoch() >= Math.max(0, end.epoch()) && absentBytes >= 0,
                "Skip has an invalid target, log end or size: start=%s, end=%s, absentBytes=%s",
                start,
                end,
                absentBytes);
        checkFormat(
                sourceStartOffset <= start.offset(),
                "Skip has a start offset above its target: startOffset=%s, target=%s",
                sourceStartOffset,
                start);
        int lastEpoch = epochs.findEpochOfOffset(end.offset() - 1);
        int sourceEpoch = getReceivedHistory().findEpochOfOffset(end.offset() - 1);
        checkFormat(
                lastEpoch == sourceEpoch || lastEpoch == LogPosition.NO_EPOCH || sourceEpoch == LogPosition.NO_EPOCH,
                "The last batch has another epoch in the snapshot: lastEpoch=%s, sourceEpoch=%s",
                lastEpoch,
                sourceEpoch);
        installReceivedHistory(start);
        appendHole(start.offset(), absentBytes, Long.MAX_VALUE);
        long firstMarkerOffset = Objects.requireNonNull(epochs.findNextEpochMarker(LogPosition.NO_EPOCH))
                .offset();
        advanceStartOffset(Math.max(sourceStartOffset, firstMarkerOffset), firstMarkerOffset);
        return removeSegmentsBelowStart();
    }

    /** Returns the unused segments. */
    List<Segment> replaceRange(Replacement replacement) {
        Segment segment = replacement.segment();
        checkState(
                segment.endOffset() <= tail.getCommittedOffset(),
                "Replacement ends above the committed offset: segmentEndOffset=%s, committedOffset=%s",
                segment.endOffset(),
                tail.getCommittedOffset());
        removalCount++;
        List<Segment> unused = new ArrayList<>(extents.replaceRange(replacement));
        integrity.removeDamage(segment.baseOffset(), segment.endOffset());
        if (transactions != null) {
            transactions.purgeAborts(segment.compaction().getPurgeOffset(segment.baseOffset(), segment.endOffset()));
        }
        unused.addAll(removeSegmentsBelowStart());
        if (segment.baseOffset() <= startOffset) {
            advanceStartOffset(startOffset, segment.baseOffset());
        }
        return unused;
    }

    private void appendHole(long endOffset, long sizeBytes, long maxTimestampMs) {
        addHole(new OffsetRange(tail.getEndOffset(), endOffset), sizeBytes, maxTimestampMs);
        tail.skipTo(endOffset);
        commitHistories(endOffset);
    }

    private void commitHistories(long committedOffset) {
        producers.advanceCommittedOffset(committedOffset);
        if (transactions != null) {
            transactions.advanceCommittedOffset(committedOffset);
        }
    }

    /** {@code range} lies above all extents, and the tail lacks it. */
    void addHole(OffsetRange range, long sizeBytes, long maxTimestampMs) {
        extents.addLast(Extent.coverSegment(Segment.createHole(partitionId, range, sizeBytes, maxTimestampMs)));
    }

    void truncateTo(LogPosition position) {
        long offset = position.offset();
        checkState(
                offset >= tail.getCommittedOffset(),
                "Truncation of committed data: offset=%s, committedOffset=%s",
                offset,
                tail.getCommittedOffset());
        checkState(
                offset <= tail.getEndOffset(),
                "Truncation beyond the end offset: offset=%s, endOffset=%s",
                offset,
                tail.getEndOffset());
        tail.truncateTo(offset);
        producers.truncateTo(offset);
        if (transactions != null) {
            transactions.truncateTo(offset);
        }
        integrity.removeDamage(offset, Long.MAX_VALUE);
        epochs.removeEpochsAbove(position.epoch());
    }

    /** Truncates also below the committed offset. Returns the unused segments. */
    List<Segment> rollBackTo(LogPosition position, List<OpenTransaction> reopened) {
        long offset = position.offset();
        if (offset >= tail.getCommittedOffset()) {
            truncateTo(position);
            return List.of();
        }
        checkState(
                offset > startOffset,
                "Rollback is not above the start offset: offset=%s, startOffset=%s",
                offset,
                startOffset);
        generation++;
        producers.removeBatchesFrom(offset, 0);
        if (transactions != null || !reopened.isEmpty()) {
            transactions = Objects.requireNonNullElseGet(transactions, TransactionTable::new);
            transactions.rollBackTo(offset, reopened);
        }
        tail.rollBackTo(offset);
        if (remoteHead != null && remoteHead.getEndOffset() > offset) {
            remoteHead = remoteHead.truncateTo(
                    offset, epochs.listEpochMarkers(offset - 1).getLast());
        }
        truncateTo(position);
        return extents.removeFrom(offset);
    }

    void advanceCommittedOffset(long offset) {
        if (offset > tail.getCommittedOffset()) {
            checkState(
                    offset <= tail.getEndOffset(),
                    "Commit beyond the end offset: offset=%s, endOffset=%s",
                    offset,
                    tail.getEndOffset());
            tail.advanceCommittedOffset(offset);
            commitHistories(offset);
        }
    }

    /** {@code knownBoundary} is a batch boundary at or below the resulting start offset. */
    void advanceStartOffset(long offset, long knownBoundary) {
        checkState(
                offset <= tail.getCommittedOffset(),
                "Start beyond the committed offset: offset=%s, committedOffset=%s",
                offset,
                tail.getCommittedOffset());
        removalCount++;
        startOffset = Math.max(startOffset, offset);
        firstBatchOffset = Math.max(firstBatchOffset, knownBoundary);
        Chunk chunk = findTailChunk(startOffset);
        Extent extent = extents.findExtent(startOffset);
        if (chunk != null) {
            firstBatchOffset = chunk.getOffsetAt(chunk.findPosition(startOffset));
        } else {
            firstBatchOffset = Math.max(firstBatchOffset, extent != null ? extent.startOffset() : startOffset);
        }
        epochs.removeEpochsEndingBelow(firstBatchOffset);
        if (transactions != null) {
            transactions.advanceStartOffset(firstBatchOffset);
        }
        integrity.removeDamage(0, firstBatchOffset);
    }

    /**
     * Replays an entry of format version 3: adopts the lower start offset of {@code source} and its earlier epochs, and
     * leaves the offsets below {@code retainedOffset} absent.
     */
    void replayLowerStart(long retainedOffset, long absentBytes, LogOutline source) {
        checkState(
                source.startOffset() < startOffset && retainedOffset <= tail.getCommittedOffset(),
                "Start offset does not fall, or retained offset is not committed: newStartOffset=%s, retainedOffset=%s",
                source.startOffset(),
                retainedOffset);
        epochs.prependEpochMarkers(source.markers());
        startOffset = source.startOffset();
        // Replay may have found a higher first batch, and deleted the segment before it.
        long holeEndOffset = Math.max(retainedOffset, firstBatchOffset);
        firstBatchOffset = Math.min(source.firstBatchOffset(), holeEndOffset);
        integrity.removeDamage(0, holeEndOffset);
        OffsetRange range = new OffsetRange(firstBatchOffset, holeEndOffset);
        extents.replacePrefix(Extent.coverSegment(Segment.createHole(partitionId, range, absentBytes, Long.MAX_VALUE)));
    }

    /** Sets the offsets of a new log from its image. */
    void restoreOffsets(long storedStartOffset, long storedFirstBatchOffset, long flushedOffset) {
        startOffset = storedStartOffset;
        firstBatchOffset = storedFirstBatchOffset;
        tail.resetTo(flushedOffset);
    }

    /** Returns the highest end of a damaged range at or below {@code offset}, or 0. */
    long findDamageEnd(long offset) {
        return Math.max(integrity.corruptRanges.findLastEnd(offset), integrity.lostRanges.findLastEnd(offset));
    }

    void restoreIntegrity(ByteBuf input, int formatVersion) {
        integrity.decodeIntegrity(input);
        integrity.lostRanges.removeRange(tail.getEndOffset(), Long.MAX_VALUE);
        // Replay keeps in memory what had been flushed, and writes it to a new segment.
        for (OffsetRange range = integrity.corruptRanges.findRange(tail.getFlushedOffset());
                range != null;
                range = integrity.corruptRanges.findRange(tail.getFlushedOffset())) {
            integrity.removeDamage(Math.max(range.startOffset(), tail.getFlushedOffset()), range.endOffset());
        }
    }

    void recordMissingSegment(Segment segment) {
        for (Extent extent : extents.listExtents(segment.baseOffset(), segment.endOffset())) {
            if (extent.isHeld() && extent.segment().id() == segment.id()) {
                integrity.addCorruptRange(Math.max(extent.startOffset(), firstBatchOffset), extent.endOffset());
            }
        }
    }

    /** Returns the removed segments. */
    List<Segment> removeSegmentsBelowStart() {
        return extents.removeBelow(startOffset);
    }

    /** Returns the unused segments. */
    List<Segment> completeFlush(Segment target, Segment written) {
        tail.advanceFlushedOffset(written.endOffset());
        return extents.completeFlush(target, written);
    }

    /** Frees the memory and returns all segments. */
    List<Segment> discardData(long newEndOffset) {
        generation++;
        remoteHead = null;
        tail.resetTo(newEndOffset);
        integrity.removeDamage(0, Long.MAX_VALUE);
        return extents.removeAll();
    }

    /** Has no visible effect before {@link #installReceivedHistory}. An invalid piece discards the earlier ones. */
    HistoryBuilder addSnapshotPiece(boolean isFirst, ByteBuf piece, int formatVersion, long nowMs) {
        HistoryBuilder history = isFirst ? new HistoryBuilder() : getReceivedHistory();
        receivedHistory = null;
        receivedHistory = history.addPiece(piece, formatVersion, nowMs);
        return history;
    }

    /** Continues from {@code start} with the received history. Returns the removed segments. */
    List<Segment> resetTo(LogPosition start) {
        installReceivedHistory(start);
        startOffset = start.offset();
        firstBatchOffset = start.offset();
        return discardData(start.offset());
    }

    /** Replaces the histories, or throws before it changes anything. */
    private void installReceivedHistory(LogPosition start) {
        HistoryBuilder history = getReceivedHistory();
        LogPosition lastMarker = history.getLastEpochMarker();
        checkFormat(
                lastMarker.epoch() <= start.epoch() && lastMarker.offset() <= start.offset(),
                "Snapshot has an epoch marker after its start: lastMarker=%s, start=%s",
                lastMarker,
                start);
        transactions = history.getTransactions(start.offset());
        receivedHistory = null;
        history.removeBatchesFrom(start.offset());
        history.moveTo(epochs, producers);
        if (epochs.getEndEpoch() < start.epoch()) {
            epochs.appendEpochMarker(start.epoch(), start.offset(), EpochMarker.UNKNOWN_ID);
        }
    }

    private HistoryBuilder getReceivedHistory() {
        if (receivedHistory == null) {
            throw new MalformedDataException("Snapshot of " + partitionId + " lacks its first piece");
        }
        return receivedHistory;
    }

    @Nullable
    HistoryImage captureReceivedHistory(long nowMs) {
        return receivedHistory == null ? null : receivedHistory.createImage(nowMs);
    }

    void restoreReceivedHistory(ImageParts parts) {
        receivedHistory = parts.receivedHistory;
    }

    HistoryImage captureHistory(long maxOffset, long nowMs) {
        return new HistoryImage(
                epochs.listEpochMarkers(maxOffset),
                producers.captureCommittedRows(nowMs),
                transactions == null ? TransactionImage.EMPTY : transactions.captureImage(maxOffset, nowMs));
    }
}
