package io.runflat.replication.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.LogPosition;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;

/** The encodings that the messages of both directions share. */
final class Fields {
    static final int ENTRY_HEADER_SIZE = Byte.BYTES + Long.BYTES;
    static final int POSITION_SIZE = Integer.BYTES + Long.BYTES;
    static final int PARTITION_ID_SIZE = 2 * Long.BYTES + Integer.BYTES;

    private Fields() {}

    static void requireBytes(ByteBuf message, int byteCount) {
        if (byteCount < 0 || message.readableBytes() < byteCount) {
            throw new MalformedDataException(
                    "Replication message has " + message.readableBytes() + " bytes left, expected " + byteCount);
        }
    }

    static void skipBytes(ByteBuf message, int byteCount) {
        requireBytes(message, byteCount);
        message.skipBytes(byteCount);
    }

    static ByteBuf writeEntryHeader(ByteBuf message, byte type, long streamId) {
        return message.writeByte(type).writeLong(streamId);
    }

    static void writePosition(ByteBuf message, LogPosition position) {
        message.writeInt(position.epoch()).writeLong(position.offset());
    }

    static LogPosition readPosition(ByteBuf message) {
        requireBytes(message, POSITION_SIZE);
        LogPosition position = new LogPosition(message.readInt(), message.readLong());
        if (position.epoch() < LogPosition.NO_EPOCH || position.offset() < 0) {
            throw new MalformedDataException("Invalid log position " + position);
        }
        return position;
    }

    static void writePartitionId(ByteBuf message, PartitionId partitionId) {
        TopicId topicId = partitionId.topicId();
        message.writeLong(topicId.high()).writeLong(topicId.low()).writeInt(partitionId.index());
    }

    static PartitionId readPartitionId(ByteBuf message) {
        requireBytes(message, PARTITION_ID_SIZE);
        return new PartitionId(new TopicId(message.readLong(), message.readLong()), message.readInt());
    }

    static long readLong(ByteBuf message) {
        requireBytes(message, Long.BYTES);
        return message.readLong();
    }

    /** Reads a length and checks that as many bytes follow. */
    static int readLength(ByteBuf message) {
        requireBytes(message, Integer.BYTES);
        int length = message.readInt();
        requireBytes(message, length);
        return length;
    }
}
