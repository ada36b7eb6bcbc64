package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdOutputStream;
import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.BatchFilter;
import io.runflat.kafka.record.DecodedRecord;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.GzipOutputStream;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.xerial.snappy.SnappyOutputStream;

class BatchFilterTest {
    private final BatchFilter filter = new BatchFilter();

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void keepsTheRetainedRecordsAndTheIdentityOfTheBatch(String codec) {
        ByteBuf batch = createBatch(codec);
        List<DecodedRecord> records = DecodedRecord.decodeBatch(batch, 0);

        ByteBuf filtered = Unpooled.buffer();
        filter.filterBatch(batch, 0, (offset, _, _, _, _) -> offset == 101 || offset == 102, filtered);

        assertThat(RecordBatches.isValid(filtered, 0, filtered.writerIndex())).isTrue();
        assertThat(DecodedRecord.decodeBatch(filtered, 0))
                .usingRecursiveComparison()
                .isEqualTo(records.subList(1, 3));
        assertThat(RecordBatches.getEndOffset(filtered, 0)).isEqualTo(104);
        assertThat(RecordBatches.getMaxTimestamp(filtered, 0)).isEqualTo(30);
        assertThat(RecordBatches.getAttributes(filtered, 0)).isEqualTo(RecordBatches.getAttributes(batch, 0));
        assertThat(RecordBatches.getProducerId(filtered, 0)).isEqualTo(5);
        assertThat(RecordBatches.getBaseSequence(filtered, 0)).isEqualTo(9);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "zstd"})
    void distinguishesNullFromEmptyFields(String codec) {
        List<String> visits = new ArrayList<>();

        filter.visitRecords(
                createBatch(codec), 0, (_, _, _, keyLength, isTombstone) -> visits.add(keyLength + " " + isTombstone));

        assertThat(visits).containsExactly("0 false", "1 false", "2 true", "-1 false");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void heapDoesNotDependOnTheSizeOfKeysAndValues(String codec) {
        byte[] field = new byte[15 << 20];
        ByteBuf batch = Unpooled.wrappedBuffer(MemoryRecords.withRecords(
                        Compression.of(codec).build(), new SimpleRecord(field, field), new SimpleRecord(field, field))
                .buffer());
        ByteBuf filtered = Unpooled.buffer(batch.writerIndex());
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        filter.filterBatch(batch, 0, (offset, _, _, _, _) -> offset == 1, filtered);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4 << 20);
        assertThat(DecodedRecord.decodeBatch(filtered, 0)).singleElement().satisfies(record -> {
            assertThat(record.offset()).isEqualTo(1);
            assertThat(Arrays.equals(record.key(), field) && Arrays.equals(record.value(), field))
                    .isTrue();
        });
    }

    /** The values repeat at a distance that the default window or block size of the codec does not span. */
    @ParameterizedTest
    @CsvSource({"zstd, 800000, 1500000, 26", "zstd, 10000, 2200000, 26", "lz4, 40000, 0, 100", "snappy, 2000, 0, 8000"})
    void batchOfALargerWindowKeepsItsRatio(String codec, int randomBytes, int zeroBytes, int recordCount)
            throws IOException {
        byte[] value = new byte[randomBytes];
        new Random(1).nextBytes(value);
        SimpleRecord[] records = new SimpleRecord[recordCount];
        Arrays.fill(records, new SimpleRecord(1, new byte[1], Arrays.copyOf(value, randomBytes + zeroBytes)));

        assertFilteredSize(codec, records, 0, 1.05);
    }

    @Test
    @ExpectedToFail(value = "compaction-inflates-batches", withExceptions = AssertionError.class)
    void largeBatchOfAHigherLevelDoesNotGrow() throws IOException {
        for (String codec : List.of("gzip", "lz4", "zstd")) {
            assertFilteredSize(codec, createTextRecords(), 1 << 20, 1);
        }
    }

    /**
     * Level 9 can take longer than a compaction step's timeout. A batch of level 1 shrinks, so it is compressed once.
     */
    @Test
    void gzipOutputDoesNotDependOnTheProducersLevel() {
        SimpleRecord[] records = createTextRecords();
        List<Integer> sizes = new ArrayList<>();
        for (int level : List.of(1, 9)) {
            ByteBuf batch = Unpooled.wrappedBuffer(
                    MemoryRecords.withRecords(Compression.gzip().level(level).build(), records)
                            .buffer());
            ByteBuf filtered = Unpooled.buffer();
            filter.filterBatch(batch, 0, (offset, _, _, _, _) -> offset > 0, filtered);
            sizes.add(filtered.readableBytes());
        }

        assertThat(sizes.getLast()).isEqualTo(sizes.getFirst());
    }

    private static SimpleRecord[] createTextRecords() {
        Random random = new Random(1);
        SimpleRecord[] records = new SimpleRecord[6_500];
        for (int index = 0; index < records.length; index++) {
            String value = random.ints(index == 0 ? 1_000 : 100, 0, 500)
                    .mapToObj(word -> "field" + word * word)
                    .collect(Collectors.joining(","));
            records[index] = new SimpleRecord(1, new byte[1], value.getBytes(StandardCharsets.UTF_8));
        }
        return records;
    }

    /** Removes the first record from a batch that has the codec's highest ratio. */
    private void assertFilteredSize(String codec, SimpleRecord[] records, int minSizeBytes, double maxGrowth)
            throws IOException {
        ByteBuf plain = Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.NONE, records).buffer());
        ByteBuf batch = Unpooled.buffer().writeBytes(plain, RecordBatches.HEADER_SIZE);
        OutputStream target = new ByteBufOutputStream(batch);
        try (OutputStream compressor = switch (codec) {
            case "gzip" -> new GzipOutputStream(target, 8_192, 9);
            case "snappy" -> new SnappyOutputStream(target, 65_536);
            case "lz4" -> new Lz4BlockOutputStream(target, 7, 17, false, false);
            default -> new ZstdOutputStream(target, 19).setLong(26);
        }) {
            compressor.write(ByteBufUtil.getBytes(plain));
        }
        RecordBatches.setRecords(batch, records.length, 1);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, CompressionType.forName(codec).id, 1);
        assertThat(batch.writerIndex()).isGreaterThan(minSizeBytes);
        ByteBuf filtered = Unpooled.buffer().writeZero(7);

        filter.filterBatch(batch, 0, (offset, _, _, _, _) -> offset > 0, filtered);

        assertThat(filtered.skipBytes(7).readableBytes()).isLessThanOrEqualTo((int) (maxGrowth * batch.writerIndex()));
        int offset = 1;
        for (var filteredBatch :
                MemoryRecords.readableRecords(filtered.nioBuffer()).batches()) {
            filteredBatch.ensureValid();
            for (var record : filteredBatch) {
                assertThat(record.offset()).isEqualTo(offset);
                assertThat(record.value().equals(records[offset++].value())).isTrue();
            }
        }
        assertThat(offset).isEqualTo(records.length);
    }

    @Test
    void longKeysAreEqualOnlyIfAllTheirBytesAre() {
        byte[] otherKey = new byte[20_000];
        otherKey[19_999] = 1;
        SimpleRecord[] records = Stream.of(
                        new byte[20_000], otherKey, new byte[255], new byte[256], new byte[257], new byte[20_000])
                .map(key -> new SimpleRecord(key, null))
                .toArray(SimpleRecord[]::new);
        ByteBuf batch = Unpooled.wrappedBuffer(
                MemoryRecords.withRecords(Compression.NONE, records).buffer());
        List<String> keys = new ArrayList<>();

        filter.visitRecords(
                batch,
                0,
                (_, bytes, index, length, isTombstone) ->
                        isTombstone && keys.add(HexFormat.of().formatHex(bytes, index, index + length)));

        assertThat(keys.getLast()).isEqualTo(keys.getFirst());
        assertThat(keys.subList(0, 5)).doesNotHaveDuplicates();
    }

    private static ByteBuf createBatch(String codec) {
        Header[] headers = {new RecordHeader("trace", new byte[] {1})};
        ByteBuf batch = Unpooled.wrappedBuffer(MemoryRecords.withIdempotentRecords(
                        Compression.of(codec).build(),
                        5,
                        (short) 0,
                        9,
                        new SimpleRecord(10, new byte[0], new byte[0]),
                        new SimpleRecord(30, new byte[1], new byte[100_000], headers),
                        new SimpleRecord(20, new byte[2], null),
                        new SimpleRecord(40, null, new byte[1]))
                .buffer());
        RecordBatches.setPosition(batch, 0, 3, 100);
        return batch;
    }
}
