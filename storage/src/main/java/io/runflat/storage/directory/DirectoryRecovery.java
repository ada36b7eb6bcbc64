package io.runflat.storage.directory;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.TokenBucket;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.IoLoops;
import io.runflat.storage.checkpoint.CheckpointReader;
import io.runflat.storage.checkpoint.CheckpointSummary;
import io.runflat.storage.checkpoint.CheckpointWriter;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.DirectoryServices;
import io.runflat.storage.log.LogCodec;
import io.runflat.storage.log.LogImage;
import io.runflat.storage.log.LogReplayer;
import io.runflat.storage.log.LogState;
import io.runflat.storage.log.ProducerQuota;
import io.runflat.storage.log.ShardLogStore;
import io.runflat.storage.memory.MemoryBudget;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.segment.SegmentFiles;
import io.runflat.storage.segment.SegmentReader;
import io.runflat.storage.segment.SegmentWriter;
import io.runflat.storage.wal.SharedFileRange;
import io.runflat.storage.wal.WalFile;
import io.runflat.storage.wal.WalFilePool;
import io.runflat.storage.wal.WalRecovery;
import io.runflat.storage.wal.WalWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a directory: loads the checkpoint and replays the WAL. It reads no segment. If anything that was synced is
 * lost, the directory keeps what is readable and gets a new ID; docs/internals/storage.md has the decision table. Runs
 * on the background loop.
 *
 * <p>An entry without its last frame is dropped. A damaged checkpoint record loses its log, and a damaged length also
 * loses all later logs and the WAL. A damaged trailer of a shared file keeps the ID, unless the last frames may have
 * been overwritten with it. A segment that no log of an undamaged directory lists is deleted once the cluster has
 * accepted the broker.
 */
