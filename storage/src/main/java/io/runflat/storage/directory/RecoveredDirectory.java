package io.runflat.storage.directory;

import static io.runflat.common.Checks.checkState;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.BackgroundLimit;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.DeferralLevel;
import io.runflat.storage.LogStore;
import io.runflat.storage.VolumeSpace;
import io.runflat.storage.checkpoint.CheckpointSummary;
import io.runflat.storage.checkpoint.Checkpointer;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.IoTask;
import io.runflat.storage.io.MonitoredLoop;
import io.runflat.storage.log.DirectoryServices;
import io.runflat.storage.log.SegmentOwnerAdapter;
import io.runflat.storage.log.ShardLogStore;
import io.runflat.storage.segment.SegmentSorter;
import io.runflat.storage.wal.SharedFilePreparer;
import io.runflat.storage.wal.SharedFileRange;
import io.runflat.storage.wal.WalCursor;
import io.runflat.storage.wal.WalFile;
import io.runflat.storage.wal.WalFileChecker;
import io.runflat.storage.wal.WalFilePreparer;
import io.runflat.storage.wal.WalFileRemover;
import io.runflat.storage.wal.WalScrubber;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The lifecycle of an open directory. */
final class RecoveredDirectory implements DataDirectory {
    /** The share of the scrub interval after which the WAL is verified. The rest is the time for that. */
    private static final double WAL_SCRUB_START_SHARE = 0.9;

    private static final long SHUTDOWN_CHECKPOINT_TIMEOUT_MS = 3_000;
    private static final long SHUTDOWN_POLL_INTERVAL_NANOS = 10_000_000;
    private static final int BACKLOG_LIMIT_DIVISOR = 8;

    private final DirectoryServices services;
    private final DirectoryContext context;
    private final List<ShardLogStore> stores;
    private final HealthMonitor monitor;
    private final FileHandle lock;
    private final RandomGenerator random;
    private final List<Path> orphanFiles;
    private final Quarantine quarantine;
    private final boolean discardedFrame;
    private final Checkpointer checkpointer;
    private final WalFilePreparer walFilePreparer;
    private final SharedFilePreparer sharedFilePreparer;
    private final SegmentSorter segmentSorter;
    private final WalScrubber walScrubber;
    private final WalFileChecker walFileChecker;
    private final WalFileRemover walFileRemover;
    private volatile Identity identity;
    private volatile List<Integer> knownBrokerIds;
    private volatile boolean started;

    /** The free space beyond the reserve at the last check, without the hysteresis. */
    private volatile long headroomBytes;

    private @Nullable CompletableFuture<Void> closed;
    private long lastRewriteMs;
    private boolean hasStartedWalScrub;

    RecoveredDirectory(
            DirectoryServices services,
            List<ShardLogStore> stores,
            HealthMonitor monitor,
            FileHandle lock,
            Identity identity,
            RandomGenerator random,
            List<Path> orphanFiles,
            Quarantine quarantine,
            boolean discardedFrame,
            long replayedBytes) {
        this.services = services;
        this.context = services.context();
        this.stores = stores;
        this.monitor = monitor;
        this.lock = lock;
        this.identity = identity;
        this.knownBrokerIds = identity.knownBrokerIds();
        this.random = random;
        this.orphanFiles = orphanFiles;
        this.quarantine = quarantine;
        this.discardedFrame = discardedFrame;
        this.lastRewriteMs = context.clock().getMonotonicMs();
        this.checkpointer = new Checkpointer(services, stores, this::createSummary, replayedBytes);
        this.walFilePreparer =
                new WalFilePreparer(context, services.walFiles(), identity.walSalt(), this::recordNewWalFile);
        this.sharedFilePreparer =
                new SharedFilePreparer(context, services.walFiles(), identity.walSalt(), this::recordSharedEndIndex);
        this.walFileChecker =
                new WalFileChecker(context, services.walFiles(), sharedFilePreparer, this::recordWalFileCount);
        this.walFileRemover = new WalFileRemover(context, services.walFiles(), this::recordWalFileCount);
        this.segmentSorter = new SegmentSorter(
                context,
                services.segmentFiles(),
                services.segmentWriter(),
                monitor.getMemoryBudget(),
                new SegmentOwnerAdapter(stores));
        this.walScrubber = new WalScrubber(
                context,
                services.walFiles(),
                services.walWriter(),
                identity.walSalt(),
                checkpointer::getLastReplayStart);
    }

