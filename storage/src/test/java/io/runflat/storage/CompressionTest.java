package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log with 1,000 compressible batches in two epochs, all in one segment and none in memory. Timestamps equal offsets.
 */
final class CompressionTest {
    private static final int BATCH_COUNT = 1_000;
    private static final int BATCH_SIZE = 200 | TestBatch.COMPRESSIBLE_REMAINDER;
    private static final int BLOCK_BYTES = 8_192;

    private final SimulatedStorage storage = new SimulatedStorage(8);
    private final List<TestBatch> batches = new ArrayList<>();

    @BeforeEach
    void writeLog() {
        storage.config = new StorageConfig(
                storage.config.withMemoryBudget(1 << 20).memory(),
                storage.config.wal(),
                new StorageConfig.Segments(4 * BLOCK_BYTES, 8 * BLOCK_BYTES, 1, 1, BLOCK_BYTES, 0),
                storage.config.sharing(),
                storage.config.timing(),
                new StorageConfig.Scrub(0, 1_000));
        PartitionLog log = storage.startDirectory().createLog(0);
        for (int index = 0; index < BATCH_COUNT; index++) {
            if (index == BATCH_COUNT / 2) {
                log.appendEpochMarker(2);
            }
            batches.add(TestBatch.createNext(log, BATCH_SIZE, index));
            batches.getLast().appendTo(log);
            log.advanceCommittedOffset(log.getEndOffset());
        }
        storage.scheduler.runForMs(3_000);
        storage.restartAfterPowerLoss();
    }

    @Test
    void storesLessAndServesTheExactBytesFromEveryOffset() throws IOException {
        PartitionLog log = storage.findLog(0);
        assertThat(storage.fileSystem.getFileSize(storage.listFiles(".log").getFirst()))
                .isLessThan(BATCH_COUNT * BATCH_SIZE / 2);
        assertThat(log.getSizeBytes()).isEqualTo(BATCH_COUNT * BATCH_SIZE);
        for (TestBatch batch : batches.reversed()) {
            ByteBuf output = Unpooled.buffer();
            storage.readOnce(log, batch.baseOffset(), 1, output);
            assertThat(output).isEqualTo(batch.encodeBatch());
            assertThat(((BatchLookup.Found) storage.findByTimestamp(log, batch.timestampMs(), 0)).batch())
                    .isEqualTo(batch.toBytes());
        }
    }

    @Test
    void compressionResumesAfterIncompressibleFlushes() throws IOException {
        PartitionLog log = storage.findLog(0);
        int incompressibleSize = 800;
        batches.addAll(storage.appendCommittedBatches(log, 1_000, incompressibleSize));
        long previousBytes = measureSegmentBytes();
        assertThat(previousBytes).isGreaterThan(950L * incompressibleSize);

        int compressibleSize = incompressibleSize | TestBatch.COMPRESSIBLE_REMAINDER;
        batches.addAll(storage.appendCommittedBatches(log, 1_000, compressibleSize));

        assertThat(measureSegmentBytes() - previousBytes).isLessThan(1_000L * compressibleSize / 2);
        storage.assertLogEndsWith(log, batches);
    }

    private long measureSegmentBytes() throws IOException {
        long sizeBytes = 0;
        for (Path file : storage.listFiles(".log")) {
            sizeBytes += storage.fileSystem.getFileSize(file);
        }
        return sizeBytes;
    }

    @Test
    void readAheadBelowTheBlockSizeContinuesInsideABlock() {
        storage.config = storage.config.withMemoryBudget(64 * 1024);
        storage.restartAfterPowerLoss();

        storage.assertLogEndsWith(storage.findLog(0), batches);
    }

    /** The tag, each field of the header, and the payload. */
    @ParameterizedTest
    @ValueSource(ints = {0, 8, 16, 24, 28, 32, 36, 40, 44, 45, 500})
    void corruptBlockIsNeverServedAndIsRepaired(int positionInBlock) throws IOException {
        storage.fileSystem.corruptByte(storage.listFiles(".log").getFirst(), 16 + positionInBlock);
        PartitionLog log = storage.findLog(0);

        assertThat(storage.readOnce(log, 3, 1_000, Unpooled.buffer())).isEqualTo(ReadStatus.FAILED);
        storage.repairRange(log, batches.subList(0, (int)
                log.getDamage().findCorruptRange(0).endOffset()));
        storage.assertLogEndsWith(log, batches);
    }

    @Test
    void copyKeepsWholeBlocksCompressedAndSplitsTheOthers() {
        PartitionLog target = createTarget();
        RangeWriter writer = target.getRanges().createWriter(7, BATCH_COUNT - 7, WorkClass.BACKFILL);
        long copiedBytes = 0;
        while (writer.getEndOffset() < BATCH_COUNT - 7) {
            long offset = writer.getEndOffset();
            ByteBuf data = readStored(offset, BATCH_COUNT - 7);
            copiedBytes += data.readableBytes();
            writer.appendData(data, () -> {});
            storage.scheduler.runUntil(() -> writer.getEndOffset() > offset, 1_000);
        }
        writer.commitRange(null, _ -> {});
        storage.scheduler.runForMs(100);

        assertThat(copiedBytes).isLessThan(BATCH_COUNT * BATCH_SIZE / 2);
        assertThat(storage.readToEnd(target, 7))
                .isEqualTo(TestBatch.encodeBatches(batches.subList(7, BATCH_COUNT - 7)));
    }

    @Test
    void writerRejectsADamagedBlock() {
        ByteBuf data = readStored(0, BATCH_COUNT);
        data.setByte(500, ~data.getByte(500));

        assertThat(storage.replaceRange(createTarget(), 0, BATCH_COUNT, data)).isFalse();
    }

    private PartitionLog createTarget() {
        PartitionLog target = storage.createLog(1);
        target.skipTo(storage.findLog(0).createCommittedSnapshot(), 0, 0);
        return target;
    }

    private ByteBuf readStored(long offset, long endOffset) {
        CompletableFuture<ByteBuf> result = new CompletableFuture<>();
        storage.findLog(0)
                .getRanges()
                .readRange(
                        offset,
                        endOffset,
                        RangeEncoding.STORED,
                        WorkClass.BACKFILL,
                        data -> result.complete(Unpooled.copiedBuffer(((RangeData.Records) data).data())));
        return storage.scheduler.runUntilComplete(result);
    }
}
