package io.runflat.replication.repair;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.protocol.RangeResponse;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.RangeWriter;
import io.runflat.storage.WorkClass;
import io.runflat.storage.WriteTimes;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares one range of a log with the other replicas, about 1 MiB at a time. A batch stays if a peer has the same one.
 * It is replaced if two peers agree on another batch with its offsets and record count, which compaction cannot
 * explain. The audit ends before a batch that only one peer contradicts in that way, or that no two peers agree on. Any
 * other batch stays, for a rewrite only once every replica has responded. Owned by the shard's event loop.
 */
final class PeerAudit {
    private static final Logger LOG = LoggerFactory.getLogger(PeerAudit.class);

    private final ReplicaState replica;
    private final PartitionLog log;
    private final RangePeers peers;
    private final long endOffset;
    private final Scope scope;
    private final LongConsumer onConflict;
    private final LongConsumer callback;

    enum Scope {
        /** The whole range, before its rewrite. */
        REWRITE,
        /** One read's worth, with the replicas that respond. */
        READ
    }

    /**
     * @param onConflict receives the offset of a batch that the audit can neither confirm nor replace
     * @param callback receives the end of the audited offsets
     */
    PeerAudit(
            ReplicaState replica,
            Transport transport,
            long endOffset,
            Scope scope,
            LongConsumer onConflict,
            LongConsumer callback) {
        this.replica = replica;
        this.log = replica.getLog();
        this.peers = new RangePeers(replica, transport, RangeFetcher.BACKFILL_TIMEOUT_MS);
        this.endOffset = endOffset;
        this.scope = scope;
        this.onConflict = onConflict;
        this.callback = callback;
    }

    void auditFrom(long offset) {
        if (scope == Scope.READ && replica.getInfo().replicas().size() == 1) {
            replica.getShard().getLoop().execute(() -> finishAudit(endOffset));
            return;
        }
        WorkClass workClass = scope == Scope.READ ? WorkClass.REPLAY : WorkClass.SCRUB;
        log.getRanges().readUnauditedRange(offset, endOffset, RangeEncoding.BATCHES, workClass, data -> {
            if (data instanceof RangeData.Records records) {
                new Comparison(records).queryNextPeer();
            } else {
                finishAudit(offset);
            }
        });
    }

    private void continueAudit(long offset) {
        if (offset < endOffset && scope == Scope.REWRITE) {
            auditFrom(offset);
        } else {
            finishAudit(offset);
        }
    }

    private void finishAudit(long auditedEndOffset) {
        peers.closeConnection();
        callback.accept(auditedEndOffset);
    }

    /** Copies the valid batches that have records, and indexes them by base offset. */
    private static NavigableMap<Long, ByteBuf> copyBatches(ByteBuf source) {
        ByteBuf data = Unpooled.copiedBuffer(source);
        NavigableMap<Long, ByteBuf> batches = new TreeMap<>();
        for (int index = 0;
                index < data.writerIndex() && RecordBatches.isValid(data, index, data.writerIndex());
                index += RecordBatches.getSize(data, index)) {
            if (RecordBatches.getRecordCount(data, index) > 0) {
                batches.put(
                        RecordBatches.getBaseOffset(data, index),
                        data.slice(index, RecordBatches.getSize(data, index)));
            }
        }
        return batches;
    }

    /** The comparison of one local read. */
    private final class Comparison {
        private final NavigableMap<Long, ByteBuf> unconfirmedBatches;
        private final List<NavigableMap<Long, ByteBuf>> peerCopies = new ArrayList<>();
        private final Iterator<BrokerInfo> remainingPeers = peers.listPeers().iterator();
        private final long readEndOffset;
        private final WriteTimes times;
        private int respondedPeerCount;

        Comparison(RangeData.Records records) {
            this.unconfirmedBatches = copyBatches(records.data());
            this.readEndOffset = records.range().endOffset();
            this.times = records.times();
        }

