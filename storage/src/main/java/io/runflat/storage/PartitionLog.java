package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's record batches and epoch markers. Owned by its shard's event loop, on which all callbacks run, never
 * inline.
 *
 * <p>Invariant: {@code startOffset <= committedOffset <= endOffset}. A mutation is visible at once and reaches the WAL
 * in call order, unless it is an append during a {@link WalBypass}. After a crash, the log is in a state no older than
 * the one last reported durable, except that the committed and start offsets may be lower. Data at or above the
 * committed offset is always in memory.
 */
public interface PartitionLog extends BatchReader {
    interface Listener {
        /**
         * The durable position or the {@link LogRanges#getContiguousDurableOffset contiguous durable offset} advanced.
         */
        void onDurableAdvanced();

        /** A read that returned {@link ReadStatus#PENDING} may now have another result, or a range was replaced. */
        void onReadReady();

        /** A read or the scrub found new corruption in these committed offsets; see {@link #getDamage}. */
        void onCorruptionFound(long startOffset, long endOffset);

        /** The log has a new lost range; see {@link LogDamage#findLostRange}. */
        default void onLostRangeAdded() {}

        /** See {@link LogRanges#findStaleRange}. */
        default void onStaleRangeFound() {}

        /** A {@link WalBypass} has ended, and may have left absent ranges. */
        default void onBypassEnded() {}
    }

    PartitionId getPartitionId();

    void setListener(Listener listener);

    /**
     * At each retention check, {@code listener} receives the end of the offsets that exceed the limits of
     * {@link #setConfig}, if there are any. The log deletes nothing without {@link #advanceStartOffset}.
     */
    void setExpiryListener(LongConsumer listener);

    void setConfig(LogConfig config);

    long getStartOffset();

    long getCommittedOffset();

    long getEndOffset();

    /** The epoch of the last marker, or {@link LogPosition#NO_EPOCH}. */
    int getEndEpoch();

    /** With {@link #getDurableEpoch}, the end of the longest prefix of the current log that is on stable storage. */
    long getDurableOffset();

    int getDurableEpoch();

    long getSizeBytes();

    /** Estimates the disk space of the log, after compression. It reads no batch, so a closed log answers too. */
    long getStoredBytes();

    EpochHistory getEpochHistory();

    ProducerHistory getProducerHistory();

    ProducerLookup createProducerLookup(long producerId);

    TransactionHistory getTransactionHistory();

    /** Returns the offset below which every batch is committed, and every transaction has a committed outcome. */
    default long getLastStableOffset() {
        return getTransactionHistory().getLastStableOffset(getCommittedOffset());
    }

    default LogPosition getEndPosition() {
        return new LogPosition(getEndEpoch(), getEndOffset());
    }

    /**
     * Returns whether {@code sizeBytes} more would exceed this log's share of memory for uncommitted data. A leader
     * checks this besides {@link LogStore#hasCapacity}, so that a partition that cannot commit leaves memory for the
     * others, and checkpoints copy little.
     */
    boolean exceedsUncommittedLimit(int sizeBytes);

    /** Starts {@code epoch}, which is above {@link #getEndEpoch}. Needs no capacity. */
    void appendEpochMarker(int epoch, long markerId);

    default void appendEpochMarker(int epoch) {
        appendEpochMarker(epoch, EpochMarker.UNKNOWN_ID);
    }

    /** Returns {@link EpochMarker#UNKNOWN_ID} if {@code epoch} has no marker. */
    long findEpochMarkerId(int epoch);

    /** Returns the markers of the epochs that overlap {@code range}. */
    List<EpochMarker> listEpochMarkers(OffsetRange range);

    /**
     * Finds the first epoch of {@code peerMarkers} that another leader has started in this log. Returns whichever of
     * its two markers has the lower offset, from which on the logs differ, or null.
     */
    @Nullable
    EpochMarker findConflictingEpochMarker(List<EpochMarker> peerMarkers);

