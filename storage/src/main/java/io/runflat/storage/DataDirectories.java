package io.runflat.storage;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.directory.DirectoryRecovery;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The entry point of the storage module. */
public final class DataDirectories {
    private DataDirectories() {}

    /**
     * Creates or locks and recovers the directory at {@code path} on the background loop. Fails with an {@link
     * java.io.IOException} if the directory is in use, is unreadable or has an unknown format version.
     *
     * @param random the source of IDs, so it must not repeat the values of an earlier start; used only on the background loop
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
        ioLoops.backgroundLoop().execute(() -> {
            try {
                opened.complete(
                        new DirectoryRecovery(context, shardLoops, ioLoops, random, allocator).recoverDirectory());
            } catch (IOException | RuntimeException e) {
                opened.completeExceptionally(e);
            }
        });
        return opened;
    }
}
