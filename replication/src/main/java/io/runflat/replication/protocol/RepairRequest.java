package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;

/** Asks any replica for the batches in an offset range. The response is a prefix of them, or empty. */
public record RepairRequest(PartitionId partitionId, long startOffset, long endOffset) {
    public static final int SIZE = Fields.PARTITION_ID_SIZE + 2 * Long.BYTES;

    public static String getServiceName(int shardIndex) {
        return "repair/" + shardIndex;
    }

    public static RepairRequest readFrom(ByteBuf message) {
        return new RepairRequest(Fields.readPartitionId(message), Fields.readLong(message), Fields.readLong(message));
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(startOffset).writeLong(endOffset);
    }
}
