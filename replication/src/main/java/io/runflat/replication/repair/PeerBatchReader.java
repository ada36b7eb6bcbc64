package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeRequest.Purpose;
import io.runflat.replication.state.PeerBatchSource;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LogRanges;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.transport.Transport;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads batches from the peers without storing them, for the key map of compaction, a consumer or an upload. It accepts
 * only data that a backfill could store. Owned by the shard's event loop.
 */
public final class PeerBatchReader implements PeerBatchSource {
    private final ReplicaState replica;
    private final RangePeers peers;
    private final Purpose purpose;
    private final IntPredicate allowsPeer;
    private boolean closed;

    /** {@code purpose} must not allow compressed blocks. */
    public PeerBatchReader(ReplicaState replica, Transport transport, Purpose purpose) {
        this(replica, transport, purpose, _ -> true);
    }

    /** Asks only the brokers that {@code allowsPeer} accepts. */
    public PeerBatchReader(ReplicaState replica, Transport transport, Purpose purpose, IntPredicate allowsPeer) {
        this.allowsPeer = allowsPeer;
        this.replica = replica;
        this.purpose = purpose;
        this.peers = new RangePeers(
                replica,
                transport,
                purpose == Purpose.COMPACTION ? RangeFetcher.BACKFILL_TIMEOUT_MS : RangeFetcher.REPAIR_TIMEOUT_MS);
    }

    boolean belongsTo(ReplicaState other) {
        return replica.equals(other);
    }

    @Override
    public void readBatches(OffsetRange range, Consumer<@Nullable Result> callback) {
        queryNextPeer(peers.listPeers().iterator(), range, callback);
    }

    @Override
    public void close() {
        closed = true;
        peers.closeConnection();
    }

    private void queryNextPeer(
            Iterator<BrokerInfo> remainingPeers, OffsetRange range, Consumer<@Nullable Result> callback) {
        while (!closed && remainingPeers.hasNext()) {
            BrokerInfo peer = remainingPeers.next();
            if (allowsPeer.test(peer.id()) && peers.canServeClients(peer)) {
                RangeRequest request = new RangeRequest(
                        replica.getId(), range.startOffset(), range.endOffset(), RangeRequest.NO_ANCHOR, purpose);
                peers.sendRequest(peer, request, response -> {
                    if (response.data() instanceof RangeData.Remote && response.head() != null && !closed) {
                        replica.adoptRemoteHead(response.head());
                    }
                    Result result = response.data() instanceof RangeData.Records records
                                    && replica.getLog().findConflictingEpochMarker(response.markers()) == null
                            ? copyBatches(records, range)
                            : null;
                    if (result != null) {
                        callback.accept(result);
                    } else {
                        queryNextPeer(remainingPeers, range, callback);
                    }
                });
                return;
            }
        }
        if (purpose == Purpose.PROXIED_READ && !closed) {
            replica.getReader().requestBackfill(range.startOffset());
        }
        callback.accept(null);
    }

    /**
     * Returns null unless {@code records} has a valid batch at the start of {@code range}. A copy that lacks tombstones
     * is rejected while an earlier range may hold their values, since the pass would record that range as clean.
     */
    private @Nullable Result copyBatches(RangeData.Records records, OffsetRange range) {
        LogRanges ranges = replica.getLog().getRanges();
        long firstOffset = records.range().startOffset();
        if (firstOffset > range.startOffset()) {
            return null;
        }
        ByteBuf data = records.data().slice();
        int validBytes = ranges.measureValidPrefix(data, new OffsetRange(firstOffset, range.endOffset()));
        int startIndex = 0;
        long endOffset = firstOffset;
        for (int index = 0; index < validBytes; index += RecordBatches.getSize(data, index)) {
            if (endOffset <= range.startOffset()) {
                startIndex = index;
            }
            endOffset = RecordBatches.getEndOffset(data, index);
        }
        if (endOffset <= range.startOffset()) {
            return null;
        }
        OffsetRange validRange = new OffsetRange(range.startOffset(), endOffset);
        if (purpose == Purpose.PROXIED_READ
                && replica.hasDegradedDirectory()
                && records.times().compaction().getPurgeOffset(range.startOffset(), endOffset)
                        > ranges.getCleanOffset()) {
            // admitRange could mark local ranges as stale, and their reads would then wait for a write to the slow
            // disk.
            return null;
        }
        int length = validBytes - startIndex;
        return ranges.admitRange(validRange, records.times().compaction())
                ? new Result(
                        Unpooled.directBuffer(length).writeBytes(data, startIndex, length), validRange, records.times())
                : null;
    }
}
