package io.runflat.replication.repair;

import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.remote.RemoteLookup;
import io.runflat.replication.state.FailoverReader;
import io.runflat.replication.state.PeerBatchSource;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ProducerLookup;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteLogStore;
import io.runflat.storage.TimestampQuery;
import io.runflat.transport.Transport;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one replica's log for clients. Remote offsets come from the object store, or from a peer while that is not
 * responsive. A missing offset is copied from a peer, or without spare space only passed on. A leader also uses its
 * peers instead of a degraded disk. Owned by the shard's event loop.
 */
public final class ReplicaReader implements FailoverReader {
    /** A reader this close to the high watermark does not depend on the store, if a peer still holds its offset. */
    private static final long TAIL_BYTES = 64 << 20;

    private final ReplicaState replica;
    private final PartitionLog log;
    private final RangeFetcher rangeFetcher;
    private final PeerReadCache peerReads;
    private final Transport transport;
    private final RangePeers peers;
    private @Nullable PeerRowLookup peerRows;

    public ReplicaReader(
            ReplicaState replica, RangeFetcher rangeFetcher, PeerReadCache peerReads, RangeFetchScheduler scheduler) {
        this.replica = replica;
        this.log = replica.getLog();
        this.rangeFetcher = rangeFetcher;
        this.peerReads = peerReads;
        this.transport = scheduler.transport;
        this.peers = new RangePeers(replica, transport, RangeFetcher.REPAIR_TIMEOUT_MS);
        replica.setReader(this);
    }

    /** Returns {@link ReadStatus#PENDING} for an absent offset. The replica's listeners run when it has arrived. */
    @Override
    public ReadStatus read(long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if (peerReads.readBatches(replica, offset, endOffset, maxBytes, allowOversizedBatch, sink)) {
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
        boolean canStoreCopy =
                replica.getDirectory().hasSpareSpace() && replica.getDirectory().getHealth() != DirectoryHealth.FULL;
        if (prefersPeers() || (!canStoreCopy && (status == ReadStatus.ABSENT || isCorrupt(offset)))) {
            peerReads.requestOffset(replica, offset, sink.getRequester());
        }
        if (status == ReadStatus.ABSENT && canStoreCopy) {
            requestBackfill(offset);
        }
        return ReadStatus.PENDING;
    }

    private boolean isCorrupt(long offset) {
        OffsetRange corrupt = log.getDamage().findCorruptRange(offset);
        return corrupt != null && corrupt.containsOffset(offset);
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
            peerReads.requestOffset(replica, offset, sink.getRequester());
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

    private void findBatch(TimestampQuery query, Consumer<BatchLookup> callback) {
        if (isLeader()) {
            boolean startsWithPeers = prefersPeers() || (RemoteLookup.mayNeedStore(log, query) && !isStoreResponsive());
            new PeerLookup(replica, transport, peers, startsWithPeers).findBatch(query, callback);
        } else {
            RemoteLookup.findBatch(replica, query, callback);
        }
    }

    @Override
    public PeerBatchSource openPeerSource() {
        return new PeerBatchReader(replica, transport, Purpose.PROXIED_READ);
    }

    @Override
    public void requestBackfill(long offset) {
        if (!log.getBypass().isActive()) {
            rangeFetcher.fetchForReader(offset);
        }
    }

    @Override
    public boolean requestProducerRow(ProducerLookup lookup, Runnable onResponse) {
        if (peerRows == null) {
            peerRows = new PeerRowLookup(replica, transport, peers);
        }
        return peerRows.requestRow(lookup, onResponse);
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