        void queryNextPeer() {
            while (!unconfirmedBatches.isEmpty() && remainingPeers.hasNext()) {
                BrokerInfo peer = remainingPeers.next();
                if (peers.isRunning(peer) && replica.isPeerAdmitted(peer.id()) && peers.hasSameHistory(peer.id())) {
                    peerCopies.add(new TreeMap<>());
                    queryPeer(peer, unconfirmedBatches.firstKey());
                    return;
                }
            }
            completeComparison();
        }

        private void queryPeer(BrokerInfo peer, long offset) {
            RangeRequest request = new RangeRequest(
                    replica.getId(), offset, readEndOffset, RangeRequest.NO_ANCHOR, RangeRequest.Purpose.COMPACTION);
            peers.sendRequest(peer, request, response -> {
                long nextOffset = recordResponse(response);
                Long unconfirmedOffset = unconfirmedBatches.ceilingKey(nextOffset);
                if (nextOffset <= offset) {
                    queryNextPeer();
                } else if (unconfirmedOffset != null) {
                    queryPeer(peer, unconfirmedOffset);
                } else {
                    respondedPeerCount++;
                    queryNextPeer();
                }
            });
        }

        /** Returns the end of the offsets that {@code response} covers, or 0. */
        private long recordResponse(RangeResponse response) {
            return switch (response.data()) {
                case RangeData.Records records
                when log.findConflictingEpochMarker(response.markers()) == null -> {
                    NavigableMap<Long, ByteBuf> batches = copyBatches(records.data());
                    batches.forEach(unconfirmedBatches::remove);
                    peerCopies.getLast().putAll(batches);
                    yield records.range().endOffset();
                }
                case RangeData.Missing missing -> missing.endOffset();
                case RangeData.Remote remote -> remote.endOffset();
                default -> 0;
            };
        }

        private void completeComparison() {
            for (ByteBuf batch : unconfirmedBatches.values()) {
                List<ByteBuf> candidates = listContradictingBatches(batch);
                ByteBuf replacement = candidates.stream()
                        .filter(candidate -> Collections.frequency(candidates, candidate) > 1)
                        .findFirst()
                        .orElse(null);
                long baseOffset = RecordBatches.getBaseOffset(batch, 0);
                if (replacement != null) {
                    replaceBatch(replacement);
                    return;
                }
                if (!candidates.isEmpty()) {
                    onConflict.accept(baseOffset);
                    finishAudit(baseOffset);
                    return;
                }
            }
            if (unconfirmedBatches.isEmpty()
                    || scope == Scope.READ
                    || respondedPeerCount >= replica.getInfo().replicas().size() - 1) {
                continueAudit(readEndOffset);
            } else {
                finishAudit(unconfirmedBatches.firstKey());
            }
        }

        private List<ByteBuf> listContradictingBatches(ByteBuf batch) {
            List<ByteBuf> candidates = new ArrayList<>();
            for (NavigableMap<Long, ByteBuf> copy : peerCopies) {
                ByteBuf candidate = copy.get(RecordBatches.getBaseOffset(batch, 0));
                if (candidate != null
                        && RecordBatches.getEndOffset(candidate, 0) == RecordBatches.getEndOffset(batch, 0)
                        && RecordBatches.getLeaderEpoch(candidate, 0) == RecordBatches.getLeaderEpoch(batch, 0)
                        && RecordBatches.getRecordCount(candidate, 0) == RecordBatches.getRecordCount(batch, 0)) {
                    candidates.add(candidate);
                }
            }
            return candidates;
        }

        private void replaceBatch(ByteBuf batch) {
            OffsetRange range =
                    new OffsetRange(RecordBatches.getBaseOffset(batch, 0), RecordBatches.getEndOffset(batch, 0));
            RangeWriter writer = log.getRanges().createWriter(range.startOffset(), range.endOffset(), WorkClass.SCRUB);
            writer.appendData(
                    batch,
                    () -> writer.commitRange(times, isReplaced -> {
                        if (isReplaced) {
                            LOG.warn("Replaced the batch of {} at {}, which differed from two peers", replica, range);
                            auditFrom(unconfirmedBatches.firstKey());
                        } else {
                            finishAudit(unconfirmedBatches.firstKey());
                        }
                    }));
        }
    }
}
