package io.runflat.storage;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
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
     * @param random used only on the background loop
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
        return CompletableFuture.failedFuture(new UnsupportedOperationException("No storage engine for " + path));
    }
}
