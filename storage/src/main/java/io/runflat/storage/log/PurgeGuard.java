package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.CompactionState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.segment.Extent;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the invariant of {@link CompactionState}, and finds the <i>stale</i> ranges: those that are not clean up to a
 * peer's purge offset, or to that of the log's aborted transactions. Owned by the shard's event loop.
 */
final class PurgeGuard {
    private final JournaledLog log;
    private final LogState state;
    private long peerPurgeOffset;

    /** The required clean offset that the log has reached without a stale range. It admits none afterwards. */
    private long verifiedOffset;

    PurgeGuard(JournaledLog log) {
        this.log = log;
        this.state = log.state;
    }

    long getPurgeOffset() {
        return Math.max(getRequiredCleanOffset(), findPurgeOffset(0));
    }

    void setPeerPurgeOffset(long offset) {
        peerPurgeOffset = offset;
        verifiedOffset = 0;
        if (findStaleRange(0) != null) {
            CodeProbes.recordHit("storage.stale_range_found");
            log.notifyListener(PartitionLog.Listener::onStaleRangeFound);
        }
    }

    boolean admitRange(OffsetRange range, CompactionState compaction) {
        long cleanOffset = compaction.getCleanOffset(Math.max(range.startOffset(), state.getStartOffset()));
        if (cleanOffset < Math.max(getRequiredCleanOffset(), findPurgeOffset(range.endOffset()))) {
            CodeProbes.recordHit("storage.stale_copy_refused");
            return false;
        }
        long purgeOffset = compaction.getPurgeOffset(range.startOffset(), range.endOffset());
        OffsetRange stale = findStaleRange(0, purgeOffset);
        if (stale != null && stale.startOffset() < range.startOffset()) {
            CodeProbes.recordHit("storage.purged_copy_refused");
            setPeerPurgeOffset(Math.max(peerPurgeOffset, purgeOffset));
            return false;
        }
        return true;
    }

    @Nullable
    OffsetRange findStaleRange(long offset) {
        long requiredOffset = getRequiredCleanOffset();
        if (requiredOffset == verifiedOffset) {
            return null;
        }
        boolean isVerified =
                state.tail.getCommittedOffset() >= requiredOffset && findStaleRange(0, requiredOffset) == null;
        verifiedOffset = isVerified ? requiredOffset : 0;
        return findStaleRange(offset, requiredOffset);
    }

    /** A snapshot may have replaced the transaction history with one that lacks the aborts of this log's batches. */
    long getRequiredCleanOffset() {
        return Math.max(peerPurgeOffset, state.getTransactionHistory().getPurgeOffset());
    }

    private long findPurgeOffset(long startOffset) {
        return state
                .extents
                .listExtents(
                        startOffset, Math.max(state.extents.getCompactedEndOffset(), state.extents.getStaleEndOffset()))
                .stream()
                .mapToLong(extent -> extent.segment()
                        .compaction()
                        .getPurgeOffset(Math.max(startOffset, extent.startOffset()), extent.endOffset()))
                .max()
                .orElse(0);
    }

    /** Offsets without an extent are unflushed, and so not compacted. */
    private @Nullable OffsetRange findStaleRange(long startOffset, long purgeOffset) {
        long endOffset = Math.min(purgeOffset, state.tail.getCommittedOffset());
        long offset = Math.max(startOffset, state.getFirstBatchOffset());
        if (Math.max(offset, state.getStartOffset()) >= endOffset) {
            return null;
        }
        for (Extent extent : state.extents.listExtents(offset, Long.MAX_VALUE)) {
            if (offset >= endOffset) {
                return null;
            }
            if (Math.max(offset, state.getStartOffset()) < extent.startOffset()) {
                return new OffsetRange(offset, extent.startOffset());
            }
            if (extent.isHeld() && extent.segment().compaction().cleanOffset() < purgeOffset) {
                return new OffsetRange(offset, extent.endOffset());
            }
            offset = extent.endOffset();
        }
        return offset < endOffset ? new OffsetRange(offset, state.tail.getCommittedOffset()) : null;
    }
}
