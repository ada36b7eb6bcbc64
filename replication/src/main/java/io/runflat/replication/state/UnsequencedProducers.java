package io.runflat.replication.state;

import io.runflat.replication.ClientActivity;
import io.runflat.replication.RejectionHistory;
import java.util.HashMap;
import java.util.Map;

/** The client connections that have sent one partition's current leader a batch without a producer ID. */
public final class UnsequencedProducers {
    private static final int MIN_CLEANUP_COUNT = 16;

    /** Two batches within this time can both be in flight during a handover and its notification to the client. */
    private static final long PIPELINING_INTERVAL_MS = 2 * RejectionHistory.TRANSIT_TIME_MS;

    /** How long a connection is expected to continue pipelining. */
    private static final long PIPELINING_RETENTION_MS = 1_000;

    private static final class Producer {
        final long firstArrivalTimeMs;
        long lastBatchTimeMs = -PIPELINING_INTERVAL_MS;
        int lastChecksum;

        Producer(long firstArrivalTimeMs) {
            this.firstArrivalTimeMs = firstArrivalTimeMs;
        }
    }

    private Map<ClientActivity, Producer> producers = new HashMap<>();
    private int cleanupCount = MIN_CLEANUP_COUNT;
    private long lastPipeliningTimeMs = -PIPELINING_RETENTION_MS;

    UnsequencedProducers() {}

    /**
     * Called when a batch arrives, and on each tick while it is held. Forwarding keeps the order of a forwardable
     * batch.
     */
    public void recordBatch(
            ClientActivity client, int checksum, boolean isForwardable, long arrivalTimeMs, long nowMs) {
        if (producers.size() >= cleanupCount) {
            producers.keySet().removeIf(ClientActivity::isClosed);
            cleanupCount = MIN_CLEANUP_COUNT + 2 * producers.size();
        }
        Producer producer = producers.get(client);
        if (producer == null) {
            producer = new Producer(arrivalTimeMs);
            producers.put(client, producer);
        }
        if (!isForwardable
                && checksum != producer.lastChecksum
                && nowMs - producer.lastBatchTimeMs < PIPELINING_INTERVAL_MS) {
            lastPipeliningTimeMs = nowMs;
        }
        producer.lastBatchTimeMs = nowMs;
        producer.lastChecksum = checksum;
    }

    /** Returns when the first batch of {@code client} arrived, or {@code defaultTimeMs} if none is recorded. */
    public long getFirstArrivalTimeMs(ClientActivity client, long defaultTimeMs) {
        Producer producer = producers.get(client);
        return producer == null ? defaultTimeMs : producer.firstArrivalTimeMs;
    }

    public boolean hasOpenConnection() {
        return producers.keySet().stream().anyMatch(client -> !client.isClosed());
    }

    /** Returns whether a handover would probably reject several batches of one connection without forwarding them. */
    public boolean hasPipeliningConnection(long nowMs) {
        return nowMs - lastPipeliningTimeMs < PIPELINING_RETENTION_MS;
    }

    public void removeAll() {
        producers = new HashMap<>();
        cleanupCount = MIN_CLEANUP_COUNT;
    }
}
