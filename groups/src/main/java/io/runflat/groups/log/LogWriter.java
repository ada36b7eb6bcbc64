package io.runflat.groups.log;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.groups.log.LogEntry.Change;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.SnapshotChunk;
import io.runflat.groups.model.GroupError;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Appends entries to an offsets topic partition. Owned by the shard's event loop.
 *
 * <p>A callback never runs inline, and receives {@link GroupError#NONE} once the entry is committed. The writer changes
 * no state: an entry takes effect when {@link GroupLogReplayer} reads it, whatever its callback was told.
 */
public final class LogWriter {
    public static final int MAX_CHANGE_BYTES = 4 << 20;

    private final Partition partition;
    private final EventLoop loop;
    private final int timeoutMs;
    private final SequencedSet<Long> pendingWriteIndexes = new LinkedHashSet<>();
    private Consumer<Change> changeListener = _ -> {};
    private long writeCount;

    public LogWriter(Partition partition, EventLoop loop, int timeoutMs) {
        this.partition = partition;
        this.loop = loop;
        this.timeoutMs = timeoutMs;
    }

    /** {@code listener} runs inline, before the append of each change. */
    public void setChangeListener(Consumer<Change> listener) {
        changeListener = listener;
    }

    public void writeChange(GroupChange change, Consumer<GroupError> callback) {
        int leaderEpoch = partition.getInfo().leaderEpoch();
        Change entry = new Change(leaderEpoch, change);
        changeListener.accept(entry);
        writeEntry(entry, MAX_CHANGE_BYTES, error -> {
            boolean sameEpoch = partition.getInfo().leaderEpoch() == leaderEpoch;
            callback.accept(sameEpoch ? error : GroupError.NOT_COORDINATOR);
        });
    }

    /** The number of writes that have started. */
    long getWriteCount() {
        return writeCount;
    }

    /** Returns whether the first {@code count} writes have all succeeded or failed. */
    boolean hasCompletedWrites(long count) {
        return pendingWriteIndexes.isEmpty() || pendingWriteIndexes.getFirst() >= count;
    }

    void writeChunk(SnapshotChunk chunk, Consumer<GroupError> callback) {
        writeEntry(chunk, Integer.MAX_VALUE, callback);
    }

    private void writeEntry(LogEntry entry, int maxBytes, Consumer<GroupError> callback) {
        ByteBuf batch = EntryBatches.encodeBatch(entry, loop.getClock().getWallClockMs());
        if (batch.readableBytes() > maxBytes) {
            loop.execute(() -> callback.accept(GroupError.MESSAGE_TOO_LARGE));
        } else {
            long writeIndex = writeCount++;
            pendingWriteIndexes.add(writeIndex);
            partition.append(
                    batch,
                    0,
                    batch.readableBytes(),
                    timeoutMs,
                    (error, _) -> loop.execute(() -> {
                        pendingWriteIndexes.remove(writeIndex);
                        callback.accept(toGroupError(error));
                    }));
        }
        batch.release();
    }

    private static GroupError toGroupError(PartitionError error) {
        return switch (error) {
            case NONE -> GroupError.NONE;
            case NOT_LEADER_OR_FOLLOWER, STORAGE_ERROR -> GroupError.NOT_COORDINATOR;
            default -> GroupError.COORDINATOR_NOT_AVAILABLE;
        };
    }
}
