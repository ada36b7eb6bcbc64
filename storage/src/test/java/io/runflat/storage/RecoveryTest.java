package io.runflat.storage;

import static io.runflat.common.file.FileSystem.BLOCK_SIZE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.file.Checksums;
import io.runflat.storage.file.FormatVersion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One test for each row of the recovery decision table that concerns the WAL, the checkpoint or the identity. */
final class RecoveryTest {
    private static final Path CHECKPOINT = SimulatedStorage.PATH.resolve("checkpoint");
    private static final Path IDENTITY = SimulatedStorage.PATH.resolve("identity");

    private final SimulatedStorage storage = new SimulatedStorage(1).startDirectory();
    private final DirectoryId originalId = storage.directory.getId();

    private record Location(Path file, int position) {}

    @Test
    void emptyDirectoryGetsAnIdAndNoFormation() {
        storage.losePower();
        storage.fileSystem.wipeDisk();
        storage.openDirectory();

        assertThat(storage.directory.getId()).isNotIn(originalId, DirectoryId.NONE);
        assertThat(storage.directory.getFormationId()).isEqualTo(DataDirectory.NO_FORMATION_ID);
        assertThat(storage.directory.getDurableSequence()).isZero();
    }

    @Test
    void tornLastFrameIsTruncated() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(3);
        corruptBatch(batches.getLast(), ".wal");
        storage.startDirectory();

