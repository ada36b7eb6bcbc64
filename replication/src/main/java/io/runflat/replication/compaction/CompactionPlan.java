package io.runflat.replication.compaction;

import io.runflat.storage.HeldRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work of one pass.
 *
 * @param ranges consecutive, except for absent ranges, whose keys the pass reads from a peer
 * @param cleanOffset all ranges are clean up to this offset
 * @param dirtyEndOffset the keys from {@code cleanOffset} to here are applied, as far as they fit into the map
 * @param purgeOffset the tombstones below it are removed; at most {@code cleanOffset}
 * @param measurement if not null, the pass only measures its next window
 */
record CompactionPlan(
        List<HeldRange> ranges,
        long cleanOffset,
        long dirtyEndOffset,
        long purgeOffset,
        @Nullable BacklogMeasurement measurement) {
    CompactionPlan(List<HeldRange> ranges, long cleanOffset, long dirtyEndOffset, long purgeOffset) {
        this(ranges, cleanOffset, dirtyEndOffset, purgeOffset, null);
    }

    /** Returns whether the pass may remove a tombstone from {@code held}. */
    boolean purgesRange(HeldRange held) {
        return held.times().compaction().hasTombstones()
                && Math.max(
                                held.range().startOffset(),
                                held.times().compaction().purgeOffset())
                        < Math.min(purgeOffset, held.range().endOffset());
    }
}