public final class DirectoryRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryRecovery.class);

    record Replay(
            Identity identity,
            @Nullable CheckpointSummary summary,
            WalRecovery wal,
            boolean isIdentityIntact,
            boolean isCheckpointIntact,
            boolean isWalIntact) {}

    private final DirectoryContext context;
    private final FileSystem fileSystem;
    private final List<EventLoop> shardLoops;
    private final IoLoops ioLoops;
    private final RandomGenerator random;
    private final MemoryBudget budget;
    private final SegmentFiles segmentFiles;
    private final SegmentWriter segmentWriter;
    private final LogReplayer replayer;
    private final Quarantine quarantine;
    private long highestLogId;
    private long metadataVersion;

    public DirectoryRecovery(
            DirectoryContext context,
            List<EventLoop> shardLoops,
            IoLoops ioLoops,
            RandomGenerator random,
            ByteBufAllocator allocator) {
        this.context = context;
        this.fileSystem = context.fileSystem();
        this.shardLoops = shardLoops;
        this.ioLoops = ioLoops;
        this.random = random;
        this.quarantine = new Quarantine(context);
        this.budget = new MemoryBudget(context.config().memory(), allocator, shardLoops.size());
        this.segmentFiles = new SegmentFiles(context, ioLoops.volumeSyncLoop(), random.nextLong());
        this.segmentWriter = new SegmentWriter(context, segmentFiles);
        this.replayer = new LogReplayer(
                budget, segmentFiles, segmentWriter, context.clock().getMonotonicMs());
    }

    public DataDirectory recoverDirectory() throws IOException {
        fileSystem.createDirectories(context.path());
        FileHandle lock = fileSystem.openFile(context.path().resolve("lock"), FileSystem.OpenMode.BUFFERED);
        try {
            if (!lock.tryLock()) {
                throw new IOException("Data directory " + context.path() + " is locked by another process");
            }
            prepareDirectories();
            return recoverLockedDirectory(lock);
        } catch (IOException | RuntimeException e) {
            replayer.getMemories().forEach(ShardMemory::releaseAllChunks);
            lock.close();
            throw e;
        }
    }

    /** A killed process may have left renames that are visible but not durable. */
    private void prepareDirectories() throws IOException {
        Path walDirectory = context.path().resolve(WalFile.DIRECTORY_NAME);
        fileSystem.createDirectories(walDirectory);
        fileSystem.createDirectories(context.path().resolve(WalFile.SHARED_DIRECTORY_NAME));
        fileSystem.createDirectories(context.path().resolve(SegmentFiles.DIRECTORY_NAME));
        fileSystem.syncDirectory(walDirectory);
        segmentFiles.syncDirectory();
        fileSystem.syncDirectory(context.path());
        if (!Identity.exists(context)) {
            fileSystem.syncAncestors(context.path());
        }
    }

    /** Loads the checkpoint and the WAL. It writes only if they exceed the memory budget. */
    Replay replayDirectory() throws IOException {
        Identity storedIdentity = Identity.readIdentity(context);
        CheckpointReader checkpoint = new CheckpointReader(context, replayer);
        checkpoint.restoreLogs();
        CheckpointSummary summary = checkpoint.getSummary();
        Identity identity = storedIdentity != null ? storedIdentity : recreateIdentity(summary);

        WalRecovery wal = new WalRecovery(context, identity.walSalt());
        int firstLiveIndex = summary == null
                ? identity.sharedEndIndex()
                : summary.sharedFiles().firstLiveIndex();
        wal.loadSharedFiles(firstLiveIndex, identity.sharedEndIndex());
        boolean walIntact = summary != null
                && wal.replayEntries(summary.replayStart(), replayer::replayEntry)
                && !wal.hasLostFile()
                && wal.getFileCount() + wal.getRemovedFileCount() >= identity.walFileCount();
        return new Replay(identity, summary, wal, storedIdentity != null, checkpoint.isIntact(), walIntact);
    }

    Collection<LogState> getLogs() {
        return replayer.getLogs();
    }

    SegmentReader createSegmentReader() {
        return new SegmentReader(context, budget, segmentFiles, ioLoops.readLoops());
    }

    private DataDirectory recoverLockedDirectory(FileHandle lock) throws IOException {
        Replay replay = replayDirectory();
        Identity identity = replay.identity();
        CheckpointSummary summary = replay.summary();
        WalRecovery wal = replay.wal();
        highestLogId = Math.max(replayer.getHighestLogId(), summary == null ? 0 : summary.highestLogId());
        metadataVersion = Math.max(wal.getMetadataVersion(), summary == null ? 0 : summary.metadataVersion());
        SegmentFiles.Listing listing = segmentFiles.recoverSegments(replayer.getLogs().stream()
                .flatMap(log -> log.getSegments().stream())
                .toList());
        listing.missingSegments().forEach(replayer::recordMissingSegment);

        if (summary == null || !replay.isIdentityIntact() || !replay.isCheckpointIntact() || !replay.isWalIntact()) {
            if (replay.isIdentityIntact() || summary != null || wal.getFileCount() > 0) {
                CodeProbes.recordHit("storage.synced_data_lost");
                LOGGER.warn(
                        "Data directory {} is damaged and gets a new ID; intact: identity {}, checkpoint {}, WAL {}. Its replicas catch up from other brokers; replace the disk if this recurs",
                        context.path(),
                        replay.isIdentityIntact(),
                        replay.isCheckpointIntact(),
                        replay.isWalIntact());
            }
            List<Path> unusedFiles = new ArrayList<>(listing.orphanFiles());
            unusedFiles.addAll(wal.discardFrames(
                    summary == null ? 1 : summary.replayStart().sequence()));
            // The ID changes first, because the new checkpoint erases the evidence of the loss.
            identity = identity.withDirectoryId(DirectoryId.generate(random))
                    .withWalFileCount(wal.getFileCount())
                    .withCurrentFormatVersion();
            identity.writeIdentity(context);
            writeCheckpoint(identity, wal, unusedFiles);
            return assembleDirectory(lock, identity, wal, List.of(), 0);
        }
        segmentFiles.getSharedFiles().setRange(summary.sharedFiles());
        return assembleDirectory(lock, identity, wal, listing.orphanFiles(), replayer.getReplayedBytes());
    }

    private Identity recreateIdentity(@Nullable CheckpointSummary summary) throws IOException {
        int sharedEndIndex = Math.max(0, listSharedIndexes().max().orElse(-1) + 1);
        if (summary == null) {
            return new Identity(
                    DirectoryId.NONE,
                    DataDirectory.NO_FORMATION_ID,
                    random.nextLong(),
                    0,
                    sharedEndIndex,
                    FormatVersion.CURRENT,
                    List.of());
        }
        sharedEndIndex = Math.max(sharedEndIndex, summary.sharedFiles().firstLiveIndex());
        return new Identity(
                DirectoryId.NONE,
                summary.formationId(),
                summary.walSalt(),
                0,
                sharedEndIndex,
                FormatVersion.CURRENT,
                List.of());
    }

    /** Only for a damaged directory, since a large one has a million shared files. */
    private IntStream listSharedIndexes() throws IOException {
        return fileSystem.listDirectory(context.path().resolve(WalFile.SHARED_DIRECTORY_NAME)).stream()
                .mapToInt(WalFile::parseSharedIndex)
                .filter(index -> index >= 0);
    }

    /**
     * Moves what the new checkpoint makes unreachable into quarantine: {@code unusedFiles}, shared files and its
     * predecessor.
     */
    private void writeCheckpoint(Identity identity, WalRecovery wal, List<Path> unusedFiles) throws IOException {
        segmentFiles.syncFiles(segmentFiles.getUnsyncedFiles());
        segmentFiles.syncDirectory();
        int endIndex = identity.sharedEndIndex();
        int oldestIndex = Math.min(segmentFiles.getSharedFiles().findFirstReferencedIndex(), endIndex);
        listSharedIndexes()
                .filter(index ->
                        index < oldestIndex && !segmentFiles.getSharedFiles().isRetained(index))
                .forEach(index -> unusedFiles.add(context.path().resolve(WalFile.getSharedPath(index))));
        unusedFiles.add(CheckpointWriter.getCheckpointPath(context));
        SharedFileRange range = new SharedFileRange(oldestIndex, endIndex);
        segmentFiles.getSharedFiles().setRange(range);
        try (CheckpointWriter writer = new CheckpointWriter(
                context, Blocks.allocateBuffer(context.config().segments().ioBytes()))) {
            for (int shard = 0; shard < shardLoops.size(); shard++) {
                for (LogState log : replayer.getLogsOfShard(shard)) {
                    LogImage image = LogCodec.createImage(log, context.clock().getMonotonicMs());
                    writer.writeImage(image);
                    replayer.getMemories().get(shard).unpinRuns(image.unflushedRuns());
                }
            }
            writer.finishFile(new CheckpointSummary(
                    wal.getCursor(), range, highestLogId, metadataVersion, identity.formationId(), identity.walSalt()));
            // After a crash between these steps, the next recovery finds no log and moves the remaining files too.
            quarantine.moveFiles(identity.directoryId(), unusedFiles);
            writer.replaceCheckpoint();
        }
    }

    private DataDirectory assembleDirectory(
            FileHandle lock, Identity identity, WalRecovery wal, List<Path> orphanFiles, long replayedBytes)
            throws IOException {
        quarantine.loadFiles();
        WalFilePool walFiles = wal.createFilePool();
        DirectoryServices services = new DirectoryServices(
                context,
                new WalWriter(
                        context, ioLoops.walLoop(), walFiles, identity.walSalt(), wal.getCursor(), metadataVersion),
                walFiles,
                segmentFiles,
                segmentWriter,
                createSegmentReader(),
                new TokenBucket(
                        context.config().scrub().bytesPerSecond(),
                        context.config().segments().ioBytes() / 8.0,
                        context.clock().getMonotonicNanos()),
                new AtomicLong(highestLogId),
                new ProducerQuota(context.config().memory()));
        List<ShardLogStore> stores = new ArrayList<>();
        for (int shard = 0; shard < shardLoops.size(); shard++) {
            stores.add(new ShardLogStore(
                    services,
                    shardLoops.get(shard),
                    replayer.getMemories().get(shard),
                    replayer.getLogsOfShard(shard)));
        }
        HealthMonitor monitor = new HealthMonitor(services, shardLoops.getFirst(), stores, budget);
        return new RecoveredDirectory(
                services,
                stores,
                monitor,
                lock,
                identity,
                random,
                orphanFiles,
                quarantine,
                wal.hasDiscardedFrame(),
                replayedBytes);
    }
}
