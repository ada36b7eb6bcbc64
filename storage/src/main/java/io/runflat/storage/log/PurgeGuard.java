package io.runflat.storage.log;

import io.runflat.common.CodeProbes;
import io.runflat.storage.CompactionState;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.segment.Extent;
import org.jspecify.annotations.Nullable;

/** Keeps the invariant of {@link CompactionState} when a range is replaced. Owned by the shard's event loop. */
final class PurgeGuard {
    private final LogState state;

    /** The start and the purge offset of the last copy that stale data has kept out of the log. */
    private long refusedStartOffset;

    private long refusedPurgeOffset;

    PurgeGuard(LogState state) {
        this.state = state;
    }

    boolean admitRange(OffsetRange range, CompactionState compaction) {
        long cleanOffset = compaction.getCleanOffset(range.startOffset());
        boolean isStale = range.startOffset() < refusedStartOffset && cleanOffset < refusedPurgeOffset;
        if (isStale || cleanOffset < findPurgeOffset(range.endOffset())) {
            CodeProbes.recordHit("storage.stale_copy_refused");
            return false;
        }
        long purgeOffset = compaction.getPurgeOffset(range.startOffset(), range.endOffset());
        if (purgeOffset > 0 && findStaleRange(0, range.startOffset(), purgeOffset) != null) {
            CodeProbes.recordHit("storage.purged_copy_refused");
            refusedStartOffset = range.startOffset();
            refusedPurgeOffset = purgeOffset;
            return false;
        }
        return true;
    }

    @Nullable
    OffsetRange findStaleRange(long offset) {
        return findStaleRange(offset, refusedStartOffset, refusedPurgeOffset);
    }

    private long findPurgeOffset(long startOffset) {
        return state.extents.listExtents(startOffset, state.extents.getCompactedEndOffset()).stream()
                .mapToLong(extent -> extent.segment()
                        .compaction()
                        .getPurgeOffset(Math.max(startOffset, extent.startOffset()), extent.endOffset()))
                .max()
                .orElse(0);
    }

    /** Offsets without an extent are unflushed, and so not compacted. */
    private @Nullable OffsetRange findStaleRange(long startOffset, long limitOffset, long purgeOffset) {
        long endOffset = Math.min(limitOffset, state.tail.getCommittedOffset());
        long offset = Math.max(startOffset, state.getFirstBatchOffset());
        if (state.getStartOffset() >= endOffset) {
            return null;
        }
        for (Extent extent : state.extents.listExtents(offset, endOffset)) {
            if (offset < extent.startOffset()) {
                return new OffsetRange(offset, extent.startOffset());
            }
            if (extent.isHeld() && extent.segment().compaction().getCleanOffset(offset) < purgeOffset) {
                return new OffsetRange(offset, Math.min(endOffset, extent.endOffset()));
            }
            offset = extent.endOffset();
        }
        return offset < endOffset ? new OffsetRange(offset, endOffset) : null;
    }
}
