package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.ATTRIBUTES_INDEX;
import static io.runflat.kafka.TestBatches.LAST_OFFSET_DELTA_INDEX;
import static io.runflat.kafka.TestBatches.MAX_TIMESTAMP_INDEX;
import static io.runflat.kafka.TestBatches.RECORDS_INDEX;
import static io.runflat.kafka.TestBatches.RECORD_COUNT_INDEX;
import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestBatches.createIdempotentBatch;
import static io.runflat.kafka.TestBatches.editBatch;
import static io.runflat.kafka.TestBatches.replaceRecords;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.BatchValidator;
import io.runflat.kafka.record.DecompressionLimitException;
import io.runflat.kafka.record.RecordComparison;
import io.runflat.kafka.record.RecordRules;
import io.runflat.metadata.TopicInfo;
import io.runflat.testkit.ChecksumCollisions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class ProduceValidationTest extends ProduceFixture {

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void correctsTheMaximumTimestampAndKeepsTheCompressedBytes(String codec) {
        byte[] batch = createBatch(codec, 20_000, 5, 9, 7);

        assertThat(produceBatch(editBatch(batch, copy -> copy.putLong(MAX_TIMESTAMP_INDEX, 6))))
                .isEqualTo(Errors.NONE);

        ByteBuf stored = partition.batches.getFirst();
        assertThat(RecordBatches.getMaxTimestamp(stored, 0)).isEqualTo(9);
        assertThat(stored.array()).endsWith(Arrays.copyOfRange(batch, 16, batch.length));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void rejectsRecordsThatDisagreeWithTheHeader(String codec) throws IOException {
        byte[] batch = createBatch(codec, 100, 1, 2, 3);
        for (int count : List.of(2, 4)) {
            byte[] miscounted = editBatch(
                    batch, copy -> copy.putInt(RECORD_COUNT_INDEX, count).putInt(LAST_OFFSET_DELTA_INDEX, count - 1));
            assertThat(produceBatch(miscounted)).isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(produceBatch(editBatch(batch, copy -> copy.putInt(LAST_OFFSET_DELTA_INDEX, 7))))
                .isEqualTo(Errors.INVALID_RECORD);

        byte[] records = extractRecords(createBatch("none", 10, 1, 2, 3));
        records[3] = 2; // The offset delta of the first record becomes 1.
        assertThat(produceBatch(replaceRecords(batch, compressBytes(codec, records))))
                .isEqualTo(Errors.INVALID_RECORD);
        assertThat(partition.batches).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void acceptsCorruptedRecordsOnlyIfKafkasDecoderReadsThem(String codec) {
        Random random = new Random(1);
        byte[] batch = createBatch(codec, 30, 1, 2, 3);
        for (int i = 0; i < 400; i++) {
            int index = RECORDS_INDEX + random.nextInt(batch.length - RECORDS_INDEX);
            assertThat(produceBatch(editBatch(batch, copy -> copy.put(index, (byte) random.nextInt()))))
                    .isIn(Errors.NONE, Errors.INVALID_RECORD, Errors.MESSAGE_TOO_LARGE);
        }
        for (ByteBuf stored : partition.batches) {
            assertThat(TestBatches.wrapBatch(stored.array()).records()).hasSize(3);
        }
    }

    @Test
    void rejectsSnappyBlockAboveTheDecompressionLimitBeforeDecodingIt() throws IOException {
        // Decoding would reject the zeros as an invalid record.
        ByteBuf batch = Unpooled.wrappedBuffer(
                replaceRecords(createBatch("snappy", 10, 1), Snappy.compress(new byte[100_001])));

        assertThatThrownBy(() -> BatchValidator.checkRecords(batch, 0, 100_000, RecordRules.NONE))
                .isInstanceOf(DecompressionLimitException.class);
        assertThatThrownBy(() -> BatchValidator.checkRecords(batch, 0, 100_001, RecordRules.NONE))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void acceptsRawSnappyAndChecksItsDeclaredSizeBeforeAllocating() throws IOException {
        byte[] header = createBatch("snappy", 10, 1, 2);
        byte[] raw = Snappy.compress(extractRecords(createBatch("none", 10, 1, 2)));
        byte[] declaringTwoGibibytes = {-1, -1, -1, -1, 7, 0, 0};

        assertThat(produceBatch(replaceRecords(header, raw))).isEqualTo(Errors.NONE);
        assertThat(produceBatch(replaceRecords(header, declaringTwoGibibytes))).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(
                        replaceRecords(header, Snappy.compress(extractRecords(createBatch("none", 900_000, 1, 2))))))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void rejectsABatchAboveTheDecompressionLimit() {
        assertThat(produceBatch(createBatch("zstd", 33 << 20, 1, 2))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void keepsOrderWhileALargeBatchIsValidatedOffTheLoop() {
        byte[] large = createBatch("lz4", 1 << 20, 1);
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(topic, large), 13);
        client.sendRequest(createProduce(topic, createBatch(10)), 13);
        TestClient other = broker.connectClient();
        other.callApi(createProduce(topic, createBatch("lz4", 1000, 1)), 13, ProduceResponseData.class);
        assertThat(partition.batches).hasSize(1);

        broker.decompressionLoop.setStalled(false);

        assertThat(receiveResults().getFirst().baseOffset()).isEqualTo(1);
        assertThat(receiveResults().getFirst().baseOffset()).isEqualTo(2);
        assertThat(partition.batches.get(1).readableBytes()).isEqualTo(large.length);
    }

    @Test
    void validatesManyTinyCompressedBatchesOffTheLoop() {
        TopicInfo wide = broker.createTopic("wide", 600);
        byte[][] batches = new byte[600][];
        Arrays.fill(batches, createBatch("zstd", 1, 1));
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(wide, batches), 13);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.decompressionLoop.setStalled(false);

        assertThat(receiveResults())
                .extracting(ProduceTest::getError)
                .hasSize(600)
                .containsOnly(Errors.NONE);
    }

    @Test
    void rejectsInvalidBatches() {
        byte[] batch = createIdempotentBatch(0);
        byte[] corrupted = batch.clone();
        corrupted[RECORDS_INDEX + 8] ^= 1;
        byte[] twoBatches =
                ByteBuffer.allocate(2 * batch.length).put(batch).put(batch).array();

        assertThat(produceBatch(corrupted)).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(produceBatch(Arrays.copyOf(batch, batch.length - 1))).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(produceBatch(twoBatches)).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(editBatch(batch, copy -> copy.put(16, (byte) 1))))
                .isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(editBatch(batch, copy -> copy.putInt(53, -1)))).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(createBatch(1_048_588))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
        for (int attributes : List.of(0x05, 0x10, 0x20, 0x40)) {
            assertThat(produceBatch(editBatch(batch, copy -> copy.putShort(ATTRIBUTES_INDEX, (short) attributes))))
                    .isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(getError(sendProduce(createProduce(topic, createBatch("zstd", 1, 1)), 6)
                        .getFirst()))
                .isEqualTo(Errors.UNSUPPORTED_COMPRESSION_TYPE);
        assertThat(partition.batches).isEmpty();
    }

    @Test
    void rejectsOnlyTheBatchesWithATimestampOutsideTheTopicsLimits() {
        TopicInfo limited = broker.createTopic(
                "limited",
                4,
                Map.of("message.timestamp.before.max.ms", "60000", "message.timestamp.after.max.ms", "10000"));
        long nowMs = broker.getShards().getFirst().getLoop().getClock().getWallClockMs();

        List<PartitionProduceResponse> results = sendProduce(
                createProduce(
                        limited,
                        createBatch("gzip", 10, nowMs, nowMs - 70_000, nowMs),
                        createBatch("none", 10, nowMs, nowMs + 20_000),
                        createBatch("gzip", 10, nowMs - 50_000, nowMs + 5_000),
                        createBatch("none", 10, -1)),
                13);

        assertThat(results)
                .extracting(result -> getError(result))
                .containsExactly(Errors.INVALID_TIMESTAMP, Errors.INVALID_TIMESTAMP, Errors.NONE, Errors.NONE);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void comparesRecordsApartFromTimestampsAndCompression(String codec) {
        ByteBuf stored = Unpooled.wrappedBuffer(createBatch(codec, 40_000, 1, 2));
        byte[] rebuilt = createBatch("none", 40_000, 500, 90_000);
        assertThat(RecordComparison.haveSameRecords(Unpooled.wrappedBuffer(rebuilt), stored))
                .isTrue();

        rebuilt[60_000] = 1;
        assertThat(RecordComparison.haveSameRecords(Unpooled.wrappedBuffer(rebuilt), stored))
                .isFalse();
    }

    @Test
    void recordsWithTheSameChecksumAreNotTheSame() {
        ByteBuf stored = Unpooled.wrappedBuffer(createBatch("none", 100, 1));
        ByteBuf other = stored.copy();
        // Any two fields of equal length and checksum can replace each other within a CRC.
        int valueIndex = RECORDS_INDEX + 20;
        other.setByte(valueIndex, ~other.getByte(valueIndex));
        ChecksumCollisions.forceChecksum(
                other.slice(valueIndex, 16),
                0,
                ChecksumCollisions.computeChecksum(stored, valueIndex, valueIndex + 16));

        assertThat(RecordComparison.haveSameRecords(other, stored)).isFalse();
    }

    private static byte[] extractRecords(byte[] batch) {
        return Arrays.copyOfRange(batch, RECORDS_INDEX, batch.length);
    }

    private static byte[] compressBytes(String codec, byte[] bytes) throws IOException {
        ByteBufferOutputStream compressed = new ByteBufferOutputStream(1024);
        try (OutputStream output =
                Compression.of(codec).build().wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2)) {
            output.write(bytes);
        }
        return Arrays.copyOf(compressed.buffer().array(), compressed.position());
    }
}
