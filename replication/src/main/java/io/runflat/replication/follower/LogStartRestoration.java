package io.runflat.replication.follower;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.replication.state.UnreadableRanges;
import io.runflat.storage.LogOutline;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Reverts a deletion that a forced election has discarded. The leader cannot adopt it instead, because it may have depended on
 * discarded records, such as a snapshot of the group log.
 */
final class LogStartRestoration {
    private LogStartRestoration() {}

    /** A leader that lacks some of the deleted offsets adopts this log's start instead, since they could become a lost range. */
    static boolean isDue(PartitionLog log, LogOutline leaderLog) {
        LogPosition leaderEnd = leaderLog.findEndBefore(log.getEndEpoch() + 1);
        boolean isPrefix = leaderEnd.epoch() == log.getEndEpoch() && leaderEnd.offset() >= log.getEndOffset();
        return isPrefix
                && leaderLog.startOffset() < log.getStartOffset()
                && log.getStartOffset() <= leaderLog.contiguousEndOffset();
    }

    /** Lowers the start of {@code log} to that of {@code leaderLog}. Returns false if the caller must retry after a cold read. */
    static boolean tryLowerStart(PartitionLog log, LogOutline leaderLog) {
        OptionalLong retainedOffset = findRetainedOffset(log);
        if (retainedOffset.isPresent()) {
            CodeProbes.recordHit("replication.log_start_lowered");
            log.lowerStartOffset(leaderLog, retainedOffset.getAsLong());
        }
        return retainedOffset.isPresent();
    }

    /**
     * Returns the batch boundary from which the log's data stays. Compaction maps no key below the log start, so a compacted
     * batch that spans the start may hold a value whose tombstone is removed.
     */
    private static OptionalLong findRetainedOffset(PartitionLog log) {
        long startOffset = log.getStartOffset();
        if (startOffset == log.getCommittedOffset()) {
            return OptionalLong.of(startOffset);
        }
        List<OffsetRange> batches = new ArrayList<>();
        log.read(
                startOffset,
                log.getCommittedOffset(),
                /* maxBytes= */ 1,
                /* allowOversizedBatch= */ true,
                (source, index, _, endOffset) ->
                        batches.add(new OffsetRange(RecordBatches.getBaseOffset(source, index), endOffset)));
        if (batches.isEmpty()) {
            return UnreadableRanges.listRanges(log).stream()
                    .filter(range -> range.containsOffset(startOffset))
                    .mapToLong(OffsetRange::startOffset)
                    .findFirst();
        }
        OffsetRange batch = batches.getFirst();
        boolean isPartlyCompacted = batch.startOffset() < startOffset
                && startOffset < log.getRanges().getCompactedEndOffset();
        return OptionalLong.of(isPartlyCompacted ? batch.endOffset() : batch.startOffset());
    }
}
