package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.LogPosition;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.memory.TailChunk;
import io.runflat.storage.wal.BatchLocation;
import io.runflat.storage.wal.EntryHeader;
import io.runflat.storage.wal.WalEntry;
import io.runflat.storage.wal.WalSubmitter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the mutations of one log into WAL entries, and their completions into the durable position. Each method is
 * called after the mutation. Owned by the shard's event loop.
 *
 * <p>It holds no reference to its entries: with thousands of logs, the garbage collector would scan each journal after
 * each append.
 */
final class LogJournal {
    private static final long NO_ENTRY = -1;
    private static final long NOT_SUSPENDED = Long.MAX_VALUE;

    /** No entry up to {@code version} may report a position above {@code position}. */
    private record DurableLimit(long version, LogPosition position) {}

    /** A start offset that was set while the log ended at {@code endOffset}. */
    record DeferredStart(long startOffset, long firstBatchOffset, long endOffset) {}

    private final LogState state;
    private final WalSubmitter submitter;
    private final ShardMemory memory;
    private final Runnable onDurableAdvanced;

    /** The entries with a location that may be unflushed, in offset order. */
    private final Deque<BatchLocation> locations = new ArrayDeque<>(0);

    private List<DurableLimit> durableLimits = List.of();
    private long extensibleEntrySequence = NO_ENTRY;

    /** While the entries are suspended: the log's end after a replay of the submitted ones. */
    private long journaledOffset = NOT_SUSPENDED;

    private int durableEpoch;
    private long durableOffset;

    LogJournal(LogState state, WalSubmitter submitter, ShardMemory memory, Runnable onDurableAdvanced) {
        this.state = state;
        this.submitter = submitter;
        this.memory = memory;
        this.onDurableAdvanced = onDurableAdvanced;
        this.durableEpoch = state.epochs.getEndEpoch();
        this.durableOffset = state.tail.getEndOffset();
    }

    int getDurableEpoch() {
        return durableEpoch;
    }

    long getDurableOffset() {
        return durableOffset;
    }

    /** Logs the last batch of {@code chunk}. Consecutive batches share an entry until it is handed to the writer. */
    void logBatch(TailChunk chunk, int length, long baseOffset, boolean needsLocation) {
        if (submitter.findOpenEntry(extensibleEntrySequence) instanceof PendingEntry entry
                && chunk.equals(entry.chunk)
                && (entry.hasLocation() || !needsLocation)) {
            entry.extendTo(state.tail.getEndOffset());
            submitter.extendEntry(entry, length);
            return;
        }
        submitBatches(chunk, length, needsLocation ? addLocation(chunk, length, baseOffset) : null);
    }

    /** Like {@link #logBatch}, but the batch has its own entry, so that a segment can refer to it. */
    void logLargeBatch(TailChunk chunk, int length, long baseOffset) {
        submitBatches(chunk, length, addLocation(chunk, length, baseOffset));
        sealNewestEntry();
    }

    private BatchLocation addLocation(TailChunk chunk, int length, long baseOffset) {
        BatchLocation location = new BatchLocation(
                baseOffset, state.tail.getEndOffset(), chunk.getChunk().getSizeBytes() - length);
        locations.add(location);
        return location;
    }

    List<BatchLocation> listUnflushedLocations() {
        while (!locations.isEmpty() && locations.getFirst().getEndOffset() <= state.tail.getFlushedOffset()) {
            locations.removeFirst();
        }
        return List.copyOf(locations);
    }

    void logMutation(EntryHeader.Type type, ByteBuf payload) {
        checkState(
                journaledOffset >= state.tail.getEndOffset(),
                "Entry overtakes bypassed batches: type=%s, journaledOffset=%s",
                type,
                journaledOffset);
        submitMutation(type, payload);
    }

    void logSnapshotPiece(SnapshotPiece piece) {
        submitMutation(EntryHeader.Type.SNAPSHOT_PIECE, encodePiece(piece));
    }

