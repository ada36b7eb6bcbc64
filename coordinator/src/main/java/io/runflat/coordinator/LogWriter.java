package io.runflat.coordinator;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.coordinator.Entry.Change;
import io.runflat.coordinator.Entry.SnapshotChunk;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Appends entries to an offsets topic partition. Owned by the shard's event loop.
 *
 * <p>A callback never runs inline, and receives {@link CoordinatorError#NONE} once the entry is committed. The writer
 * changes no state: an entry takes effect when {@link LogReplayer} reads it, whatever its callback was told.
 */
public final class LogWriter<C> {
    private static final int DEFAULT_MAX_CHANGE_BYTES = 4 << 20;

    private record Waiter(long writeCount, Runnable task) {}

    private final Partition partition;
    private final EventLoop loop;
    private final EntryFormat<C> format;
    private final int timeoutMs;
    private final SequencedSet<Long> pendingWriteIndexes = new LinkedHashSet<>();
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private Consumer<Change<C>> changeListener = _ -> {};
    private long writeCount;

    LogWriter(Partition partition, EventLoop loop, EntryFormat<C> format, int timeoutMs) {
        this.format = format;
        this.partition = partition;
        this.loop = loop;
        this.timeoutMs = timeoutMs;
    }

    /** {@code listener} runs inline, before the append of each change. */
    public void setChangeListener(Consumer<Change<C>> listener) {
        changeListener = listener;
    }

    /** Fails with {@link CoordinatorError#MESSAGE_TOO_LARGE} above 4 MiB. */
    public void writeChange(C change, Consumer<CoordinatorError> callback) {
        writeChange(change, DEFAULT_MAX_CHANGE_BYTES, callback);
    }

    public void writeChange(C change, int maxBytes, Consumer<CoordinatorError> callback) {
        writeChange(change, maxBytes, /* endsTransaction= */ false, callback);
    }

    /** See {@link AppendRequest#setEndsTransaction}. */
    public void writeTransactionEnd(C change, Consumer<CoordinatorError> callback) {
        writeChange(change, DEFAULT_MAX_CHANGE_BYTES, /* endsTransaction= */ true, callback);
    }

    private void writeChange(C change, int maxBytes, boolean endsTransaction, Consumer<CoordinatorError> callback) {
        int leaderEpoch = partition.getInfo().leaderEpoch();
        Change<C> entry = new Change<>(leaderEpoch, change);
        changeListener.accept(entry);
        writeEntry(entry, maxBytes, endsTransaction, error -> {
            boolean sameEpoch = partition.getInfo().leaderEpoch() == leaderEpoch;
            callback.accept(sameEpoch ? error : CoordinatorError.NOT_COORDINATOR);
        });
    }

    /** Runs {@code task} once the writes that have started have all succeeded or failed, inline if they have. */
    void runAfterWrites(Runnable task) {
        waiters.add(new Waiter(writeCount, task));
        runWaiters();
    }

    private void runWaiters() {
        while (!waiters.isEmpty() && hasCompletedWrites(waiters.element().writeCount())) {
            waiters.remove().task().run();
        }
    }

    private boolean hasCompletedWrites(long count) {
        return pendingWriteIndexes.isEmpty() || pendingWriteIndexes.getFirst() >= count;
    }

    void writeChunk(SnapshotChunk<C> chunk, Consumer<CoordinatorError> callback) {
        writeEntry(chunk, Integer.MAX_VALUE, /* endsTransaction= */ false, callback);
    }

    private void writeEntry(
            Entry<C> entry, int maxBytes, boolean endsTransaction, Consumer<CoordinatorError> callback) {
        ByteBuf batch = EntryBatches.encodeBatch(
                format.encodeEntry(entry), loop.getClock().getWallClockMs());
        if (batch.readableBytes() > maxBytes) {
            loop.execute(() -> callback.accept(CoordinatorError.MESSAGE_TOO_LARGE));
        } else {
            long writeIndex = writeCount++;
            pendingWriteIndexes.add(writeIndex);
            partition.append(
                    new AppendRequest(null, timeoutMs)
                            .setBatch(batch, 0, batch.readableBytes())
                            .setEndsTransaction(endsTransaction),
                    (error, _, _) -> loop.execute(() -> {
                        pendingWriteIndexes.remove(writeIndex);
                        callback.accept(toCoordinatorError(error));
                        runWaiters();
                    }));
        }
        batch.release();
    }

    private static CoordinatorError toCoordinatorError(PartitionError error) {
        return switch (error) {
            case NONE -> CoordinatorError.NONE;
            case NOT_LEADER_OR_FOLLOWER, STORAGE_ERROR -> CoordinatorError.NOT_COORDINATOR;
            default -> CoordinatorError.COORDINATOR_NOT_AVAILABLE;
        };
    }
}
