package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.EventLoop;
import io.runflat.storage.CompactionState;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WorkClass;
import io.runflat.storage.WriteTimes;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.IoTask;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentWriter;
import io.runflat.storage.segment.SharedFiles;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the operations of one {@link RangeWriter} on the background loop, one at a time. Owned by the shard's event
 * loop.
 */
final class ReplacementWriter implements RangeWriter {
    /** Makes a synced file part of the log. */
    interface Publisher {
        void publishReplacement(Replacement replacement, Runnable onDurable);
    }

    /** Runs on the background loop. */
    private interface FileOperation<T> {
        @Nullable
        T runOperation(SegmentWriter writer) throws IOException;
    }

    private final JournaledLog log;
    private final DamageTracker damage;
    private final PurgeGuard purgeGuard;
    private final DirectoryServices services;
    private final EventLoop loop;
    private final ShardMemory memory;
    private final LogState state;
    private final Publisher publisher;
    private final long limitOffset;
    private final int generation;
    private final Queue<Runnable> operations = new ArrayDeque<>();
    private WorkClass workClass;
    private Segment segment;
    private boolean aborted;
    private boolean published;

    ReplacementWriter(
            JournaledLog log,
            DamageTracker damage,
            PurgeGuard purgeGuard,
            OffsetRange range,
            WorkClass workClass,
            Publisher publisher) {
        this.log = log;
        this.damage = damage;
        this.purgeGuard = purgeGuard;
        this.workClass = workClass;
        this.services = log.shard.services;
        this.loop = log.shard.loop;
        this.memory = log.shard.memory;
        this.state = log.state;
        this.publisher = publisher;
        this.limitOffset = Math.min(range.endOffset(), state.tail.getCommittedOffset());
        this.generation = state.getGeneration();
        this.segment = services.segmentFiles().createSegment(state.partitionId, range.startOffset());
    }

    @Override
    public long getEndOffset() {
        return segment.endOffset();
    }

    @Override
    public void appendData(ByteBuf data, Runnable onWritten) {
        // A closed store has released its memory, and would not release a later copy.
        ByteBuf copy = isWritable() ? memory.copyBuffer(data) : Unpooled.EMPTY_BUFFER;
        submitOperation(() -> {
            Segment target = segment;
            EpochHistory epochs = state.epochs.createCopy();
            runFileOperation(
                    copy.readableBytes(), writer -> writer.appendCopy(target, copy, limitOffset, epochs), written -> {
                        memory.releaseBuffer(copy);
                        segment = Objects.requireNonNullElse(written, target);
                        // The file grows by more than the data, since each append is padded to a block.
                        services.context()
                                .status()
                                .consumeSpareBytes(
                                        Blocks.alignUp(segment.endPosition()) - Blocks.alignUp(target.endPosition()));
                        if (!aborted) {
                            onWritten.run();
                        }
                    });
        });
    }

    @Override
    public void commitRange(@Nullable WriteTimes times, Consumer<Boolean> callback) {
        // Corruption that continues after the range is recorded first, so that the log never looks undamaged in
        // between.
        submitOperation(() -> damage.verifyBatch(segment.endOffset(), () -> replaceRange(times, callback)));
    }

    private void replaceRange(@Nullable WriteTimes times, Consumer<Boolean> callback) {
        Segment written = segment.withTimes(times != null ? times : findReplacedTimes());
        Extent successor = state.extents.findExtent(written.endOffset());
        boolean isEmpty = written.endOffset() == written.baseOffset();
        runFileOperation(0, writer -> isEmpty ? null : writer.syncReplacement(written, successor), replacement -> {
            if (replacement != null
                    && isWritable()
                    && purgeGuard.admitRange(
                            new OffsetRange(written.baseOffset(), written.endOffset()), written.compaction())) {
                published = true;
                publisher.publishReplacement(replacement, () -> callback.accept(true));
            } else if (!aborted) {
                abortRange();
                callback.accept(false);
            }
        });
    }

    @Override
    public void setWorkClass(WorkClass workClass) {
        this.workClass = workClass;
    }

    @Override
    public void abortRange() {
        if (!aborted && !published) {
            aborted = true;
            submitOperation(() -> services.segmentFiles().deleteSegments(List.of(segment)));
        }
    }

