package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large batches stay in the WAL files that received them. */
final class SharedFileTest {
    private static final int BATCH_SIZE = 4_000;
    private static final int BATCH_COUNT = 400;
    private static final long MAX_GARBAGE_BYTES = 256 * 1024;

    private final SimulatedStorage storage = new SimulatedStorage(6);
    private final List<long[]> reportedRanges = new ArrayList<>();
    private final List<TestBatch> batches = new ArrayList<>();
    private DirectoryId originalId;

    /** Two logs alternate, so each shared file holds batches of both. */
    @BeforeEach
    void writeLogs() {
        storage.config = storage.config.withSharing(new StorageConfig.Sharing(1_024, 0.8, 4, MAX_GARBAGE_BYTES));
        originalId = storage.startDirectory().directory.getId();
        PartitionLog log = storage.createLog(0);
        PartitionLog otherLog = storage.createLog(1);
        for (int count = 0; count < BATCH_COUNT; count++) {
            batches.addAll(storage.appendCommittedBatches(log, 1, BATCH_SIZE));
            storage.appendCommittedBatches(otherLog, 1, BATCH_SIZE);
        }
        storage.scheduler.runForMs(1_000);
    }

    @Test
    void batchesAreReadFromSharedFilesAfterARestart() throws IOException {
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
        TestBatch expected = batches.get(100);
        BatchLookup lookup = storage.findByTimestamp(storage.findLog(0), expected.timestampMs(), 0);
        assertThat(((BatchLookup.Found) lookup).batch()).isEqualTo(expected.toBytes());

        storage.fileSystem.deleteIfExists(storage.listFiles(".data").get(5));
        assertThat(storage.readToEnd(storage.findLog(1), 0).readableBytes()).isLessThan(BATCH_COUNT * BATCH_SIZE / 2);
    }

    @Test
    void smallBatchesReturnToRecycledFiles() {
        storage.appendCommittedBatches(storage.findLog(0), 100, 500);
        List<Path> sharedFiles = storage.listFiles(".data");

        storage.appendCommittedBatches(storage.findLog(0), 500, 500);
        assertThat(storage.listFiles(".data")).isEqualTo(sharedFiles);
    }

    @Test
    void deletingAllLogsDeletesTheSharedFiles() {
        storage.getStore(0).deleteLog(storage.findLog(0));
        storage.getStore(1).deleteLog(storage.findLog(1));

        storage.scheduler.runForMs(1_000);

        assertThat(storage.listFiles(".data"))
                .hasSizeLessThan(storage.config.wal().maxFileCount());
        assertThat(storage.listFiles(".copy")).isEmpty();
    }

