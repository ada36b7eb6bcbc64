package io.runflat.kafka;

import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Builds Produce and Fetch requests that name the topic in both ways, so that they fit every version. */
final class TestRequests {
    static final int MAX_WAIT_MS = 500;

    private TestRequests() {}

    /** Sends each batch to the partition with its index. */
    static ProduceRequestData createProduce(TopicInfo topic, byte[]... batches) {
        var topicData = new ProduceRequestData.TopicProduceData()
                .setName(topic.name())
                .setTopicId(TopicReference.convertToUuid(topic.id()));
        for (int index = 0; index < batches.length; index++) {
            MemoryRecords records = batches[index] == null ? null : TestBatches.wrapBatch(batches[index]);
            topicData
                    .partitionData()
                    .add(new PartitionProduceData().setIndex(index).setRecords(records));
        }
        ProduceRequestData request =
                new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        request.topicData().add(topicData);
        return request;
    }

    static FetchPartition createPosition(int index, long offset) {
        return new FetchPartition().setPartition(index).setFetchOffset(offset).setPartitionMaxBytes(1 << 20);
    }

    static FetchRequestData createFetch(TopicInfo topic, FetchPartition... positions) {
        var topicData = new FetchRequestData.FetchTopic()
                .setTopic(topic.name())
                .setTopicId(TopicReference.convertToUuid(topic.id()))
                .setPartitions(List.of(positions));
        return new FetchRequestData().setMaxWaitMs(MAX_WAIT_MS).setMinBytes(1).setTopics(List.of(topicData));
    }

    static List<PartitionData> listPartitions(FetchResponseData response) {
        return response.responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList();
    }

    static List<Long> listOffsets(PartitionData partition) {
        List<Long> offsets = new ArrayList<>();
        ((MemoryRecords) partition.records()).batches().forEach(batch -> {
            batch.ensureValid();
            batch.forEach(record -> offsets.add(record.offset()));
        });
        return offsets;
    }
}
