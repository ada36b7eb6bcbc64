package io.runflat.coordinator;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.coordinator.Entry.Change;
import io.runflat.coordinator.Entry.SnapshotChunk;
import io.runflat.replication.Partition;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the committed entries of one replica to a {@link StateMachine}, in the same way on the leader and on
 * followers. Owned by the shard's event loop.
 *
 * <p>A trimmed log takes two passes. The first looks for a complete snapshot whose offset is in the log, and ignores
 * all other entries. The second applies the changes from that offset on, and ignores the contents of snapshots.
 */
public final class LogReplayer<C, S extends StateMachine<C>> {
    public interface Listener<C> {
        void onChangeApplied(Change<C> change);

        void onSnapshotLoaded();
    }

    private static final Logger LOG = LoggerFactory.getLogger(LogReplayer.class);
    private static final int MAX_BYTES_PER_READ = 256 * 1024;
    private static final int MAX_READS_PER_STEP = 4;

    enum Progress {
        /** The store reflects every entry below the high watermark. */
        CAUGHT_UP,
        /** Entries remain, and the next step can read them. */
        MORE_AVAILABLE,
        /** The partition's listeners run when the next step is useful. */
        READ_PENDING,
        /** The log is trimmed and has no complete snapshot below the high watermark. */
        SNAPSHOT_MISSING,
        /** No replica has a good copy of the next entry. */
        RANGE_LOST,
        /** The next entry is unreadable. It is never skipped, since that would serve outdated offsets. */
        FAILED
    }

    private final Partition partition;
    private final EntryFormat<C> format;
    private final Supplier<S> storeFactory;
    private final List<Listener<C>> listeners = new ArrayList<>();
    private S store;
    private long nextOffset;
    private boolean searchingSnapshot;
    private @Nullable PartialSnapshot partialSnapshot;
    private long snapshotOffset;
    private long snapshotBytes;
    private long bytesSinceSnapshot;
    private boolean snapshotLost;
    private boolean rangeSkipped;

    /** The high watermark at the last skip. A snapshot from below it has changes that the store lacks. */
    private long skipHighWatermark;

    private long reportedFailureOffset = -1;

    LogReplayer(Partition partition, EntryFormat<C> format, Supplier<S> storeFactory) {
        this.partition = partition;
        this.format = format;
        this.storeFactory = storeFactory;
        this.store = storeFactory.get();
    }

    public void addListener(Listener<C> listener) {
        listeners.add(listener);
    }

    /** Returns whether the replay has skipped changes that other nodes may have acted on, since the last snapshot. */
    public boolean hasLostChanges() {
        return snapshotLost || rangeSkipped;
    }

    /** Complete only while {@link #replayStep} returns {@link Progress#CAUGHT_UP}. A later step may replace it. */
    public S getStore() {
        return store;
    }

    /** Returns the store that the replay is filling, which is that of a snapshot in the first pass. */
    S getGrowingStore() {
        return searchingSnapshot && partialSnapshot != null ? partialSnapshot.store : store;
    }

    /** Applies a bounded number of bytes, so that a long replay does not delay the shard's other partitions. */
    Progress replayStep() {
        if (nextOffset < partition.getLogStartOffset() || nextOffset > partition.getHighWatermark()) {
            CodeProbes.recordHit("coordinator.replay_restarted");
            restartReplay();
        }
        for (int readCount = 0;
                readCount < MAX_READS_PER_STEP && nextOffset < partition.getHighWatermark();
                readCount++) {
            ReadStatus status = readEntries();
            if (status == ReadStatus.LOST) {
                return Progress.RANGE_LOST;
            }
            if (status != ReadStatus.OK) {
                return status == ReadStatus.PENDING ? Progress.READ_PENDING : Progress.FAILED;
            }
        }
        if (nextOffset < partition.getHighWatermark()) {
            return Progress.MORE_AVAILABLE;
        }
        return searchingSnapshot ? Progress.SNAPSHOT_MISSING : Progress.CAUGHT_UP;
    }

    /** Discards the store and continues from the log start offset. */
    void restartReplay() {
        store = storeFactory.get();
        nextOffset = partition.getLogStartOffset();
        searchingSnapshot = nextOffset > 0;
        partialSnapshot = null;
        snapshotOffset = 0;
        snapshotBytes = 0;
        bytesSinceSnapshot = 0;
        snapshotLost = false;
        rangeSkipped = false;
    }

    /** Applies the remaining log to an empty store. For a leader whose snapshot was lost in a forced election. */
    void restartWithoutSnapshot() {
        restartReplay();
        searchingSnapshot = false;
        snapshotLost = true;
    }

