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
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.kafka.protocol.RequestTimeouts;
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
import org.apache.kafka.common.protocol.Errors;

/** ListOffsets. With {@code read_committed}, the log ends at the last stable offset. */
public final class ListOffsetsApi implements ApiFamily {
    private static final int MIN_OFFSET_NOT_AVAILABLE_VERSION = 5;

    /** Per shard and directory. */
    private static final int MAX_LOCAL_LOOKUP_COUNT = 4;

    /** A lookup in the object store waits for several round trips, and holds no batch meanwhile. */
    private static final int MAX_REMOTE_LOOKUP_COUNT = 16;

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
                        error -> result.setErrorCode(
                                adaptError(error, context.getVersion()).code()),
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
                getTimeoutMs(context.getClientSoftware()),
                shardIndex ->
                        lookupQueues.get(shardIndex).values().forEach(queue -> queue.removeCompleteCalls(connection)));
    }

    /**
     * Below each client's default request timeout, so that a stalled disk does not cost it the connection. The Java
     * client repeats only the partitions that failed. The others fail the whole call, so they wait longer.
     */
    private static long getTimeoutMs(ClientSoftware software) {
        return switch (software) {
            case JAVA -> 10_000;
            case LIBRDKAFKA -> 55_000;
            default -> RequestTimeouts.DEFAULT_MS;
        };
    }

    /**
     * After {@code REQUEST_TIMED_OUT}, {@code LEADER_NOT_AVAILABLE} or {@code UNKNOWN_LEADER_EPOCH}, librdkafka's
     * {@code offsets_for_times} repeats the request. If that succeeds, it returns the first response's offset of -1,
     * which means the end of the log. After their replacements it fails the call, and other clients retry as before.
     * {@code FENCED_LEADER_EPOCH} is safe, since the repeated request has the same epoch.
     */
    private static Errors adaptError(Errors error, short version) {
        return switch (error) {
            case REQUEST_TIMED_OUT, LEADER_NOT_AVAILABLE, OFFSET_NOT_AVAILABLE ->
                version >= MIN_OFFSET_NOT_AVAILABLE_VERSION
                        ? Errors.OFFSET_NOT_AVAILABLE
                        : Errors.NOT_LEADER_OR_FOLLOWER;
            case UNKNOWN_LEADER_EPOCH -> Errors.NOT_LEADER_OR_FOLLOWER;
            default -> error;
        };
    }

    /** A stalled disk or object store occupies only the turns of the lookups that may need it. */
    private record LookupSource(DirectoryId directoryId, boolean mayNeedRemoteStore) {}

    private LookupQueue getQueue(Partition leader, long timestamp, EventLoop loop) {
        TimestampQuery query =
                timestamp >= 0 ? new TimestampQuery.AtLeast(timestamp, 0) : new TimestampQuery.Maximum(0);
        LookupSource source = new LookupSource(leader.getDirectoryId(), leader.mayNeedRemoteStore(query));
        int maxActiveCount = source.mayNeedRemoteStore() ? MAX_REMOTE_LOOKUP_COUNT : MAX_LOCAL_LOOKUP_COUNT;
        return lookupQueues
                .get(leader.getId().getShardIndex(lookupQueues.size()))
                .computeIfAbsent(source, _ -> new LookupQueue(loop, lookupMemory, maxActiveCount));
    }
}
