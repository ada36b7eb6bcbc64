package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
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

    /** No entry up to {@code version} may report a position above {@code position}. */
    private record DurableLimit(long version, LogPosition position) {}

    private final LogState state;
    private final WalSubmitter submitter;
    private final ShardMemory memory;
    private final Runnable onDurableAdvanced;

    /** The large batches that may be unflushed, in offset order. */
    private final Deque<BatchLocation> locations = new ArrayDeque<>(0);

    private List<DurableLimit> durableLimits = List.of();
    private long extensibleEntrySequence = NO_ENTRY;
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
    void logBatch(TailChunk chunk, int length) {
        if (submitter.findOpenEntry(extensibleEntrySequence) instanceof PendingEntry entry
                && chunk.equals(entry.chunk)) {
            entry.endOffset = state.tail.getEndOffset();
            submitter.extendEntry(entry, length);
            return;
        }
        submitBatch(chunk, length, null);
    }

    /** Like {@link #logBatch}, but the batch has its own entry, so that a segment can refer to it. */
    void logLargeBatch(TailChunk chunk, int length, long baseOffset) {
        BatchLocation location = new BatchLocation(baseOffset);
        locations.add(location);
        submitBatch(chunk, length, location);
        sealNewestEntry();
    }

    List<BatchLocation> listUnflushedLocations() {
        while (!locations.isEmpty() && locations.getFirst().getBaseOffset() < state.tail.getFlushedOffset()) {
            locations.removeFirst();
        }
        return List.copyOf(locations);
    }

    void logMutation(EntryHeader.Type type, ByteBuf payload) {
        submitEntry(new PendingEntry(createHeader(type), payload.nioBuffer(), 0, payload.readableBytes(), null, null));
    }

    /** Later batches get a new entry and version, as they must after a checkpoint has captured the current one. */
    void sealNewestEntry() {
        extensibleEntrySequence = NO_ENTRY;
    }

    /** Lowers the durable position, and the position that each entry in flight will report, to {@code limit}. */
    void limitDurablePosition(LogPosition limit) {
        while (!locations.isEmpty() && locations.getLast().getBaseOffset() >= limit.offset()) {
            locations.removeLast();
        }
        if (limit.compareTo(new LogPosition(durableEpoch, durableOffset)) < 0) {
            durableEpoch = limit.epoch();
            durableOffset = limit.offset();
        }
        durableLimits = Stream.concat(durableLimits.stream(), Stream.of(new DurableLimit(state.version, limit)))
                .toList();
    }

    private void submitBatch(TailChunk chunk, int length, @Nullable BatchLocation location) {
        memory.pinChunk(chunk);
        int index = chunk.getChunk().getSizeBytes() - length;
        submitEntry(new PendingEntry(
                createHeader(EntryHeader.Type.BATCHES), chunk.getChunk().getView(), index, length, chunk, location));
    }

    private EntryHeader createHeader(EntryHeader.Type type) {
        // These move the committed offset by themselves; replay would apply the new value to the old data.
        long committedOffset = switch (type) {
            case RESET, SKIP, LOST_RANGE -> 0;
            default -> state.tail.getCommittedOffset();
        };
        return new EntryHeader(type, state.logId, ++state.version, committedOffset);
    }

    private void submitEntry(PendingEntry entry) {
        extensibleEntrySequence = submitter.submitEntry(entry);
    }

    private final class PendingEntry extends WalEntry {
        private final @Nullable TailChunk chunk;
        private final long version = state.version;
        private int endEpoch = state.epochs.getEndEpoch();
        private long endOffset = state.tail.getEndOffset();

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
