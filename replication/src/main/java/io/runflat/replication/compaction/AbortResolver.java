package io.runflat.replication.compaction;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.replication.AbortLookup;
import io.runflat.replication.repair.PeerBatchReader;
import io.runflat.storage.AbortedBatches;
import io.runflat.storage.AbsentRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.history.SummaryScan;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the aborted batches for the chunks of one pass, by the index from the start of that pass. Owned by the shard's
 * event loop.
 */
final class AbortResolver {
    private final PartitionLog log;
    private final CompactionWorker worker;
    private final PeerBatchReader peerReader;
    private final AbortedBatches index;
    private @Nullable SummaryScan lastScan;

    AbortResolver(PartitionLog log, CompactionWorker worker, PeerBatchReader peerReader) {
        this.log = log;
        this.worker = worker;
        this.peerReader = peerReader;
        this.index = log.getTransactionHistory().copyAbortedBatches();
    }

    /** {@code callback} may run inline. Any thread may use the lookup that it receives. */
    void lookUpAborts(long offset, Consumer<AbortLookup> callback) {
        OffsetRange range = AbortLookup.findScanRange(index, offset);
        if (range == null) {
            callback.accept(AbortLookup.createWithoutScan(index, offset));
            return;
        }
        if (lastScan == null || !lastScan.getRange().containsOffset(offset)) {
            CodeProbes.recordHit("compaction.summary_scanned");
            lastScan = new SummaryScan(range);
        }
        continueScan(lastScan, callback);
    }

    private void continueScan(SummaryScan scan, Consumer<AbortLookup> callback) {
        if (scan.isComplete()) {
            callback.accept(AbortLookup.createFromScan(ReadStatus.OK, index, scan));
            return;
        }
        long offset = scan.getNextOffset();
        long endOffset = scan.getRange().endOffset();
        OffsetRange absent = log.getRanges().listAbsentRanges().stream()
                .map(AbsentRange::range)
                .filter(range -> range.containsOffset(offset))
                .findFirst()
                .orElse(null);
        if (absent != null) {
            peerReader.readBatches(new OffsetRange(offset, Math.min(endOffset, absent.endOffset())), result -> {
                if (result == null) {
                    callback.accept(AbortLookup.createFromScan(ReadStatus.FAILED, index, scan));
                    return;
                }
                addBatches(scan, result.batches(), result.range());
                result.batches().release();
                continueScan(scan, callback);
            });
            return;
        }
        log.getRanges().readRange(offset, endOffset, RangeEncoding.BATCHES, worker.getWorkClass(), data -> {
            if (data instanceof RangeData.Records records) {
                addBatches(scan, records.data(), records.range());
                continueScan(scan, callback);
            } else {
                callback.accept(AbortLookup.createFromScan(ReadStatus.FAILED, index, scan));
            }
        });
    }

    private void addBatches(SummaryScan scan, ByteBuf batches, OffsetRange range) {
        worker.readBytes.add(batches.readableBytes());
        scan.acceptBatches(batches, batches.readerIndex(), batches.readableBytes(), range.endOffset());
    }
}
