package io.runflat.replication.state;

import io.runflat.replication.ClientActivity;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The client connections that have sent one replica a batch without a producer ID. */
public final class UnsequencedProducers {
    private static final int MIN_CLEANUP_COUNT = 16;

    /** The values are in the shard's time. */
    private Map<ClientActivity, Long> firstArrivalTimesMs = new HashMap<>();

    private int cleanupCount = MIN_CLEANUP_COUNT;

    /** Returns the arrival time of the first batch of {@code client}. */
    public long recordBatch(ClientActivity client, long arrivalTimeMs) {
        Long firstTimeMs = firstArrivalTimesMs.get(client);
        if (firstTimeMs != null) {
            return firstTimeMs;
        }
        if (firstArrivalTimesMs.size() >= cleanupCount) {
            firstArrivalTimesMs.keySet().removeIf(ClientActivity::isClosed);
            cleanupCount = MIN_CLEANUP_COUNT + 2 * firstArrivalTimesMs.size();
        }
        firstArrivalTimesMs.put(client, arrivalTimeMs);
        return arrivalTimeMs;
    }

    /** From now on, the first batch of {@code client} counts as older than any other event. */
    public void markOrdered(ClientActivity client) {
        firstArrivalTimesMs.put(client, Long.MIN_VALUE);
    }

    public Set<ClientActivity> listConnections() {
        return Set.copyOf(firstArrivalTimesMs.keySet());
    }

    public boolean hasOpenConnection() {
        return firstArrivalTimesMs.keySet().stream().anyMatch(client -> !client.isClosed());
    }

    public void removeAll() {
        firstArrivalTimesMs = new HashMap<>();
        cleanupCount = MIN_CLEANUP_COUNT;
    }
}
