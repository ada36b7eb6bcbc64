package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import io.runflat.common.codec.EnumTags;
import io.runflat.storage.WorkClass;

/**
 * Asks any replica for its data in a range. The response starts with a {@link RangeResponse}.
 *
 * @param anchorOffset if the replica stores this offset in a range that starts above {@code offset}, the response
 *     starts there; or {@link #NO_ANCHOR}
 */
public record RangeRequest(PartitionId partitionId, long offset, long endOffset, long anchorOffset, Purpose purpose) {
    public enum Purpose {
        /** Repair or backfill. */
        @WireTag(0)
        BACKGROUND,
        /** Backfill under an operator's rates, at both ends. */
        @WireTag(1)
        THROTTLED,
        /** A consumer waits for the data. */
        @WireTag(2)
        READER,
        /** Compaction maps the keys, so the response has no compressed blocks. */
        @WireTag(3)
        COMPACTION,
        /** A consumer waits for the data, which the requester passes on without storing it. */
        @WireTag(4)
        PROXIED_READ;

        public boolean allowsCompressedBlocks() {
            return this != COMPACTION && this != PROXIED_READ;
        }

        public WorkClass getWorkClass() {
            return this == READER || this == PROXIED_READ ? WorkClass.REPLAY : WorkClass.BACKFILL;
        }
    }

    public static final long NO_ANCHOR = -1;

    private static final EnumTags<Purpose> PURPOSE_TAGS = new EnumTags<>(Purpose.class);

    public static String getServiceName(int shardIndex) {
        return "repair/" + shardIndex;
    }

    public static RangeRequest readFrom(ByteBuf message) {
        PartitionId partitionId = Fields.readPartitionId(message);
        long offset = Fields.readLong(message);
        return new RangeRequest(
                partitionId, offset, Fields.readLong(message), Fields.readLong(message), readPurpose(message));
    }

    private static Purpose readPurpose(ByteBuf message) {
        Fields.requireBytes(message, Byte.BYTES);
        return PURPOSE_TAGS.getConstant(message.readUnsignedByte());
    }

    public void writeTo(ByteBuf message) {
        Fields.writePartitionId(message, partitionId);
        message.writeLong(offset);
        message.writeLong(endOffset).writeLong(anchorOffset).writeByte(PURPOSE_TAGS.getTag(purpose));
    }
}
