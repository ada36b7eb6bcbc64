package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;

/**
 * Asks a replica of a compacted partition for the offset below which it needs no tombstone. The response is that offset.
 *
 * @param expiredOffset the sender's offset. The replica compacts up to it, whatever its dirty ratio
 * @param agreedOffset every replica of {@code partitionEpoch} has reported this offset, so the sender may purge up to it after the
 *     response. Releases up to 0.2.0 neither send nor read the two fields
 */
public record ExpiryRequest(PartitionId partitionId, long expiredOffset, long agreedOffset, int partitionEpoch) {
    public static final int SIZE = Fields.PARTITION_ID_SIZE + 2 * Long.BYTES + Integer.BYTES;

    public static String getServiceName(int shardIndex) {
        return "compaction/" + shardIndex;
    }

    public static ExpiryRequest readFrom(ByteBuf message) {
        PartitionId partitionId = Fields.readPartitionId(message);
        long expiredOffset = Fields.readLong(message);
        if (!message.isReadable()) {
            return new ExpiryRequest(partitionId, expiredOffset, 0, 0);
        }
        Fields.requireBytes(message, Long.BYTES + Integer.BYTES);
        return new ExpiryRequest(partitionId, expiredOffset, message.readLong(), message.readInt());
    }

    public static long readResponse(ByteBuf message) {
        return Fields.readLong(message);
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(expiredOffset).writeLong(agreedOffset).writeInt(partitionEpoch);
    }
}
