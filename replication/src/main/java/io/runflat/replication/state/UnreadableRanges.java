package io.runflat.replication.state;

import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The offsets of a log that are absent, corrupt or lost. */
public final class UnreadableRanges {
    private UnreadableRanges() {}

    /** Returns disjoint ranges in ascending order. */
    public static List<OffsetRange> listRanges(PartitionLog log) {
        List<OffsetRange> ranges = new ArrayList<>();
        log.getRanges().listAbsentRanges().forEach(absent -> ranges.add(absent.range()));
        addRanges(ranges, log.getDamage()::findCorruptRange);
        addRanges(ranges, log.getDamage()::findLostRange);
        ranges.sort(Comparator.comparingLong(OffsetRange::startOffset));
        List<OffsetRange> merged = new ArrayList<>();
        for (OffsetRange range : ranges) {
            OffsetRange first = !merged.isEmpty() && merged.getLast().endOffset() >= range.startOffset()
                    ? merged.removeLast()
                    : range;
            merged.add(new OffsetRange(first.startOffset(), Math.max(first.endOffset(), range.endOffset())));
        }
        return merged;
    }

    private static void addRanges(List<OffsetRange> ranges, LongFunction<@Nullable OffsetRange> findRange) {
        for (OffsetRange range = findRange.apply(0); range != null; range = findRange.apply(range.endOffset())) {
            ranges.add(range);
        }
    }
}
