package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import io.runflat.storage.directory.DirectoryInspection;
import io.runflat.storage.log.InspectedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DirectoryInspectionTest {
    private static final int BATCH_COUNT = 300;

    private final SimulatedStorage storage = new SimulatedStorage(2).startDirectory();
    private final List<Long> verifiedOffsets = new ArrayList<>();
    private final List<Long> corruptOffsets = new ArrayList<>();

    /** The larger batches stay in shared WAL files, to which the segments refer. */
    @ParameterizedTest
    @ValueSource(ints = {333, 5_000})
    void visitsEveryBatchOfTheSegmentsAndTheWal(int batchBytes) throws IOException {
        PartitionLog log = storage.createLog(0);
        storage.appendCommittedBatches(log, BATCH_COUNT, batchBytes);
        storage.appendBatch(log, batchBytes);
        storage.closeDirectory();

        InspectedLog inspected = inspectDirectory().logs().getFirst();
        visitBatches(inspected, 5);

        assertThat(inspected.getSegmentCount()).isPositive();
        assertThat(inspected.getCommittedOffset()).isEqualTo(BATCH_COUNT);
        assertThat(verifiedOffsets)
                .isEqualTo(LongStream.rangeClosed(5, BATCH_COUNT).boxed().toList());
        assertThat(corruptOffsets).isEmpty();
    }

    @Test
    void reportsACorruptRangeAndContinuesAfterIt() throws IOException {
        writeLog();
        storage.fileSystem.corruptByte(storage.listFiles(".log").getFirst(), 800);

        visitBatches(inspectDirectory().logs().getFirst(), 0);

        assertThat(corruptOffsets).startsWith(2L).hasSizeLessThan(10);
        assertThat(verifiedOffsets)
                .doesNotContainAnyElementsOf(corruptOffsets)
                .hasSize(BATCH_COUNT - corruptOffsets.size());
    }

    @Test
    void reportsAMissingSegmentAndCreatesNoFile() throws IOException {
        writeLog();
        storage.fileSystem.deleteIfExists(storage.listFiles(".log").getFirst());
        storage.fileSystem.deleteIfExists(storage.listFiles(".index").getFirst());
        List<Path> files = storage.listFiles("");

        visitBatches(inspectDirectory().logs().getFirst(), 0);

        assertThat(corruptOffsets).startsWith(0L);
        assertThat(verifiedOffsets).hasSize(BATCH_COUNT - corruptOffsets.size());
        assertThat(storage.listFiles("")).isEqualTo(files);
    }

    @Test
    void findsAMissingSegmentWithoutReadingBatches() throws IOException {
        writeLog();
        inspectDirectory().logs().getFirst().visitMissingRanges(createVisitor());
        assertThat(corruptOffsets).isEmpty();

        storage.fileSystem.deleteIfExists(storage.listFiles(".log").getFirst());
        inspectDirectory().logs().getFirst().visitMissingRanges(createVisitor());

        assertThat(corruptOffsets).startsWith(0L);
        assertThat(verifiedOffsets).isEmpty();
    }

    @Test
    void segmentWithATruncatedSuffixIsIntact() throws IOException {
        PartitionLog log = storage.createLog(0);
        List<TestBatch> batches = storage.appendCommittedBatches(log, BATCH_COUNT, 333);
        storage.scheduler.runForMs(10_000);
        Path path = storage.listFiles(".log").getFirst();
        storage.repairRange(log, batches.subList(20, BATCH_COUNT));
        storage.scheduler.runForMs(1_000);
        storage.closeDirectory();
        try (FileHandle file = storage.fileSystem.openFile(path, OpenMode.BUFFERED_READ)) {
            assertThat(file.getSize()).isLessThan(333L * BATCH_COUNT / 2);
        }

        inspectDirectory().logs().getFirst().visitMissingRanges(createVisitor());
        visitBatches(inspectDirectory().logs().getFirst(), 0);

        assertThat(corruptOffsets).isEmpty();
        assertThat(verifiedOffsets).hasSize(BATCH_COUNT);
    }

    @Test
    void reportsADamagedCheckpointAndRejectsOtherDirectories() throws IOException {
        writeLog();
        storage.fileSystem.corruptByte(storage.listFiles("checkpoint").getFirst(), 40);

        assertThat(inspectDirectory().isCheckpointIntact()).isFalse();
        assertThatThrownBy(() ->
                        DirectoryInspection.inspectDirectory(Path.of("/other"), storage.fileSystem, storage.readLoop))
                .hasMessageContaining("/other is not a data directory");
    }

    private void writeLog() {
        storage.appendCommittedBatches(storage.createLog(0), BATCH_COUNT, 333);
        storage.closeDirectory();
    }

    private DirectoryInspection inspectDirectory() throws IOException {
        return DirectoryInspection.inspectDirectory(SimulatedStorage.PATH, storage.fileSystem, storage.readLoop);
    }

    private void visitBatches(InspectedLog log, long fromOffset) throws IOException {
        log.visitBatches(fromOffset, createVisitor());
    }

    private BatchVisitor createVisitor() {
        return new BatchVisitor() {
            @Override
            public boolean visitBatch(ByteBuf buffer, int index) {
                return verifiedOffsets.add(RecordBatches.getBaseOffset(buffer, index));
            }

            @Override
            public void visitAbsentRange(long startOffset, long endOffset) {
                throw new AssertionError("Unexpected absent range at offset " + startOffset);
            }

            @Override
            public void visitCorruptRange(long startOffset, long endOffset) {
                LongStream.range(startOffset, endOffset).forEach(corruptOffsets::add);
            }
        };
    }
}
