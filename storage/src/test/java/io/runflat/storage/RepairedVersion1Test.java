package io.runflat.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Opens a directory that format version 1 has repaired in place, with {@link StorageConfig#createTiny}. Timestamps
 * equal offsets. Log 0 has references to repair files, and log 1 a filler below its start offset. Log 2 has
 * placeholders at offsets 10, 50 and 61: in a segment, in the checkpoint and in the WAL. Each names a producer whose ID
 * is that offset.
 */
final class RepairedVersion1Test {
    private static final long FIRST_OFFSET_OF_SECOND_BLOCK = 30;

    private final SimulatedStorage storage = new SimulatedStorage(5);

    @BeforeEach
    void extractDirectory() throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("repaired-version-1.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                if (!entry.isDirectory()) {
                    Path path = SimulatedStorage.PATH.resolve(entry.getName());
                    storage.fileSystem.createDirectories(path.getParent());
                    try (FileHandle file = storage.fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED)) {
                        file.write(ByteBuffer.wrap(zip.readAllBytes()), 0);
                        file.sync();
                    }
                    storage.fileSystem.syncDirectory(path.getParent());
                    storage.fileSystem.syncAncestors(path.getParent());
                }
            }
        }
        storage.config = storage.config.withScrub(new StorageConfig.Scrub(1 << 20, 500));
    }

    @Test
    void opensWholeAndSurvivesACheckpointOfVersion2() {
        storage.startDirectory();
        checkLogs();
        storage.scheduler.runForMs(2_000);
        storage.restartAfterPowerLoss();
        checkLogs();
    }

    /** Only the header ties a segment of an earlier format to its name. */
    @Test
    void segmentWithTheHeaderOfAnotherIsNotServed() throws IOException {
        corruptSegmentIds();

        PartitionLog log = storage.startDirectory().findLog(2);

        assertThat(storage.readOnce(log, 0, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
    }

    @Test
    void segmentWithAForeignHeaderAndNoIndexIsNotServed() throws IOException {
        corruptSegmentIds();
        for (Path index : storage.listFiles(".index")) {
            storage.fileSystem.deleteIfExists(index);
        }

        PartitionLog log = storage.startDirectory().findLog(0);

        assertThat(storage.readOnce(log, 0, 2_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
    }

    @Test
    void copierCopiesReferencedBatches() throws IOException {
        assertThat(collectSharedFiles()).isPositive();
        checkLogs();
    }

    @Test
    void copierSkipsASegmentWithAForeignHeader() throws IOException {
        corruptSegmentIds();

        assertThat(collectSharedFiles()).isZero();
        assertThat(storage.readOnce(storage.findLog(0), 0, 2_000, Unpooled.buffer()))
                .isEqualTo(ReadStatus.FAILED);
    }

    @Test
    void replacesAStoredPlaceholder() {
        PartitionLog log = storage.startDirectory().findLog(2);
        storage.repairRange(log, createBatches(10, 20, 200));

        assertThat(storage.readToEnd(log, 0)).isEqualTo(TestBatch.encodeBatches(createBatches(0, 50, 200)));
    }

    /** The second block comes from a segment whose batches have the same offsets, epochs and sizes. */
    @Test
    void foreignBlockAfterTheFirstIsNotServed() throws IOException {
        assertForeignBlockIsNotServed(20, -1);
    }

    /** The foreign bytes end within a batch, and their timestamps match the index. */
    @Test
    void batchesBeforeACutBatchAreNotServed() throws IOException {
        assertForeignBatchesAreNotServed(0, 2_930, 20, 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 1})
    void foreignBlockThatCutsNoBatchIsNotServed(long timestampShiftMs) throws IOException {
        assertForeignBlockIsNotServed(FIRST_OFFSET_OF_SECOND_BLOCK, timestampShiftMs);
    }

    /** Every file is then exactly what version 1 would have written for the foreign records. */
    @Test
    @ExpectedToFail(value = "foreign-block-in-old-segment", withExceptions = AssertionError.class)
    void foreignBlockWithEqualTimestampsThatCutsNoBatchIsNotServed() throws IOException {
        assertForeignBlockIsNotServed(FIRST_OFFSET_OF_SECOND_BLOCK, 0);
    }

    /** An earlier release began a repair at the corrupt batch, and not at the index entry before it. */
    @Test
    void batchesBeforeAReplacedRangeStayReadable() throws IOException {
        storage.repairRange(storage.startDirectory().findLog(2), createBatches(35, 41, 200));
        storage.closeDirectory();
        storage.fileSystem.corruptByte(findSegmentOfLog2(), 5_200);

        assertThat(storage.readToEnd(storage.startDirectory().findLog(2), 20))
                .isEqualTo(TestBatch.encodeBatches(createBatches(20, 50, 200)));
    }

    private void corruptSegmentIds() throws IOException {
        for (Path segment : storage.listFiles(".log")) {
            storage.fileSystem.corruptByte(segment, 15);
        }
    }

    /** Runs until the oldest shared file is deleted, and returns the size of all copy files. */
    private long collectSharedFiles() throws IOException {
        Path oldestFile = storage.listFiles(".data").getFirst();
        storage.config = storage.config.withSharing(new StorageConfig.Sharing(1_024, 0.2, 1, 0));
        storage.startDirectory();
        storage.scheduler.runUntil(() -> !storage.listFiles(".data").contains(oldestFile), 10_000);
        assertThat(storage.listFiles(".copy")).isNotEmpty();
        long sizeBytes = 0;
        for (Path file : storage.listFiles(".copy")) {
            sizeBytes += DirectoryImage.readFile(storage, file).length;
        }
        return sizeBytes;
    }

    private Path findSegmentOfLog2() {
        return storage.listFiles(".log").stream()
                .filter(file -> file.toString().contains(SimulatedStorage.getPartitionId(2) + "_0_"))
                .findFirst()
                .orElseThrow();
    }

    private void assertForeignBlockIsNotServed(long firstForeignOffset, long timestampShiftMs) throws IOException {
        assertForeignBatchesAreNotServed(
                FileSystem.BLOCK_SIZE, FileSystem.BLOCK_SIZE, firstForeignOffset, timestampShiftMs);
    }

    /** Overwrites a byte range with that of a segment whose batches differ from {@code firstForeignOffset} on. */
    private void assertForeignBatchesAreNotServed(
            int position, int sizeBytes, long firstForeignOffset, long timestampShiftMs) throws IOException {
        Path segment = findSegmentOfLog2();
        List<TestBatch> batches = createBatches(20, 50, 200);
        String content = new String(DirectoryImage.readFile(storage, segment), ISO_8859_1);
        for (TestBatch batch : createBatches(firstForeignOffset, 50, 200)) {
            TestBatch foreignBatch =
                    new TestBatch(1, batch.baseOffset(), 1, 200, batch.timestampMs() + timestampShiftMs, -1, 7);
            content = content.replace(
                    new String(batch.toBytes(), ISO_8859_1), new String(foreignBatch.toBytes(), ISO_8859_1));
        }
        try (FileHandle file = storage.fileSystem.openFile(segment, FileSystem.OpenMode.BUFFERED)) {
            file.write(
                    ByteBuffer.wrap(content.getBytes(ISO_8859_1), position, sizeBytes)
                            .slice(),
                    position);
        }

        PartitionLog log = storage.startDirectory().findLog(2);

        for (TestBatch batch : batches) {
            ByteBuf output = Unpooled.buffer();
            if (storage.readOnce(log, batch.baseOffset(), 1, output) == ReadStatus.OK) {
                assertThat(output).as("batch at offset %d", batch.baseOffset()).isEqualTo(batch.encodeBatch());
            }
        }
    }

    private void checkLogs() {
        assertThat(storage.listFiles(".repair")).hasSize(2);
        storage.assertLogEndsWith(storage.findLog(0), createBatches(0, 70, 1_100));
        storage.assertLogEndsWith(storage.findLog(1), createBatches(5, 30, 200));
        PartitionLog log = storage.findLog(2);
        for (long offset : List.of(10, 50, 61)) {
            assertThat(storage.readOnce(log, offset, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.LOST);
            assertThat(log.getProducerHistory().containsProducer(offset)).isTrue();
        }
        assertThat(storage.readToEnd(log, 20)).isEqualTo(TestBatch.encodeBatches(createBatches(20, 50, 200)));
        assertThat(storage.readToEnd(log, 60)).isEqualTo(TestBatch.encodeBatches(createBatches(60, 61, 200)));
        storage.assertLogEndsWith(log, createBatches(71, 72, 200));
        assertThat(storage.directory.getDamagedPartitions()).containsExactly(SimulatedStorage.getPartitionId(2));
    }

    private static List<TestBatch> createBatches(long startOffset, long endOffset, int sizeBytes) {
        return LongStream.range(startOffset, endOffset)
                .mapToObj(offset -> new TestBatch(1, offset, 1, sizeBytes, offset, -1, -1))
                .toList();
    }
}
