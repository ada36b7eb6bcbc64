package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;

/**
 * Asks any replica for its data in a range. The response starts with a {@link RepairResponse}. Protocol version 1 has only
 * {@code partitionId} and {@code offset}.
 *
 * @param anchorOffset if the replica stores this offset in a range that starts above {@code offset}, the response starts
 *     there; or {@link #NO_ANCHOR}
 */
public record RepairRequest(PartitionId partitionId, long offset, long endOffset, long anchorOffset) {
    public static final int MAX_SIZE = Fields.PARTITION_ID_SIZE + 3 * Long.BYTES;
    public static final long NO_ANCHOR = -1;

    public static String getServiceName(int shardIndex) {
        return "repair/" + shardIndex;
    }

    public static RepairRequest readFrom(ByteBuf message, int protocolVersion) {
        PartitionId partitionId = Fields.readPartitionId(message);
        long offset = Fields.readLong(message);
        return protocolVersion == 1
                ? new RepairRequest(partitionId, offset, Long.MAX_VALUE, NO_ANCHOR)
                : new RepairRequest(partitionId, offset, Fields.readLong(message), Fields.readLong(message));
    }

    public void writeTo(ByteBuf message, int protocolVersion) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(offset);
        if (protocolVersion > 1) {
            message.writeLong(endOffset).writeLong(anchorOffset);
        }
    }
}
