package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The original orders of batches that any broker has rejected, for one shard's partitions. The connection on which one
 * of those batches returns adopts its order. A checksum identifies a batch, since a false match only delays it.
 */
final class AnnouncedOrders {
    /** Several times the clients' longest backoffs of a reconnection and a retry. */
    private static final long RETENTION_MS = 10_000;

    /** About 2 MB. */
    private static final int MAX_BATCH_COUNT = 16_384;

    private record Key(PartitionId partitionId, int checksum) {}

    private static final class Order {
        final List<Integer> checksums;
        final long expiryTimeMs;

        /** The connection that has this order already, and may since have dropped abandoned batches from it. */
        @Nullable
        ClientActivity owner;

        Order(List<Integer> checksums, long expiryTimeMs, @Nullable ClientActivity owner) {
            this.checksums = new ArrayList<>(checksums);
            this.expiryTimeMs = expiryTimeMs;
            this.owner = owner;
        }
    }

    private final ShardContext shard;

    /** In the order of their expiry. */
    private final SequencedMap<Key, Order> orders = new LinkedHashMap<>();

    AnnouncedOrders(ShardContext shard) {
        this.shard = shard;
    }

    /** Replaces the orders that share a batch with it. {@code owner} is null for another broker's connection. */
    void addOrder(PartitionId partitionId, List<Integer> checksums, @Nullable ClientActivity owner) {
        for (int checksum : checksums) {
            Order previous = orders.get(new Key(partitionId, checksum));
            if (previous != null) {
                removeBatches(partitionId, previous.checksums);
            }
        }
        Order order = new Order(checksums, shard.getTimeMs() + RETENTION_MS, owner);
        checksums.forEach(checksum -> orders.put(new Key(partitionId, checksum), order));
        removeExpired();
    }

    /**
     * Passes the order that contains {@code batch} to its connection. {@code isStored} selects checksums that were
     * accepted before their announcement arrived.
     */
    @SuppressWarnings("ReferenceEquality")
    void adoptOrder(IncomingBatch batch, IntPredicate isStored) {
        Order order = findOrder(batch);
        if (order != null && batch.origin != null && order.owner != batch.origin.client()) {
            CodeProbes.recordHit("replication.retry_order_adopted");
            order.owner = batch.origin.client();
            List<Integer> checksums = order.checksums.stream()
                    .filter(checksum -> !isStored.test(checksum))
                    .toList();
            batch.origin.rejections().adoptRetryOrder(batch.partitionId, checksums, batch.origin);
        }
    }

    /** No later retry waits for {@code batch} or its predecessors. */
    void recordAcceptance(IncomingBatch batch) {
        Order order = findOrder(batch);
        if (order != null) {
            int endIndex = order.checksums.indexOf(batch.identity.checksum()) + 1;
            removeBatches(batch.partitionId, order.checksums.subList(0, endIndex));
        }
    }

    private @Nullable Order findOrder(IncomingBatch batch) {
        if (orders.isEmpty() || !batch.reversesRetries()) {
            return null;
        }
        removeExpired();
        return orders.get(new Key(batch.partitionId, batch.identity.checksum()));
    }

    private void removeBatches(PartitionId partitionId, List<Integer> checksums) {
        checksums.forEach(checksum -> orders.remove(new Key(partitionId, checksum)));
        checksums.clear();
    }

    private void removeExpired() {
        while (!orders.isEmpty()) {
            var oldest = orders.firstEntry();
            if (orders.size() <= MAX_BATCH_COUNT && oldest.getValue().expiryTimeMs > shard.getTimeMs()) {
                return;
            }
            removeBatches(oldest.getKey().partitionId, oldest.getValue().checksums);
        }
    }
}