    private static ByteBuf encodePiece(SnapshotPiece piece) {
        return Unpooled.buffer()
                .writeByte(piece.formatVersion())
                .writeBoolean(piece.isFirst())
                .writeBytes(piece.history());
    }

    void logSkip(LogPosition target, long absentBytes, long startOffset) {
        submitMutation(
                EntryHeader.Type.SKIP,
                LogCodec.encodePosition(target).writeLong(absentBytes).writeLong(startOffset));
    }

    /** May precede bypassed batches, provided that the journal describes all offsets below the start offset. */
    void logStartOffset() {
        logStartOffset(state.getStartOffset(), state.getFirstBatchOffset());
    }

    private void logStartOffset(long startOffset, long firstBatchOffset) {
        checkState(
                startOffset <= journaledOffset,
                "Start offset is above the journaled batches: startOffset=%s, journaledOffset=%s",
                startOffset,
                journaledOffset);
        submitMutation(EntryHeader.Type.START_OFFSET, Unpooled.copyLong(startOffset, firstBatchOffset));
    }

    /** The caller logs no batch until {@link #resumeEntries}. */
    void suspendEntries() {
        journaledOffset = state.tail.getEndOffset();
    }

    /**
     * Logs the batches from the suspension to the start of {@code snapshot} as a skip. The WAL may be stalled, so the
     * pieces wait off the heap, as pinned memory.
     */
    void logDroppedBatches(LogSnapshot snapshot, long sizeBytes) {
        for (int pieceIndex = 0; pieceIndex < snapshot.getPieceCount(); pieceIndex++) {
            ByteBuf payload =
                    memory.copyPinnedBuffer(encodePiece(snapshot.encodePiece(pieceIndex, FormatVersion.CURRENT)));
            submitEntry(new PinnedEntry(createHeader(EntryHeader.Type.SNAPSHOT_PIECE), payload));
        }
        journaledOffset = snapshot.start().offset();
        logSkip(snapshot.start(), sizeBytes, state.getStartOffset());
    }

    /**
     * Logs {@code chunks}, which have all batches that are neither logged nor dropped. Each of {@code starts} is
     * removed and logged between the same batches as it would have been without the suspension.
     */
    void resumeEntries(List<TailChunk> chunks, Deque<DeferredStart> starts) {
        logDueStarts(starts);
        for (TailChunk owner : chunks) {
            Chunk chunk = owner.getChunk();
            int index = 0;
            while (index < chunk.getSizeBytes()) {
                boolean isSplit = !starts.isEmpty() && starts.getFirst().endOffset() < chunk.getEndOffset();
                long endOffset = isSplit ? starts.getFirst().endOffset() : chunk.getEndOffset();
                int endIndex = isSplit ? chunk.findPosition(endOffset) : chunk.getSizeBytes();
                submitRange(owner, index, endIndex - index, endOffset, null);
                index = endIndex;
                logDueStarts(starts);
            }
        }
        journaledOffset = NOT_SUSPENDED;
    }

    private void logDueStarts(Deque<DeferredStart> starts) {
        while (!starts.isEmpty() && starts.getFirst().endOffset() <= journaledOffset) {
            DeferredStart start = starts.removeFirst();
            logStartOffset(start.startOffset(), start.firstBatchOffset());
        }
    }

    /** Later batches get a new entry and version, as they must after a checkpoint has captured the current one. */
    void sealNewestEntry() {
        extensibleEntrySequence = NO_ENTRY;
    }

    /** Lowers the durable position, and the position that each entry in flight will report, to {@code limit}. */
    void limitDurablePosition(LogPosition limit) {
        while (!locations.isEmpty() && locations.getLast().getEndOffset() > limit.offset()) {
            locations.removeLast();
        }
        if (limit.compareTo(new LogPosition(durableEpoch, durableOffset)) < 0) {
            durableEpoch = limit.epoch();
            durableOffset = limit.offset();
        }
        durableLimits = Stream.concat(durableLimits.stream(), Stream.of(new DurableLimit(state.version, limit)))
                .toList();
    }

