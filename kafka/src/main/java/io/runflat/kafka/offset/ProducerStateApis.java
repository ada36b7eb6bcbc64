package io.runflat.kafka.offset;

import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shards;
import io.runflat.storage.TransactionalProducer;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerPartitionResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerResult;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData.WritableTxnMarkerTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * DescribeProducers, and WriteTxnMarkers as {@code kafka-transactions abort} sends it. Only a coordinator decides a
 * transaction, so an abort goes through it and applies to all partitions.
 */
public final class ProducerStateApis implements ApiFamily {
    private static final long ABORT_TIMEOUT_MS = 10_000;

    private final Shards shards;

    public ProducerStateApis(Shards shards) {
        this.shards = shards;
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.DESCRIBE_PRODUCERS,
                0,
                0,
                DescribeProducersRequestData.class,
                AccessRule.checkInHandler(),
                (request, context) -> new DescribeProducersOperation(shards, request, context).scheduleSlice());
        registry.registerApi(
                ApiKeys.WRITE_TXN_MARKERS,
                1,
                2,
                WriteTxnMarkersRequestData.class,
                new AccessRule.Conditional<>(
                        (_, permissions) -> permissions.hasClusterOperation(AclOperation.CLUSTER_ACTION)
                                || permissions.isAllowedOnCluster(AclOperation.ALTER),
                        Errors.CLUSTER_AUTHORIZATION_FAILED),
                this::abortTransactions);
    }

    private void abortTransactions(WriteTxnMarkersRequestData request, RequestContext context) {
        WriteTxnMarkersResponseData response = new WriteTxnMarkersResponseData();
        LeaderCalls calls = new LeaderCalls(
                shards, Permissions.UNRESTRICTED, AclOperation.ALTER, () -> context.sendResponse(response));
        for (WritableTxnMarker marker : request.markers()) {
            WritableTxnMarkerResult markerResult = new WritableTxnMarkerResult().setProducerId(marker.producerId());
            response.markers().add(markerResult);
            for (WriteTxnMarkersRequestData.WritableTxnMarkerTopic topic : marker.topics()) {
                WritableTxnMarkerTopicResult topicResult = new WritableTxnMarkerTopicResult().setName(topic.name());
                markerResult.topics().add(topicResult);
                for (int index : topic.partitionIndexes()) {
                    var result = new WritableTxnMarkerPartitionResult().setPartitionIndex(index);
                    topicResult.partitions().add(result);
                    if (marker.transactionResult() || topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
                        result.setErrorCode(Errors.INVALID_REQUEST.code());
                    } else {
                        calls.addCall(
                                topic.name(),
                                index,
                                Partition.ANY_EPOCH,
                                error -> result.setErrorCode(error.code()),
                                (leader, call) -> abortTransaction(leader, call, marker));
                    }
                }
            }
        }
        calls.startCalls(ABORT_TIMEOUT_MS);
    }

    /** Succeeds once the abort is committed, and fails if the coordinator had already decided to commit. */
    private static void abortTransaction(Partition leader, LeaderCall call, WritableTxnMarker marker) {
        TransactionalProducer open = leader.getTransactionHistory().findProducer(marker.producerId());
        if (open == null || !open.isOpen()) {
            call.completeWithError(Errors.INVALID_TXN_STATE);
            return;
        }
        if (open.epoch() != marker.producerEpoch()) {
            call.completeWithError(Errors.INVALID_PRODUCER_EPOCH);
            return;
        }
        Runnable listener = () -> {
            TransactionalProducer current = leader.getTransactionHistory().findProducer(open.producerId());
            if (leader.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
                call.completeWithError(Errors.NOT_LEADER_OR_FOLLOWER);
            } else if (current != null
                    && current.controlOffset() > open.firstOffset()
                    && current.controlOffset() < leader.getHighWatermark()) {
                boolean isAborted = leader.getTransactionHistory().isAborted(open.producerId(), open.firstOffset());
                call.completeWithError(isAborted ? Errors.NONE : Errors.INVALID_TXN_STATE);
            }
        };
        leader.addListener(listener);
        call.setCompletionListener(() -> leader.removeListener(listener));
        leader.requestAbort(open.producerId());
    }
}
