package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.Digests;
import io.runflat.common.RecordBatches;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * A batch without a producer ID that is in the log although its client got an error.
 *
 * @param clientChecksum the batch's checksum before it got a LogAppendTime
 * @param digest see {@link #computeDigest}
 */
public record AwaitedRetry(long baseOffset, long logAppendTimeMs, int clientChecksum, ByteBuffer digest) {
    private static final int SIZE = 2 * Long.BYTES + Integer.BYTES + Digests.SHA_256_SIZE;

    /** Covers the records with their creation times. It is the same before and after the batch gets a LogAppendTime. */
    public static ByteBuffer computeDigest(ByteBuf source, int index) {
        MessageDigest digest = Digests.createSha256();
        digest.update(ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(RecordBatches.getBaseTimestamp(source, index))
                .putInt(RecordBatches.getAttributes(source, index) & ~RecordBatches.LOG_APPEND_TIME_FLAG)
                .flip());
        digest.update(source.nioBuffer(
                index + RecordBatches.HEADER_SIZE, RecordBatches.getSize(source, index) - RecordBatches.HEADER_SIZE));
        return ByteBuffer.wrap(digest.digest());
    }

    static AwaitedRetry readFrom(ByteBuf message) {
        Fields.requireBytes(message, SIZE);
        byte[] digest = new byte[Digests.SHA_256_SIZE];
        message.readBytes(digest);
        return new AwaitedRetry(message.readLong(), message.readLong(), message.readInt(), ByteBuffer.wrap(digest));
    }

    void writeTo(ByteBuf message) {
        message.writeBytes(digest.duplicate())
                .writeLong(baseOffset)
                .writeLong(logAppendTimeMs)
                .writeInt(clientChecksum);
    }
}
