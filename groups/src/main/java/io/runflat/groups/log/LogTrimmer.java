package io.runflat.groups.log;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.SnapshotChunk;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupError;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import java.util.List;

/**
 * Bounds the leader's log: writes a snapshot of the committed state, one chunk at a time, and then raises the log start
 * offset to the offset at which the snapshot was taken. Owned by the shard's event loop, for one leader epoch.
 *
 * <p>It trims only for a snapshot that {@link GroupLogReplayer} has read back completely. So an interrupted snapshot is
 * harmless, and a new leader finishes the trim that its predecessor missed.
 */
public final class LogTrimmer {
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final long RETRY_DELAY_MS = 1_000;

    private final Partition partition;
    private final EventLoop loop;
    private final GroupConfig config;
    private final GroupLogReplayer replayer;
    private final LogWriter writer;
    private final Runnable onIdle;
    private boolean busy;
    private boolean closed;

    /** {@code onIdle} runs when another call of {@link #trimIfDue} may be useful. */
    public LogTrimmer(
            Partition partition,
            EventLoop loop,
            GroupConfig config,
            GroupLogReplayer replayer,
            LogWriter writer,
            Runnable onIdle) {
        this.partition = partition;
        this.loop = loop;
        this.config = config;
        this.replayer = replayer;
        this.writer = writer;
        this.onIdle = onIdle;
    }

    /** Requires a replayer that is caught up. */
    public void trimIfDue() {
        if (busy) {
            return;
        }
        if (replayer.getSnapshotOffset() > partition.getLogStartOffset()) {
            busy = true;
            CodeProbes.recordHit("groups.log_trimmed");
            partition.advanceLogStartOffset(
                    replayer.getSnapshotOffset(),
                    config.commitTimeoutMs(),
                    error -> finishStep(error == PartitionError.NONE));
        } else if (replayer.isSnapshotDue(config.snapshotMinBytes()) || hasLostRange()) {
            busy = true;
            writeChunks(replayer.getNextOffset(), 0, replayer.getStore().exportChanges());
        }
    }

    public void close() {
        closed = true;
    }

    /** No replica could load such a log again, but the loaded state can replace it. */
    private boolean hasLostRange() {
        return partition.findLostRange(partition.getLogStartOffset()) != null;
    }

    private void writeChunks(long snapshotOffset, int chunkIndex, List<GroupChange> remaining) {
        int changeCount = countChangesInChunk(remaining);
        boolean last = changeCount == remaining.size();
        SnapshotChunk chunk = new SnapshotChunk(snapshotOffset, chunkIndex, last, remaining.subList(0, changeCount));
        writer.writeChunk(chunk, error -> {
            if (error != GroupError.NONE || (closed && !last)) {
                CodeProbes.recordHit("groups.snapshot_interrupted");
                finishStep(false);
            } else if (last) {
                finishStep(true);
            } else {
                writeChunks(snapshotOffset, chunkIndex + 1, remaining.subList(changeCount, remaining.size()));
            }
        });
    }

    private static int countChangesInChunk(List<GroupChange> changes) {
        int changeCount = 0;
        for (int bytes = 0; bytes < CHUNK_BYTES && changeCount < changes.size(); changeCount++) {
            bytes += EntryBatches.computeSize(changes.get(changeCount));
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