    /** Requires that the last step returned {@link Progress#RANGE_LOST}. The store then lacks the range's changes. */
    OffsetRange skipLostRange() {
        OffsetRange range = Objects.requireNonNull(partition.findLostRange(nextOffset));
        nextOffset = range.endOffset();
        rangeSkipped = true;
        skipHighWatermark = partition.getHighWatermark();
        return range;
    }

    long getNextOffset() {
        return nextOffset;
    }

    /** The offset of the last complete snapshot, below which no replica needs the log, or 0. */
    long getSnapshotOffset() {
        return snapshotOffset;
    }

    /** Requires twice the last snapshot's size in new entries, so snapshots are a bounded share of the writes. */
    boolean isSnapshotDue(long minBytes) {
        return snapshotLost || bytesSinceSnapshot >= Math.max(minBytes, 2 * snapshotBytes);
    }

    private ReadStatus readEntries() {
        try {
            return partition.read(
                    nextOffset,
                    MAX_BYTES_PER_READ,
                    true,
                    (source, index, length, _) -> applyBatches(source, index, length));
        } catch (MalformedDataException exception) {
            if (reportedFailureOffset != nextOffset) {
                reportedFailureOffset = nextOffset;
                LOG.error(
                        "Cannot decode offset {} of offsets topic partition {}; this replica coordinates no groups. Check that no broker runs a newer release",
                        nextOffset,
                        partition.getId().index(),
                        exception);
            }
            return ReadStatus.FAILED;
        }
    }

    private void applyBatches(ByteBuf source, int startIndex, int length) {
        // Completing the first pass moves nextOffset back, which ends the loop.
        int index = startIndex;
        while (index < startIndex + length && RecordBatches.getBaseOffset(source, index) == nextOffset) {
            int size = RecordBatches.getSize(source, index);
            Entry<C> entry = format.decodeEntry(EntryBatches.decodeBatch(source, index));
            nextOffset++;
            bytesSinceSnapshot += size;
            switch (entry) {
                case Change<C> change -> {
                    if (change.leaderEpoch() != RecordBatches.getLeaderEpoch(source, index)) {
                        CodeProbes.recordHit("coordinator.outdated_change_ignored");
                    } else if (!searchingSnapshot) {
                        applyChange(change);
                    }
                }
                case SnapshotChunk<C> chunk -> applyChunk(chunk, size);
                case Entry.Empty<C> _ -> {}
            }
            index += size;
        }
    }

    private void applyChange(Change<C> change) {
        store.setAppliedOffset(nextOffset - 1);
        store.applyChange(change.change());
        listeners.forEach(listener -> listener.onChangeApplied(change));
    }

    private void applyChunk(SnapshotChunk<C> chunk, int size) {
        PartialSnapshot snapshot = chunk.index() == 0 ? new PartialSnapshot(chunk.snapshotOffset()) : partialSnapshot;
        partialSnapshot = null;
        if (snapshot == null || snapshot.offset != chunk.snapshotOffset() || snapshot.chunkCount != chunk.index()) {
            CodeProbes.recordHit("coordinator.snapshot_chunk_ignored");
            return;
        }
        snapshot.chunkCount++;
        snapshot.sizeBytes += size;
        if (searchingSnapshot) {
            chunk.changes().forEach(snapshot.store::applyChange);
        }
        if (!chunk.last()) {
            partialSnapshot = snapshot;
        } else if (snapshot.offset >= partition.getLogStartOffset()) {
            completeSnapshot(snapshot);
        }
    }

    private void completeSnapshot(PartialSnapshot snapshot) {
        snapshotOffset = snapshot.offset;
        snapshotBytes = snapshot.sizeBytes;
        bytesSinceSnapshot = 0;
        snapshotLost = false;
        rangeSkipped &= !searchingSnapshot && snapshot.offset < skipHighWatermark;
        if (searchingSnapshot) {
            CodeProbes.recordHit("coordinator.snapshot_loaded");
            searchingSnapshot = false;
            store = snapshot.store;
            store.completeSnapshot(snapshot.offset - 1);
            nextOffset = snapshot.offset;
            listeners.forEach(Listener::onSnapshotLoaded);
        }
    }

    /** The consecutive chunks read so far. {@code store} is filled only in the first pass. */
    private final class PartialSnapshot {
        final long offset;
        final S store = storeFactory.get();
        int chunkCount;
        long sizeBytes;

        PartialSnapshot(long offset) {
            this.offset = offset;
        }
    }
}
