package io.runflat.replication.state;

import io.runflat.replication.ClientActivity;
import java.util.HashMap;
import java.util.Map;

/** The client connections that have sent one partition's current leader a batch without a producer ID. */
public final class UnsequencedProducers {
    private static final int MIN_CLEANUP_COUNT = 16;

    /** The values are in the shard's time. */
    private Map<ClientActivity, Long> firstArrivalTimesMs = new HashMap<>();

    private int cleanupCount = MIN_CLEANUP_COUNT;

    UnsequencedProducers() {}

    public void recordBatch(ClientActivity client, long arrivalTimeMs) {
        if (firstArrivalTimesMs.containsKey(client)) {
            return;
        }
        if (firstArrivalTimesMs.size() >= cleanupCount) {
            firstArrivalTimesMs.keySet().removeIf(ClientActivity::isClosed);
            cleanupCount = MIN_CLEANUP_COUNT + 2 * firstArrivalTimesMs.size();
        }
        firstArrivalTimesMs.put(client, arrivalTimeMs);
    }

    /** Returns when the first batch of {@code client} arrived, or {@code defaultTimeMs} if none is recorded. */
    public long getFirstArrivalTimeMs(ClientActivity client, long defaultTimeMs) {
        Long timeMs = firstArrivalTimesMs.get(client);
        return timeMs == null ? defaultTimeMs : timeMs;
    }

    public boolean hasOpenConnection() {
        return firstArrivalTimesMs.keySet().stream().anyMatch(client -> !client.isClosed());
    }

    public void removeAll() {
        firstArrivalTimesMs = new HashMap<>();
        cleanupCount = MIN_CLEANUP_COUNT;
    }
}
