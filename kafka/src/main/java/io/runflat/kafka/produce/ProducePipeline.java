package io.runflat.kafka.produce;

import io.runflat.common.PartitionId;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Splits one connection's Produce requests by shard. Owned by the connection's event loop. */
final class ProducePipeline {
    private final ClientConnection connection;
    private final Shards shards;
    private final List<ValidationQueue> queues;
    private final ProducerConnection producer;
    private final UnresolvedRejections unknownPartitions;

    ProducePipeline(ClientConnection connection, Shards shards, String clientId) {
        this.producer = ProducerConnection.resolveProducer(connection, clientId);
        this.connection = connection;
        this.shards = shards;
        RejectionMemory rejectionMemory = new RejectionMemory(connection);
        this.unknownPartitions = new UnresolvedRejections(rejectionMemory);
        this.queues = shards.getShards().stream()
                .map(shard -> new ValidationQueue(shard, connection.getWorkers(), rejectionMemory))
                .toList();
    }

    void submitRequest(ProduceRequestData data, InFlightRequest request) {
        ProduceOperation operation = new ProduceOperation(data, request, shards, producer);
        List<ShardAppend> appends = new ArrayList<>(queues.size());
        for (ValidationQueue queue : queues) {
            appends.add(new ShardAppend(operation, queue));
        }
        unknownPartitions.removeExpired(operation);
        Permissions permissions = request.getPermissions();
        int recordsOrdinal = 0;
        for (TopicProduceData topicData : data.topicData()) {
            TopicReference reference = new TopicReference(topicData.name(), topicData.topicId());
            TopicInfo topic = reference.findTopic(connection.getShard().getImage());
            ApiError topicError = permissions.isAllowedOnTopic(AclOperation.WRITE, reference, topic)
                    ? checkTopic(data, topic)
                    : new ApiError(Errors.TOPIC_AUTHORIZATION_FAILED);
            TopicProduceResponse topicResponse = operation.addTopicResponse(topicData);
            for (PartitionProduceData partitionData : topicData.partitionData()) {
                PartitionProduceResponse response = new PartitionProduceResponse().setIndex(partitionData.index());
                topicResponse.partitionResponses().add(response);
                boolean hasRecords = partitionData.records() != null;
                int index = hasRecords ? request.getRecordsIndex(recordsOrdinal) : 0;
                int length = hasRecords ? request.getRecordsLength(recordsOrdinal++) : 0;
                PartitionId partitionId = Partitions.findPartitionId(topic, partitionData.index());
                BatchRange batch = new BatchRange(request.getFrame(), index, length);
                if (operation.isThrottled()
                        && operation.getTiming().reversesRetries()
                        && !batch.readIdentity().isIdempotent()) {
                    connection.getSession().getMuteExemption().recordForwardableBatch(data.timeoutMs());
                }
                if (topicError.isFailure()) {
                    operation.setError(response, null, topicError);
                } else if (topic == null || partitionId == null) {
                    if (!unknownPartitions.addRejection(reference, partitionData.index(), batch, operation)) {
                        connection.closeChannel("Produce requests name more than "
                                + UnresolvedRejections.MAX_PARTITION_COUNT + " unknown partitions");
                    }
                    operation.setError(response, null, new ApiError(reference.getMissingError(topic)));
                } else {
                    UnresolvedRejections.Rejection earlier =
                            unknownPartitions.removeRejection(reference, partitionId.index());
                    appends.get(partitionId.getShardIndex(queues.size()))
                            .addBatch(partitionId, topic.config(), batch, response, earlier);
                }
            }
        }
        submitAppends(operation, appends);
    }

    /** The connection's own shard comes last, so that the other shards work in parallel with it. */
    private void submitAppends(ProduceOperation operation, List<ShardAppend> appends) {
        int ownIndex = connection.getShard().getIndex();
        for (int i = 1; i <= appends.size(); i++) {
            int shardIndex = (ownIndex + i) % appends.size();
            ShardAppend append = appends.get(shardIndex);
            if (!append.isEmpty()) {
                operation.addPart();
                ValidationQueue queue = queues.get(shardIndex);
                if (shardIndex == ownIndex) {
                    connection.runOnShard(queue.getShard(), () -> queue.addAppend(append));
                } else {
                    queue.submitAppend(append);
                }
            }
        }
        operation.releaseFrame();
        operation.onPartAppended();
        operation.onPartComplete();
    }

    private static ApiError checkTopic(ProduceRequestData data, @Nullable TopicInfo topic) {
        if (data.acks() < -1 || data.acks() > 1) {
            return new ApiError(Errors.INVALID_REQUIRED_ACKS, "acks must be -1, 0 or 1, not " + data.acks());
        }
        if (topic != null && topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            return new ApiError(Errors.INVALID_TOPIC_EXCEPTION, "clients cannot write to " + topic.name());
        }
        return ApiError.NONE;
    }
}
