package io.runflat.kafka.fetch;

import io.netty.buffer.ByteBuf;
import io.runflat.kafka.codec.BodyWriter;
import io.runflat.kafka.codec.FieldWriter;
import io.runflat.kafka.fetch.BufferedRecords.Range;
import io.runflat.kafka.protocol.BrokerAddress;
import io.runflat.kafka.protocol.LeaderHint;
import io.runflat.kafka.protocol.TopicReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The body of a Fetch response of version 4 to 18. Small ranges of records are copied between the fields, and large
 * ones are referenced.
 */
final class FetchResponse implements BodyWriter {
    static final int MIN_TOPIC_ID_VERSION = 13;
    private static final int MIN_LOG_START_VERSION = 5;
    private static final int MIN_SESSION_VERSION = 7;
    private static final int MIN_PREFERRED_REPLICA_VERSION = 11;
    private static final int MIN_FLEXIBLE_VERSION = 12;
    private static final int MIN_HINT_VERSION = 16;

    /** The most that the fields of a topic, a partition or the whole body take, without strings, hints and records. */
    private static final int MAX_FIXED_BYTES = 64;

    private static final int DIVERGING_EPOCH_TAG = 0;
    private static final int DIVERGING_EPOCH_BYTES = Integer.BYTES + Long.BYTES + 1;
    private static final int CURRENT_LEADER_TAG = 1;

    /** Below this size, a copy costs less than two more entries in a gathering write. */
    private static final int MIN_REFERENCED_BYTES = 4096;

    private static final int MAX_COPIED_BYTES = 512 * 1024;

    private record Topic(TopicReference reference, List<FetchResult> results) {}

    /** {@code range} belongs at {@code outputIndex} of the encoded fields. */
    private record Reference(int outputIndex, Range range) {}

    private final short version;
    private final FieldWriter fields;
    private final int sessionId;
    private final List<Topic> topics = new ArrayList<>(1);
    private final List<Reference> references = new ArrayList<>(0);

    /** Null until the second topic. */
    private @Nullable Map<TopicReference, Topic> topicsByReference;

    private Map<Integer, BrokerAddress> leadersById = Map.of();
    private int throttleTimeMs;
    private int maxFieldBytes = MAX_FIXED_BYTES;
    private int recordBytes;

    /** The bytes of small ranges that {@link #writeBody} has yet to copy. */
    private int remainingCopyBytes;

    FetchResponse(short version, int sessionId) {
        this.version = version;
        this.fields = version >= MIN_FLEXIBLE_VERSION ? FieldWriter.FLEXIBLE : FieldWriter.CLASSIC;
        this.sessionId = sessionId;
    }

    /** {@code result} must not change afterwards. */
    void addResult(TopicReference topic, FetchResult result) {
        getTopic(topic).results.add(result);
        LeaderHint hint = findHint(result);
        maxFieldBytes += MAX_FIXED_BYTES + FieldWriter.countHintBytes(hint);
        if (hint != null) {
            leadersById = leadersById.isEmpty() ? new LinkedHashMap<>() : leadersById;
            leadersById.putIfAbsent(hint.leader().id(), hint.leader());
        }
        for (Range range = findFirstRange(result); range != null; range = range.next) {
            recordBytes += range.length;
            if (range.length < MIN_REFERENCED_BYTES) {
                remainingCopyBytes = Math.min(remainingCopyBytes + range.length, MAX_COPIED_BYTES);
            }
        }
    }

    int getRecordBytes() {
        return recordBytes;
    }

    void setThrottleTimeMs(int timeMs) {
        throttleTimeMs = timeMs;
    }

    @Override
    public int computeMaxBytes() {
        return maxFieldBytes + remainingCopyBytes;
    }

    @Override
    public void writeBody(ByteBuf output) {
        output.writeInt(throttleTimeMs);
        if (version >= MIN_SESSION_VERSION) {
            output.writeShort(Errors.NONE.code()).writeInt(sessionId);
        } else {
            checkSupport(sessionId == 0, "SessionId");
        }
        fields.writeCount(output, topics.size());
        for (int i = 0; i < topics.size(); i++) {
            Topic topic = topics.get(i);
            fields.writeTopic(output, topic.reference, version >= MIN_TOPIC_ID_VERSION);
            fields.writeCount(output, topic.results.size());
            for (int j = 0; j < topic.results.size(); j++) {
                writeResult(output, topic.results.get(j));
            }
            fields.writeTagCount(output, 0);
        }
        fields.writeEndpoints(output, leadersById.values());
    }

