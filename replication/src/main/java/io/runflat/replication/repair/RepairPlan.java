package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.storage.HeldRange;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import org.jspecify.annotations.Nullable;

/** Visits the corrupt, lost and stale ranges of a log in offset order. */
final class RepairPlan implements FetchPlan {
    /**
     * After this many repairs that each revealed corruption right after them, the rest of the segment is copied too.
     */
    private static final int MAX_ADJACENT_REPAIRS = 2;

    private final PartitionLog log;
    private long nextOffset;
    private int adjacentRepairCount;

    /** A stale range is intact, so its replacement is not counted as a repair. */
    private boolean isTargetStale;

    RepairPlan(PartitionLog log) {
        this.log = log;
    }

    @Override
    public boolean hasRanges() {
        return findDamagedRange(log, 0) != null;
    }

    @Override
    public void startSweep() {
        nextOffset = 0;
        adjacentRepairCount = 0;
    }

    @Override
    public RangeFetch.@Nullable Target chooseTarget() {
        OffsetRange damaged = findDamagedRange(log, nextOffset);
        if (damaged == null) {
            return null;
        }
        if (damaged.startOffset() > nextOffset) {
            adjacentRepairCount = 0;
        }
        isTargetStale = !damaged.equals(log.getDamage().findCorruptRange(nextOffset))
                && !damaged.equals(log.getDamage().findLostRange(nextOffset));
        long startOffset = Math.max(nextOffset, damaged.startOffset());
        long endOffset =
                adjacentRepairCount < MAX_ADJACENT_REPAIRS ? damaged.endOffset() : findHeldEnd(damaged.endOffset());
        return new RangeFetch.Target(new OffsetRange(startOffset, endOffset), RangeRequest.NO_ANCHOR);
    }

    @Override
    public void recordResult(RangeFetch.Result result) {
        if (result.copiedBytes() > 0 && !isTargetStale) {
            CodeProbes.recordHit("replication.range_repaired");
        }
        nextOffset = result.range().endOffset();
        adjacentRepairCount = result.copiedBytes() > 0 ? adjacentRepairCount + 1 : 0;
    }

    private long findHeldEnd(long endOffset) {
        return log.getRanges().listHeldRanges().stream()
                .map(HeldRange::range)
                .filter(range -> range.containsOffset(endOffset - 1))
                .mapToLong(OffsetRange::endOffset)
                .findFirst()
                .orElse(endOffset);
    }

    static @Nullable OffsetRange findDamagedRange(PartitionLog log, long offset) {
        OffsetRange corrupt = log.getDamage().findCorruptRange(offset);
        OffsetRange lost = log.getDamage().findLostRange(offset);
        return selectEarlier(selectEarlier(log.getRanges().findStaleRange(offset), corrupt), lost);
    }

    private static @Nullable OffsetRange selectEarlier(@Nullable OffsetRange first, @Nullable OffsetRange second) {
        return first == null || (second != null && second.startOffset() < first.startOffset()) ? second : first;
    }
}
