package io.runflat.kafka.produce;

import io.runflat.common.PartitionId;
import io.runflat.kafka.protocol.ProtocolStrings;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicNames;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.RefusalHistory;
import io.runflat.replication.RetryOrder;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection's refusals for partitions that had no ID yet, until they can join the {@link RefusalHistory} of the
 * partition's shard. Owned by the connection's event loop.
 */
final class UnresolvedRefusals {
    /** Bounds what an idle connection retains. */
    static final int MAX_PARTITION_COUNT = 1_024;

    /** {@code order} is empty unless the client reverses its retries. */
    record Refusal(BatchIdentity batch, RequestTiming request, RetryOrder order) {
        /** Runs on the partition's shard, which takes ownership of {@code order}. */
        void addToHistory(RefusalHistory history, PartitionId partitionId) {
            history.recordRefusal(partitionId, batch, RefusalHistory.NO_EPOCH, request.createOrigin(history));
            if (order.getBatchCount() > 0) {
                history.putRetryOrder(partitionId, order);
            }
        }

        private boolean isExpired(long nowMs) {
            return request.getResponseTimeMs() <= nowMs - RefusalHistory.TRANSIT_TIME_MS
                    && order.isIdleSince(nowMs - RefusalHistory.RETRY_TIMEOUT_MS);
        }
    }

    private record Key(TopicReference topic, int partitionIndex) {
        long estimateHeapBytes() {
            return RefusalMemory.REFUSAL_HEAP_BYTES + ProtocolStrings.estimateHeapBytes(topic.name());
        }
    }

    private final RefusalMemory memory;
    private Map<Key, Refusal> refusals = new HashMap<>();

    UnresolvedRefusals(RefusalMemory memory) {
        this.memory = memory;
    }

    /** Returns false if {@link #MAX_PARTITION_COUNT} is reached. */
    boolean addRefusal(TopicReference topic, int partitionIndex, BatchRange batch, ProduceOperation operation) {
        if (refusals.size() >= MAX_PARTITION_COUNT) {
            return false;
        }
        BatchIdentity identity = batch.readIdentity();
        if (!identity.isIdempotent() && topic.name().length() <= TopicNames.MAX_LENGTH) {
            Key key = new Key(topic, partitionIndex);
            RequestTiming timing = operation.getTiming();
            Refusal refusal = refusals.get(key);
            if (refusal == null) {
                refusal = new Refusal(identity, timing, new RetryOrder());
                refusals.put(key, refusal);
                memory.addBytes(key.estimateHeapBytes());
            }
            if (timing.reversesRetries()) {
                int previousCount = refusal.order.getBatchCount();
                refusal.order.recordRefusal(
                        identity.checksum(), operation.getArrivalTimeMs(), timing::getResponseTimeMs);
                memory.addBytes((refusal.order.getBatchCount() - previousCount) * RefusalMemory.REFUSAL_HEAP_BYTES);
            }
        }
        return true;
    }

    @Nullable
    Refusal removeRefusal(TopicReference topic, int partitionIndex) {
        return refusals.isEmpty() ? null : removeRefusal(new Key(topic, partitionIndex));
    }

    /** Removes the refusals that the client has seen before it sent {@code next}, unless their order is still needed. */
    void removeExpired(ProduceOperation next) {
        if (!refusals.isEmpty()) {
            refusals.entrySet().stream()
                    .filter(entry -> entry.getValue().isExpired(next.getArrivalTimeMs()))
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::removeRefusal);
        }
    }

    private @Nullable Refusal removeRefusal(Key key) {
        Refusal refusal = refusals.remove(key);
        if (refusal != null) {
            memory.addBytes(
                    -key.estimateHeapBytes() - refusal.order.getBatchCount() * RefusalMemory.REFUSAL_HEAP_BYTES);
            if (refusals.isEmpty()) {
                // A table keeps its capacity.
                refusals = new HashMap<>();
            }
        }
        return refusal;
    }
}