    @Test
    void deletingOneLogFreesItsSpaceByCopyingTheOther() throws IOException {
        storage.getStore(1).deleteLog(storage.findLog(1));
        storage.scheduler.runForMs(5_000);

        long walBytes = (long) storage.config.wal().maxFileCount()
                * storage.config.wal().fileBytes();
        assertThat(sumFileBytes(".data") + sumFileBytes(".copy"))
                .isLessThan((long) BATCH_COUNT * BATCH_SIZE + MAX_GARBAGE_BYTES + walBytes);
        storage.assertLogEndsWith(storage.findLog(0), batches);
        List<String> copyFiles =
                storage.listFiles(".copy").stream().map(Path::toString).toList();
        storage.losePower();
        // Copying a segment again would read its file, and fail the directory.
        storage.fileSystem.getFaults().failOperations((_, path) -> copyFiles.contains(path.replace(".log", ".copy")));
        storage.startDirectory();
        storage.scheduler.runForMs(1_000);
        storage.fileSystem.getFaults().clearFaults();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void fullDiskRecoversWhenOneLogIsDeleted() throws IOException {
        long usedBytes = sumFileBytes("");
        storage.fileSystem.setCapacityBytes(usedBytes + 300 * 1024);
        storage.scheduler.runUntil(() -> !storage.getStore(0).hasCapacity(1), 1_000);

        storage.getStore(1).deleteLog(storage.findLog(1));
        storage.scheduler.runUntil(() -> storage.getStore(0).hasCapacity(1), 10_000);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void corruptReferencedBatchIsRepairedAlone() throws IOException {
        storage.closeDirectory();
        Path file = storage.listFiles(".data").get(5);
        storage.fileSystem.corruptByte(file, 1_000);
        storage.fileSystem.corruptByte(file, 4_096 + 1_000);

        repairAndCheck();
        assertThat(reportedRanges).singleElement().matches(range -> range[1] == range[0] + 1);
    }

    /** Old shared files are segment data, so their loss does not change the ID. */
    @ParameterizedTest
    @ValueSource(strings = {".data", ".log"})
    void missingFilesAreRepaired(String suffix) throws IOException {
        storage.closeDirectory();
        for (Path file : storage.listFiles(suffix).subList(3, 6)) {
            storage.fileSystem.deleteIfExists(file);
        }

        repairAndCheck();
        assertThat(reportedRanges).isNotEmpty();
    }

    @Test
    void corruptReferenceIsRepairedAfterACopy() throws IOException {
        storage.fileSystem.corruptByte(storage.listFiles(".log").get(3), 20);
        storage.getStore(1).deleteLog(storage.findLog(1));
        storage.scheduler.runForMs(5_000);
        storage.closeDirectory();

        repairAndCheck();
        assertThat(reportedRanges).isNotEmpty();
    }

    @Test
    void missingLiveSharedFileReplacesTheId() throws IOException {
        storage.closeDirectory();
        storage.fileSystem.deleteIfExists(storage.listFiles(".data").getLast());

        assertThat(storage.startDirectory().directory.getId()).isNotEqualTo(originalId);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void shortLiveSharedFileReplacesTheId() throws IOException {
        storage.closeDirectory();
        try (FileHandle file =
                storage.fileSystem.openFile(storage.listFiles(".data").getLast(), OpenMode.BUFFERED)) {
            file.truncate(storage.config.wal().fileBytes());
        }

        assertThat(storage.startDirectory().directory.getId()).isNotEqualTo(originalId);
    }

    /** The positions are in the magic number, the format version, the sequence and the checksum. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 15, 47})
    void corruptTrailersKeepTheIdAndTheBatches(int position) throws IOException {
        batches.addAll(storage.appendCommittedBatches(storage.findLog(0), 20, BATCH_SIZE));
        storage.losePower();
        for (Path file : storage.listFiles(".data")) {
            storage.fileSystem.corruptByte(file, storage.config.wal().fileBytes() + position);
        }

        assertThat(storage.startDirectory().directory.getId()).isEqualTo(originalId);
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    @Test
    void zeroFilledTrailerOfASpareFileKeepsTheId() throws IOException {
        storage.closeDirectory();
        fillWithZeros(storage.listFiles(".data").getLast(), storage.config.wal().fileBytes());

        assertThat(storage.startDirectory().directory.getId()).isEqualTo(originalId);
    }

    /** No header remains that declares the lost frames synced. */
    @ParameterizedTest
    @ValueSource(ints = {0, 100, 4_096})
    void zeroFilledEndOfTheLastWrittenFileReplacesTheId(int startPosition) throws IOException {
        storage.losePower();
        Path lastWrittenFile = null;
        for (Path file : storage.listFiles(".data")) {
            try (FileHandle handle = storage.fileSystem.openFile(file, OpenMode.BUFFERED)) {
                ByteBuffer sequence = ByteBuffer.allocate(Long.BYTES);
                handle.read(sequence, Long.BYTES);
                lastWrittenFile = sequence.getLong(0) > 0 ? file : lastWrittenFile;
            }
        }
        fillWithZeros(lastWrittenFile, startPosition);

        assertThat(storage.startDirectory().directory.getId()).isNotEqualTo(originalId);
    }

    private void fillWithZeros(Path file, int startPosition) throws IOException {
        try (FileHandle handle = storage.fileSystem.openFile(file, OpenMode.BUFFERED)) {
            handle.write(ByteBuffer.allocate((int) handle.getSize() - startPosition), startPosition);
            handle.sync();
        }
    }

    @Test
    void missingIdentityKeepsTheSharedFiles() throws IOException {
        storage.closeDirectory();
        storage.fileSystem.deleteIfExists(SimulatedStorage.PATH.resolve("identity"));

        PartitionLog log = storage.startDirectory().findLog(0);
        batches.addAll(storage.appendCommittedBatches(log, 100, BATCH_SIZE));
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    /** Acts as the peer of log 0. */
    private void repairAndCheck() {
        PartitionLog log = storage.startDirectory().findLog(0);
        new CorruptionRecorder(reportedRanges).attachTo(log);
        for (int count = 0;
                count < BATCH_COUNT && storage.readToEnd(log, 0).readableBytes() < BATCH_COUNT * BATCH_SIZE;
                count++) {
            OffsetRange range = log.getDamage().findCorruptRange(0);
            assertThat(reportedRanges)
                    .anyMatch(reported -> reported[0] <= range.startOffset() && range.startOffset() < reported[1]);
            assertThat(storage.readOnce(log, range.startOffset(), 1, Unpooled.buffer()))
                    .isEqualTo(ReadStatus.FAILED);
            storage.repairRange(log, batches.subList((int) range.startOffset(), (int) range.endOffset()));
        }
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
        assertThat(storage.directory.getId()).isEqualTo(originalId);
    }

    private long sumFileBytes(String suffix) throws IOException {
        long sizeBytes = 0;
        for (Path file : storage.listFiles(suffix)) {
            sizeBytes += storage.fileSystem.getFileSize(file);
        }
        return sizeBytes;
    }
}
