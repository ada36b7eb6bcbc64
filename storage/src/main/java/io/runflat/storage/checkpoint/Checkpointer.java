package io.runflat.storage.checkpoint;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.DiskFullException;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.BackgroundQueue;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.DirectoryServices;
import io.runflat.storage.log.ImageCollector;
import io.runflat.storage.log.LogImage;
import io.runflat.storage.log.ShardLogStore;
import io.runflat.storage.segment.SharedFiles;
import io.runflat.storage.wal.SharedFileRange;
import io.runflat.storage.wal.WalCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one checkpoint at a time: notes the WAL cursor, writes the images of all shards, syncs the segments, commits the
 * file and frees the WAL files before the cursor. It never waits for the WAL, which may be waiting for it. Owned by the
 * background loop.
 */
public final class Checkpointer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
    private static final int MAX_SYNCS_PER_TASK = 32;

    /** A volume without other writers syncs 6,000 segments within this time. */
    private static final long VOLUME_SYNC_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final DirectoryServices services;
    private final DirectoryContext context;
    private final BackgroundQueue background;
    private final List<ShardLogStore> stores;
    private final BiFunction<WalCursor, SharedFileRange, CheckpointSummary> summaryFactory;
    private final ByteBuffer staging;
    private @Nullable Attempt attempt;
    private WalCursor lastReplayStart;
    private boolean requested;
    private long lastSizeBytes;
    private long coveredEntryBytes;

    public Checkpointer(
            DirectoryServices services,
            List<ShardLogStore> stores,
            BiFunction<WalCursor, SharedFileRange, CheckpointSummary> summaryFactory,
            long replayedBytes) {
        this.coveredEntryBytes = -replayedBytes;
        this.services = services;
        this.context = services.context();
        this.background = context.background();
        this.stores = stores;
        this.summaryFactory = summaryFactory;
        this.staging = Blocks.allocateBuffer(context.config().segments().ioBytes());
        this.lastReplayStart = services.walWriter().getCursor();
    }

    /** Until this process has written a checkpoint, returns the cursor at which its recovery ended. */
    public WalCursor getLastReplayStart() {
        return lastReplayStart;
    }

    public long getLastSizeBytes() {
        return lastSizeBytes;
    }

    /** The WAL entries that a restart would replay. */
    public long getReplayBytes() {
        return services.walWriter().getWrittenEntryBytes() - coveredEntryBytes;
    }

    /** Makes the next {@link #startCheckpointIfNeeded} start one regardless of the WAL's size. */
    public void requestCheckpoint() {
        requested = true;
    }

    public void startCheckpointIfNeeded() throws IOException {
        if (attempt == null
                && (requested
                        || services.segmentFiles().getProducerPages().needsCheckpoint()
                        || getReplayBytes() > context.config().wal().getMaxReplayBytes()
                        || services.walFiles().needsCheckpoint(context.status().isFull()))) {
            Attempt started = new Attempt(services.walWriter().getCursor(), new CheckpointWriter(context, staging));
            attempt = started;
            services.walWriter().getRateLimit().recordCheckpointStart();
            stores.forEach(store -> store.collectImages(started));
        }
    }

    public void closeFile() throws IOException {
        if (attempt != null) {
            attempt.writer.close();
        }
    }

    private record ImageGroup(Iterator<CheckpointRecord> records, Runnable onWritten) {}

    /** An attempt that finds the disk full deletes its file and runs to its end without writing. */
    private final class Attempt implements ImageCollector.ImageSink {
        private final WalCursor replayStart;
        private final CheckpointWriter writer;
        private final long startEntryBytes = services.walWriter().getWrittenEntryBytes();
        private final long startMs = context.clock().getMonotonicMs();
        /** At most one per shard. They are written one after the other, because a log's records are consecutive. */
        private final Queue<ImageGroup> queuedGroups = new ArrayDeque<>();

        /** The files that preceded all images, less those that an image lists. */
        private final Set<Long> unusedPageFileIds =
                services.segmentFiles().getProducerPages().listFileIds();

        private long syncStartMs;
        private int fileCount;
        private int completedShardCount;
        private boolean fileSyncsStarted;
        private boolean volumeSynced;
        private boolean aborted;

        Attempt(WalCursor replayStart, CheckpointWriter writer) {
            this.replayStart = replayStart;
            this.writer = writer;
        }

        @Override
        public void acceptImages(List<LogImage> images, Runnable onWritten) {
            Iterator<CheckpointRecord> records = images.stream()
                    .flatMap(image -> CheckpointRecord.listRecords(image).stream())
                    .iterator();
            background.submitTask(0, () -> {
                images.stream()
                        .flatMap(image ->
                                Stream.concat(Stream.of(image.history()), Stream.ofNullable(image.receivedHistory())))
                        .flatMap(history -> history.producers().getPages().stream())
                        .filter(page -> page.content().getUnwrittenBytes() == null)
                        .forEach(page -> unusedPageFileIds.remove(page.content().getFileId()));
                queuedGroups.add(new ImageGroup(records, onWritten));
                if (queuedGroups.size() == 1) {
                    background.submitPacedTask(this::writeNextRecords);
                }
            });
        }

        /** Writes one buffer per task, so that pacing and flushes continue during a large image. */
        private void writeNextRecords() throws IOException {
            ImageGroup group = queuedGroups.element();
            try {
                if (!aborted) {
                    writer.writeRecords(group.records(), staging.capacity());
                }
            } catch (DiskFullException e) {
                abortAttempt();
            }
            if (aborted || !group.records().hasNext()) {
                queuedGroups.remove().onWritten().run();
            }
            if (!queuedGroups.isEmpty()) {
                background.submitPacedTask(this::writeNextRecords);
            }
        }

        @Override
        public void completeShard() {
            background.submitTask(0, () -> {
                if (++completedShardCount == stores.size()) {
                    syncSegments(services.segmentFiles().getUnsyncedFiles());
                }
            });
        }

        /**
         * If a sync of the volume is slow, the files are also synced individually until it ends. The checkpoint then
         * does not depend on other programs' writes, and a hung disk still stalls the background loop.
         */
        private void syncSegments(List<Path> paths) {
            fileCount = paths.size();
            syncStartMs = context.clock().getMonotonicMs();
            if (aborted || fileCount <= context.config().segments().maxFileSyncCount()) {
                startFileSyncs(paths);
                return;
            }
            background.submitTask(VOLUME_SYNC_TIMEOUT_NANOS, () -> startFileSyncs(paths));
            services.segmentFiles().startVolumeSync(isSynced -> {
                volumeSynced = isSynced;
                startFileSyncs(paths);
            });
        }

        /** Only the first call has an effect. */
        private void startFileSyncs(List<Path> paths) {
            if (!fileSyncsStarted) {
                fileSyncsStarted = true;
                syncNextSegments(paths.stream()
                        .gather(Gatherers.<Path>windowFixed(MAX_SYNCS_PER_TASK))
                        .iterator());
            }
        }

        /** Queues one group at a time, so that flushes continue between the groups but cannot starve the checkpoint. */
        private void syncNextSegments(Iterator<List<Path>> remaining) {
            if (aborted || volumeSynced || !remaining.hasNext()) {
                background.submitPacedTask(this::finishAttempt);
                return;
            }
            List<Path> paths = remaining.next();
            background.submitPacedTask(() -> {
                services.segmentFiles().syncFiles(paths);
                syncNextSegments(remaining);
            });
        }

        private void finishAttempt() throws IOException {
            try {
                if (!aborted) {
                    services.segmentFiles().syncDirectory();
                    SharedFiles sharedFiles = services.segmentFiles().getSharedFiles();
                    SharedFileRange range =
                            sharedFiles.syncRange(services.walFiles().findFirstSharedIndex(replayStart));
                    writer.commitCheckpoint(summaryFactory.apply(replayStart, range));
                    sharedFiles.setRange(range);
                    CodeProbes.recordHit("storage.checkpoint");
                    lastSizeBytes = writer.getSizeBytes();
                    LOGGER.debug(
                            "A checkpoint of {} bytes took {} ms for flushes and images, and {} ms to sync {} segments",
                            lastSizeBytes,
                            syncStartMs - startMs,
                            context.clock().getMonotonicMs() - syncStartMs,
                            fileCount);
                    requested = false;
                    lastReplayStart = replayStart;
                    coveredEntryBytes = startEntryBytes;
                    services.walFiles().releaseFilesBefore(replayStart);
                    services.segmentFiles().getProducerPages().deleteFiles(unusedPageFileIds);
                }
            } catch (DiskFullException e) {
                abortAttempt();
            }
            writer.close();
            attempt = null;
            services.walWriter().getRateLimit().recordCheckpointEnd();
            if (!aborted) {
                background.submitTask(0, Checkpointer.this::startCheckpointIfNeeded);
            }
        }

        private void abortAttempt() throws IOException {
            CodeProbes.recordHit("storage.checkpoint_aborted");
            aborted = true;
            context.status().recordDiskFull();
            writer.close();
            CheckpointWriter.deleteTemporaryFile(context);
        }
    }
}
