package io.runflat.replication.repair;

import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.LookupRequest;
import io.runflat.replication.remote.RemoteLookup;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.TimestampQuery;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Answers a leader's lookup by timestamp from its own log and those of the other ISR members. Each of them may lack a
 * range, so a failed search returns the offset that it has reached, and the next replica continues there. Owned by the
 * shard's event loop.
 */
final class PeerLookup {
    private interface Source extends BiConsumer<TimestampQuery, Consumer<BatchLookup>> {}

    private final ReplicaState replica;
    private final PartitionLog log;
    private final Transport transport;
    private final RangePeers peers;
    private final List<Source> sources = new ArrayList<>();

    /** The sources are not asked at once, because the lookups would accumulate on a stalled disk. */
    PeerLookup(ReplicaState replica, Transport transport, RangePeers peers, boolean prefersPeers) {
        this.replica = replica;
        this.log = replica.getLog();
        this.transport = transport;
        this.peers = peers;
        sources.add((query, callback) -> RemoteLookup.findBatch(replica, query, callback));
        sources.add(prefersPeers ? 0 : 1, this::queryPeers);
    }

    void findBatch(TimestampQuery query, Consumer<BatchLookup> callback) {
        querySources(sources.iterator(), query, result -> {
            if (!(result instanceof BatchLookup.Failed(long searchedOffset))) {
                callback.accept(result);
            } else if (searchedOffset > query.fromOffset()) {
                findBatch(query.withFromOffset(searchedOffset), callback);
            } else if (query instanceof TimestampQuery.Maximum
                    && !log.getRanges().isComplete()) {
                new MaximumSearch(this::findBatch, query.fromOffset(), log.getCommittedOffset(), callback)
                        .startSearch();
            } else {
                callback.accept(new BatchLookup.Failed());
            }
        });
    }

    /** A failure has the offset that the sources have reached together. */
    private void querySources(Iterator<Source> remaining, TimestampQuery query, Consumer<BatchLookup> callback) {
        if (!remaining.hasNext()) {
            callback.accept(new BatchLookup.Failed(query.fromOffset()));
            return;
        }
        remaining.next().accept(query, result -> {
            if (!(result instanceof BatchLookup.Failed(long searchedOffset))) {
                callback.accept(result);
            } else if (query instanceof TimestampQuery.AtLeast && searchedOffset > query.fromOffset()) {
                querySources(remaining, query.withFromOffset(searchedOffset), callback);
            } else {
                querySources(remaining, query, callback);
            }
        });
    }

    private void queryPeers(TimestampQuery query, Consumer<BatchLookup> callback) {
        querySources(
                peers.listPeers().stream()
                        .<Source>map(peer -> (peerQuery, onResult) -> queryPeer(peer, peerQuery, onResult))
                        .iterator(),
                query,
                callback);
    }

    private void queryPeer(BrokerInfo peer, TimestampQuery query, Consumer<BatchLookup> callback) {
        if (replica.getShard().areReadsStopped()
                || !peers.canServeClients(peer)
                || !replica.getInfo().isr().contains(peer.id())) {
            callback.accept(new BatchLookup.Failed());
            return;
        }
        String serviceName = LookupRequest.getServiceName(replica.getId().getShardIndex(peer.shardCount()));
        var client = new RpcClient<>(
                transport,
                peer.internalEndpoint(),
                serviceName,
                replica.getShard().getLoop(),
                LookupRequest.PROTOCOL);
        LookupRequest request = new LookupRequest(replica.getId(), query, log.getCommittedOffset());
        client.sendLastRequest(request, RangeFetcher.REPAIR_TIMEOUT_MS, result -> {
            if (!(result instanceof BatchLookup.Failed)) {
                CodeProbes.recordHit("replication.lookup_served_by_peer");
            }
            callback.accept(isValid(result) ? result : new BatchLookup.Failed());
        });
    }

    /** A batch must be committed in this log, with the same leader epoch. */
    private boolean isValid(BatchLookup result) {
        if (!(result instanceof BatchLookup.Found(byte[] batch))) {
            return !(result instanceof BatchLookup.Failed(long searchedOffset))
                    || searchedOffset <= log.getCommittedOffset();
        }
        long baseOffset = RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(batch), 0);
        return log.getRanges()
                        .measureValidPrefix(Unpooled.wrappedBuffer(batch), new OffsetRange(baseOffset, Long.MAX_VALUE))
                == batch.length;
    }
}
