package io.runflat.replication.admission;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.protocol.ForwardingMessages.Announcement;
import io.runflat.replication.state.ShardContext;
import io.runflat.transport.ProtocolVersions;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Tells every broker that can lead a partition the order of a connection's rejected batches, so that reversed retries
 * keep that order on another connection; see {@link AnnouncedOrders}. Owned by the shard's event loop.
 */
final class RetryAnnouncer {
    private record Delivery(CompletableFuture<Void> completion) {}

    private final ShardContext shard;
    private final ForwardingClients clients;
    private final AnnouncedOrders orders;
    private final Map<PartitionId, Set<Delivery>> openDeliveries = new HashMap<>();

    RetryAnnouncer(ShardContext shard, ForwardingClients clients) {
        this.shard = shard;
        this.clients = clients;
        this.orders = new AnnouncedOrders(shard);
    }

    AnnouncedOrders getOrders() {
        return orders;
    }

    /** Completes on the shard's event loop, once each ISR member has responded or its connection has failed. */
    CompletableFuture<Void> announceOrder(PartitionId partitionId, List<Integer> checksums, ClientActivity client) {
        orders.addOrder(partitionId, checksums, client);
        PartitionInfo info = shard.getImage().findPartition(partitionId);
        Stream<Integer> peerIds = info == null || shard.areReadsStopped() ? Stream.empty() : info.isr().stream();
        return CompletableFuture.allOf(peerIds.filter(brokerId -> brokerId != shard.getBrokerId())
                .map(brokerId -> announceToPeer(brokerId, partitionId, checksums))
                .toArray(CompletableFuture[]::new));
    }

    List<CompletableFuture<Void>> listOpenDeliveries(PartitionId partitionId) {
        return openDeliveries.getOrDefault(partitionId, Set.of()).stream()
                .map(Delivery::completion)
                .toList();
    }

    /** Runs {@code action} as a task of the shard, so that no future swallows its exception. */
    void runAfter(CompletableFuture<Void> delivery, Runnable action) {
        var _ = delivery.thenRun(() -> shard.getLoop().execute(action));
    }

    private CompletableFuture<Void> announceToPeer(int brokerId, PartitionId partitionId, List<Integer> checksums) {
        BrokerInfo peer = shard.findBroker(brokerId);
        if (peer == null) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> completion = new CompletableFuture<>();
        Set<Delivery> deliveries = openDeliveries.computeIfAbsent(partitionId, _ -> new LinkedHashSet<>());
        Delivery delivery = new Delivery(completion);
        deliveries.add(delivery);
        clients.getClient(peer, partitionId)
                .sendWhenReady(
                        ProtocolVersions.ACKNOWLEDGED_FORWARDING,
                        requestId -> new Announcement(requestId, partitionId, checksums),
                        _ -> {
                            deliveries.remove(delivery);
                            if (deliveries.isEmpty()) {
                                openDeliveries.remove(partitionId);
                            }
                            completion.complete(null);
                        });
        return completion;
    }
}
