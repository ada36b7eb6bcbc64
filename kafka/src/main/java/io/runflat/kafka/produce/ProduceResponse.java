package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.Checks;
import io.runflat.kafka.codec.BodyWriter;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.jspecify.annotations.Nullable;

/** The body of a Produce response of version 3 to 13, which is encoded without objects per batch. */
final class ProduceResponse implements BodyWriter {
    static final int MIN_RECORD_ERROR_VERSION = 8;
    private static final int MIN_LOG_START_VERSION = 5;
    private static final int MIN_FLEXIBLE_VERSION = 9;
    private static final int MIN_HINT_VERSION = 10;
    private static final int MIN_TOPIC_ID_VERSION = 13;

    /** The most that the fields of a topic, a partition, an endpoint or the whole body take, without their strings. */
    private static final int MAX_FIXED_BYTES = 40;

    private static final int MAX_RECORD_ERROR_BYTES = 8;
    private static final int HINT_BYTES = 2 * Integer.BYTES + 1;

    private record Topic(TopicReference reference, int partitionCount) {}

    private final short version;
    private final List<Topic> topics;
    private final List<PartitionResult> results;
    private int throttleTimeMs;

    ProduceResponse(short version, int topicCount, int partitionCount) {
        this.version = version;
        this.topics = new ArrayList<>(topicCount);
        this.results = new ArrayList<>(partitionCount);
    }

    /** The next {@code partitionCount} results belong to this topic. */
    void addTopic(TopicReference reference, int partitionCount) {
        topics.add(new Topic(reference, partitionCount));
    }

    void addResult(PartitionResult result) {
        results.add(result);
    }

    int getThrottleTimeMs() {
        return throttleTimeMs;
    }

    void setThrottleTimeMs(int timeMs) {
        throttleTimeMs = timeMs;
    }

    @Override
    public int computeMaxBytes() {
        int byteCount = MAX_FIXED_BYTES * (1 + topics.size() + results.size());
        for (int i = 0; i < topics.size(); i++) {
            byteCount += countBytes(topics.get(i).reference.name());
        }
        for (int i = 0; i < results.size(); i++) {
            PartitionResult result = results.get(i);
            byteCount += countBytes(result.errorMessage);
            for (int j = 0; j < result.recordErrors.size(); j++) {
                byteCount += MAX_RECORD_ERROR_BYTES
                        + countBytes(result.recordErrors.get(j).batchIndexErrorMessage());
            }
            if (result.hint != null) {
                BrokerAddress leader = result.hint.leader();
                byteCount += MAX_FIXED_BYTES + countBytes(leader.host()) + countBytes(leader.rack());
            }
        }
        return byteCount;
    }

    @Override
    public void writeBody(ByteBuf output) {
        Map<Integer, BrokerAddress> leaders = null;
        int resultIndex = 0;
        writeCount(output, topics.size());
        for (int i = 0; i < topics.size(); i++) {
            Topic topic = topics.get(i);
            if (version >= MIN_TOPIC_ID_VERSION) {
                output.writeLong(topic.reference.id().getMostSignificantBits())
                        .writeLong(topic.reference.id().getLeastSignificantBits());
            } else {
                writeString(output, topic.reference.name());
            }
            writeCount(output, topic.partitionCount);
            for (int endIndex = resultIndex + topic.partitionCount; resultIndex < endIndex; resultIndex++) {
                PartitionResult result = results.get(resultIndex);
                LeaderHint hint = version >= MIN_HINT_VERSION ? result.hint : null;
                writeResult(output, result, hint);
                if (hint != null) {
                    leaders = leaders == null ? new LinkedHashMap<>() : leaders;
                    leaders.putIfAbsent(hint.leader().id(), hint.leader());
                }
            }
            writeNoTags(output);
        }
        output.writeInt(throttleTimeMs);
        if (leaders == null) {
            writeNoTags(output);
        } else {
            writeEndpoints(output, leaders.values());
        }
    }

    private void writeResult(ByteBuf output, PartitionResult result, @Nullable LeaderHint hint) {
        output.writeInt(result.partitionIndex)
                .writeShort(result.errorCode)
                .writeLong(result.baseOffset)
                .writeLong(result.logAppendTimeMs);
        if (version >= MIN_LOG_START_VERSION) {
            output.writeLong(result.logStartOffset);
        }
        if (version >= MIN_RECORD_ERROR_VERSION) {
            writeCount(output, result.recordErrors.size());
            for (int i = 0; i < result.recordErrors.size(); i++) {
                BatchIndexAndErrorMessage error = result.recordErrors.get(i);
                writeString(output.writeInt(error.batchIndex()), error.batchIndexErrorMessage());
                writeNoTags(output);
            }
            writeString(output, result.errorMessage);
        }
        if (hint == null) {
            writeNoTags(output);
        } else {
            startFirstTag(output, HINT_BYTES);
            writeNoTags(output.writeInt(hint.leader().id()).writeInt(hint.leaderEpoch()));
        }
    }

    private void writeEndpoints(ByteBuf output, Collection<BrokerAddress> brokers) {
        ByteBuf field = Unpooled.buffer();
        writeCount(field, brokers.size());
        for (BrokerAddress broker : brokers) {
            writeString(field.writeInt(broker.id()), broker.host());
            writeString(field.writeInt(broker.port()), broker.rack());
            writeNoTags(field);
        }
        startFirstTag(output, field.readableBytes());
        output.writeBytes(field);
    }

    /** Starts a list of tagged fields that has only tag 0. */
    private static void startFirstTag(ByteBuf output, int sizeBytes) {
        writeVarint(output.writeByte(1).writeByte(0), sizeBytes);
    }

    private void writeNoTags(ByteBuf output) {
        if (version >= MIN_FLEXIBLE_VERSION) {
            output.writeByte(0);
        }
    }

    private void writeCount(ByteBuf output, int count) {
        if (version >= MIN_FLEXIBLE_VERSION) {
            writeVarint(output, count + 1);
        } else {
            output.writeInt(count);
        }
    }

    private void writeString(ByteBuf output, @Nullable String text) {
        int length = text == null ? -1 : ByteBufUtil.utf8Bytes(text);
        Checks.checkState(length <= Short.MAX_VALUE, "String is too long for the protocol: length=%s", length);
        if (version >= MIN_FLEXIBLE_VERSION) {
            writeVarint(output, length + 1);
        } else {
            output.writeShort(length);
        }
        if (text != null) {
            ByteBufUtil.reserveAndWriteUtf8(output, text, length);
        }
    }

    private static void writeVarint(ByteBuf output, int value) {
        int remaining = value;
        for (; remaining > 0x7f; remaining >>>= 7) {
            output.writeByte(remaining | 0x80);
        }
        output.writeByte(remaining);
    }

    private static int countBytes(@Nullable String text) {
        return text == null ? 0 : ByteBufUtil.utf8Bytes(text);
    }
}
