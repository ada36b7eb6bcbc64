package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.runflat.kafka.codec.BodyWriter;
import io.runflat.kafka.codec.FieldWriter;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import java.util.ArrayList;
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

    /** The most that the fields of a topic, a partition or the whole body take, without strings and hints. */
    private static final int MAX_FIXED_BYTES = 40;

    private static final int MAX_RECORD_ERROR_BYTES = 8;
    private static final int CURRENT_LEADER_TAG = 0;

    private record Topic(TopicReference reference, int partitionCount) {}

    private final short version;
    private final FieldWriter fields;
    private final List<Topic> topics;
    private final List<PartitionResult> results;
    private int throttleTimeMs;

    ProduceResponse(short version, int topicCount, int partitionCount) {
        this.version = version;
        this.fields = version >= MIN_FLEXIBLE_VERSION ? FieldWriter.FLEXIBLE : FieldWriter.CLASSIC;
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
            byteCount += FieldWriter.countBytes(topics.get(i).reference.name());
        }
        for (int i = 0; i < results.size(); i++) {
            PartitionResult result = results.get(i);
            byteCount += FieldWriter.countBytes(result.errorMessage);
            for (int j = 0; j < result.recordErrors.size(); j++) {
                byteCount += MAX_RECORD_ERROR_BYTES
                        + FieldWriter.countBytes(result.recordErrors.get(j).batchIndexErrorMessage());
            }
            byteCount += FieldWriter.countHintBytes(result.hint);
        }
        return byteCount;
    }

    @Override
    public void writeBody(ByteBuf output) {
        Map<Integer, BrokerAddress> leaders = null;
        int resultIndex = 0;
        fields.writeCount(output, topics.size());
        for (int i = 0; i < topics.size(); i++) {
            Topic topic = topics.get(i);
            fields.writeTopic(output, topic.reference, version >= MIN_TOPIC_ID_VERSION);
            fields.writeCount(output, topic.partitionCount);
            for (int endIndex = resultIndex + topic.partitionCount; resultIndex < endIndex; resultIndex++) {
                PartitionResult result = results.get(resultIndex);
                LeaderHint hint = version >= MIN_HINT_VERSION ? result.hint : null;
                writeResult(output, result, hint);
                if (hint != null) {
                    leaders = leaders == null ? new LinkedHashMap<>() : leaders;
                    leaders.putIfAbsent(hint.leader().id(), hint.leader());
                }
            }
            fields.writeTagCount(output, 0);
        }
        output.writeInt(throttleTimeMs);
        fields.writeEndpoints(output, leaders == null ? List.of() : leaders.values());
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
            fields.writeCount(output, result.recordErrors.size());
            for (int i = 0; i < result.recordErrors.size(); i++) {
                BatchIndexAndErrorMessage error = result.recordErrors.get(i);
                fields.writeString(output.writeInt(error.batchIndex()), error.batchIndexErrorMessage());
                fields.writeTagCount(output, 0);
            }
            fields.writeString(output, result.errorMessage);
        }
        fields.writeTagCount(output, hint == null ? 0 : 1);
        if (hint != null) {
            fields.writeCurrentLeader(output, CURRENT_LEADER_TAG, hint);
        }
    }
}