    /**
     * Copies one valid batch whose base offset is {@link #getEndOffset} and whose leader epoch is {@link #getEndEpoch}.
     * The caller has checked {@link LogStore#hasCapacity}.
     */
    void appendBatch(ByteBuf source, int index, int length);

    /**
     * Removes the batches at or above {@code position.offset()} and the markers above {@code position.epoch()}. The
     * position is in this log and not below the committed offset. Lowers the durable position at once; writes that are
     * in flight cannot raise it above the retained prefix.
     */
    void truncateTo(LogPosition position);

    /**
     * Like {@link #truncateTo}, but also removes committed records and lowers the committed offset. {@code position} is
     * above the start offset. Producers are forgotten if all their remembered batches are removed.
     *
     * @param reopened the transactions that start below {@code position} and lose their control batch. The log itself
     *     remembers only the aborted ones
     */
    void rollBackTo(LogPosition position, List<OpenTransaction> reopened);

    default void rollBackTo(LogPosition position) {
        rollBackTo(position, List.of());
    }

    /** Changes whenever committed records are discarded, so that their offsets may be reused. */
    int getGeneration();

    /** Declares that data below {@code offset}, a batch boundary, is never truncated. A lower value is ignored. */
    void advanceCommittedOffset(long offset);

    /**
     * Hides the data below {@code offset}, which is at most the committed offset and may be inside a batch, and deletes
     * whole segments below it. Runs {@code onDurable} once the new start offset survives a crash.
     */
    default void advanceStartOffset(long offset, Runnable onDurable) {
        advanceStartOffset(offset, onDurable, onDurable);
    }

    /**
     * For a caller that repeats this throughout a {@link WalBypass}: {@code onDurable} may replace the earlier
     * callbacks of {@code requester} that have not run.
     */
    void advanceStartOffset(long offset, Object requester, Runnable onDurable);

    LogOutline createOutline();

    /** Describes the start of this log for {@link #resetTo} on a follower. */
    LogSnapshot createSnapshot();

    /** Describes this log at its committed offset. */
    LogSnapshot createCommittedSnapshot();

    /**
     * Decodes and journals the next piece of a peer's snapshot, without a visible effect. After the last piece it
     * returns the snapshot, which this log can then install in constant time unless it is appended to first.
     *
     * @throws io.runflat.common.MalformedDataException if the piece is invalid or follows no first piece
     */
    @Nullable
    LogSnapshot receiveSnapshotPiece(SnapshotPiece piece);

    /**
     * Atomically discards all data and continues from {@code snapshot.start()}. The durable position is
     * {@link LogPosition#EMPTY} until the reset is durable.
     *
     * @throws io.runflat.common.MalformedDataException if the snapshot is invalid; the log is then unchanged
     */
    void resetTo(LogSnapshot snapshot);

    /**
     * Continues from {@code snapshot.start()} and keeps all data, which becomes committed. The offsets in between are
     * absent. This log must be a prefix of the snapshot's source. The durable position advances once the skip is
     * durable.
     *
     * @param absentBytes the estimated size of the skipped batches
     * @param startOffset the source's start offset, which this log adopts in the same WAL entry unless its own is
     *     higher
     * @throws io.runflat.common.MalformedDataException if the snapshot is invalid, does not start after the end of this
     *     log, or contradicts its last epoch; the log is then unchanged
     */
    void skipTo(LogSnapshot snapshot, long absentBytes, long startOffset);

    /**
     * Continues after {@code lost}, which starts at {@link #getEndOffset}, and commits up to its end. Needs no
     * capacity.
     *
     * @throws io.runflat.common.MalformedDataException if {@code lost} is invalid; the log is then unchanged
     */
    void appendLostRange(LostRange lost);

    /** Null unless the log has adopted one since it was last reset; see {@link RemoteRanges}. */
    @Nullable
    RemoteHead getRemoteHead();

    LogDamage getDamage();

    LogRanges getRanges();

    WalBypass getBypass();
}
