package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.history.SummaryScan;
import io.runflat.storage.history.TransactionTable;
import io.runflat.storage.segment.Extent;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Bounds the heap of one shard's indexes of aborted transactions, by summarizing the oldest entries of the largest. The
 * limits scale with the directory's memory budget; the comments give them for 1 GiB.
 *
 * <p>A {@code read_committed} consumer that reaches a summary first scans ahead for its control batches. If one of
 * those is in a lost range, the consumer stops at that transaction's first batch.
 */
final class AbortSummarizer {
    /** Bounds the time of one call. A step passes up to one page. */
    private static final int MAX_STEP_COUNT = 512;

    private static final long MAX_SUMMARY_BYTES = 64 << 20;

    private record Candidate(WalBackedLog log, TransactionTable table, int entryCount) {}

    /** 262,144 per directory. */
    private final long maxEntryCount;

    /** 256. The readers of a log's tail need no summary. */
    private final int retainedCountPerLog;

    private final int maxSummaryEntryCount;
    private final long maxSummaryBytes;

    AbortSummarizer(StorageConfig.Memory memory, int shardCount) {
        long directoryEntryCount = memory.budgetBytes() / 4096;
        this.maxEntryCount = directoryEntryCount / shardCount;
        this.retainedCountPerLog = Math.clamp(directoryEntryCount / 1024, 2, 256);
        this.maxSummaryEntryCount = Math.clamp(directoryEntryCount / 32, 8, SummaryScan.MAX_ENTRY_COUNT);
        this.maxSummaryBytes = Math.min(memory.budgetBytes() / 16, MAX_SUMMARY_BYTES);
    }

    /** Returns whether more entries are due than one call summarizes. */
    boolean summarizeEntries(Iterable<WalBackedLog> logs) {
        Queue<Candidate> candidates = new PriorityQueue<>(Comparator.comparingInt(candidate -> -candidate.entryCount));
        long excessCount = -maxEntryCount;
        for (WalBackedLog log : logs) {
            TransactionTable table = log.state.transactions;
            if (table != null) {
                int entryCount = table.countUnsummarizedAborts();
                candidates.add(new Candidate(log, table, entryCount));
                excessCount += entryCount;
            }
        }
        for (int step = 0; excessCount > 0 && candidates.element().entryCount > retainedCountPerLog; step++) {
            if (step == MAX_STEP_COUNT) {
                return true;
            }
            CodeProbes.recordHit("storage.aborts_summarized");
            Candidate largest = candidates.remove();
            int count = largest.table.summarizeAborts(
                    largest.entryCount - retainedCountPerLog,
                    maxSummaryEntryCount,
                    range -> fitsIntoSummary(largest.log, range));
            excessCount -= count;
            candidates.add(new Candidate(largest.log, largest.table, largest.entryCount - count));
        }
        return false;
    }

    /**
     * A transaction that crosses the end of a summary stays in the index. So a summary ends before a lost range, and
     * with its segment, whose successor may be lost later. It also ends with its leader epoch, for
     * {@link TransactionTable#listDivergentTransactions}.
     */
    private boolean fitsIntoSummary(WalBackedLog log, OffsetRange range) {
        OffsetRange lost = log.damage.findLostRange(range.startOffset());
        Extent extent = log.state.extents.findExtent(range.startOffset());
        return (lost == null || lost.startOffset() >= range.endOffset())
                && (extent == null || !extent.isHeld() || extent.endOffset() >= range.endOffset())
                && !log.getEpochHistory().crossesEpochs(range.startOffset(), range.endOffset() - 1)
                && log.ranges.estimateBytes(range.startOffset(), range.endOffset()) <= maxSummaryBytes;
    }
}