    private boolean isWritable() {
        return !aborted && !log.isClosed() && generation == state.getGeneration();
    }

    /** The write time of the last offset also bounds those of the others. */
    private WriteTimes findReplacedTimes() {
        Extent last = state.extents.findExtent(segment.endOffset() - 1);
        return last != null && last.isHeld()
                ? new WriteTimes(last.segment().writeTimeMs(), CompactionState.NOT_COMPACTED)
                : WriteTimes.UNKNOWN;
    }

    private void submitOperation(Runnable operation) {
        checkState(!published, "Range writer is used after its commit");
        operations.add(operation);
        if (operations.size() == 1) {
            operation.run();
        }
    }

    /**
     * Compaction frees space, and the repair of a corrupt or stale range replaces a copy that the directory already
     * counted. A backfill can wait.
     */
    private boolean mayUseReserve() {
        long offset = Math.max(segment.baseOffset(), state.getFirstBatchOffset());
        OffsetRange stale = purgeGuard.findStaleRange(offset);
        return workClass == WorkClass.NEEDED_COMPACTION
                || state.integrity.corruptRanges.containsOffset(offset)
                || (stale != null && stale.containsOffset(offset));
    }

    /** Returns the segment whose batches compaction replaces with its next append, or null for other work. */
    private @Nullable Segment findCompactedSegment() {
        Extent extent = state.extents.findExtent(Math.max(segment.endOffset(), state.getFirstBatchOffset()));
        return workClass == WorkClass.NEEDED_COMPACTION && extent != null ? extent.segment() : null;
    }

    /**
     * Returns the segment whose suffix compaction replaces, or null. Only its truncation returns the space of the
     * output.
     */
    private @Nullable Segment findSegmentToTruncate() {
        long offset = segment.baseOffset();
        Extent extent = state.extents.findExtent(offset);
        return workClass == WorkClass.NEEDED_COMPACTION
                        && extent != null
                        && offset > Math.max(extent.startOffset(), state.getStartOffset())
                ? extent.segment()
                : null;
    }

    /**
     * Runs on the background loop. The other half of the reserve stays for flushes and checkpoints. If {@code input} is
     * in shared files, its space is freed only after the copies of older segments, so the space for those stays too.
     */
    private boolean fitsIntoReserve(int sizeBytes, @Nullable Segment input) throws IOException {
        services.segmentFiles().deleteQueuedFiles();
        long usableBytes = services.context()
                .fileSystem()
                .getUsableBytes(services.context().path());
        long remainingBytes =
                usableBytes - sizeBytes - services.context().config().segments().reservedDiskBytes() / 2;
        SharedFiles sharedFiles = services.segmentFiles().getSharedFiles();
        if (input == null || !sharedFiles.containsSegment(input)) {
            return remainingBytes >= 0;
        }
        long copyBytes = sharedFiles.computePeakCopyBytes();
        if (remainingBytes < copyBytes && usableBytes >= copyBytes) {
            sharedFiles.requestCollection();
        }
        return remainingBytes >= copyBytes;
    }

    /**
     * {@code callback} receives null if the disk is full or the result is no longer needed. Then the next operation
     * starts.
     */
    private <T> void runFileOperation(int sizeBytes, FileOperation<T> operation, Consumer<@Nullable T> callback) {
        Consumer<@Nullable T> completion = result -> loop.execute(() -> {
            callback.accept(result);
            operations.remove();
            if (!operations.isEmpty()) {
                operations.element().run();
            }
        });
        boolean isFull = services.context().status().isFull();
        if (!isWritable() || (isFull && !mayUseReserve())) {
            completion.accept(null);
            return;
        }
        Segment input = sizeBytes > 0 ? findCompactedSegment() : null;
        Segment truncated = findSegmentToTruncate();
        AtomicReference<@Nullable T> result = new AtomicReference<>();
        IoTask task = () -> {
            if (!isFull
                    || (fitsIntoReserve(sizeBytes, input)
                            && (truncated == null || services.segmentWriter().canTruncateFile(truncated)))) {
                result.set(operation.runOperation(services.segmentWriter()));
            }
        };
        services.context()
                .budget()
                .requestOperation(
                        workClass,
                        sizeBytes,
                        () -> services.context().background().submitTask(task, () -> completion.accept(result.get())));
    }
}
