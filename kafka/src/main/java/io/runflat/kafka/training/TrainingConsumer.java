package io.runflat.kafka.training;

import java.io.IOException;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Reads every partition through incremental fetch sessions, and starts at offset 0 again after each error. */
final class TrainingConsumer extends TrainingClient {
    private static final int MAX_WAIT_MS = 20;

    /** A consumer sends OffsetForLeaderEpoch behind its Fetch after each change of a leader. */
    private static final int FETCHES_PER_EPOCH_QUERY = 50;

    private static final int MAX_PARTITION_BYTES = 64 * 1024;

    private final Map<Integer, FetchMetadata> sessionsByPort = new HashMap<>();
    private final Map<Integer, Long> nextOffsets = new HashMap<>();

    TrainingConsumer(IntFunction<SocketAddress> getAddress, int bootstrapPort) {
        super(getAddress, bootstrapPort);
    }

    @Override
    void runRound(Topic topic) throws IOException {
        for (var leader : topic.partitionsByLeaderPort().entrySet()) {
            FetchMetadata session = sessionsByPort.getOrDefault(leader.getKey(), FetchMetadata.INITIAL);
            FetchRequestData request = new FetchRequestData()
                    .setMaxWaitMs(MAX_WAIT_MS)
                    .setMinBytes(1)
                    .setSessionId(session.sessionId())
                    .setSessionEpoch(session.epoch())
                    .setTopics(List.of(new FetchTopic()
                            .setTopicId(topic.id())
                            .setPartitions(leader.getValue().stream()
                                    .map(this::createFetchPartition)
                                    .toList())));
            TrainingConnection connection = getConnection(leader.getKey());
            RequestHeader fetchHeader = connection.writeRequest(request, 18);
            RequestHeader queryHeader = session.epoch() % FETCHES_PER_EPOCH_QUERY == 0
                    ? connection.writeRequest(createEpochQuery(leader.getValue()), 4)
                    : null;
            FetchResponseData response = connection.readSuccess(fetchHeader, FetchResponseData.class);
            if (queryHeader != null) {
                connection.readSuccess(queryHeader, OffsetForLeaderEpochResponseData.class);
            }
            sessionsByPort.put(leader.getKey(), new FetchMetadata(response.sessionId(), session.epoch() + 1));
            response.responses().stream()
                    .flatMap(topicResponse -> topicResponse.partitions().stream())
                    .forEach(partition -> FetchResponse.recordsOrFail(partition)
                            .batches()
                            .forEach(batch -> nextOffsets.put(partition.partitionIndex(), batch.nextOffset())));
        }
    }

    @Override
    void resetSessions() {
        sessionsByPort.clear();
        nextOffsets.clear();
    }

    private static OffsetForLeaderEpochRequestData createEpochQuery(List<MetadataResponsePartition> partitions) {
        OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData();
        request.topics()
                .add(new OffsetForLeaderTopic()
                        .setTopic(TOPIC_NAME)
                        .setPartitions(partitions.stream()
                                .map(partition -> new OffsetForLeaderPartition()
                                        .setPartition(partition.partitionIndex())
                                        .setCurrentLeaderEpoch(partition.leaderEpoch())
                                        .setLeaderEpoch(0))
                                .toList()));
        return request;
    }

    private FetchPartition createFetchPartition(MetadataResponsePartition partition) {
        return new FetchPartition()
                .setPartition(partition.partitionIndex())
                .setCurrentLeaderEpoch(partition.leaderEpoch())
                .setFetchOffset(nextOffsets.getOrDefault(partition.partitionIndex(), 0L))
                .setPartitionMaxBytes(MAX_PARTITION_BYTES);
    }
}
