package io.runflat.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.file.DiskFullException;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import io.runflat.common.file.ForwardingFileSystem;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.IoLoops;
import io.runflat.storage.StorageConfig;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.file.SimulatedFileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class DirectoryOpenerTest {
    private final SimulationScheduler scheduler = new SimulationScheduler(1);
    private final SimulatedProcess process = scheduler.createProcess("broker");
    private final IllegalStateException recoveryError = new IllegalStateException("WAL entry skips a version");
    private final BrokerEnvironment.Disk invalidDisk =
            createDisk("/invalid", new ForwardingFileSystem(new SimulatedFileSystem(scheduler.createRandom())) {
                @Override
                public FileHandle openFile(Path file, OpenMode mode) {
                    throw recoveryError;
                }
            });

    @Test
    void uncheckedExceptionInOneRecoveryAffectsOnlyThatDirectory() {
        BrokerEnvironment.Disk validDisk = createDisk("/valid", new SimulatedFileSystem(scheduler.createRandom()));

        assertThat(openDirectories(List.of(invalidDisk, validDisk)))
                .map(DataDirectory::getPath)
                .containsExactly(validDisk.path());
    }

    /** A simulated operation takes no time, so this recovery reads new bytes in each of its attempts for a minute. */
    @Test
    @ExpectedToFail(value = "disk-5-slow-directory-delays-broker-start", withExceptions = AssertionError.class)
    void slowRecoveryDoesNotDelayAnotherDirectory() {
        long startMs = scheduler.getNowMs();
        FileSystem slowFileSystem = new ForwardingFileSystem(new SimulatedFileSystem(scheduler.createRandom())) {
            @Override
            public FileHandle openFile(Path file, OpenMode mode) throws IOException {
                if (file.endsWith("identity.tmp") && scheduler.getNowMs() - startMs < 60_000) {
                    try (FileHandle identity = super.openFile(file.resolveSibling("identity"), mode)) {
                        identity.write(ByteBuffer.allocate(1), identity.getSize());
                    }
                    throw new DiskFullException("The next attempt follows");
                }
                return super.openFile(file, mode);
            }
        };

        openDirectories(List.of(
                createDisk("/slow", slowFileSystem),
                createDisk("/valid", new SimulatedFileSystem(scheduler.createRandom()))));

        assertThat(scheduler.getNowMs() - startMs).isLessThan(30_000);
    }

    @Test
    void failsIfNoDirectoryOpens() {
        assertThatThrownBy(() -> openDirectories(List.of(invalidDisk)))
                .hasMessageContaining("No entry of log.dirs can be opened");
    }

    private BrokerEnvironment.Disk createDisk(String path, FileSystem fileSystem) {
        IoLoops loops = new IoLoops(
                process.createIoLoop("wal"), process.createIoLoop("background"), List.of(process.createIoLoop("read")));
        return new BrokerEnvironment.Disk(Path.of(path), StorageConfig.createTiny(), fileSystem, loops);
    }

    private List<DataDirectory> openDirectories(List<BrokerEnvironment.Disk> disks) {
        BrokerEnvironment environment = new BrokerEnvironment(
                process.createLoop("control"),
                List.of(process.createLoop("shard")),
                null,
                null,
                disks,
                null,
                null,
                scheduler.createRandom(),
                process.getAllocator(),
                channel -> channel,
                _ -> {});
        return scheduler.runUntilComplete(DirectoryOpener.openDirectories(environment, new SplittableRandom(1)));
    }
}
