package io.runflat.workload.history;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Records that a reader can verify byte for byte without a copy of what was sent.
 *
 * <p>A value is a header (checksum, sequence, intended send time, producer index) and a payload. The checksum also
 * covers the run ID, the partition and the key, and selects the payload from a pool that the run ID generates.
 */
public final class RecordFormat {
    public static final int KEY_SIZE = Long.BYTES;
    public static final int HEADER_SIZE = 28;

    private static final int SEQUENCE_INDEX = 8;
    private static final int SEND_TIME_INDEX = 16;
    private static final int PRODUCER_INDEX = 24;
    private static final int RANDOM_START_COUNT = 1 << 22;

    /** Far above a compressor's window, so that few payloads repeat within one. */
    private static final int TELEMETRY_POOL_BYTES = 32 << 20;

    private final long runId;
    private final int recordSize;
    private final ByteBuffer pool;
    private final int payloadCount;
    private final int payloadStride;

    RecordFormat(long runId, int recordSize, PayloadKind kind) {
        this.runId = runId;
        this.recordSize = recordSize;
        this.payloadStride = kind == PayloadKind.random ? 1 : recordSize - HEADER_SIZE;
        this.payloadCount = kind == PayloadKind.random
                ? RANDOM_START_COUNT
                : Integer.highestOneBit(Math.max(1, TELEMETRY_POOL_BYTES / recordSize));
        this.pool = ByteBuffer.allocate(payloadCount * payloadStride + recordSize);
        SplittableRandom random = new SplittableRandom(runId);
        TelemetryPayloads telemetry = new TelemetryPayloads(random);
        switch (kind) {
            case random -> fillWithHexadecimalText(pool.array(), random);
            case json -> fillPayloads(telemetry::writeJson);
            case binary -> fillPayloads(telemetry::writeBinary);
        }
    }

    private static void fillWithHexadecimalText(byte[] bytes, SplittableRandom random) {
        random.nextBytes(bytes);
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) Character.forDigit(bytes[index] & 0xf, 16);
        }
    }

    private void fillPayloads(Consumer<ByteBuffer> writer) {
        for (int index = 0; index < payloadCount; index++) {
            writer.accept(pool.slice(index * payloadStride, payloadStride));
        }
    }

    /** Fills {@code value}, which has the run's record size. The sequence counts per producer and partition. */
    public void writeValue(ByteBuffer value, int partition, long key, int producer, long sequence, long sendTimeNs) {
        value.putLong(SEQUENCE_INDEX, sequence)
                .putLong(SEND_TIME_INDEX, sendTimeNs)
                .putInt(PRODUCER_INDEX, producer);
        long checksum = computeChecksum(value, partition, key);
        value.putLong(0, checksum).put(HEADER_SIZE, pool, getPayloadStart(checksum), recordSize - HEADER_SIZE);
    }

    public static long getSendTimeNs(ByteBuffer value) {
        return value.getLong(value.position() + SEND_TIME_INDEX);
    }

    /** The finalizer of the SplitMix64 generator: every input bit affects every output bit. */
    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }

    static long getSequence(ByteBuffer value) {
        return value.getLong(value.position() + SEQUENCE_INDEX);
    }

    static int getProducer(ByteBuffer value) {
        return value.getInt(value.position() + PRODUCER_INDEX);
    }

    boolean hasValidHeader(int partition, ByteBuffer key, ByteBuffer value) {
        return key.remaining() == KEY_SIZE
                && value.remaining() >= HEADER_SIZE
                && value.getLong(value.position()) == computeChecksum(value, partition, key.getLong(key.position()));
    }

    /** Requires a valid header. */
    boolean hasValidPayload(ByteBuffer value) {
        ByteBuffer expected = pool.slice(getPayloadStart(value.getLong(value.position())), recordSize - HEADER_SIZE);
        return expected.equals(value.slice(value.position() + HEADER_SIZE, value.remaining() - HEADER_SIZE));
    }

    private long computeChecksum(ByteBuffer value, int partition, long key) {
        long checksum = mixBits(runId + partition);
        checksum = mixBits(checksum + key);
        checksum = mixBits(checksum + getProducer(value));
        checksum = mixBits(checksum + getSequence(value));
        return mixBits(checksum + getSendTimeNs(value));
    }

    private int getPayloadStart(long checksum) {
        return (int) (checksum & (payloadCount - 1)) * payloadStride;
    }
}
