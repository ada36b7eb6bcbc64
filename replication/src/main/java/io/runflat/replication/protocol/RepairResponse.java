package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The header of the answer to a {@link RepairRequest}. Batches may follow, from the requested offset or the start offset.
 *
 * @param missingEndOffset the replica is certain to have no good copy from the requested offset up to this one
 */
public record RepairResponse(long startOffset, long missingEndOffset) {
    public static final int SIZE = 2 * Long.BYTES;
    /** The replica cannot tell whether it has the batches. */
    public static final RepairResponse UNAVAILABLE = new RepairResponse(0, 0);

    public static RepairResponse readFrom(ByteBuf message) {
        return new RepairResponse(Fields.readLong(message), Fields.readLong(message));
    }

    /** Overwrites the first {@link #SIZE} readable bytes. */
    public void setIn(ByteBuf message) {
        message.setLong(message.readerIndex(), startOffset)
                .setLong(message.readerIndex() + Long.BYTES, missingEndOffset);
    }
}
