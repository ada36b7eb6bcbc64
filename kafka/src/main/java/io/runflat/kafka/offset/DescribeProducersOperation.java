package io.runflat.kafka.offset;

import io.runflat.common.Clock;
import io.runflat.common.PartitionId;
import io.runflat.kafka.api.Permissions;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.Partitions;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.storage.ProducerSummary;
import io.runflat.storage.TransactionalProducer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.PartitionResponse;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.DescribeProducersResponseData.TopicResponse;
import org.apache.kafka.common.protocol.Errors;

/**
 * One DescribeProducers request. It visits its partitions in slices, one slice at a time, and charges each result in
 * the task that creates it.
 */
final class DescribeProducersOperation {
    private static final int NO_COORDINATOR_EPOCH = -1;

    /** A {@link ProducerState} and its reference. */
    private static final int STATE_HEAP_BYTES = 64;

    private static final int SLICE_ITEM_COUNT = 4 * RequestContext.MAX_INLINE_ITEM_COUNT;

    private record Target(Shard shard, PartitionId partitionId, PartitionResponse result) {}

    private final RequestContext context;
    private final DescribeProducersResponseData response = new DescribeProducersResponseData();
    private final Queue<Target> targets = new ArrayDeque<>();

    DescribeProducersOperation(Shards shards, DescribeProducersRequestData request, RequestContext context) {
        this.context = context;
        ClusterImage image = shards.getImage();
        Permissions permissions = context.getPermissions();
        Set<PartitionId> partitionIds = new HashSet<>();
        List<Target> validTargets = new ArrayList<>();
        for (DescribeProducersRequestData.TopicRequest topic : request.topics()) {
            TopicResponse topicResponse = new TopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            for (int index : topic.partitionIndexes()) {
                PartitionResponse result = new PartitionResponse().setPartitionIndex(index);
                topicResponse.partitions().add(result);
                PartitionId partitionId =
                        Partitions.findPartitionId(image.topicsByName().get(topic.name()), index);
                if (!permissions.isAllowedOnTopic(AclOperation.READ, topic.name())) {
                    result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
                } else if (partitionId == null) {
                    result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
                } else if (!partitionIds.add(partitionId)) {
                    result.setErrorCode(Errors.INVALID_REQUEST.code());
                } else {
                    validTargets.add(new Target(shards.getShard(partitionId), partitionId, result));
                }
            }
        }
        validTargets.sort(Comparator.comparingInt(target -> target.shard().getIndex()));
        targets.addAll(validTargets);
    }

    void scheduleSlice() {
        if (targets.isEmpty()) {
            context.runOnWorker(() -> context.sendResponse(response));
        } else {
            int shardIndex = targets.element().shard().getIndex();
            context.runOnShard(shardIndex, () -> runSlice(shardIndex));
        }
    }

    private void runSlice(int shardIndex) {
        if (context.cancelIfClosed()) {
            return;
        }
        int itemCount = 0;
        while (itemCount < SLICE_ITEM_COUNT
                && !targets.isEmpty()
                && targets.element().shard().getIndex() == shardIndex) {
            itemCount += 1 + describePartition(targets.remove());
        }
        scheduleSlice();
    }

    /** Returns the number of producers. A follower answers too. */
    private int describePartition(Target target) {
        Partition replica = target.shard().findPartition(target.partitionId());
        if (replica == null || replica.isClosed()) {
            target.result().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
            return 0;
        }
        List<ProducerState> states =
                listProducers(replica, target.shard().getLoop().getClock());
        if (context.tryReserveResult((long) states.size() * STATE_HEAP_BYTES)) {
            target.result().setActiveProducers(states);
        } else {
            targets.add(target);
            targets.forEach(rejected -> rejected.result().setErrorCode(Errors.THROTTLING_QUOTA_EXCEEDED.code()));
            targets.clear();
        }
        return states.size();
    }

    private static List<ProducerState> listProducers(Partition replica, Clock clock) {
        long clockOffsetMs = clock.getWallClockMs() - clock.getMonotonicMs();
        Map<Long, ProducerState> states = new LinkedHashMap<>();
        for (ProducerSummary producer : replica.listProducers()) {
            states.put(
                    producer.producerId(),
                    createState(producer.producerId())
                            .setProducerEpoch(producer.epoch())
                            .setLastSequence(producer.lastSequence())
                            .setLastTimestamp(producer.appendTimeMs() + clockOffsetMs));
        }
        for (TransactionalProducer producer : replica.getTransactionHistory().listProducers()) {
            ProducerState state =
                    states.computeIfAbsent(producer.producerId(), DescribeProducersOperation::createState);
            if (producer.epoch() > state.producerEpoch()) {
                state.setProducerEpoch(producer.epoch()).setLastSequence(-1);
            }
            state.setCurrentTxnStartOffset(producer.firstOffset());
            if (!producer.isOpen()) {
                state.setLastTimestamp(producer.controlTimeMs() + clockOffsetMs);
            }
        }
        return new ArrayList<>(states.values());
    }

    private static ProducerState createState(long producerId) {
        return new ProducerState().setProducerId(producerId).setCoordinatorEpoch(NO_COORDINATOR_EPOCH);
    }
}
