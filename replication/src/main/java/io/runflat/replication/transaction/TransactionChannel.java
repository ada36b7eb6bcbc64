package io.runflat.replication.transaction;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.transaction.TransactionMessages.Call;
import io.runflat.replication.transaction.TransactionMessages.Reply;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The outbound requests of one shard; see {@link TransactionRouter}. Owned by the shard's event loop. */
public final class TransactionChannel {
    /** Closes the connection. Its other requests are idempotent, and are repeated on a new one. */
    private static final long TIMEOUT_MS = 2L * TransactionHandler.MAX_WAIT_MS + 1_000;

    private static final long MIN_BACKOFF_MS = 2;
    private static final long MAX_BACKOFF_MS = 250;
    private static final int NO_LEADER_EPOCH = -1;

    private record PeerShard(int brokerId, int shardIndex) {}

    private record PeerClient(long brokerEpoch, RpcClient<Call, Reply> client) {}

    private final ShardContext shard;
    private final Transport transport;

    /** Invokes its callback on any loop. */
    private final TransactionHandler localHandler;

    private final Map<PeerShard, PeerClient> clients = new HashMap<>();
    private final Set<Exchange> exchanges = new LinkedHashSet<>();
    private long nextCallId;

    TransactionChannel(ShardContext shard, Transport transport, TransactionHandler localHandler) {
        this.shard = shard;
        this.transport = transport;
        this.localHandler = localHandler;
    }

    /** Called after the shard's replicas have applied a new image. */
    public void onImageApplied() {
        for (Exchange exchange : List.copyOf(exchanges)) {
            if (exchanges.contains(exchange) && exchange.leaderEpoch != findLeaderEpoch(exchange.target)) {
                exchange.onLeaderChanged();
            }
        }
    }

    /** Returns null if the metadata has no such partition of the offsets topic. */
    @Nullable
    PartitionId findCoordinator(long producerId) {
        TopicInfo topic = shard.getImage().topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        int index = TransactionalProducerIds.getCoordinatorIndex(producerId);
        return topic == null || index >= topic.partitions().size() ? null : new PartitionId(topic.id(), index);
    }

    void sendRequest(PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        new Exchange(target, request, /* repeats= */ false, callback).startAttempt();
    }

    ScheduledTask repeatRequest(
            PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        Exchange exchange = new Exchange(target, request, /* repeats= */ true, callback);
        exchange.startAttempt();
        return exchange;
    }

    private int findLeaderEpoch(PartitionId target) {
        PartitionInfo info = shard.getImage().findPartition(target);
        return info == null ? NO_LEADER_EPOCH : info.leaderEpoch();
    }

    private void sendToLeader(PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        EventLoop loop = shard.getLoop();
        PartitionInfo info = shard.getImage().findPartition(target);
        BrokerInfo leader = info == null ? null : shard.findBroker(info.leader());
        if (leader == null) {
            loop.execute(() -> callback.accept(TransactionResponse.RETRY));
        } else if (leader.id() == shard.getBrokerId()) {
            localHandler.handleRequest(target, request, response -> loop.execute(() -> callback.accept(response)));
        } else {
            getClient(leader, target.getShardIndex(leader.shardCount()))
                    .sendRequest(
                            new Call(nextCallId++, target, request),
                            TIMEOUT_MS,
                            reply -> callback.accept(reply.response()));
        }
    }

    private RpcClient<Call, Reply> getClient(BrokerInfo broker, int shardIndex) {
        PeerShard key = new PeerShard(broker.id(), shardIndex);
        PeerClient previous = clients.get(key);
        if (previous != null
                && previous.brokerEpoch() == broker.epoch()
                && !previous.client().isClosed()) {
            return previous.client();
        }
        if (previous != null) {
            shard.getLoop().execute(previous.client()::close);
        }
        RpcClient<Call, Reply> client = new RpcClient<>(
                transport,
                broker.internalEndpoint(),
                TransactionMessages.getServiceName(shardIndex),
                shard.getLoop(),
                TransactionMessages.PROTOCOL);
        clients.put(key, new PeerClient(broker.epoch(), client));
        return client;
    }

    /** One request, from its first attempt to its callback. */
    private final class Exchange implements ScheduledTask {
        private final PartitionId target;
        private final TransactionRequest request;
        private final boolean repeats;
        private final Consumer<TransactionResponse> callback;
        private int leaderEpoch;
        private int attemptCount;
        private long backoffMs = MIN_BACKOFF_MS;
        private @Nullable ScheduledTask backoff;

        Exchange(
                PartitionId target,
                TransactionRequest request,
                boolean repeats,
                Consumer<TransactionResponse> callback) {
            this.target = target;
            this.request = request;
            this.repeats = repeats;
            this.callback = callback;
            exchanges.add(this);
        }

        void startAttempt() {
            leaderEpoch = findLeaderEpoch(target);
            int attempt = ++attemptCount;
            sendToLeader(target, request, response -> {
                if (attempt == attemptCount && exchanges.contains(this)) {
                    handleResponse(response);
                }
            });
        }

        void onLeaderChanged() {
            if (repeats) {
                cancelBackoff();
                backoffMs = MIN_BACKOFF_MS;
                startAttempt();
            } else {
                handleResponse(TransactionResponse.RETRY);
            }
        }

        private void handleResponse(TransactionResponse response) {
            if (repeats && response.status() == TransactionResponse.Status.RETRY) {
                backoff = shard.getLoop().scheduleMs(backoffMs, this::startAttempt);
                backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS);
            } else {
                exchanges.remove(this);
                callback.accept(response);
            }
        }

        private void cancelBackoff() {
            if (backoff != null) {
                backoff.cancel();
            }
        }

        @Override
        public void cancel() {
            cancelBackoff();
            exchanges.remove(this);
        }
    }
}
