package io.runflat.storage;

import static io.runflat.storage.Version1Directory.FIRST_OFFSET_OF_SECOND_BLOCK;
import static io.runflat.storage.Version1Directory.createBatches;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the {@link Version1Directory} without the scrub, which would rewrite its segments. */
final class RepairedVersion1Test {

    private final SimulatedStorage storage = new SimulatedStorage(5);

    @BeforeEach
    void extractDirectory() throws IOException {
        Version1Directory.extractTo(storage);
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
        assertThat(collectSharedFiles(false)).isPositive();
        checkLogs();
    }

    @Test
    void copierSkipsASegmentWithAForeignHeader() throws IOException {
        corruptSegmentIds();

        assertThat(collectSharedFiles(true)).isZero();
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

    /** An earlier release began a repair at the corrupt batch, and not at the index entry before it. */
    @Test
    void batchesBeforeAReplacedRangeStayReadable() throws IOException {
        storage.repairRange(storage.startDirectory().findLog(2), createBatches(35, 41, 200));
        storage.closeDirectory();
        storage.fileSystem.corruptByte(Version1Directory.findSegment(storage, 2, 0), 5_200);

        assertThat(storage.readToEnd(storage.startDirectory().findLog(2), 20))
                .isEqualTo(TestBatch.encodeBatches(createBatches(20, 50, 200)));
    }

    private void corruptSegmentIds() throws IOException {
        for (Path segment : storage.listFiles(".log")) {
            storage.fileSystem.corruptByte(segment, 15);
        }
    }

    /** Returns the size of all copy files after a garbage collection. */
    private long collectSharedFiles(boolean keepsOldestFile) throws IOException {
        Path oldestFile = storage.listFiles(".data").getFirst();
        storage.config = storage.config.withSharing(new StorageConfig.Sharing(1_024, 0.2, 1, 0));
        storage.startDirectory();
        storage.scheduler.runForMs(10_000);
        assertThat(storage.listFiles(".data").contains(oldestFile)).isEqualTo(keepsOldestFile);
        assertThat(storage.listFiles(".copy")).isNotEmpty();
        long sizeBytes = 0;
        for (Path file : storage.listFiles(".copy")) {
            sizeBytes += DirectoryImage.readFile(storage, file).length;
        }
        return sizeBytes;
    }

    private void assertForeignBlockIsNotServed(long firstForeignOffset, long timestampShiftMs) throws IOException {
        assertForeignBatchesAreNotServed(
                FileSystem.BLOCK_SIZE, FileSystem.BLOCK_SIZE, firstForeignOffset, timestampShiftMs);
    }

    private void assertForeignBatchesAreNotServed(
            int position, int sizeBytes, long firstForeignOffset, long timestampShiftMs) throws IOException {

        List<TestBatch> batches = createBatches(20, 50, 200);
        Version1Directory.writeForeignBytes(storage, position, sizeBytes, firstForeignOffset, timestampShiftMs);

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
        Version1Directory.assertLogsAreWhole(storage);
    }
}
