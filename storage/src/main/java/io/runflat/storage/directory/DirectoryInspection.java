package io.runflat.storage.directory;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.IoLoops;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.file.ReadOnlyFileSystem;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.log.InspectedLog;
import io.runflat.storage.segment.SegmentReader;
import io.runflat.storage.wal.WalFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * What a broker would recover from a data directory, obtained without changing it.
 *
 * @param directoryId {@link DirectoryId#NONE} if the identity file is damaged
 * @param isWalIntact true after a torn tail, which holds nothing that was synced
 */
public record DirectoryInspection(
        DirectoryId directoryId,
        boolean isIdentityIntact,
        boolean isCheckpointIntact,
        boolean isWalIntact,
        List<InspectedLog> logs) {

    /** Replay must never need to flush, so it holds all data of the WAL in memory. */
    private static final long UNLIMITED_BUDGET_BYTES = 1L << 50;

    /** Replays the checkpoint and the WAL on the calling thread. {@code loop} only supplies the clock. */
    public static DirectoryInspection inspectDirectory(Path path, FileSystem fileSystem, EventLoop loop)
            throws IOException {
        if (!fileSystem.exists(path.resolve(WalFile.DIRECTORY_NAME))) {
            throw new IOException(path + " is not a data directory of a broker: it has no " + WalFile.DIRECTORY_NAME);
        }
        StorageConfig config = StorageConfig.createDefault(0, 0).withMemoryBudget(UNLIMITED_BUDGET_BYTES);
        DirectoryContext context = DirectoryContext.create(path, config, new ReadOnlyFileSystem(fileSystem), loop);
        List<EventLoop> loops = List.of(loop);
        DirectoryRecovery recovery = new DirectoryRecovery(
                context,
                loops,
                new IoLoops(loop, loop, loops),
                new SplittableRandom(0),
                UnpooledByteBufAllocator.DEFAULT);
        DirectoryRecovery.Replay replay = recovery.replayDirectory();
        SegmentReader reader = recovery.createSegmentReader();
        return new DirectoryInspection(
                replay.identity().directoryId(),
                replay.isIdentityIntact(),
                replay.isCheckpointIntact(),
                replay.isWalIntact(),
                recovery.getLogs().stream()
                        .map(log -> new InspectedLog(log, reader))
                        .sorted(Comparator.comparing(InspectedLog::getPartitionId))
                        .toList());
    }
}
