package io.runflat.workload.history;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * Records that a reader can verify byte for byte without a copy of what was sent.
 *
 * <p>A value is a header (checksum, sequence, intended send time, producer index) and a payload. The checksum also
 * covers the run ID, the partition and the key, and selects the payload from a pool that the run ID generates. The
 * payload is hexadecimal text, so it compresses to about half.
 */
public final class RecordFormat {
    public static final int KEY_SIZE = Long.BYTES;
    public static final int HEADER_SIZE = 28;

    private static final int SEQUENCE_INDEX = 8;
    private static final int SEND_TIME_INDEX = 16;
    private static final int PRODUCER_INDEX = 24;
    private static final int PAYLOAD_START_COUNT = 1 << 22;

    private final long runId;
    private final int recordSize;
    private final ByteBuffer pool;

    RecordFormat(long runId, int recordSize) {
        this.runId = runId;
        this.recordSize = recordSize;
        byte[] bytes = new byte[PAYLOAD_START_COUNT + recordSize];
        new SplittableRandom(runId).nextBytes(bytes);
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) Character.forDigit(bytes[index] & 0xf, 16);
        }
        this.pool = ByteBuffer.wrap(bytes);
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

    private static int getPayloadStart(long checksum) {
        return (int) (checksum & (PAYLOAD_START_COUNT - 1));
    }
}
