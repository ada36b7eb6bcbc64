package io.runflat.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.FileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WalCompressionTest {
    private final SimulatedStorage storage = new SimulatedStorage(1).startDirectory();
    private final SplittableRandom random = new SplittableRandom(2);
    private final ByteBuf expected = Unpooled.buffer();

    /**
     * The sizes cover entries that span frames, and large batches, which a segment refers to if they are not
     * compressed.
     */
    @ParameterizedTest
    @ValueSource(ints = {300, 5_000, 14_000, 40_000})
    void compressibleAndRandomBatchesSurvivePowerLoss(int maxBatchBytes) {
        storage.createLog(0);
        for (int round = 0; round < 20; round++) {
            for (int count = random.nextInt(1, 12); count > 0; count--) {
                appendBurst(maxBatchBytes, random.nextInt(4) > 0);
            }
            storage.restartAfterPowerLoss();

            assertThat(ByteBufUtil.getBytes(storage.readToEnd(storage.findLog(0), 0)))
                    .isEqualTo(ByteBufUtil.getBytes(expected));
        }
    }

    @Test
    void compressibleBatchesAreNotStoredVerbatim() {
        storage.createLog(0);
        appendBurst(300, true);

        String batchEnd = expected.toString(expected.writerIndex() - 40, 40, StandardCharsets.ISO_8859_1);
        assertThat(storage.listFiles(".wal"))
                .isNotEmpty()
                .noneMatch(file -> readFile(file).contains(batchEnd));
    }

    private String readFile(Path path) {
        try (FileHandle file = storage.fileSystem.openFile(path, FileSystem.OpenMode.BUFFERED_READ)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
            file.read(content, 0);
            return new String(content.array(), StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void appendBurst(int maxBatchBytes, boolean isCompressible) {
        PartitionLog log = storage.findLog(0);
        log.advanceCommittedOffset(log.getEndOffset());
        storage.scheduler.runUntil(() -> storage.getStore(0).hasCapacity(40_000), SimulatedStorage.TIMEOUT_MS);
        for (int startIndex = expected.writerIndex(); expected.writerIndex() - startIndex < 30_000; ) {
            int sizeBytes = random.nextInt(maxBatchBytes / 2, maxBatchBytes);
            ByteBuf batch = TestBatch.createNext(log, sizeBytes, 0).encodeBatch();
            if (isCompressible) {
                batch.setZero(RecordBatches.HEADER_SIZE, sizeBytes - RecordBatches.HEADER_SIZE - Long.BYTES);
                RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, 0);
            }
            log.appendBatch(batch, 0, sizeBytes);
            expected.writeBytes(batch);
        }
        storage.waitUntilDurable(log);
        log.advanceCommittedOffset(log.getEndOffset());
    }
}
