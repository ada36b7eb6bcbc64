package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;

/**
 * Asks a replica of a compacted partition for the offset below which it needs no tombstone. The response is that
 * offset.
 *
 * @param expiredOffset the sender's offset. The replica compacts up to it, whatever its dirty ratio
 */
public record ExpiryRequest(PartitionId partitionId, long expiredOffset) {
    public static final int SIZE = Fields.PARTITION_ID_SIZE + Long.BYTES;

    public static String getServiceName(int shardIndex) {
        return "compaction/" + shardIndex;
    }

    public static ExpiryRequest readFrom(ByteBuf message) {
        return new ExpiryRequest(Fields.readPartitionId(message), Fields.readLong(message));
    }

    public static long readResponse(ByteBuf message) {
        return Fields.readLong(message);
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(expiredOffset);
    }
}
