package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;

/**
 * The messages with which a broker passes a client's batch to the partition's leader.
 *
 * <p>Each message starts with a boolean that says whether it is a probe or its response. The response has the leader's
 * monotonic time, which the following requests return in their {@link Conditions}.
 */
public final class ForwardingMessages {

    private ForwardingMessages() {}

    public static String getServiceName(int shardIndex) {
        return "forwarding/" + shardIndex;
    }

    /** Reads the start of a message. */
    public static boolean readProbeFlag(ByteBuf message) {

        Fields.requireBytes(message, Byte.BYTES);
        return message.readBoolean();
    }

    public static long readLeaderTimeMs(ByteBuf message) {
        return Fields.readLong(message);
    }

    /**
     * Precedes a request. The leader rejects a batch for which the time, the epoch or the version is outdated.
     *
     * @param leaderTimeMs from the response to a recent probe
     * @param metadataVersion the ACLs that allowed the batch are at least as new as this version
     * @param identicalCount how many pending batches of the same client connection have the same checksum; this one is
     *     no retry of those
     */
    public record Conditions(long leaderTimeMs, int leaderEpoch, long metadataVersion, int identicalCount) {
        public static final int SIZE = 2 * Long.BYTES + 2 * Integer.BYTES;

        public static Conditions readFrom(ByteBuf message) {
            Fields.requireBytes(message, SIZE);
            return new Conditions(message.readLong(), message.readInt(), message.readLong(), message.readInt());
        }

        public void writeTo(ByteBuf message) {
            message.writeLong(leaderTimeMs)
                    .writeInt(leaderEpoch)
                    .writeLong(metadataVersion)
                    .writeInt(identicalCount);
        }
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