    private void submitMutation(EntryHeader.Type type, ByteBuf payload) {
        submitEntry(new PendingEntry(createHeader(type), payload.nioBuffer(), 0, payload.readableBytes(), null, null));
    }

    /** Submits the last {@code length} bytes of {@code chunk}. */
    private void submitBatches(TailChunk chunk, int length, @Nullable BatchLocation location) {
        submitRange(
                chunk,
                chunk.getChunk().getSizeBytes() - length,
                length,
                chunk.getChunk().getEndOffset(),
                location);
    }

    /** Submits the batches of {@code chunk} from byte {@code index} to {@code endOffset}. */
    private void submitRange(TailChunk chunk, int index, int length, long endOffset, @Nullable BatchLocation location) {
        memory.pinChunk(chunk);
        EntryHeader header = createHeader(EntryHeader.Type.BATCHES);
        journaledOffset = Math.max(journaledOffset, endOffset);
        submitEntry(new PendingEntry(header, chunk.getChunk().getView(), index, length, chunk, location));
    }

    private EntryHeader createHeader(EntryHeader.Type type) {
        // These move the committed offset by themselves; replay would apply the new value to the old data.
        long committedOffset = switch (type) {
            case RESET, SKIP, LOST_RANGE -> 0;
            default -> Math.min(state.tail.getCommittedOffset(), journaledOffset);
        };
        return new EntryHeader(type, state.logId, ++state.version, committedOffset);
    }

    private void submitEntry(PendingEntry entry) {
        extensibleEntrySequence = submitter.submitEntry(entry);
    }

    /** Owns a buffer of {@link ShardMemory#copyPinnedBuffer}. */
    private final class PinnedEntry extends PendingEntry {
        private final ByteBuf buffer;

        PinnedEntry(EntryHeader header, ByteBuf buffer) {
            super(header, buffer.nioBuffer(), 0, buffer.readableBytes(), null, null);
            this.buffer = buffer;
        }

        @Override
        protected void onDurable() {
            memory.releasePinnedBuffer(buffer);
            super.onDurable();
        }
    }

    private class PendingEntry extends WalEntry {
        private final @Nullable TailChunk chunk;
        private final long version = state.version;
        private int endEpoch = state.epochs.getEndEpoch();
        private long endOffset = Math.min(state.tail.getEndOffset(), journaledOffset);

        PendingEntry(
                EntryHeader header,
                ByteBuffer payload,
                int index,
                int length,
                @Nullable TailChunk chunk,
                @Nullable BatchLocation location) {
            super(header, payload, index, length, location);
            this.chunk = chunk;
        }

        boolean hasLocation() {
            return location != null;
        }

        void extendTo(long offset) {
            endOffset = offset;
            if (location != null) {
                location.extendTo(offset);
            }
        }

        @Override
        protected void onDurable() {
            if (!durableLimits.isEmpty()) {
                applyDurableLimits();
            }
            if (chunk != null) {
                memory.unpinChunk(chunk);
            }
            if (endEpoch > durableEpoch || (endEpoch == durableEpoch && endOffset > durableOffset)) {
                durableEpoch = endEpoch;
                durableOffset = endOffset;
                onDurableAdvanced.run();
            }
        }

        private void applyDurableLimits() {
            durableLimits = List.copyOf(durableLimits.stream()
                    .filter(limit -> limit.version() >= version)
                    .toList());
            for (DurableLimit limit : durableLimits) {
                if (limit.position().compareTo(new LogPosition(endEpoch, endOffset)) < 0) {
                    endEpoch = limit.position().epoch();
                    endOffset = limit.position().offset();
                }
            }
        }
    }
}
