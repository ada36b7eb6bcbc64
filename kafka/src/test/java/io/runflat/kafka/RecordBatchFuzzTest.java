package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.BatchValidator;
import io.runflat.kafka.record.DecompressionLimitException;
import io.runflat.kafka.record.RecordPosition;
import io.runflat.kafka.record.RecordRules;
import io.runflat.testkit.fuzz.FuzzMessage;
import io.runflat.testkit.fuzz.FuzzTest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/**
 * Validates arbitrary batches whose length and checksum are correct. Kafka's consumer must be able to read each
 * accepted one. An odd selector compresses the records first, with the codec that the batch names.
 */
class RecordBatchFuzzTest extends FuzzTest {
    private static final long LIMIT_BYTES = 8 << 20;

    @Override
    protected List<byte[]> createSeeds() {
        List<byte[]> seeds = new ArrayList<>();
        for (CompressionType codec : CompressionType.values()) {
            byte[] uncompressed = TestBatches.createBatch("none", 4, 1000, 900);
            ByteBuffer.wrap(uncompressed).putShort(TestBatches.ATTRIBUTES_INDEX, codec.id);
            seeds.add(FuzzMessage.encodeInput(new FuzzMessage(1, uncompressed)));
            seeds.add(FuzzMessage.encodeInput(new FuzzMessage(0, TestBatches.createBatch(codec.name, 40, 1000, 900))));
        }
        return seeds;
    }

    @Override
    protected void runInput(byte[] input) throws IOException {
        for (FuzzMessage message : FuzzMessage.decodeInput(input)) {
            byte[] batch = message.payload();
            if (batch.length >= RecordBatches.HEADER_SIZE) {
                byte[] records = Arrays.copyOfRange(batch, RecordBatches.HEADER_SIZE, batch.length);
                int codecId = ByteBuffer.wrap(batch).getShort(TestBatches.ATTRIBUTES_INDEX);
                boolean compresses = message.selector() % 2 == 1 && codecId > 0 && codecId <= CompressionType.ZSTD.id;
                batch = TestBatches.replaceRecords(batch, compresses ? compressRecords(codecId, records) : records);
            }
            checkBatch(batch);
        }
    }

    private static byte[] compressRecords(int codecId, byte[] records) throws IOException {
        ByteBufferOutputStream compressed = new ByteBufferOutputStream(records.length);
        Compression codec = Compression.of(CompressionType.forId(codecId)).build();
        try (OutputStream output = codec.wrapForOutput(compressed, RecordBatches.MAGIC)) {
            output.write(records);
        }
        return Arrays.copyOf(compressed.buffer().array(), compressed.position());
    }

    private static void checkBatch(byte[] batch) {
        ByteBuf buffer = Unpooled.wrappedBuffer(batch);
        if (BatchValidator.checkHeader(buffer, 0, batch.length, ApiKeys.PRODUCE.latestVersion())
                .isFailure()) {
            return;
        }
        try {
            if (BatchValidator.checkRecords(buffer, 0, LIMIT_BYTES, RecordRules.NONE)
                            .invalidRecords()
                    != null) {
                return;
            }
        } catch (MalformedDataException | DecompressionLimitException _) {
            return;
        }

        RecordBatches.setPosition(buffer, 0, 1, 0);
        TestBatches.wrapBatch(batch).batches().forEach(decoded -> decoded.ensureValid());
        long nextOffset = 0;
        for (Record record : TestBatches.wrapBatch(batch).records()) {
            assertThat(record.offset()).isEqualTo(nextOffset++);
        }
        assertThat(nextOffset).isEqualTo(RecordBatches.getEndOffset(buffer, 0));
        assertThat(RecordPosition.findFirstRecord(buffer, RecordBatches.getMaxTimestamp(buffer, 0), 0))
                .isNotNull();
    }
}