    @Override
    public List<ByteBuf> listSegments(ByteBuf output) {
        if (references.isEmpty()) {
            return List.of(output);
        }
        List<ByteBuf> segments = new ArrayList<>(2 * references.size() + 1);
        for (Reference reference : references) {
            if (output.readerIndex() < reference.outputIndex) {
                segments.add(output.readRetainedSlice(reference.outputIndex - output.readerIndex()));
            }
            segments.add(reference.range.buffer.retainedSlice(reference.range.index, reference.range.length));
        }
        if (output.isReadable()) {
            segments.add(output);
        } else {
            output.release();
        }
        return segments;
    }

    private Topic getTopic(TopicReference reference) {
        if (topics.isEmpty()) {
            return addTopic(reference);
        }
        if (topics.getLast().reference.equals(reference)) {
            return topics.getLast();
        }
        if (topicsByReference == null) {
            topicsByReference = new HashMap<>(Map.of(topics.getFirst().reference, topics.getFirst()));
        }
        return topicsByReference.computeIfAbsent(reference, this::addTopic);
    }

    private Topic addTopic(TopicReference reference) {
        maxFieldBytes += MAX_FIXED_BYTES + FieldWriter.countBytes(reference.name());
        topics.add(new Topic(reference, new ArrayList<>()));
        return topics.getLast();
    }

    private void writeResult(ByteBuf output, FetchResult result) {
        output.writeInt(result.partitionIndex)
                .writeShort(result.error.code())
                .writeLong(result.highWatermark)
                .writeLong(result.lastStableOffset);
        if (version >= MIN_LOG_START_VERSION) {
            output.writeLong(result.logStartOffset);
        }
        // The list of aborted transactions is empty, since the records omit their batches.
        fields.writeCount(output, 0);
        if (version >= MIN_PREFERRED_REPLICA_VERSION) {
            output.writeInt(result.preferredReplicaId);
        } else {
            checkSupport(result.preferredReplicaId < 0, "PreferredReadReplica");
        }
        fields.writeCount(output, result.records == null ? 0 : result.records.getSizeBytes());
        for (Range range = findFirstRange(result); range != null; range = range.next) {
            if (range.length < MIN_REFERENCED_BYTES && range.length <= remainingCopyBytes) {
                output.writeBytes(range.buffer, range.index, range.length);
                remainingCopyBytes -= range.length;
            } else {
                references.add(new Reference(output.writerIndex(), range));
            }
        }
        writeTaggedFields(output, result);
    }

    private void writeTaggedFields(ByteBuf output, FetchResult result) {
        boolean hasDiverged = result.divergingEpoch >= 0 || result.divergingEndOffset >= 0;
        LeaderHint hint = findHint(result);
        fields.writeTagCount(output, (hasDiverged ? 1 : 0) + (hint == null ? 0 : 1));
        if (hasDiverged) {
            checkSupport(version >= MIN_FLEXIBLE_VERSION, "DivergingEpoch");
            fields.writeTagHeader(output, DIVERGING_EPOCH_TAG, DIVERGING_EPOCH_BYTES);
            fields.writeTagCount(output.writeInt(result.divergingEpoch).writeLong(result.divergingEndOffset), 0);
        }
        if (hint != null) {
            fields.writeCurrentLeader(output, CURRENT_LEADER_TAG, hint);
        }
    }

    /** A client must not get a response without a field that it has to act on. */
    private void checkSupport(boolean isSupported, String fieldName) {
        if (!isSupported) {
            throw new IllegalStateException("Fetch version " + version + " has no field " + fieldName);
        }
    }

    private @Nullable LeaderHint findHint(FetchResult result) {
        return version >= MIN_HINT_VERSION ? result.hint : null;
    }

    private static @Nullable Range findFirstRange(FetchResult result) {
        return result.records == null ? null : result.records.getFirstRange();
    }
}
