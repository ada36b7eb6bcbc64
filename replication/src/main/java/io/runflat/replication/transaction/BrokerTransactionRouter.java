package io.runflat.replication.transaction;

import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has a {@link TransactionChannel} and a service for each shard. A request to this broker uses no socket. */
public final class BrokerTransactionRouter implements TransactionRouter {
    private final List<ShardContext> shards;
    private final List<TransactionChannel> channels;
    private final TransactionHandler participantHandler;
    private volatile @Nullable TransactionHandler offsetsTopicHandler;

    /** @param participantHandler gets the requests to the partitions of all topics but the offsets topic */
    public BrokerTransactionRouter(
            List<ShardContext> shards, Transport transport, TransactionHandler participantHandler) {
        this.shards = shards;
        this.participantHandler = participantHandler;
        this.channels = shards.stream()
                .map(shard -> new TransactionChannel(shard, transport, this::submitToShard))
                .toList();
    }

    /** Starts to accept the requests of other brokers. */
    public void registerServices(Transport transport) {
        for (int index = 0; index < shards.size(); index++) {
            ShardContext shard = shards.get(index);
            transport.registerService(
                    TransactionMessages.getServiceName(index),
                    shard.getLoop(),
                    connection -> new TransactionService(
                            connection,
                            (target, request, callback) -> handleRequest(shard, target, request, callback)));
        }
    }

    public TransactionChannel getChannel(int shardIndex) {
        return channels.get(shardIndex);
    }

    @Override
    public void sendRequest(
            int shardIndex, PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        channels.get(shardIndex).sendRequest(target, request, callback);
    }

    @Override
    public ScheduledTask repeatRequest(
            int shardIndex, PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        return channels.get(shardIndex).repeatRequest(target, request, callback);
    }

    @Override
    public void setOffsetsTopicHandler(TransactionHandler handler) {
        offsetsTopicHandler = handler;
    }

    private ShardContext getShard(PartitionId target) {
        return shards.get(target.getShardIndex(shards.size()));
    }

    private void submitToShard(PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        ShardContext shard = getShard(target);
        shard.getLoop().execute(() -> handleRequest(shard, target, request, callback));
    }

    @SuppressWarnings("ReferenceEquality")
    private void handleRequest(
            ShardContext shard,
            PartitionId target,
            TransactionRequest request,
            Consumer<TransactionResponse> callback) {
        TopicInfo topic = shard.getImage().topics().get(target.topicId());
        boolean isOffsetsTopic = topic != null && topic.name().equals(TopicInfo.OFFSETS_TOPIC_NAME);
        TransactionHandler handler = isOffsetsTopic ? offsetsTopicHandler : participantHandler;
        // The sender may have addressed a previous process with another shard count.
        if (handler == null || getShard(target) != shard) {
            callback.accept(TransactionResponse.RETRY);
        } else {
            handler.handleRequest(target, request, callback);
        }
    }
}
