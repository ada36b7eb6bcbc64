package io.runflat.replication.state;

import io.runflat.replication.ClientActivity;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether a client connection that has sent one replica a batch without a producer ID is open. Times are those of the
 * shard.
 */
public final class UnsequencedProducers {
    private static final int MAX_CONNECTION_COUNT = 4;

    /** A further connection counts as open for this time after its batch, which is the default idle timeout. */
    private static final long UNTRACKED_TIMEOUT_MS = 600_000;

    private final List<ClientActivity> connections = new ArrayList<>(0);
    private long untrackedExpiryMs = Long.MIN_VALUE;

    public void recordBatch(ClientActivity client, long nowMs) {
        if (connections.contains(client)) {
            return;
        }
        connections.removeIf(ClientActivity::isClosed);
        if (connections.size() < MAX_CONNECTION_COUNT) {
            connections.add(client);
        } else {
            untrackedExpiryMs = nowMs + UNTRACKED_TIMEOUT_MS;
        }
    }

    public boolean hasOpenConnection(long nowMs) {
        return nowMs < untrackedExpiryMs || connections.stream().anyMatch(client -> !client.isClosed());
    }

    public void removeAll() {
        connections.clear();
        untrackedExpiryMs = Long.MIN_VALUE;
    }
}
