package io.runflat.replication.repair;

import io.runflat.common.EventLoop;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.transport.RpcClient;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One shard's idle connections to range services, so that the fetches of many replicas need neither a socket each nor a
 * port and a handshake each. Owned by the shard's event loop.
 */
final class RangeConnectionPool {
    private static final int MAX_IDLE_COUNT = 16;
    private static final long IDLE_TIMEOUT_MS = 1_000;

    /** One shard of one process. */
    record Service(int brokerId, long brokerEpoch, int shardIndex) {}

    private record Entry(Service service, RpcClient<RangeRequest, RangeResponse> client, long expiryTimeMs) {}

    private final EventLoop loop;

    /** Oldest first. */
    private final Deque<Entry> entries = new ArrayDeque<>();

    private boolean expiryScheduled;

    RangeConnectionPool(EventLoop loop) {
        this.loop = loop;
    }

    @Nullable
    RpcClient<RangeRequest, RangeResponse> takeConnection(Service service) {
        for (Entry entry : entries) {
            if (entry.service().equals(service) && !entry.client().isClosed()) {
                entries.remove(entry);
                return entry.client();
            }
        }
        return null;
    }

    /** {@code client} has no open request. */
    void addConnection(Service service, RpcClient<RangeRequest, RangeResponse> client) {
        entries.add(new Entry(service, client, loop.getClock().getMonotonicMs() + IDLE_TIMEOUT_MS));
        closeExcessConnections();
    }

    private void closeExcessConnections() {
        long nowMs = loop.getClock().getMonotonicMs();
        while (entries.size() > MAX_IDLE_COUNT
                || (!entries.isEmpty() && entries.element().expiryTimeMs() <= nowMs)) {
            entries.remove().client().close();
        }
        if (!entries.isEmpty() && !expiryScheduled) {
            expiryScheduled = true;
            loop.scheduleMs(entries.element().expiryTimeMs() - nowMs, () -> {
                expiryScheduled = false;
                closeExcessConnections();
            });
        }
    }
}
