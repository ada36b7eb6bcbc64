package io.runflat.bench.stress;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Requests for some partitions of one topic. */
record DataRequests(String topic, List<Integer> partitions) {
    static final int FETCH_VERSION = 11;
    static final int PRODUCE_VERSION = 9;

    /** Returns the requests for the partitions that each broker leads. */
    static IntFunction<DataRequests> groupByLeader(StressContext context, String topic) {
        Map<Integer, List<Integer>> partitionsByLeader = context.groupPartitionsByLeader(topic);
        return brokerId -> new DataRequests(topic, partitionsByLeader.getOrDefault(brokerId, List.of()));
    }

    byte[] encodeProduce(MemoryRecords batch) {
        return RawConnection.encodeRequest(createProduce(batch), PRODUCE_VERSION);
    }

    ProduceRequestData createProduce(MemoryRecords batch) {
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(partitions.stream()
                                .map(index -> new ProduceRequestData.PartitionProduceData()
                                        .setIndex(index)
                                        .setRecords(batch))
                                .toList()));
        return request;
    }

    byte[] encodeListOffsets(long timestampMs) {
        var topicData = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName(topic)
                .setPartitions(partitions.stream()
                        .map(index -> new ListOffsetsRequestData.ListOffsetsPartition()
                                .setPartitionIndex(index)
                                .setTimestamp(timestampMs))
                        .toList());
        return RawConnection.encodeRequest(
                new ListOffsetsRequestData().setReplicaId(-1).setTopics(List.of(topicData)), 7);
    }

    /** From offset 0, asking for a new session. */
    byte[] encodeFetch() {
        var topicData = new FetchRequestData.FetchTopic()
                .setTopic(topic)
                .setPartitions(partitions.stream()
                        .map(index -> new FetchRequestData.FetchPartition()
                                .setPartition(index)
                                .setPartitionMaxBytes(1 << 20))
                        .toList());
        return RawConnection.encodeRequest(createFetch(0, 0).setTopics(List.of(topicData)), FETCH_VERSION);
    }

    static FetchRequestData createFetch(int sessionId, int sessionEpoch) {
        return new FetchRequestData()
                .setMaxWaitMs(500)
                .setMinBytes(1)
                .setSessionId(sessionId)
                .setSessionEpoch(sessionEpoch);
    }
}
