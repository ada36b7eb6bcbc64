package io.runflat.kafka.offset;

import io.runflat.common.DirectoryId;
import io.runflat.common.EventLoop;
import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.connection.InFlightRequest;
import io.runflat.kafka.memory.ClientMemoryBudget;
import io.runflat.metadata.security.AclOperation;
import io.runflat.replication.Partition;
import io.runflat.replication.Shards;
import io.runflat.storage.TimestampQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;

/** ListOffsets. With {@code read_committed}, the log ends at the last stable offset. */
public final class ListOffsetsApi implements ApiFamily {
    /** Below the clients' request timeouts, so that a stalled disk does not cost them the connection. */
    private static final long TIMEOUT_MS = 10_000;

    private final Shards shards;
    private final ClientMemoryBudget lookupMemory;

    /** By shard index. Each map is owned by its shard. */
    private final List<Map<LookupSource, LookupQueue>> lookupQueues;

    public ListOffsetsApi(Shards shards, ClientMemoryBudget lookupMemory) {
        this.shards = shards;
        this.lookupMemory = lookupMemory;
        this.lookupQueues = shards.getShards().stream()
                .<Map<LookupSource, LookupQueue>>map(_ -> new HashMap<>())
                .toList();
    }

    @Override
    public void registerHandlers(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.LIST_OFFSETS,
                1,
                11,
                ListOffsetsRequestData.class,
                AccessRule.checkInHandler(),
                this::listOffsets);
    }

    private void listOffsets(ListOffsetsRequestData request, RequestContext context) {
        ClientConnection connection = ((InFlightRequest) context).getConnection();
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        LeaderCalls calls = new LeaderCalls(
                shards, context.getPermissions(), AclOperation.DESCRIBE, () -> context.sendResponse(response));
        for (ListOffsetsTopic topic : request.topics()) {
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition partition : topic.partitions()) {
                ListOffsetsPartitionResponse result =
                        new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResponse.partitions().add(result);
                calls.addCall(
                        topic.name(),
                        partition.partitionIndex(),
                        partition.currentLeaderEpoch(),
                        error -> result.setErrorCode(error.code()),
                        (leader, call) -> new OffsetLookup(
                                        leader,
                                        call,
                                        partition.timestamp(),
                                        request.isolationLevel() == IsolationLevel.READ_COMMITTED.id(),
                                        context.getVersion(),
                                        result,
                                        connection,
                                        getQueue(leader, partition.timestamp(), call.getLoop()))
                                .startLookup());
            }
        }
        calls.startCalls(
                TIMEOUT_MS,
                shardIndex ->
                        lookupQueues.get(shardIndex).values().forEach(queue -> queue.removeCompleteCalls(connection)));
    }

    /** A stalled disk or object store occupies only the turns of the lookups that may need it. */
    private record LookupSource(DirectoryId directoryId, boolean mayNeedRemoteStore) {}

    private LookupQueue getQueue(Partition leader, long timestamp, EventLoop loop) {
        TimestampQuery query =
                timestamp >= 0 ? new TimestampQuery.AtLeast(timestamp, 0) : new TimestampQuery.Maximum(0);
        LookupSource source = new LookupSource(leader.getDirectoryId(), leader.mayNeedRemoteStore(query));
        return lookupQueues
                .get(leader.getId().getShardIndex(lookupQueues.size()))
                .computeIfAbsent(source, _ -> new LookupQueue(loop, lookupMemory));
    }
}
