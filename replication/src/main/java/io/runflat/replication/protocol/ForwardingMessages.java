package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.WireTag;
import io.runflat.common.codec.EnumTags;
import io.runflat.replication.RetryOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages with which a broker passes a client's batches, or the order of their retries, to a peer. Each starts
 * with its type. They need {@link io.runflat.transport.ProtocolVersions#ACKNOWLEDGED_FORWARDING}. A
 * {@link Preparation}, a {@link HistoryQuery} and an {@link Append} with an ingress epoch need
 * {@link io.runflat.transport.ProtocolVersions#INGRESS_EPOCHS}.
 */
public final class ForwardingMessages {
    /** Exceeds the size of every message, without a batch or a long {@link History}. */
    public static final int MAX_HEADER_SIZE = 128;

    private static final byte PROBE = 70;
    private static final byte APPEND = 71;
    private static final byte ANNOUNCEMENT = 72;
    private static final byte RESULT = 73;
    private static final byte FLUSH = 74;
    private static final byte APPEND_WITH_INGRESS_EPOCH = 75;
    private static final byte PREPARATION = 76;
    private static final byte HISTORY_QUERY = 77;
    private static final byte HISTORY = 78;
    private static final EnumTags<Status> STATUS_TAGS = new EnumTags<>(Status.class);

    private ForwardingMessages() {}

    public static String getServiceName(int shardIndex) {
        return "forwarding/" + shardIndex;
    }

    /** Leaves {@code message} positioned at the batch of an {@link Append}. */
    public static Message readMessage(ByteBuf message) {
        Fields.requireBytes(message, Byte.BYTES);
        byte type = message.readByte();
        return switch (type) {
            case PROBE -> new Probe(Fields.readLong(message));
            case APPEND -> Append.readFrom(message, false);
            case APPEND_WITH_INGRESS_EPOCH -> Append.readFrom(message, true);
            case ANNOUNCEMENT -> Announcement.readFrom(message);
            case RESULT -> Result.readFrom(message);
            case FLUSH -> readEpochRequest(message, Flush::new);
            case PREPARATION -> readEpochRequest(message, Preparation::new);
            case HISTORY_QUERY -> readEpochRequest(message, HistoryQuery::new);
            case HISTORY -> History.readFrom(message);
            default -> throw new MalformedDataException("Unknown forwarding message type " + type);
        };
    }

    private static Message readEpochRequest(ByteBuf message, EpochRequestFactory factory) {
        Fields.requireBytes(message, Long.BYTES + Fields.PARTITION_ID_SIZE + Integer.BYTES);
        return factory.createRequest(message.readLong(), Fields.readPartitionId(message), message.readInt());
    }

    private static ByteBuf writeEpochRequest(
            ByteBuf message, byte type, long requestId, PartitionId partitionId, int epoch) {
        Fields.writePartitionId(message.writeByte(type).writeLong(requestId), partitionId);
        return message.writeInt(epoch);
    }

    private interface EpochRequestFactory {
        Message createRequest(long requestId, PartitionId partitionId, int epoch);
    }

    public sealed interface Message {
        ByteBuf writeTo(ByteBuf message);
    }

    public sealed interface Response extends Message {
        long requestId();
    }

    /** The peer answers with its own monotonic {@code timeMs}. */
    public record Probe(long timeMs) implements Message {
        @Override
        public ByteBuf writeTo(ByteBuf message) {
            return message.writeByte(PROBE).writeLong(timeMs);
        }
    }

    /**
     * One batch without a producer ID follows. The leader rejects it if the time, the epoch or the version is outdated.
     *
     * @param predecessorId the request that must be appended first, or {@link #NO_PREDECESSOR}
     * @param leaderTimeMs from the response to a recent probe
     * @param metadataVersion the ACLs that allowed the batch are at least as new as this version
     * @param clientChecksum the batch's checksum before it got a LogAppendTime
     * @param brokerId the sender
     * @param timeoutMs how long the leader waits for the commit
     * @param wasAppended whether an earlier leader has appended it, at the epoch and offset in its header
     * @param hasEarlierPosition whether a leader before that one has appended it too
     * @param ingressEpoch the sender's last leader epoch before the batch's arrival, or {@link #NO_INGRESS_EPOCH}
     * @param isOrdered whether an earlier batch of the connection has passed the barrier with that ingress epoch
     */
    public record Append(
            long requestId,
            long predecessorId,
            PartitionId partitionId,
            long leaderTimeMs,
            long metadataVersion,
            int leaderEpoch,
            int clientChecksum,
            int brokerId,
            int timeoutMs,
            boolean wasAppended,
            boolean hasEarlierPosition,
            int ingressEpoch,
            boolean isOrdered)
            implements Message {
        public static final long NO_PREDECESSOR = -1;

        /** Below every epoch. A broker of protocol version 4 orders its connections before it forwards. */
        public static final int NO_INGRESS_EPOCH = -1;

        private static final int SIZE = 4 * Long.BYTES + Fields.PARTITION_ID_SIZE + 4 * Integer.BYTES + 2 * Byte.BYTES;

        private static Append readFrom(ByteBuf message, boolean hasIngressEpoch) {
            Fields.requireBytes(message, SIZE + (hasIngressEpoch ? Integer.BYTES + Byte.BYTES : 0));
            Append append = new Append(
                    message.readLong(),
                    message.readLong(),
                    Fields.readPartitionId(message),
                    message.readLong(),
                    message.readLong(),
                    message.readInt(),
                    message.readInt(),
                    message.readInt(),
                    message.readInt(),
                    message.readBoolean(),
                    message.readBoolean(),
                    hasIngressEpoch ? message.readInt() : NO_INGRESS_EPOCH,
                    !hasIngressEpoch || message.readBoolean());
            int index = message.readerIndex();
            if (!RecordBatches.isValid(message, index, message.writerIndex())
                    || RecordBatches.getSize(message, index) != message.readableBytes()
                    || RecordBatches.isPlaceholder(message, index)
                    || RecordBatches.getProducerId(message, index) != RecordBatches.NO_PRODUCER_ID) {
                throw new MalformedDataException(append + " does not carry one valid batch without a producer ID");
            }
            return append;
        }

        @Override
        public ByteBuf writeTo(ByteBuf message) {
            boolean hasIngressEpoch = ingressEpoch != NO_INGRESS_EPOCH;
            message.writeByte(hasIngressEpoch ? APPEND_WITH_INGRESS_EPOCH : APPEND);
            Fields.writePartitionId(message.writeLong(requestId).writeLong(predecessorId), partitionId);
            message.writeLong(leaderTimeMs)
                    .writeLong(metadataVersion)
                    .writeInt(leaderEpoch)
                    .writeInt(clientChecksum)
                    .writeInt(brokerId)
                    .writeInt(timeoutMs)
                    .writeBoolean(wasAppended)
                    .writeBoolean(hasEarlierPosition);
            return hasIngressEpoch ? message.writeInt(ingressEpoch).writeBoolean(isOrdered) : message;
        }
    }

    /** The {@code checksums} of one connection's rejected batches, in their original order. */
    public record Announcement(long requestId, PartitionId partitionId, List<Integer> checksums) implements Message {
        private static Announcement readFrom(ByteBuf message) {
            long requestId = Fields.readLong(message);
            PartitionId partitionId = Fields.readPartitionId(message);
            List<Integer> checksums = new ArrayList<>();
            while (message.isReadable()) {
                Fields.requireBytes(message, Integer.BYTES);
                int checksum = message.readInt();
                if (checksums.contains(checksum) || checksums.size() == RetryOrder.MAX_BATCH_COUNT) {
                    throw new MalformedDataException("The retry order of " + partitionId + " must have at most "
                            + RetryOrder.MAX_BATCH_COUNT + " checksums, all distinct");
                }
                checksums.add(checksum);
            }
            return new Announcement(requestId, partitionId, List.copyOf(checksums));
        }

        @Override
        public ByteBuf writeTo(ByteBuf message) {
            Fields.writePartitionId(message.writeByte(ANNOUNCEMENT).writeLong(requestId), partitionId);
            checksums.forEach(message::writeInt);
            return message;
        }
    }

    /** Asks a former leader to complete the partition's batches below {@code ingressEpoch} that have reached it. */
    public record Flush(long requestId, PartitionId partitionId, int ingressEpoch) implements Message {
        @Override
        public ByteBuf writeTo(ByteBuf message) {
            return writeEpochRequest(message, FLUSH, requestId, partitionId, ingressEpoch);
        }
    }

    /** Asks the handover target to read its input, and to hold later input until {@code partitionEpoch} ends. */
    public record Preparation(long requestId, PartitionId partitionId, int partitionEpoch) implements Message {
        @Override
        public ByteBuf writeTo(ByteBuf message) {
            return writeEpochRequest(message, PREPARATION, requestId, partitionId, partitionEpoch);
        }
    }

    /** Asks the leader of {@code leaderEpoch} for its {@link History}. It is rejected if that is no longer known. */
    public record HistoryQuery(long requestId, PartitionId partitionId, int leaderEpoch) implements Message {
        @Override
        public ByteBuf writeTo(ByteBuf message) {
            return writeEpochRequest(message, HISTORY_QUERY, requestId, partitionId, leaderEpoch);
        }
    }

    /** For {@code remainingMs}, the leader accepts the broker's batches from the ingress epoch {@code minEpoch} on. */
    public record FormerLeader(int brokerId, int minEpoch, int remainingMs) {}

    /**
     * The state at the end of a leader epoch.
     *
     * @param preparedSuccessorId the broker that had completed a {@link Preparation} by then, or -1
     */
    public record History(long requestId, int preparedSuccessorId, List<FormerLeader> formerLeaders)
            implements Response {
        private static History readFrom(ByteBuf message) {
            Fields.requireBytes(message, Long.BYTES + Integer.BYTES);
            long requestId = message.readLong();
            int preparedSuccessorId = message.readInt();
            List<FormerLeader> formerLeaders = new ArrayList<>();
            while (message.isReadable()) {
                Fields.requireBytes(message, 3 * Integer.BYTES);
                formerLeaders.add(new FormerLeader(message.readInt(), message.readInt(), message.readInt()));
            }
            return new History(requestId, preparedSuccessorId, List.copyOf(formerLeaders));
        }

        @Override
        public ByteBuf writeTo(ByteBuf message) {
            message.writeByte(HISTORY).writeLong(requestId).writeInt(preparedSuccessorId);
            formerLeaders.forEach(leader ->
                    message.writeInt(leader.brokerId).writeInt(leader.minEpoch).writeInt(leader.remainingMs));
            return message;
        }
    }

    public enum Status {
        /** The batch is in the leader's log. Another result follows. */
        @WireTag(70)
        APPENDED,
        /** The batch is committed, the announcement is recorded, or the flush or preparation is complete. */
        @WireTag(71)
        COMPLETED,
        /** The request's leader epoch has ended. */
        @WireTag(72)
        LEADER_CHANGED,
        @WireTag(73)
        REJECTED
    }

    /**
     * Results of different requests may arrive in any order. The fields after {@code status} describe the stored batch,
     * and are -1 if they do not apply.
     */
    public record Result(long requestId, Status status, int leaderEpoch, long baseOffset, long logAppendTimeMs)
            implements Response {
        private static final int SIZE = 3 * Long.BYTES + Byte.BYTES + Integer.BYTES;

        public Result(long requestId, Status status) {
            this(requestId, status, -1, -1, -1);
        }

        private static Result readFrom(ByteBuf message) {
            Fields.requireBytes(message, SIZE);
            return new Result(
                    message.readLong(),
                    STATUS_TAGS.getConstant(message.readByte()),
                    message.readInt(),
                    message.readLong(),
                    message.readLong());
        }

        @Override
        public ByteBuf writeTo(ByteBuf message) {
            return message.writeByte(RESULT)
                    .writeLong(requestId)
                    .writeByte(STATUS_TAGS.getTag(status))
                    .writeInt(leaderEpoch)
                    .writeLong(baseOffset)
                    .writeLong(logAppendTimeMs);
        }
    }
}