        assertRecovered(batches.subList(0, 2), true);
        List<TestBatch> later = storage.appendCommittedBatches(storage.findLog(0), 1, 200);
        storage.restartAfterPowerLoss();
        assertRecovered(later, true);
    }

    /** The positions are in the magic number, the sequence, the header checksum and the payload. */
    @ParameterizedTest
    @ValueSource(ints = {0, 15, 47, 50})
    void corruptLastFrameIsReportedAsDiscarded(int framePosition) throws IOException {
        Location location = findBatch(writeBatchesAndLosePower(3).getLast(), ".wal");
        storage.openDirectory();
        assertThat(storage.directory.hasDiscardedFrame()).isFalse();
        storage.losePower();

        storage.fileSystem.corruptByte(
                location.file(), location.position() - location.position() % BLOCK_SIZE + framePosition);
        storage.openDirectory();

        assertThat(storage.directory.getId()).isEqualTo(originalId);
        assertThat(storage.directory.hasDiscardedFrame()).isTrue();
    }

    @Test
    void zeroFilledLastFrameIsTruncated() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(3);
        Location location = findBatch(batches.getLast(), ".wal");
        writeBytes(location.file(), Blocks.alignDown(location.position()), ByteBuffer.allocate(BLOCK_SIZE));
        storage.startDirectory();

        assertRecovered(batches.subList(0, 2), true);
    }

    @Test
    void frameThatAKilledProcessLeftUnsyncedIsDurableAfterRecovery() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(3);
        Location location = findBatch(batches.getLast(), ".wal");
        int position = (int) Blocks.alignDown(location.position());
        ByteBuffer frame = ByteBuffer.wrap(readFile(location.file())).slice(position, BLOCK_SIZE);
        writeBytes(location.file(), position, ByteBuffer.allocate(BLOCK_SIZE));
        try (FileHandle handle = storage.fileSystem.openFile(location.file(), OpenMode.BUFFERED)) {
            handle.write(frame, position);
        }

        storage.openDirectory();
        storage.restartAfterPowerLoss();

        assertRecovered(batches, true);
    }

    @Test
    void staleFramesInRecycledFilesAreNotReplayed() {
        PartitionLog log = storage.createLog(0);
        List<TestBatch> batches = storage.appendCommittedBatches(log, 300, 200);
        for (int round = 0; round < 100; round++) {
            storage.appendBatch(log, 200);
            storage.waitUntilDurable(log);
            log.truncateTo(new LogPosition(1, 300));
        }
        storage.scheduler.runForMs(50);
        long sequence = storage.directory.getDurableSequence();
        assertThat(sequence * BLOCK_SIZE)
                .isGreaterThan(3L
                        * storage.listFiles(".wal").size()
                        * storage.config.wal().fileBytes());
        storage.restartAfterPowerLoss();

        assertRecovered(batches, true);
        assertThat(storage.directory.getDurableSequence()).isEqualTo(sequence);
    }

    @Test
    void entryWithoutItsLastFrameIsDropped() {
        PartitionLog log = storage.createLog(0);
        List<TestBatch> batches = storage.appendCommittedBatches(log, 2, 200);
        long sequence = storage.directory.getDurableSequence();
        storage.appendBatch(log, 40_000);
        storage.scheduler.runUntil(() -> storage.directory.getDurableSequence() > sequence, 1_000);
        storage.restartAfterPowerLoss();

        assertRecovered(batches, true);
        List<TestBatch> later = storage.appendCommittedBatches(storage.findLog(0), 1, 30_000);
        storage.restartAfterPowerLoss();
        assertRecovered(later, true);
    }

    @Test
    void corruptSyncedFrameReplacesTheIdAndKeepsThePrefix() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(5);
        long sequence = storage.directory.getDurableSequence();
        corruptBatch(batches.get(2), ".wal");
        storage.startDirectory();

        assertRecovered(batches.subList(0, 2), false);
        assertThat(storage.directory.getDurableSequence()).isGreaterThan(sequence);
        DirectoryId newId = storage.directory.getId();
        List<TestBatch> later = storage.appendCommittedBatches(storage.findLog(0), 1, 200);
        storage.restartAfterPowerLoss();
        assertThat(storage.directory.getId()).isEqualTo(newId);
        storage.assertLogEndsWith(storage.findLog(0), later);
    }

    @Test
    void corruptFirstHeaderOfTheLastFileReplacesTheId() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(24);
        storage.fileSystem.corruptByte(findBatch(batches.getLast(), ".wal").file(), 10);
        storage.startDirectory();

        assertThat(storage.directory.getId()).isNotEqualTo(originalId);
    }

    @Test
    void corruptLastMutationOfAnIdleDirectoryReplacesTheId() throws IOException {
        List<TestBatch> batches = storage.appendCommittedBatches(storage.createLog(0), 2, 200);
        storage.scheduler.runForMs(300);
        storage.losePower();
        corruptBatch(batches.getLast(), ".wal");
        storage.startDirectory();

        assertRecovered(batches.subList(0, 1), false);
    }

    @Test
    void missingWalFileReplacesTheId() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(24);
        storage.fileSystem.deleteIfExists(findBatch(batches.getLast(), ".wal").file());
        storage.startDirectory();

        assertThat(storage.directory.getId()).isNotEqualTo(originalId);
    }

    @Test
    void shortWalFileReplacesTheId() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(24);
        Path file = findBatch(batches.getLast(), ".wal").file();
        try (FileHandle handle = storage.fileSystem.openFile(file, OpenMode.BUFFERED)) {
            handle.truncate(BLOCK_SIZE);
        }
        storage.startDirectory();
        storage.scheduler.runForMs(100);

        assertThat(storage.directory.getId()).isNotEqualTo(originalId);
        assertThat(storage.listFiles(".wal")).doesNotContain(file);
    }

    @Test
    void damagedCheckpointRecordLosesOneLogAndReplacesTheId() throws IOException {
        TestBatch relogged = storage.appendBatch(storage.createLog(1), 300);
        List<TestBatch> batches = writeBatchesAndLosePower(200);
        corruptBatch(relogged, "checkpoint");
        storage.startDirectory();

        assertRecovered(batches, false);
        assertThat(storage.findLog(1)).isNull();
    }

    @Test
    void missingCheckpointLosesAllLogsAndReplacesTheId() throws IOException {
        writeBatchesAndLosePower(200);
        long sequence = storage.directory.getDurableSequence();
        storage.fileSystem.deleteIfExists(CHECKPOINT);
        storage.openDirectory();

        assertThat(storage.directory.getId()).isNotEqualTo(originalId);
        assertThat(storage.directory.getFormationId()).isEqualTo(SimulatedStorage.FORMATION_ID);
        assertThat(storage.directory.getDurableSequence()).isGreaterThan(sequence);
        assertThat(storage.findLog(0)).isNull();
    }

    @Test
    void damagedIdentityReplacesTheIdAndKeepsDataAndFormation() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(200);
        storage.fileSystem.corruptByte(IDENTITY, 12);
        storage.openDirectory();

        assertRecovered(batches, false);
        assertThat(storage.directory.getFormationId()).isEqualTo(SimulatedStorage.FORMATION_ID);
    }

    @Test
    void unknownFormatVersionIsRejected() throws IOException {
        storage.losePower();
        ByteBuffer content = ByteBuffer.wrap(readFile(IDENTITY)).putInt(Integer.BYTES, FormatVersion.CURRENT + 1);
        int checksumIndex = content.capacity() - Integer.BYTES;
        writeBytes(IDENTITY, 0, content.putInt(checksumIndex, Checksums.computeChecksum(0, content, 0, checksumIndex)));

        assertThatThrownBy(storage::openDirectory)
                .hasMessageContaining("format version " + (FormatVersion.CURRENT + 1));
        assertThat(storage.fileSystem.getOpenHandleCount()).isZero();
    }

    @Test
    void lockedDirectoryIsRejected() {
        assertThatThrownBy(storage::openDirectory).hasMessageContaining("locked by another process");
    }

    @Test
    void orphanSegmentsAreDeletedOnlyAfterStart() throws IOException {
        writeBatchesAndLosePower(200);
        Path orphan = SimulatedStorage.PATH.resolve("segments/deleted_0_0123456789abcdef.log");
        writeBytes(orphan, 0, ByteBuffer.allocate(1));
        storage.openDirectory();
        storage.scheduler.runForMs(1_000);
        assertThat(storage.listFiles(".log")).contains(orphan);

        storage.scheduler.runUntilComplete(storage.directory.start(SimulatedStorage.FORMATION_ID));
        storage.scheduler.runForMs(1_000);
        assertThat(storage.listFiles(".log")).doesNotContain(orphan);
    }

    @Test
    void unreadableStateIsKeptUntilItsPartitionsAreConfirmed() throws IOException {
        List<TestBatch> batches = new ArrayList<>(storage.appendCommittedBatches(storage.createLog(1), 200, 3_000));
        // The headers of smaller batches would make them compressible, and then the files would not contain their
        // bytes.
        batches.addAll(storage.appendCommittedBatches(storage.createLog(0), 200, 1_000));
        storage.losePower();
        storage.fileSystem.corruptByte(CHECKPOINT, 0);
        storage.startDirectory();
        storage.appendCommittedBatches(storage.createLog(2), 2_000, 500);
        storage.restartAfterPowerLoss();

        releaseQuarantine(0, 1);
        String content = readQuarantine();
        assertThat(batches).allMatch(batch -> content.contains(new String(batch.toBytes(), ISO_8859_1)));

        releaseQuarantine(1);
        assertThat(listQuarantine())
                .noneMatch(file -> file.toString().contains(SimulatedStorage.getPartitionId(0) + "_"))
                .anyMatch(file -> file.toString().contains(SimulatedStorage.getPartitionId(1) + "_"))
                .anyMatch(file -> file.endsWith("checkpoint"));

        assertThat(storage.directory.getQuarantinedFileCount())
                .isPositive()
                .isEqualTo(listQuarantine().size());
        releaseQuarantine();
        assertThat(listQuarantine()).isEmpty();
        assertThat(storage.directory.getQuarantinedFileCount()).isZero();
    }

    private void releaseQuarantine(int... unconfirmedIndexes) {
        storage.directory.releaseQuarantinedFiles(() -> IntStream.of(unconfirmedIndexes)
                .mapToObj(SimulatedStorage::getPartitionId)
                .collect(Collectors.toSet()));
        storage.scheduler.runForMs(1_000);
    }

    private List<Path> listQuarantine() {
        return storage.listFiles("").stream()
                .filter(file -> file.startsWith(SimulatedStorage.PATH.resolve("quarantine")))
                .toList();
    }

    private String readQuarantine() throws IOException {
        StringBuilder content = new StringBuilder();
        for (Path file : listQuarantine()) {
            content.append(new String(readFile(file), ISO_8859_1));
        }
        return content.toString();
    }

    /** No bit flip in these files may cost a batch without also changing the ID. */
    @Test
    void anyCorruptByteIsHarmlessOrReplacesTheId() throws IOException {
        List<TestBatch> batches = storage.appendCommittedBatches(storage.createLog(0), 150, 300);
        storage.closeDirectory();
        var snapshot = storage.fileSystem.takeSnapshot();
        var random = storage.scheduler.createRandom();
        for (int round = 0; round < 300; round++) {
            storage.fileSystem.restoreSnapshot(snapshot);
            List<Path> files = round % 2 == 0 ? storage.listFiles(".wal") : List.of(CHECKPOINT, IDENTITY);
            Path file = files.get(random.nextInt(files.size()));
            long position = random.nextLong(storage.fileSystem.getFileSize(file));
            storage.fileSystem.corruptByte(file, position - position % BLOCK_SIZE + position % BLOCK_SIZE % 400);
            storage.openDirectory();
            PartitionLog log = storage.findLog(0);
            if (storage.directory.getId().equals(originalId)) {
                storage.assertLogEndsWith(log, batches);
            } else if (log != null && log.getEndOffset() > 0) {
                storage.assertLogEndsWith(log, batches.subList(0, (int) log.getEndOffset()));
            }
            storage.losePower();
        }
    }

    @Test
    void replacedIdAndMetadataVersionSurvivePowerLoss() {
        storage.directory.recordMetadataVersion(42);
        List<TestBatch> batches = writeBatchesAndLosePower(1);
        storage.openDirectory();
        CompletableFuture<Void> replaced = storage.directory.replaceId();
        storage.scheduler.runUntilComplete(replaced);
        DirectoryId newId = storage.directory.getId();
        storage.restartAfterPowerLoss();

        assertRecovered(batches, false);
        assertThat(storage.directory.getId()).isEqualTo(newId);
        assertThat(storage.directory.getMetadataVersion()).isEqualTo(42);
    }

    @Test
    void knownBrokerIdsSurvivePowerLoss() {
        List<Integer> brokerIds = IntStream.range(0, 2_000).boxed().toList();
        storage.directory.recordKnownBrokerIds(brokerIds);
        storage.scheduler.runForMs(100);
        DirectoryId directoryId = storage.directory.getId();

        storage.restartAfterPowerLoss();

        assertThat(storage.directory.getKnownBrokerIds()).isEqualTo(brokerIds);
        assertThat(storage.directory.getId()).isEqualTo(directoryId);
    }

    @Test
    void missingIdentityReplacesTheIdAndKeepsDataAndFormation() throws IOException {
        List<TestBatch> batches = writeBatchesAndLosePower(200);
        storage.fileSystem.deleteIfExists(IDENTITY);
        storage.openDirectory();

        assertRecovered(batches, false);
        assertThat(storage.directory.getFormationId()).isEqualTo(SimulatedStorage.FORMATION_ID);
    }

    @Test
    void damagedCheckpointLengthLosesAllLaterLogsAndReplacesTheId() throws IOException {
        writeBatchesAndLosePower(200);
        storage.fileSystem.corruptByte(CHECKPOINT, 0);
        storage.openDirectory();

        assertThat(storage.directory.getId()).isNotEqualTo(originalId);
        assertThat(storage.findLog(0)).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {".wal", "checkpoint", "identity"})
    void corruptionOfAnIdleDirectoryIsHarmlessAfterOneScrubInterval(String fileSuffix) throws IOException {
        StorageConfig.Scrub scrub = new StorageConfig.Scrub(1 << 20, 20_000);
        storage.config = storage.config.withScrub(scrub);
        storage.restartAfterPowerLoss();
        storage.scheduler.runForMs(scrub.intervalMs() + 1_000);
        List<TestBatch> batches = storage.appendCommittedBatches(storage.createLog(0), 5, 200);
        storage.scheduler.runForMs(1_000);

        if (fileSuffix.equals(".wal")) {
            storage.fileSystem.corruptByte(findBatch(batches.get(2), fileSuffix).file(), 10);
            corruptBatch(batches.get(2), fileSuffix);
        } else {
            storage.fileSystem.corruptByte(SimulatedStorage.PATH.resolve(fileSuffix), 0);
        }
        storage.scheduler.runForMs(scrub.intervalMs());
        storage.restartAfterPowerLoss();

        assertThat(storage.directory.getId()).isEqualTo(originalId);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    /** A directory can report only the corruption that it has read. */
    @Test
    void corruptWalFrameIsReadBeforeACheckpointSupersedesIt() throws IOException {
        StorageConfig.Scrub scrub = new StorageConfig.Scrub(1 << 20, 20_000);
        storage.config = storage.config.withScrub(scrub);
        storage.losePower();
        Set<Path> readFiles = new HashSet<>();
        new ReadInterceptor(storage.fileSystem, (file, _, _) -> readFiles.add(file)).startDirectory(storage);
        TestBatch batch =
                storage.appendCommittedBatches(storage.createLog(0), 5, 200).get(2);
        Path walFile = findBatch(batch, ".wal").file();
        corruptBatch(batch, ".wal");
        readFiles.clear();

        storage.scheduler.runForMs(2 * scrub.intervalMs());

        assertThat(readFiles).contains(walFile);
    }

    /** The frames fill several files, which checkpoints recycle. */
    @ParameterizedTest
    @ValueSource(ints = {200, 5_000})
    void onlyACorruptWalFrameIsReported(int batchBytes) throws IOException {
        StorageConfig.Scrub scrub = new StorageConfig.Scrub(1 << 20, 1_000);
        storage.config = storage.config.withScrub(scrub);
        storage.restartAfterPowerLoss();
        long initialCount = countWalCorruptions();
        PartitionLog log = storage.createLog(0);
        storage.appendCommittedBatches(log, 5_000, batchBytes);
        storage.scheduler.runForMs(2 * scrub.intervalMs());
        assertThat(countWalCorruptions()).isEqualTo(initialCount);

        storage.restartAfterPowerLoss();
        TestBatch batch =
                storage.appendCommittedBatches(storage.findLog(0), 20, 200).getLast();
        corruptBatch(batch, ".wal");
        storage.scheduler.runForMs(2 * scrub.intervalMs());

        assertThat(countWalCorruptions()).isEqualTo(initialCount + 1);
    }

    private static long countWalCorruptions() {
        return CodeProbes.getCounts().getOrDefault("storage.wal_corruption", 0L);
    }

    private List<TestBatch> writeBatchesAndLosePower(int count) {
        storage.scheduler.runForMs(100);
        List<TestBatch> batches = storage.appendCommittedBatches(storage.createLog(0), count, 200);
        storage.losePower();
        return batches;
    }

    private void assertRecovered(List<TestBatch> expected, boolean keepsId) {
        storage.assertLogEndsWith(storage.findLog(0), expected);
        assertThat(storage.directory.getId().equals(originalId))
                .as("keeps its ID")
                .isEqualTo(keepsId);
    }

    private void corruptBatch(TestBatch batch, String fileSuffix) throws IOException {
        Location location = findBatch(batch, fileSuffix);
        storage.fileSystem.corruptByte(location.file(), location.position() + 100);
    }

    private Location findBatch(TestBatch batch, String fileSuffix) throws IOException {
        String pattern = new String(batch.toBytes(), StandardCharsets.ISO_8859_1);
        for (Path file : storage.listFiles(fileSuffix)) {
            int position = new String(readFile(file), StandardCharsets.ISO_8859_1).indexOf(pattern);
            if (position >= 0) {
                return new Location(file, position);
            }
        }
        throw new AssertionError("No file with suffix " + fileSuffix + " contains " + batch);
    }

    private byte[] readFile(Path file) throws IOException {
        try (FileHandle handle = storage.fileSystem.openFile(file, OpenMode.BUFFERED)) {
            byte[] content = new byte[(int) handle.getSize()];
            handle.read(ByteBuffer.wrap(content), 0);
            return content;
        }
    }

    private void writeBytes(Path file, long position, ByteBuffer bytes) throws IOException {
        try (FileHandle handle = storage.fileSystem.openFile(file, OpenMode.BUFFERED)) {
            handle.write(bytes, position);
            handle.sync();
        }
    }
}
