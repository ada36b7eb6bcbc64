package io.runflat.replication.repair;

import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.LookupRequest;
import io.runflat.replication.remote.RemoteLookup;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.BatchReader;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteLogStore;
import io.runflat.storage.TimestampQuery;
import io.runflat.transport.RpcClient;
import io.runflat.transport.Transport;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one replica's log for clients. Remote offsets come from the object store, or from a peer while that is not
 * responsive. A leader also uses its peers for the offsets that it lacks, and instead of a degraded disk. Owned by the
 * shard's event loop.
 */
public final class ReplicaReader implements BatchReader {
    /** A reader this close to the high watermark does not depend on the store, if a peer still holds its offset. */
    private static final long TAIL_BYTES = 64 << 20;

    private final ReplicaState replica;
    private final PartitionLog log;
    private final RangeFetcher rangeFetcher;
    private final PeerReadCache peerReads;
    private final Transport transport;
    private final RangePeers peers;

    public ReplicaReader(
            ReplicaState replica, RangeFetcher rangeFetcher, PeerReadCache peerReads, RangeFetchScheduler scheduler) {
        this.replica = replica;
        this.log = replica.getLog();
        this.rangeFetcher = rangeFetcher;
        this.peerReads = peerReads;
        this.transport = scheduler.transport;
        this.peers = new RangePeers(replica, transport, RangeFetcher.REPAIR_TIMEOUT_MS);
    }

    /** Returns {@link ReadStatus#PENDING} for an absent offset. The replica's listeners run when it has arrived. */
    @Override
    public ReadStatus read(long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if ((isLeader() || log.getRemoteHead() != null)
                && peerReads.readBatches(replica, offset, endOffset, maxBytes, allowOversizedBatch, sink)) {
            return ReadStatus.OK;
        }
        ReadStatus status = log.read(offset, endOffset, maxBytes, allowOversizedBatch, sink);
        if (status != ReadStatus.PENDING && status != ReadStatus.ABSENT) {
            return status;
        }
        OffsetRange remote = findRangeInStore(offset, status);
        if (remote != null && remote.containsOffset(offset)) {
            ReadStatus remoteStatus =
                    readRemote(offset, Math.min(endOffset, remote.endOffset()), maxBytes, allowOversizedBatch, sink);
            if (status == ReadStatus.ABSENT || remoteStatus == ReadStatus.OK) {
                return remoteStatus;
            }
        }
        if (prefersPeers()) {
            peerReads.requestOffset(replica, offset);
        }
        if (status == ReadStatus.ABSENT && !log.getBypass().isActive()) {
            rangeFetcher.fetchForReader(offset);
        }
        return ReadStatus.PENDING;
    }

    /** The peers may have evicted what a degraded disk still holds. */
    private @Nullable OffsetRange findRangeInStore(long offset, ReadStatus status) {
        RemoteHead head = log.getRemoteHead();
        if (head != null && prefersPeers()) {
            return head.findCoveredRange(offset);
        }
        return status == ReadStatus.ABSENT ? log.getRanges().findRemoteRange(offset) : null;
    }

    /** An error of the store is retriable. It is never a lost range, which a producer's search would skip. */
    private ReadStatus readRemote(
            long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        RemoteLog remoteLog = replica.findRemoteLog();
        ReadStatus status = remoteLog == null
                ? ReadStatus.FAILED
                : remoteLog.read(
                        Objects.requireNonNull(log.getRemoteHead()),
                        offset,
                        endOffset,
                        maxBytes,
                        allowOversizedBatch,
                        sink);
        if (status == ReadStatus.OK) {
            CodeProbes.recordHit("replication.remote_read");
            return status;
        }
        boolean hasFailed = status != ReadStatus.PENDING;
        if (hasFailed
                || !isStoreResponsive()
                || log.getRanges().estimateBytes(offset, log.getCommittedOffset()) <= TAIL_BYTES) {
            peerReads.requestOffset(replica, offset);
        }
        return hasFailed && !peerReads.endsAt(replica, offset) ? ReadStatus.FAILED : ReadStatus.PENDING;
    }

    @Override
    public void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback) {
        findBatch(new TimestampQuery.AtLeast(timestampMs, Math.max(fromOffset, log.getStartOffset())), callback);
    }

    @Override
    public void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback) {
        findBatch(new TimestampQuery.Maximum(Math.max(fromOffset, log.getStartOffset())), callback);
    }

    /** The two sources are not asked at once, because the lookups would accumulate on a stalled disk. */
    private void findBatch(TimestampQuery query, Consumer<BatchLookup> callback) {
        if (prefersPeers() || (isLeader() && RemoteLookup.mayNeedStore(log, query) && !isStoreResponsive())) {
            queryPeers(query, callback, () -> RemoteLookup.findBatch(replica, query, callback));
            return;
        }
        RemoteLookup.findBatch(replica, query, result -> {
            if (result instanceof BatchLookup.Failed
                    && isLeader()
                    && (!log.getRanges().isComplete() || log.getRemoteHead() != null)) {
                queryPeers(query, callback, () -> callback.accept(result));
            } else {
                callback.accept(result);
            }
        });
    }

    private void queryPeers(TimestampQuery query, Consumer<BatchLookup> callback, Runnable onFailure) {
        LookupRequest request = new LookupRequest(replica.getId(), query, log.getCommittedOffset());
        queryNextPeer(peers.listPeers().iterator(), request, callback, onFailure);
    }

    private void queryNextPeer(
            Iterator<BrokerInfo> remainingPeers,
            LookupRequest request,
            Consumer<BatchLookup> callback,
            Runnable onFailure) {
        while (remainingPeers.hasNext() && !replica.getShard().areReadsStopped()) {
            BrokerInfo peer = remainingPeers.next();
            if (peers.canServeClients(peer) && replica.getInfo().isr().contains(peer.id())) {
                String serviceName =
                        LookupRequest.getServiceName(replica.getId().getShardIndex(peer.shardCount()));
                var client = new RpcClient<>(
                        transport,
                        peer.internalEndpoint(),
                        serviceName,
                        replica.getShard().getLoop(),
                        LookupRequest.PROTOCOL);
                client.sendLastRequest(request, RangeFetcher.REPAIR_TIMEOUT_MS, result -> {
                    if (isValid(result)) {
                        CodeProbes.recordHit("replication.lookup_served_by_peer");
                        callback.accept(result);
                    } else {
                        queryNextPeer(remainingPeers, request, callback, onFailure);
                    }
                });
                return;
            }
        }
        onFailure.run();
    }

    /** A batch must be committed in this log, with the same leader epoch. */
    private boolean isValid(BatchLookup result) {
        if (!(result instanceof BatchLookup.Found(byte[] batch))) {
            return result instanceof BatchLookup.NotFound;
        }
        long baseOffset = RecordBatches.getBaseOffset(Unpooled.wrappedBuffer(batch), 0);
        return log.getRanges()
                        .measureValidPrefix(Unpooled.wrappedBuffer(batch), new OffsetRange(baseOffset, Long.MAX_VALUE))
                == batch.length;
    }

    private boolean isStoreResponsive() {
        RemoteLogStore store = replica.getShard().findRemoteStore();
        return store != null && store.isResponsive();
    }

    private boolean prefersPeers() {
        return isLeader() && replica.hasDegradedDirectory();
    }

    private boolean isLeader() {
        return replica.getInfo().leader() == replica.getShard().getBrokerId();
    }
}
