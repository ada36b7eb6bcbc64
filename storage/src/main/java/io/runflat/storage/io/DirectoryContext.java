package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.file.FileSystem;
import io.runflat.storage.StorageConfig;
import java.nio.file.Path;

/** What all components of one data directory share. Thread-safe. */
public record DirectoryContext(
        Path path,
        StorageConfig config,
        FileSystem fileSystem,
        Clock clock,
        DirectoryIoStatus status,
        IoScheduler scheduler,
        BackgroundBudget budget,
        WriteDeferral deferral,
        BackgroundQueue background,
        BlockReader blockReader) {
    public static final String IDENTITY_FILE_NAME = "identity";

    public static DirectoryContext create(
            Path path, StorageConfig config, FileSystem fileSystem, EventLoop backgroundLoop) {
        Clock clock = backgroundLoop.getClock();
        DirectoryIoStatus status = new DirectoryIoStatus(path);
        BackgroundBudget budget = new BackgroundBudget(clock);
        IoScheduler scheduler = new IoScheduler(clock, config.wal().minCommitIntervalNanos(), budget);
        BackgroundQueue background = new BackgroundQueue(
                new MonitoredLoop(backgroundLoop),
                scheduler,
                status,
                config.timing().tickMs());
        BlockReader blockReader = new BlockReader(fileSystem, path.resolve(IDENTITY_FILE_NAME));
        WriteDeferral deferral = new WriteDeferral(clock, config, status, budget);
        return new DirectoryContext(
                path, config, fileSystem, clock, status, scheduler, budget, deferral, background, blockReader);
    }
}
