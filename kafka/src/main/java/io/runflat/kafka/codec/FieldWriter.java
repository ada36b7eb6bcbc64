package io.runflat.kafka.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.Checks;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Writes the field types that Produce and Fetch responses share, in a classic or a flexible version. */
public enum FieldWriter {
    CLASSIC,
    FLEXIBLE;

    /** The most that the fields of an endpoint and of a leader hint take, without their strings. */
    private static final int MAX_HINT_BYTES = 40;

    private static final int LEADER_BYTES = 2 * Integer.BYTES + 1;

    /** Writes the length of an array or of a records field. */
    public void writeCount(ByteBuf output, int count) {
        if (this == FLEXIBLE) {
            writeVarint(output, count + 1);
        } else {
            output.writeInt(count);
        }
    }

    public void writeString(ByteBuf output, @Nullable String text) {
        int length = text == null ? -1 : ByteBufUtil.utf8Bytes(text);
        Checks.checkState(length <= Short.MAX_VALUE, "String is too long for the protocol: length=%s", length);
        if (this == FLEXIBLE) {
            writeVarint(output, length + 1);
        } else {
            output.writeShort(length);
        }
        if (text != null) {
            ByteBufUtil.reserveAndWriteUtf8(output, text, length);
        }
    }

    public void writeTopic(ByteBuf output, TopicReference topic, boolean usesId) {
        if (usesId) {
            output.writeLong(topic.id().getMostSignificantBits())
                    .writeLong(topic.id().getLeastSignificantBits());
        } else {
            writeString(output, topic.name());
        }
    }

    /** Ends a structure. {@code tagCount} tagged fields must follow, which only a flexible version can have. */
    public void writeTagCount(ByteBuf output, int tagCount) {
        if (this == FLEXIBLE) {
            output.writeByte(tagCount);
        }
    }

    public void writeTagHeader(ByteBuf output, int tag, int sizeBytes) {
        writeVarint(output.writeByte(tag), sizeBytes);
    }

    /** Writes a partition's tagged field {@code CurrentLeader}. */
    public void writeCurrentLeader(ByteBuf output, int tag, LeaderHint hint) {
        writeTagHeader(output, tag, LEADER_BYTES);
        writeTagCount(output.writeInt(hint.leader().id()).writeInt(hint.leaderEpoch()), 0);
    }

    /** Ends a body, with the tagged field {@code NodeEndpoints} unless {@code brokers} is empty. */
    public void writeEndpoints(ByteBuf output, Collection<BrokerAddress> brokers) {
        writeTagCount(output, brokers.isEmpty() ? 0 : 1);
        if (brokers.isEmpty()) {
            return;
        }
        ByteBuf field = Unpooled.buffer();
        writeCount(field, brokers.size());
        for (BrokerAddress broker : brokers) {
            writeString(field.writeInt(broker.id()), broker.host());
            writeString(field.writeInt(broker.port()), broker.rack());
            writeTagCount(field, 0);
        }
        writeTagHeader(output, 0, field.readableBytes());
        output.writeBytes(field);
    }

    /** Returns an upper bound of what {@code hint} adds to its partition and to the endpoints. */
    public static int countHintBytes(@Nullable LeaderHint hint) {
        return hint == null
                ? 0
                : MAX_HINT_BYTES
                        + countBytes(hint.leader().host())
                        + countBytes(hint.leader().rack());
    }

    public static int countBytes(@Nullable String text) {
        return text == null ? 0 : ByteBufUtil.utf8Bytes(text);
    }

    private static void writeVarint(ByteBuf output, int value) {
        int remaining = value;
        for (; remaining > 0x7f; remaining >>>= 7) {
            output.writeByte(remaining | 0x80);
        }
        output.writeByte(remaining);
    }
}
