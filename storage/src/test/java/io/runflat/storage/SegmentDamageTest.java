package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem.OpenMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of the recovery decision table that concern segments and indexes, which are checked when they are read. */
final class SegmentDamageTest {
    private static final int SEGMENT_HEADER_SIZE = 16;
    private static final int TRAILER_SIZE = 4;
    private static final int BATCH_SIZE = 333;

    private final SimulatedStorage storage = new SimulatedStorage(2).startDirectory();
    private final DirectoryId originalId = storage.directory.getId();
    private final List<long[]> reportedRanges = new ArrayList<>();
    private List<TestBatch> batches;
    private Path segment;
    private Path index;

    @BeforeEach
    void writeSegment() throws IOException {
        batches = storage.appendCommittedBatches(storage.createLog(0), 300, BATCH_SIZE);
        storage.closeDirectory();
        segment = storage.listFiles(".log").getFirst();
        index = storage.listFiles(".index").getFirst();
        try (FileHandle file = storage.fileSystem.openFile(index, OpenMode.BUFFERED)) {
            file.sync();
        }
    }

    /** Base offset, length, leader epoch, magic, checksum, payload and trailer. */
    @ParameterizedTest
    @ValueSource(ints = {0, 7, 8, 11, 15, 16, 18, 200, BATCH_SIZE})
    void corruptBatchIsNeverServedAndIsRepaired(int positionInBatch) throws IOException {
        storage.fileSystem.corruptByte(
                segment, SEGMENT_HEADER_SIZE + 2 * (BATCH_SIZE + TRAILER_SIZE) + positionInBatch);
        PartitionLog log = restartWithListener();

        assertThat(storage.readToEnd(log, 0)).isEqualTo(TestBatch.encodeBatches(batches.subList(0, 2)));
        assertThat(reportedRanges.getFirst()[0]).isEqualTo(2);
        long endOffset = reportedRanges.getFirst()[1];
        assertThat(endOffset).isLessThan(10);
        storage.assertLogEndsWith(log, batches.subList((int) endOffset, batches.size()));
        repairAndCheck(log, Integer.MAX_VALUE);
    }

