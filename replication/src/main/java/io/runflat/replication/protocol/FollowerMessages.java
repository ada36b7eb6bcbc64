package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.DirectoryId;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;

/** Encodes and decodes what a follower sends. */
public final class FollowerMessages {
    /** A reported offset whose position does not yet include the leader's epoch marker. */
    public static final long BEFORE_MARKER = -1;
    /** The echoed time of a message that responses no new leader message. */
    public static final long NO_ECHO = Long.MIN_VALUE;

    public static final int HEADER_SIZE = Long.BYTES + Integer.BYTES;
    public static final int REPORT_ENTRY_SIZE = Fields.ENTRY_HEADER_SIZE + Integer.BYTES + 2 * Long.BYTES;

    private static final byte SUBSCRIBE = 1;
    private static final byte REPORT = 2;
    private static final byte LOG_START_DURABLE = 3;
    private static final byte UNSUBSCRIBE = 4;
    /** Has the fields of {@link #REPORT}. */
    private static final byte INCOMPLETE_REPORT = 5;

    private static final byte CONFIRMATION_REQUEST = 6;
    private static final byte APPEND_SPACE = 7;
    private static final byte NO_APPEND_SPACE = 8;

    public interface Handler {
        /** {@code echoedTimeNanos} is the send time of the oldest leader message that was not answered before. */
        void onHeader(long echoedTimeNanos, int creditBytes);

        void onSubscribe(Subscription subscription);

        /**
         * @param partitionEpoch the one that the follower had applied when it took these positions
         * @param complete whether its contiguous durable offset is {@code durableOffset}, with no absent range above it
         */
        void onReport(long streamId, int partitionEpoch, long receivedOffset, long durableOffset, boolean complete);

        void onLogStartDurable(long streamId, long startOffset);

        /** Since version 5. Precedes the first report of a stream, and each one with another {@code hasSpace}. */
        void onAppendSpace(long streamId, boolean hasSpace);

        void onUnsubscribe(long streamId);

        /**
         * Since version 3. Asks for {@link LeaderMessages.Handler#onConfirmation}. At most one request per stream is
         * open.
         */
        void onConfirmationRequest(long streamId);
    }

    private FollowerMessages() {}

    public static void writeHeader(ByteBuf message, long echoedTimeNanos, int creditBytes) {
        message.writeLong(echoedTimeNanos).writeInt(creditBytes);
    }

    public static void writeSubscribe(ByteBuf message, Subscription subscription) {
        Fields.writeEntryHeader(message, SUBSCRIBE, subscription.streamId());
        Fields.writePartitionId(message, subscription.partitionId());
        message.writeInt(subscription.leaderEpoch())
                .writeInt(subscription.brokerId())
                .writeLong(subscription.brokerEpoch())
                .writeLong(subscription.directoryId().value());
        Fields.writePosition(message, subscription.end());
    }

    public static void writeReport(
            ByteBuf message,
            long streamId,
            int partitionEpoch,
            long receivedOffset,
            long durableOffset,
            boolean complete) {
        Fields.writeEntryHeader(message, complete ? REPORT : INCOMPLETE_REPORT, streamId)
                .writeInt(partitionEpoch)
                .writeLong(receivedOffset)
                .writeLong(durableOffset);
    }

    public static void writeLogStartDurable(ByteBuf message, long streamId, long startOffset) {
        Fields.writeEntryHeader(message, LOG_START_DURABLE, streamId).writeLong(startOffset);
    }

    public static void writeAppendSpace(ByteBuf message, long streamId, boolean hasSpace) {
        Fields.writeEntryHeader(message, hasSpace ? APPEND_SPACE : NO_APPEND_SPACE, streamId);
    }

    public static void writeUnsubscribe(ByteBuf message, long streamId) {
        Fields.writeEntryHeader(message, UNSUBSCRIBE, streamId);
    }

    public static void writeConfirmationRequest(ByteBuf message, long streamId) {
        Fields.writeEntryHeader(message, CONFIRMATION_REQUEST, streamId);
    }

    public static void readMessage(ByteBuf message, Handler handler) {
        Fields.requireBytes(message, HEADER_SIZE);
        handler.onHeader(message.readLong(), message.readInt());
        while (message.isReadable()) {
            byte type = message.readByte();
            long streamId = Fields.readLong(message);
            switch (type) {
                case REPORT, INCOMPLETE_REPORT -> {
                    Fields.requireBytes(message, REPORT_ENTRY_SIZE - Fields.ENTRY_HEADER_SIZE);
                    handler.onReport(
                            streamId, message.readInt(), message.readLong(), message.readLong(), type == REPORT);
                }
                case SUBSCRIBE -> handler.onSubscribe(readSubscription(message, streamId));
                case LOG_START_DURABLE -> handler.onLogStartDurable(streamId, Fields.readLong(message));
                case APPEND_SPACE, NO_APPEND_SPACE -> handler.onAppendSpace(streamId, type == APPEND_SPACE);
                case UNSUBSCRIBE -> handler.onUnsubscribe(streamId);
                case CONFIRMATION_REQUEST -> handler.onConfirmationRequest(streamId);
                default -> throw new MalformedDataException("Unknown follower entry type " + type);
            }
        }
    }

    private static Subscription readSubscription(ByteBuf message, long streamId) {
        PartitionId partitionId = Fields.readPartitionId(message);
        Fields.requireBytes(message, 2 * Integer.BYTES + 2 * Long.BYTES);
        return new Subscription(
                streamId,
                partitionId,
                message.readInt(),
                message.readInt(),
                message.readLong(),
                new DirectoryId(message.readLong()),
                Fields.readPosition(message));
    }
}
