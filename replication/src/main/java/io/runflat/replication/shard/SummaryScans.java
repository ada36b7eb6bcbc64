package io.runflat.replication.shard;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.PendingRead;
import io.runflat.common.ReadRequester;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.BatchReader;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TransactionHistory;
import io.runflat.storage.history.SummaryScan;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Scans the summaries of aborted transactions that one shard's consumers reach, and caches the scans. A scan advances
 * only in the calls of its readers, and only until it has decided their next batch, so that they find the scanned
 * batches in the cache and an evicted scan costs little. Owned by the shard's event loop.
 */
final class SummaryScans {
    /** In entries, of about 24 bytes each. */
    private static final int MAX_WEIGHT = 1 << 18;

    /** The weight of a scan without entries. */
    private static final int MIN_SCAN_WEIGHT = 32;

    private static final int MAX_BYTES_PER_CALL = 1 << 20;

    /** A full cache delays new scans, since readers that evict each other's partial scans would all starve. */
    private static final long MIN_IDLE_MS = 500;

    /** Readers before a lost range share no scan with those after it, because theirs decides nothing after it. */
    private record Key(PartitionId partitionId, int logGeneration, long endOffset, long nextLostOffset) {}

    private record Entry(SummaryScan scan, int weight, long useTimeMs) {}

    private record ScanSink(SummaryScan scan, ReadRequester requester) implements BatchSink {
        @Override
        public void acceptBatches(ByteBuf source, int index, int length, long endOffset) {
            scan.acceptBatches(source, index, length, endOffset);
        }

        @Override
        public ReadRequester getRequester() {
            return requester;
        }
    }

    /** The least recently used is first. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    private final Set<ReplicaState> waitingReplicas = new LinkedHashSet<>();
    private long totalWeight;

    /** After {@link ReadStatus#PENDING}, the replica's listeners run when another call can make progress. */
    AbortLookup lookUpAborts(ReplicaState replica, BatchReader reader, long offset, ReadRequester requester) {
        PartitionLog log = replica.getLog();
        TransactionHistory history = log.getTransactionHistory();
        OffsetRange range = AbortLookup.findScanRange(history, offset);
        if (range == null) {
            return AbortLookup.createWithoutScan(history, offset);
        }
        OffsetRange lost = log.getDamage().findLostRange(offset);
        Key key = new Key(
                replica.getId(), log.getGeneration(), range.endOffset(), lost == null ? -1 : lost.startOffset());
        Entry entry = entries.get(key);
        removeEntry(key);
        boolean isReusable = entry != null
                && entry.scan.getRange().containsOffset(offset)
                && entry.scan.getNextOffset() >= log.getStartOffset();
        SummaryScan scan =
                entry != null && isReusable ? entry.scan : new SummaryScan(range, history.isInUnreadRange(offset));
        if (!isReusable && !reserveWeight(replica)) {
            return AbortLookup.createFromScan(ReadStatus.PENDING, history, scan);
        }
        ReadStatus status = continueScan(replica, reader, scan, offset, requester);
        // Admitted scans grow.
        while (totalWeight > 2L * MAX_WEIGHT) {
            removeEntry(entries.firstEntry().getKey());
        }
        int weight =
                status == ReadStatus.PENDING ? SummaryScan.MAX_ENTRY_COUNT : MIN_SCAN_WEIGHT + scan.getEntryCount();
        entries.put(key, new Entry(scan, weight, replica.getShard().getTimeMs()));
        totalWeight += weight;
        return AbortLookup.createFromScan(status, history, scan);
    }

    /** A later replica of the partition may have other records under the same log generation. */
    void removePartition(PartitionId partitionId) {
        entries.keySet().stream()
                .filter(key -> key.partitionId.equals(partitionId))
                .toList()
                .forEach(this::removeEntry);
    }

    /** Returns whether a new scan fits. Otherwise the listeners of {@code replica} run later. */
    private boolean reserveWeight(ReplicaState replica) {
        ShardContext shard = replica.getShard();
        while (totalWeight > MAX_WEIGHT) {
            Map.Entry<Key, Entry> oldest = entries.firstEntry();
            if (shard.getTimeMs() - oldest.getValue().useTimeMs < MIN_IDLE_MS) {
                CodeProbes.recordHit("replication.summary_scan_delayed");
                if (waitingReplicas.isEmpty()) {
                    shard.getLoop().scheduleMs(MIN_IDLE_MS / 4, this::notifyWaitingReplicas);
                }
                waitingReplicas.add(replica);
                return false;
            }
            removeEntry(oldest.getKey());
        }
        CodeProbes.recordHit("replication.summary_scanned");
        return true;
    }

    private void notifyWaitingReplicas() {
        waitingReplicas.forEach(ReplicaState::notifyListeners);
        waitingReplicas.clear();
    }

    /** Returns {@link ReadStatus#OK} if the batch at {@code offset} is decided. */
    private ReadStatus continueScan(
            ReplicaState replica, BatchReader reader, SummaryScan scan, long offset, ReadRequester requester) {
        ReadStatus status = ReadStatus.OK;
        long startOffset = scan.getNextOffset();
        if (scan.getDecidedOffset() <= offset && !scan.isComplete()) {
            long endOffset = scan.getRange().endOffset();
            status = reader.read(startOffset, endOffset, MAX_BYTES_PER_CALL, true, new ScanSink(scan, requester));
            OffsetRange lost = replica.getLog().getDamage().findLostRange(startOffset);
            if (status == ReadStatus.LOST && lost != null && lost.containsOffset(startOffset) && offset < startOffset) {
                scan.skipLostRange(lost.endOffset());
                status = ReadStatus.OK;
            }
        }
        if (scan.getDecidedOffset() > offset) {
            return ReadStatus.OK;
        }
        if (status != ReadStatus.OK || scan.isComplete()) {
            return scan.isComplete() ? ReadStatus.LOST : status;
        }
        // The next step runs in a later task, since the caller may not listen yet.
        PendingRead step = requester.admitRead(this, startOffset, 0, 0);
        replica.getShard().getLoop().execute(() -> {
            if (step != null) {
                step.endWait(PendingRead.State.LOADED);
            }
            replica.notifyListeners();
        });
        return ReadStatus.PENDING;
    }

    private void removeEntry(Key key) {
        Entry entry = entries.remove(key);
        totalWeight -= entry == null ? 0 : entry.weight;
    }
}
