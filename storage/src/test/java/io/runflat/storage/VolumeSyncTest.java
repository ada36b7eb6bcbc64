package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.file.ForwardingFileSystem;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.segment.SegmentFiles;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sync of the whole volume also waits for the writes of other programs. */
final class VolumeSyncTest {
    private static final int LOG_COUNT = 12;

    private final SimulatedStorage storage = new SimulatedStorage(3);

    @Test
    void checkpointsContinueOnAHealthyDirectoryWhileAVolumeSyncWaits() {
        storage.directory =
                storage.scheduler.runUntilComplete(storage.beginOpen(new ForwardingFileSystem(storage.fileSystem) {
                    @Override
                    public boolean trySyncVolume(Path directory) throws IOException {
                        Objects.requireNonNull(SimulatedEventLoop.getCurrent()).setStalled(true);
                        return super.trySyncVolume(directory);
                    }
                }));
        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        long initialCheckpointCount = countHits("storage.checkpoint");
        long initialSyncCount = countHits("storage.volume_synced");
        List<PartitionLog> logs = createLogs();
        List<TestBatch> batches = new ArrayList<>();

        for (int round = 0; round < 100; round++) {
            batches.add(appendToAllLogs(logs));
            assertThat(storage.directory.getHealth()).isEqualTo(DirectoryHealth.HEALTHY);
        }

        assertThat(countHits("storage.volume_synced") - initialSyncCount).isEqualTo(1);
        assertThat(countHits("storage.checkpoint") - initialCheckpointCount).isGreaterThan(3);
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void volumeSyncDoesNotCoverLaterWrites() {
        storage.startDirectory();
        DirectoryContext context = DirectoryContext.create(
                SimulatedStorage.PATH, storage.config, storage.fileSystem, storage.backgroundLoop);
        SegmentFiles files = new SegmentFiles(context, storage.readLoop, 0);
        files.recordUnsyncedFile(Path.of("earlier"));
        files.recordUnsyncedFile(Path.of("both"));
        CompletableFuture<Boolean> first = new CompletableFuture<>();
        CompletableFuture<Boolean> second = new CompletableFuture<>();

        files.startVolumeSync(first::complete);
        files.recordUnsyncedFile(Path.of("both"));
        files.recordUnsyncedFile(Path.of("later"));
        files.startVolumeSync(second::complete);

        assertThat(storage.scheduler.runUntilComplete(first)).isTrue();
        assertThat(second).isCompletedWithValue(false);
        assertThat(files.getUnsyncedFiles()).containsExactly(Path.of("both"), Path.of("later"));
    }

    @Test
    void failedVolumeSyncFailsTheDirectory() {
        storage.startDirectory();
        DirectoryContext context = DirectoryContext.create(
                SimulatedStorage.PATH, storage.config, storage.fileSystem, storage.backgroundLoop);
        storage.fileSystem.getFaults().failOperations((operation, _) -> operation == Operation.SYNC);
        CompletableFuture<Boolean> result = new CompletableFuture<>();

        new SegmentFiles(context, storage.readLoop, 0).startVolumeSync(result::complete);
        storage.scheduler.runForMs(100);

        assertThat(context.status().isStopped()).isTrue();
        assertThat(result).isNotDone();
    }

    private List<PartitionLog> createLogs() {
        return IntStream.range(0, LOG_COUNT).mapToObj(storage::createLog).toList();
    }

    /** Returns the first log's batch. */
    private TestBatch appendToAllLogs(List<PartitionLog> logs) {
        List<TestBatch> batches = new ArrayList<>();
        logs.forEach(log -> batches.addAll(storage.appendCommittedBatches(log, 1, 900)));
        storage.scheduler.runForMs(50);
        return batches.getFirst();
    }

    private static long countHits(String probeName) {
        return CodeProbes.getCounts().getOrDefault(probeName, 0L);
    }
}
