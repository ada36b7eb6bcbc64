package io.runflat.storage.directory;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.EventLoop;
import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.IoLoops;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.file.BlockCompressor;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entry point of the storage module.
 *
 * <p>A directory is failed from the start if it does not open, cannot write its identity for 15 s, or makes no progress
 * for 15 s while another is open. It is then identified by its index in {@code log.dirs}. If a directory returns after
 * its replicas were rebuilt elsewhere, its copies are deleted once those are complete and in sync.
 */
public final class DataDirectories {
    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectories.class);
    private static final long RETRY_DELAY_MS = 2_000;

    private DataDirectories() {}

    /**
     * Creates or locks and recovers the directory at {@code path} on the background loop. Fails with an
     * {@link java.io.IOException} if the directory is in use, is unreadable or has an unknown format version. A new or
     * damaged directory must write its identity, and waits for free space if the disk is full.
     *
     * @param random the source of IDs, so it must not repeat the values of an earlier start; used only on the
     *     background loop
     * @param allocator supplies the memory budget through {@link ByteBufAllocator#buffer(int, int)}
     */
    public static CompletableFuture<DataDirectory> open(
            Path path,
            StorageConfig config,
            FileSystem fileSystem,
            List<EventLoop> shardLoops,
            IoLoops ioLoops,
            RandomGenerator random,
            ByteBufAllocator allocator) {
        DirectoryContext context = DirectoryContext.create(path, config, fileSystem, ioLoops.backgroundLoop());
        CompletableFuture<DataDirectory> opened = new CompletableFuture<>();
        Supplier<DirectoryRecovery> attempts =
                () -> new DirectoryRecovery(context, shardLoops, ioLoops, random, allocator);
        ioLoops.backgroundLoop().execute(() -> recoverDirectory(attempts, ioLoops.backgroundLoop(), opened));
        return opened;
    }

    private static void recoverDirectory(
            Supplier<DirectoryRecovery> attempts, EventLoop loop, CompletableFuture<DataDirectory> opened) {
        try {
            BlockCompressor.loadLibrary();
            opened.complete(attempts.get().recoverDirectory());
        } catch (DiskFullException e) {
            LOGGER.warn(
                    "A data directory needs free space to open; retrying in {} ms: {}", RETRY_DELAY_MS, e.getMessage());
            loop.scheduleMs(RETRY_DELAY_MS, () -> recoverDirectory(attempts, loop, opened));
        } catch (IOException | RuntimeException e) {
            opened.completeExceptionally(e);
        }
    }
}
