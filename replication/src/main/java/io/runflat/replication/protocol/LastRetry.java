package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.replication.BatchIdentity;
import io.runflat.storage.RememberedBatch;

/** The stored batch that an idempotent producer has retried last, and its result. */
public record LastRetry(BatchIdentity identity, RememberedBatch original) {
    private static final int SIZE = 3 * Long.BYTES + Short.BYTES + 2 * Integer.BYTES;

    static LastRetry readFrom(ByteBuf message) {
        Fields.requireBytes(message, SIZE);
        return new LastRetry(
                new BatchIdentity(message.readLong(), message.readShort(), message.readInt(), message.readInt()),
                new RememberedBatch(message.readLong(), message.readLong()));
    }

    void writeTo(ByteBuf message) {
        message.writeLong(identity.producerId())
                .writeShort(identity.producerEpoch())
                .writeInt(identity.baseSequence())
                .writeInt(identity.checksum())
                .writeLong(original.baseOffset())
                .writeLong(original.logAppendTimeMs());
    }
}