    @Override
    public Path getPath() {
        return context.path();
    }

    @Override
    public DirectoryId getId() {
        return identity.directoryId();
    }

    @Override
    public long getFormationId() {
        return identity.formationId();
    }

    @Override
    public long getMetadataVersion() {
        return services.walWriter().getDurableMetadataVersion();
    }

    @Override
    public long getDurableSequence() {
        return services.walWriter().getCursor().sequence() - 1;
    }

    @Override
    public DirectoryHealth getHealth() {
        return context.status().getHealth();
    }

    @Override
    public void addFailureListener(Runnable listener) {
        var _ = context.status().getFailure().whenComplete((_, _) -> listener.run());
    }

    @Override
    public void failDirectory(IOException cause) {
        context.status().failDirectory(cause);
    }

    @Override
    public BackgroundLimit getBackgroundLimit() {
        return context.budget().getLimit();
    }

    @Override
    public long getPinnedBytes() {
        return monitor.getPinnedBytes();
    }

    @Override
    public DeferralLevel getDeferralLevel() {
        return context.deferral().getWalLevel();
    }

    @Override
    public long getUnsortedBytes() {
        return services.segmentFiles().getSharedFiles().getUnsortedSegments().getSizeBytes();
    }

    @Override
    public long getScrubAgeMs() {
        return stores.stream().mapToLong(ShardLogStore::getScrubAgeMs).max().orElseThrow();
    }

    @Override
    public List<PartitionId> getDamagedPartitions() {
        return stores.stream()
                .flatMap(store -> store.getDamagedPartitions().stream())
                .toList();
    }

    @Override
    public void recordMetadataVersion(long version) {
        services.walWriter().recordMetadataVersion(version);
    }

    @Override
    public CompletableFuture<Void> syncMetadataVersion() {
        return stores.getFirst().syncWal();
    }

    @Override
    public List<Integer> getKnownBrokerIds() {
        return knownBrokerIds;
    }

    @Override
    public void recordKnownBrokerIds(List<Integer> brokerIds) {
        checkState(started, "recordKnownBrokerIds is not allowed before start");
        if (!brokerIds.equals(knownBrokerIds)) {
            knownBrokerIds = List.copyOf(brokerIds);
            context.background().submitTask(0, this::writeKnownBrokerIds);
        }
    }

    /** The maintenance repeats a write that found the disk full. */
    private void writeKnownBrokerIds() throws IOException {
        if (!identity.knownBrokerIds().equals(knownBrokerIds)) {
            replaceIdentity(identity.withKnownBrokerIds(knownBrokerIds));
        }
    }

    @Override
    public int getQuarantinedFileCount() {
        return quarantine.getFileCount();
    }

    @Override
    public boolean hasDiscardedFrame() {
        return discardedFrame;
    }

    @Override
    public CompletableFuture<Void> writeQuarantinedFile(String fileName, long position, ByteBuffer data) {
        return runInBackground(() -> quarantine.writeFile(getId(), fileName, position, data.duplicate()));
    }

    @Override
    public void releaseQuarantinedFiles(Supplier<Set<PartitionId>> unconfirmedPartitions) {
        quarantine.requestRelease(unconfirmedPartitions);
    }

    @Override
    public LogStore getLogStore(int shardIndex) {
        return stores.get(shardIndex);
    }

    @Override
    public CompletableFuture<Void> replaceId() {
        checkState(!started, "replaceId is not allowed after start");
        return runInBackground(() -> replaceIdentity(identity.withDirectoryId(DirectoryId.generate(random))));
    }

    @Override
    public CompletableFuture<Void> start(long formationId) {
        return runInBackground(() -> {
            if (started) {
                return;
            }
            if (identity.formatVersion() != FormatVersion.CURRENT) {
                replaceIdentity(identity.withCurrentFormatVersion());
            }
            if (formationId != getFormationId()) {
                replaceIdentity(identity.withFormationId(formationId));
                checkpointer.requestCheckpoint();
            }
            started = true;
            // Not earlier: a broker that is rejected by the cluster deletes nothing.
            services.segmentFiles().deleteFiles(orphanFiles);
            services.walFiles().setFileTakenListener(() -> context.background().submitTask(0, this::maintainWal));
            services.walWriter().startWriting();
            stores.forEach(ShardLogStore::startMaintenance);
            monitor.startMonitoring(this::runMaintenance);
            checkFreeSpace();
        });
    }

