package io.runflat.coordinator;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.coordinator.Entry.SnapshotChunk;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import java.util.List;

/**
 * Bounds the leader's log: writes a snapshot of the committed state, one chunk at a time, and then raises the log start
 * offset to the offset at which the snapshot was taken. Owned by the shard's event loop, for one leader epoch.
 *
 * <p>It trims only for a snapshot that {@link LogReplayer} has read back completely. So an interrupted snapshot is
 * harmless, and a new leader finishes the trim that its predecessor missed.
 */
final class LogTrimmer<C> {
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final long RETRY_DELAY_MS = 1_000;

    private final Partition partition;
    private final EventLoop loop;
    private final CoordinatorConfig config;
    private final LogReplayer<C, ?> replayer;
    private final LogWriter<C> writer;
    private final EntryFormat<C> format;
    private final Runnable onIdle;
    private boolean busy;
    private boolean closed;

    /** {@code onIdle} runs when another call of {@link #trimIfDue} may be useful. */
    LogTrimmer(
            Partition partition,
            EventLoop loop,
            CoordinatorConfig config,
            LogReplayer<C, ?> replayer,
            LogWriter<C> writer,
            EntryFormat<C> format,
            Runnable onIdle) {
        this.format = format;
        this.partition = partition;
        this.loop = loop;
        this.config = config;
        this.replayer = replayer;
        this.writer = writer;
        this.onIdle = onIdle;
    }

    /** Requires a replayer that is caught up. */
    void trimIfDue() {
        if (busy) {
            return;
        }
        if (replayer.getSnapshotOffset() > partition.getLogStartOffset()) {
            busy = true;
            CodeProbes.recordHit("coordinator.log_trimmed");
            partition.advanceLogStartOffset(
                    replayer.getSnapshotOffset(),
                    config.commitTimeoutMs(),
                    error -> finishStep(error == PartitionError.NONE));
        } else if (replayer.isSnapshotDue(config.snapshotMinBytes()) || hasLostRange()) {
            busy = true;
            writeChunks(replayer.getNextOffset(), 0, replayer.getStore().exportChanges());
        }
    }

    void close() {
        closed = true;
    }

    /** No replica could load such a log again, but the loaded state can replace it. */
    private boolean hasLostRange() {
        return partition.findLostRange(partition.getLogStartOffset()) != null;
    }

    private void writeChunks(long snapshotOffset, int chunkIndex, List<C> remaining) {
        int changeCount = countChangesInChunk(remaining);
        boolean last = changeCount == remaining.size();
        SnapshotChunk<C> chunk =
                new SnapshotChunk<>(snapshotOffset, chunkIndex, last, remaining.subList(0, changeCount));
        writer.writeChunk(chunk, error -> {
            if (error != CoordinatorError.NONE || (closed && !last)) {
                CodeProbes.recordHit("coordinator.snapshot_interrupted");
                finishStep(false);
            } else if (last) {
                finishStep(true);
            } else {
                writeChunks(snapshotOffset, chunkIndex + 1, remaining.subList(changeCount, remaining.size()));
            }
        });
    }

    private int countChangesInChunk(List<C> changes) {
        int changeCount = 0;
        for (int bytes = 0; bytes < CHUNK_BYTES && changeCount < changes.size(); changeCount++) {
            bytes += format.computeSize(changes.get(changeCount));
        }
        return changeCount;
    }

    private void finishStep(boolean succeeded) {
        loop.scheduleMs(succeeded ? 0 : RETRY_DELAY_MS, () -> {
            busy = false;
            onIdle.run();
        });
    }
}
