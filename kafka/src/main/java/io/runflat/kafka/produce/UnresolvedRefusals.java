package io.runflat.kafka.produce;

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

    private record Key(TopicReference topic, int partitionIndex) {}

    private final Map<Key, Refusal> refusals = new HashMap<>();

    /** Returns false if {@link #MAX_PARTITION_COUNT} is reached. */
    boolean addRefusal(TopicReference topic, int partitionIndex, BatchRange batch, ProduceOperation operation) {
        if (refusals.size() >= MAX_PARTITION_COUNT) {
            return false;
        }
        BatchIdentity identity = batch.readIdentity();
        if (!identity.isIdempotent() && topic.name().length() <= TopicNames.MAX_LENGTH) {
            refusals.putIfAbsent(new Key(topic, partitionIndex), new Refusal(identity, operation.getTiming()));
        }
        return true;
    }

    @Nullable
    Refusal removeRefusal(TopicReference topic, int partitionIndex) {
        return refusals.isEmpty() ? null : refusals.remove(new Key(topic, partitionIndex));
    }

    /** Removes the refusals that the client has seen before it sent {@code next}. */
    void removeExpired(ProduceOperation next) {
        if (!refusals.isEmpty()) {
            long thresholdMs = next.getArrivalTimeMs() - RefusalHistory.TRANSIT_TIME_MS;
            refusals.values().removeIf(refusal -> refusal.request.getResponseTimeMs() <= thresholdMs);
        }
    }
}
