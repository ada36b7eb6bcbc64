package io.runflat.kafka.produce;

import io.runflat.kafka.protocol.ProtocolStrings;
import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicNames;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.RefusalHistory;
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

    record Refusal(BatchIdentity batch, RequestTiming request) {}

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
            if (refusals.putIfAbsent(key, new Refusal(identity, operation.getTiming())) == null) {
                memory.addBytes(key.estimateHeapBytes());
            }
        }
        return true;
    }

    @Nullable
    Refusal removeRefusal(TopicReference topic, int partitionIndex) {
        return refusals.isEmpty() ? null : removeRefusal(new Key(topic, partitionIndex));
    }

    /** Removes the refusals that the client has seen before it sent {@code next}. */
    void removeExpired(ProduceOperation next) {
        if (!refusals.isEmpty()) {
            long thresholdMs = next.getArrivalTimeMs() - RefusalHistory.TRANSIT_TIME_MS;
            refusals.entrySet().stream()
                    .filter(entry -> entry.getValue().request.getResponseTimeMs() <= thresholdMs)
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::removeRefusal);
        }
    }

    private @Nullable Refusal removeRefusal(Key key) {
        Refusal refusal = refusals.remove(key);
        if (refusal != null) {
            memory.addBytes(-key.estimateHeapBytes());
            if (refusals.isEmpty()) {
                // A table keeps its capacity.
                refusals = new HashMap<>();
            }
        }
        return refusal;
    }
}
