package io.runflat.kafka.produce;

import io.runflat.common.PartitionId;
import io.runflat.kafka.protocol.ProtocolStrings;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicNames;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.RetryOrder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection's rejections for partitions that had no ID yet, until they can join the {@link RejectionHistory}
 * of the partition's shard. Owned by the connection's event loop.
 */
final class UnresolvedRejections {
    /** Bounds what an idle connection retains. */
    static final int MAX_PARTITION_COUNT = 1_024;

    /** {@code order} is empty unless the client reverses its retries. */
    record Rejection(BatchIdentity batch, RequestTiming request, RetryOrder order) {
        /** Runs on the partition's shard, which takes ownership of {@code order}. */
        void addToHistory(RejectionHistory history, PartitionId partitionId) {
            history.recordRejection(partitionId, batch, RejectionHistory.NO_EPOCH, request.createOrigin(history));
            if (order.getBatchCount() > 0) {
                history.putRetryOrder(partitionId, order);
            }
        }

        private boolean isExpired(long nowMs) {
            return request.getResponseTimeMs() <= nowMs - RejectionHistory.TRANSIT_TIME_MS
                    && order.isIdleSince(nowMs - RejectionHistory.RETRY_TIMEOUT_MS);
        }
    }

    private record Key(TopicReference topic, int partitionIndex) {
        long estimateHeapBytes() {
            return RejectionMemory.REJECTION_HEAP_BYTES + ProtocolStrings.estimateHeapBytes(topic.name());
        }
    }

    private final RejectionMemory memory;
    private Map<Key, Rejection> rejections = new HashMap<>();

    UnresolvedRejections(RejectionMemory memory) {
        this.memory = memory;
    }

    /** Returns false if {@link #MAX_PARTITION_COUNT} is reached. */
    boolean addRejection(TopicReference topic, int partitionIndex, BatchIdentity identity, ProduceOperation operation) {
        if (rejections.size() >= MAX_PARTITION_COUNT) {
            return false;
        }

        if (!identity.isIdempotent() && topic.name().length() <= TopicNames.MAX_LENGTH) {
            Key key = new Key(topic, partitionIndex);
            RequestTiming timing = operation.getTiming();
            Rejection rejection = rejections.get(key);
            if (rejection == null) {
                rejection = new Rejection(identity, timing, new RetryOrder());
                rejections.put(key, rejection);
                memory.addBytes(key.estimateHeapBytes());
            }
            if (timing.reversesRetries()) {
                int previousCount = rejection.order.getBatchCount();
                rejection.order.recordRejection(
                        identity.checksum(), operation.getArrivalTimeMs(), timing::getResponseTimeMs);
                memory.addBytes(
                        (rejection.order.getBatchCount() - previousCount) * RejectionMemory.REJECTION_HEAP_BYTES);
            }
        }
        return true;
    }

    @Nullable
    Rejection removeRejection(TopicReference topic, int partitionIndex) {
        return rejections.isEmpty() ? null : removeRejection(new Key(topic, partitionIndex));
    }

    /**
     * Removes the rejections that the client has seen before it sent {@code next}, unless their order is still needed.
     */
    void removeExpired(ProduceOperation next) {
        if (!rejections.isEmpty()) {
            rejections.entrySet().stream()
                    .filter(entry -> entry.getValue().isExpired(next.getArrivalTimeMs()))
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::removeRejection);
        }
    }

    private @Nullable Rejection removeRejection(Key key) {
        Rejection rejection = rejections.remove(key);
        if (rejection != null) {
            memory.addBytes(
                    -key.estimateHeapBytes() - rejection.order.getBatchCount() * RejectionMemory.REJECTION_HEAP_BYTES);
            if (rejections.isEmpty()) {
                // A table keeps its capacity.
                rejections = new HashMap<>();
            }
        }
        return rejection;
    }
}