    @Test
    void missingSegmentIsRepaired() throws IOException {
        storage.fileSystem.deleteIfExists(segment);
        PartitionLog log = restartWithListener();

        assertThat(storage.readOnce(log, 0, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
        assertThat(storage.findByTimestamp(log, 0, 0)).isEqualTo(new BatchLookup.Failed());
        repairAndCheck(log, Integer.MAX_VALUE);
    }

    @Test
    void segmentDeletedWhileRunningCountsAsCorruption() throws IOException {
        PartitionLog log = restartWithListener();
        long countBefore = getEventCount("storage.segment_corruption");
        storage.fileSystem.deleteIfExists(segment);

        assertThat(storage.readOnce(log, 0, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
        assertThat(getEventCount("storage.segment_corruption")).isGreaterThan(countBefore);
    }

    @Test
    void readThatRacesRetentionFindsNoDamage() {
        PartitionLog log = restartWithListener();
        long countBefore = getEventCount("storage.segment_missing");
        storage.readLoop.setStalled(true);
        assertThat(log.read(0, 1, 1_000, true, (_, _, _, _) -> {})).isEqualTo(ReadStatus.PENDING);
        log.setConfig(new LogConfig(LogConfig.UNLIMITED, 0, 1 << 20, Long.MAX_VALUE));
        storage.scheduler.runForMs(1_000);
        storage.readLoop.setStalled(false);
        storage.scheduler.runForMs(1_000);

        assertThat(getEventCount("storage.segment_missing")).isGreaterThan(countBefore);
        assertThat(reportedRanges).isEmpty();
        assertThat(storage.directory.getDamagedPartitions()).isEmpty();
    }

    private static long getEventCount(String name) {
        return CodeProbes.getCounts().getOrDefault(name, 0L);
    }

    @Test
    void shortSegmentWithoutIndexIsRepairedInParts() throws IOException {
        try (FileHandle file = storage.fileSystem.openFile(segment, OpenMode.BUFFERED)) {
            file.truncate(10_001);
            file.sync();
        }
        storage.fileSystem.deleteIfExists(index);

        repairAndCheck(restartWithListener(), 7);
    }

    @Test
    void randomCorruptionIsRepaired() throws IOException {
        RandomGenerator random = storage.scheduler.createRandom();
        for (int round = 0; round < 20; round++) {
            for (int count = 0; count < 10; count++) {
                Path file = count < 7 ? segment : index;
                storage.fileSystem.corruptByte(file, random.nextLong(storage.fileSystem.getFileSize(file)));
            }
            repairAndCheck(restartWithListener(), random.nextInt(1, 20));
            storage.losePower();
        }
    }

    @Test
    void damagedIndexOnlySlowsLookups() throws IOException {
        for (long position = 0; position < storage.fileSystem.getFileSize(index); position += 45) {
            storage.fileSystem.corruptByte(index, position);
        }
        checkLookups(restartWithListener());
    }

    @Test
    void missingIndexOnlySlowsLookups() throws IOException {
        storage.fileSystem.deleteIfExists(index);
        checkLookups(restartWithListener());
    }

    @Test
    void corruptionBelowTheStartOffsetNeedsOnlyTheVisibleBatches() throws IOException {
        storage.fileSystem.deleteIfExists(index);
        storage.fileSystem.corruptByte(segment, SEGMENT_HEADER_SIZE + BATCH_SIZE + 100);
        PartitionLog log = restartWithListener();
        log.advanceStartOffset(50, () -> {});
        assertThat(storage.readOnce(log, 50, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);

        List<TestBatch> visible = batches.subList(50, batches.size());
        storage.repairRange(log, visible);
        storage.restartAfterPowerLoss();

        storage.assertLogEndsWith(storage.findLog(0), visible);
        assertThat(storage.findLog(0).createSnapshot().start().offset()).isEqualTo(50);
        assertThat(storage.readOnce(storage.findLog(0), 49, 1_000, Unpooled.buffer()))
                .isEqualTo(ReadStatus.FAILED);
    }

    @Test
    void repairIgnoresBatchesOfAnotherEpoch() throws IOException {
        storage.fileSystem.corruptByte(segment, SEGMENT_HEADER_SIZE + 100);
        PartitionLog log = restartWithListener();
        assertThat(storage.replaceRange(log, 0, 1, new TestBatch(9, 0, 1, BATCH_SIZE, 0, -1, -1).encodeBatch()))
                .isFalse();

        assertThat(storage.readOnce(log, 0, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
    }

    private void checkLookups(PartitionLog log) {
        for (TestBatch batch : batches.reversed()) {
            ByteBuf output = Unpooled.buffer();
            storage.readOnce(log, batch.baseOffset(), 1, output);
            assertThat(output).isEqualTo(batch.encodeBatch());
            BatchLookup lookup = storage.findByTimestamp(log, batch.timestampMs(), batch.baseOffset());
            assertThat(((BatchLookup.Found) lookup).batch()).isEqualTo(batch.toBytes());
        }
        assertThat(reportedRanges).isEmpty();
    }

    /** Acts as the peer, which sends at most {@code maxBatchCount} batches per report. */
    private void repairAndCheck(PartitionLog log, int maxBatchCount) {
        ByteBuf expected = TestBatch.encodeBatches(batches);
        for (int attempt = 0; attempt < batches.size(); attempt++) {
            ByteBuf actual = storage.readToEnd(log, 0);
            assertThat(actual).isEqualTo(expected.slice(0, actual.readableBytes()));
            if (actual.equals(expected)) {
                break;
            }
            OffsetRange range = log.getDamage().findCorruptRange(0);
            assertThat(reportedRanges)
                    .anyMatch(reported -> reported[0] <= range.startOffset() && range.startOffset() < reported[1]);
            long endOffset = Math.min(range.endOffset(), range.startOffset() + maxBatchCount);
            storage.repairRange(log, batches.subList((int) range.startOffset(), (int) endOffset));
        }
        storage.restartAfterPowerLoss();
        storage.assertLogEndsWith(storage.findLog(0), batches);
        assertThat(storage.directory.getId()).isEqualTo(originalId);
    }

    private PartitionLog restartWithListener() {
        PartitionLog log = storage.startDirectory().findLog(0);
        log.advanceCommittedOffset(log.getEndOffset());
        new CorruptionRecorder(reportedRanges).attachTo(log);
        return log;
    }
}
