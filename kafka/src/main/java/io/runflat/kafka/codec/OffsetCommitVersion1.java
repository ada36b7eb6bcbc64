package io.runflat.kafka.codec;

import io.runflat.common.MalformedDataException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Decodes the version of OffsetCommit that Sarama sends by default, whatever a broker advertises. Kafka's generated
 * classes no longer have it. Its response equals that of {@link #EQUIVALENT_VERSION}.
 */
final class OffsetCommitVersion1 {
    static final short EQUIVALENT_VERSION = 2;

    private OffsetCommitVersion1() {}

    static boolean matchesRequest(short apiKey, short version) {
        return apiKey == ApiKeys.OFFSET_COMMIT.id && version == 1;
    }

    static OffsetCommitRequestData readBody(RequestReader reader) {
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(readString(reader))
                .setGenerationIdOrMemberEpoch(reader.readInt())
                .setMemberId(readString(reader));
        for (int topicCount = readArrayLength(reader); topicCount > 0; topicCount--) {
            var topic = new OffsetCommitRequestTopic().setName(readString(reader));
            for (int partitionCount = readArrayLength(reader); partitionCount > 0; partitionCount--) {
                var partition = new OffsetCommitRequestPartition()
                        .setPartitionIndex(reader.readInt())
                        .setCommittedOffset(reader.readLong());
                reader.readLong(); // The commit's timestamp. Offsets expire by the cluster time.
                topic.partitions().add(partition.setCommittedMetadata(readString(reader)));
            }
            request.topics().add(topic);
        }
        return request;
    }

    /** A null string becomes an empty one. */
    private static String readString(RequestReader reader) {
        return reader.readString(Math.max(reader.readShort(), 0));
    }

    private static int readArrayLength(RequestReader reader) {
        int length = reader.readInt();
        if (length < 0 || length > reader.remaining()) {
            throw new MalformedDataException("invalid array length " + length);
        }
        return length;
    }
}
