package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;

/** The messages with which a broker passes a client's batch to the partition's leader. Since protocol version 2. */
public final class ForwardingMessages {
    private ForwardingMessages() {}

    public static String getServiceName(int shardIndex) {
        return "forwarding/" + shardIndex;
    }

    /**
     * One batch without a producer ID follows.
     *
     * @param clientChecksum the batch's checksum before it got a LogAppendTime
     * @param wasAppended whether the sender has appended it as leader, at the epoch and offset in its header
     */
    public record Request(long requestId, PartitionId partitionId, int clientChecksum, boolean wasAppended) {
        public static final int SIZE = Long.BYTES + Fields.PARTITION_ID_SIZE + Integer.BYTES + Byte.BYTES;

        /** Leaves {@code message} positioned at the batch. */
        public static Request readFrom(ByteBuf message) {
            Fields.requireBytes(message, SIZE);
            Request request = new Request(
                    message.readLong(), Fields.readPartitionId(message), message.readInt(), message.readBoolean());
            int index = message.readerIndex();
            if (!RecordBatches.isValid(message, index, message.writerIndex())
                    || RecordBatches.getSize(message, index) != message.readableBytes()
                    || RecordBatches.isPlaceholder(message, index)
                    || RecordBatches.getProducerId(message, index) != RecordBatches.NO_PRODUCER_ID) {
                throw new MalformedDataException(request + " does not carry one valid batch without a producer ID");
            }
            return request;
        }

        public ByteBuf writeTo(ByteBuf message) {
            Fields.writePartitionId(message.writeLong(requestId), partitionId);
            return message.writeInt(clientChecksum).writeBoolean(wasAppended);
        }
    }

    /** An accepted batch is in the leader's log, but may be uncommitted. Responses may arrive in any order. */
    public record Response(long requestId, boolean accepted) {
        public static final int SIZE = Long.BYTES + Byte.BYTES;

        public static Response readFrom(ByteBuf message) {
            Fields.requireBytes(message, SIZE);
            return new Response(message.readLong(), message.readBoolean());
        }

        public ByteBuf writeTo(ByteBuf message) {
            return message.writeLong(requestId).writeBoolean(accepted);
        }
    }
}
