package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;

/** Asks any replica for its batches from {@code offset}. The response starts with a {@link RepairResponse}. */
public record RepairRequest(PartitionId partitionId, long offset) {
    public static final int SIZE = Fields.PARTITION_ID_SIZE + Long.BYTES;

    public static String getServiceName(int shardIndex) {
        return "repair/" + shardIndex;
    }

    public static RepairRequest readFrom(ByteBuf message) {
        return new RepairRequest(Fields.readPartitionId(message), Fields.readLong(message));
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(offset);
    }
}