    @Override
    public CompletableFuture<Void> shortenReplay() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        if (!started || getHealth() != DirectoryHealth.HEALTHY) {
            return CompletableFuture.completedFuture(null);
        }
        // On a shard's loop, since the background loop may stall.
        stores.getFirst().getLoop().scheduleMs(SHUTDOWN_CHECKPOINT_TIMEOUT_MS, () -> done.complete(null));
        context.background().submitTask(0, () -> checkpointUntilReplayIsShort(done));
        return done;
    }

    /** A replay within half of the pinned limit writes nothing. */
    private void checkpointUntilReplayIsShort(CompletableFuture<Void> done) throws IOException {
        if (checkpointer.getReplayBytes() <= context.config().memory().getPinnedLimitBytes() / 2) {
            done.complete(null);
        } else if (!done.isDone()) {
            checkpointer.requestCheckpoint();
            checkpointer.startCheckpointIfNeeded();
            context.background().submitTask(SHUTDOWN_POLL_INTERVAL_NANOS, () -> checkpointUntilReplayIsShort(done));
        }
    }

    @Override
    public synchronized CompletableFuture<Void> close() {
        if (closed == null) {
            closed = syncWalUnlessFailed()
                    .thenCompose(_ -> {
                        context.status().markClosed();
                        return services.walWriter().closeWriter();
                    })
                    .thenCompose(
                            _ -> runForEach(services.segmentReader().getLoops(), loop -> runOnLoop(loop, () -> {})))
                    .thenCompose(_ -> runOnLoop(context.background().getLoop(), this::closeFiles))
                    .thenCompose(_ -> runForEach(stores, ShardLogStore::closeStore));
        }
        return closed;
    }

    /** The second commit confirms that the first was durable. */
    private CompletableFuture<Void> syncWalUnlessFailed() {
        if (!started) {
            return CompletableFuture.completedFuture(null);
        }
        return runForEach(stores, ShardLogStore::syncWal)
                .thenCompose(_ -> stores.getFirst().syncWal())
                .acceptEither(context.status().getFailure(), _ -> {})
                .exceptionally(_ -> null);
    }

    private void closeFiles() throws IOException {
        segmentSorter.releaseBuffer();
        try (lock) {
            checkpointer.closeFile();
        }
    }

    private void runMaintenance() throws IOException {
        checkWalFile();
        checkFreeSpace();
        services.segmentFiles().deleteFiles(quarantine.takeReleasedPaths());
        quarantine.removeDeletedFiles();
        segmentSorter.sortIfDue();
        walFileRemover.removeSurplusFiles(stores.stream().anyMatch(ShardLogStore::hasLogs));
        maintainWal();
        scrubWalIfDue();
        rewriteRecoveryFilesIfDue();
        writeKnownBrokerIds();
        walFileChecker.replaceUnusedFiles();
    }

    /** Precedes the periodic checkpoint, which would hide that the disk has corrupted a frame. */
    private void scrubWalIfDue() {
        long elapsedMs = context.clock().getMonotonicMs() - lastRewriteMs;
        if (!hasStartedWalScrub
                && context.config().scrub().isEnabled()
                && elapsedMs >= WAL_SCRUB_START_SHARE * context.config().scrub().intervalMs()
                && getHealth() == DirectoryHealth.HEALTHY) {
            hasStartedWalScrub = true;
            walScrubber.startPass();
        }
    }

    /**
     * Only recovery reads the identity and the checkpoint, and counts the WAL files, so damage would stay latent until
     * a restart. A new checkpoint comes from memory, and recovery needs no frame before it.
     */
    private void rewriteRecoveryFilesIfDue() throws IOException {
        long nowMs = context.clock().getMonotonicMs();
        if (nowMs - lastRewriteMs >= context.config().scrub().intervalMs() && getHealth() == DirectoryHealth.HEALTHY) {
            lastRewriteMs = nowMs;
            hasStartedWalScrub = false;
            walFileChecker.checkFiles();
            checkpointer.requestCheckpoint();
            identity.writeIdentity(context);
        }
    }

    /** Writes to an open file still succeed after it was deleted, but no recovery would find them. */
    private void checkWalFile() throws IOException {
        WalFile file = services.walWriter().getCursor().file();
        Path path = context.path().resolve(file.equals(WalFile.NONE) ? WalFile.DIRECTORY_NAME : file.getRelativePath());
        if (!context.fileSystem().exists(path)) {
            throw new NoSuchFileException(path.toString(), null, "deleted while the broker was running");
        }
    }

    private void maintainWal() throws IOException {
        walFilePreparer.prepareFileIfNeeded();
        checkpointer.startCheckpointIfNeeded();
        sharedFilePreparer.prepareFilesIfNeeded();
    }

    /** The reserve lets the data in memory reach segments, and lets a checkpoint and garbage collection complete. */
    private void checkFreeSpace() throws IOException {
        long reserveBytes = context.config().segments().reservedDiskBytes();
        long hysteresisBytes = context.status().isFull() ? reserveBytes / 4 : 0;
        long requiredBytes = reserveBytes
                + hysteresisBytes
                + monitor.getPinnedBytes()
                + checkpointer.getLastSizeBytes()
                + services.segmentFiles().getSharedFiles().getCopyReserveBytes();
        long usableBytes = context.fileSystem().getUsableBytes(context.path());
        headroomBytes = usableBytes - requiredBytes + hysteresisBytes;
        context.status().setBacklogLimitBytes(Math.max(0, headroomBytes) / BACKLOG_LIMIT_DIVISOR);
        context.status().recordSpaceCheck(usableBytes < requiredBytes);
        context.status().recordUsage(usableBytes, context.fileSystem().getTotalBytes(context.path()));
        context.status().setSpareBytes(usableBytes - requiredBytes - reserveBytes);
    }

    @Override
    public VolumeSpace getVolumeSpace() {
        return context.status().getVolumeSpace();
    }

    @Override
    public long getSpareBytes() {
        return context.status().getSpareBytes();
    }

    @Override
    public long getBacklogLimitBytes() {
        return context.status().getBacklogLimitBytes();
    }

    @Override
    public boolean hasMostOfReserve() {
        return headroomBytes >= -context.config().segments().reservedDiskBytes() / 4
                && !context.status().hasRecentDiskFullError();
    }

    @Override
    public boolean hasSpareSpace() {
        return context.status().hasSpareSpace();
    }

    private CheckpointSummary createSummary(WalCursor replayStart, SharedFileRange sharedFiles) {
        return new CheckpointSummary(
                replayStart,
                sharedFiles,
                services.highestLogId().get(),
                services.walWriter().getRequestedMetadataVersion(),
                getFormationId(),
                identity.walSalt());
    }

    private void recordNewWalFile() throws IOException {
        replaceIdentity(identity.withWalFileCount(services.walFiles().getFileCount() + 1));
    }

    private void recordWalFileCount() throws IOException {
        replaceIdentity(identity.withWalFileCount(services.walFiles().getFileCount()));
    }

    private void recordSharedEndIndex(int endIndex) throws IOException {
        replaceIdentity(identity.withSharedEndIndex(endIndex));
    }

    private void replaceIdentity(Identity replacement) throws IOException {
        replacement.writeIdentity(context);
        identity = replacement;
    }

    /** Waits for free space if necessary. */
    private CompletableFuture<Void> runInBackground(IoTask task) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        context.background().submitPacedTask(() -> {
            task.run();
            done.complete(null);
        });
        return done.acceptEither(context.status().getFailure(), _ -> {});
    }

    /** Runs {@code task} even though the directory has stopped. */
    private CompletableFuture<Void> runOnLoop(MonitoredLoop loop, IoTask task) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.submitTask(0, () -> {
            try {
                task.run();
            } catch (IOException e) {
                context.status().failDirectory(e);
            }
            done.complete(null);
        });
        return done;
    }

    private static <T> CompletableFuture<Void> runForEach(List<T> items, Function<T, CompletableFuture<Void>> action) {
        return CompletableFuture.allOf(items.stream().map(action).toArray(CompletableFuture<?>[]::new));
    }
}
