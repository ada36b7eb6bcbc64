package io.runflat.kafka.produce;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.kafka.record.RecordRules;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.Shards;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Splits one connection's Produce requests by shard. Owned by the connection's event loop. */
final class ProducePipeline {
    private final ClientConnection connection;
    private final Shards shards;
    private final RejectionMemory rejectionMemory;

    /** By shard index, created on first use: a device often writes to one partition. */
    private final @Nullable ValidationQueue[] queues;

    private final ProducerConnection producer;
    private final UnresolvedRejections unknownPartitions;

    ProducePipeline(ClientConnection connection, Shards shards, String clientId) {
        this.producer = ProducerConnection.resolveProducer(connection, clientId);
        this.connection = connection;
        this.shards = shards;
        this.rejectionMemory = new RejectionMemory(connection);
        this.unknownPartitions = new UnresolvedRejections(rejectionMemory);
        this.queues = new ValidationQueue[shards.getShards().size()];
    }

    void submitRequest(ProduceRequestData data, InFlightRequest request) {
        ProduceResponse response =
                new ProduceResponse(request.getVersion(), data.topicData().size(), request.getRecordsCount());
        ProduceOperation operation = new ProduceOperation(data, request, response, shards, producer);
        @Nullable ShardAppend[] appends = new ShardAppend[queues.length];
        unknownPartitions.removeExpired(operation);
        Permissions permissions = request.getPermissions();
        ByteBuf frame = request.getFrame();
        int recordsOrdinal = 0;
        int requestBytes = 0;
        for (TopicProduceData topicData : data.topicData()) {
            TopicReference reference = new TopicReference(topicData.name(), topicData.topicId());
            TopicInfo topic = reference.findTopic(connection.getShard().getImage());
            ApiError topicError = permissions.isAllowedOnTopic(AclOperation.WRITE, reference, topic)
                    ? checkTopic(data, topic)
                    : new ApiError(Errors.TOPIC_AUTHORIZATION_FAILED);
            RecordRules rules = topic == null
                    ? RecordRules.NONE
                    : RecordRules.createRules(topic.config(), request.getLoop().getClock());
            response.addTopic(reference, topicData.partitionData().size());
            int topicBytes = 0;
            for (PartitionProduceData partitionData : topicData.partitionData()) {
                boolean hasRecords = partitionData.records() != null;
                int index = hasRecords ? request.getRecordsIndex(recordsOrdinal) : 0;
                int length = hasRecords ? request.getRecordsLength(recordsOrdinal++) : 0;
                topicBytes += length;
                PartitionId partitionId = Partitions.findPartitionId(topic, partitionData.index());
                if (operation.isThrottled()
                        && operation.getTiming().reversesRetries()
                        && !BatchIdentity.readIdentity(frame, index, length).isIdempotent()) {
                    connection.getSession().getMuteExemption().recordForwardableBatch(data.timeoutMs());
                }
                if (topicError.isFailure()) {
                    response.addResult(operation.rejectBatch(partitionData.index(), topicError));
                } else if (topic == null || partitionId == null) {
                    BatchIdentity identity = BatchIdentity.readIdentity(frame, index, length);
                    if (!unknownPartitions.addRejection(reference, partitionData.index(), identity, operation)) {
                        connection.closeChannel("Produce requests name more than "
                                + UnresolvedRejections.MAX_PARTITION_COUNT + " unknown partitions");
                    }
                    response.addResult(operation.rejectBatch(
                            partitionData.index(), new ApiError(reference.getMissingError(topic))));
                } else {
                    boolean canBeForwarded = length >= RecordBatches.HEADER_SIZE
                            && RecordBatches.getProducerId(frame, index) == RecordBatches.NO_PRODUCER_ID
                            && operation.getTiming().allowsForwarding();
                    connection.getInputProgress().recordProduce(partitionId, canBeForwarded);
                    UnresolvedRejections.Rejection earlier =
                            unknownPartitions.removeRejection(reference, partitionId.index());
                    response.addResult(getAppend(appends, partitionId, operation)
                            .addBatch(partitionId, topic.config(), rules, frame, index, length, earlier));
                }
            }
            if (topic != null && !topicError.isFailure()) {
                operation.getMetrics().getTraffic().recordTopic(topic.id(), topicBytes, 0);
            }
            requestBytes += topicBytes;
        }
        request.recordClientTraffic(requestBytes, 0);
        submitAppends(operation, appends);
    }

    private ShardAppend getAppend(
            @Nullable ShardAppend[] appends, PartitionId partitionId, ProduceOperation operation) {
        int shardIndex = partitionId.getShardIndex(appends.length);
        ShardAppend append = appends[shardIndex];
        if (append == null) {
            append = new ShardAppend(operation, getQueue(shardIndex));
            appends[shardIndex] = append;
        }
        return append;
    }

    private ValidationQueue getQueue(int shardIndex) {
        ValidationQueue queue = queues[shardIndex];
        if (queue == null) {
            queue = new ValidationQueue(shards.getShards().get(shardIndex), connection.getWorkers(), rejectionMemory);
            queues[shardIndex] = queue;
        }
        return queue;
    }

    /** The connection's own shard comes last, so that the other shards work in parallel with it. */
    private void submitAppends(ProduceOperation operation, @Nullable ShardAppend[] appends) {
        int ownIndex = connection.getShard().getIndex();
        for (int i = 1; i <= appends.length; i++) {
            int shardIndex = (ownIndex + i) % appends.length;
            ShardAppend append = appends[shardIndex];
            if (append != null) {
                operation.addPart();
                ValidationQueue queue = getQueue(shardIndex);
                if (shardIndex == ownIndex) {
                    connection.runOnShard(queue.getShard(), append);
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
