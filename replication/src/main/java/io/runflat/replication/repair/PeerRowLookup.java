package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.common.MalformedDataException;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.ProducerRowRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.ProducerLookup;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
import java.util.Iterator;

/** Gets evicted producer rows from the other ISR members, one row at a time. Owned by the shard's event loop. */
final class PeerRowLookup {
    /** After no member could answer, the leader's own disk has this long. */
    private static final long BACKOFF_MS = 500;

    private final ReplicaState replica;
    private final Transport transport;
    private final RangePeers peers;
    private boolean isRunning;
    private long nextAttemptMs = Long.MIN_VALUE;

    PeerRowLookup(ReplicaState replica, Transport transport, RangePeers peers) {
        this.replica = replica;
        this.transport = transport;
        this.peers = peers;
    }

    /** See {@link io.runflat.replication.state.FailoverReader#requestProducerRow}. */
    boolean requestRow(ProducerLookup lookup, Runnable onResponse) {
        if (replica.getShard().getTimeMs() < nextAttemptMs) {
            return false;
        }
        if (!isRunning) {
            isRunning = true;
            var request = new ProducerRowRequest(replica.getId(), lookup.getProducerId(), lookup.getEndOffset());
            queryNextPeer(peers.listPeers().iterator(), request, lookup, onResponse);
        }
        return true;
    }

    private void queryNextPeer(
            Iterator<BrokerInfo> remaining, ProducerRowRequest request, ProducerLookup lookup, Runnable onResponse) {
        while (remaining.hasNext()) {
            BrokerInfo peer = remaining.next();
            if (hasSameBatches(peer)) {
                String serviceName =
                        ProducerRowRequest.getServiceName(replica.getId().getShardIndex(peer.shardCount()));
                var client = new RpcClient<>(
                        transport,
                        peer.internalEndpoint(),
                        serviceName,
                        replica.getShard().getLoop(),
                        ProducerRowRequest.PROTOCOL);
                client.sendLastRequest(request, RangeFetcher.REPAIR_TIMEOUT_MS, row -> {
                    if (row.isPresent() && hasSameBatches(peer) && tryAcceptRow(lookup, request, row.get())) {
                        isRunning = false;
                        onResponse.run();
                    } else {
                        queryNextPeer(remaining, request, lookup, onResponse);
                    }
                });
                return;
            }
        }
        isRunning = false;
        nextAttemptMs = replica.getShard().getTimeMs() + BACKOFF_MS;
        onResponse.run();
    }

    private boolean hasSameBatches(BrokerInfo peer) {
        return !replica.getShard().areReadsStopped()
                && peers.canServeClients(peer)
                && replica.getInfo().isr().contains(peer.id());
    }

    private static boolean tryAcceptRow(ProducerLookup lookup, ProducerRowRequest request, byte[] row) {
        try {
            lookup.acceptRow(request.endOffset(), row);
        } catch (MalformedDataException _) {
            return false;
        }
        CodeProbes.recordHit("replication.producer_row_served_by_peer");
        return true;
    }
}
