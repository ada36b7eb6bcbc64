package io.runflat.storage.log;

import static io.runflat.common.Checks.checkFormat;

import io.netty.buffer.ByteBuf;
import io.runflat.storage.OffsetRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** A set of offsets, as disjoint ranges that do not touch. */
final class OffsetRanges {
    /** Shared and immutable until the first range, which most logs never have. */
    private NavigableMap<Long, OffsetRange> rangesByEndOffset = Collections.emptyNavigableMap();

    boolean isEmpty() {
        return rangesByEndOffset.isEmpty();
    }

    /** Returns the first range that ends above {@code offset}. */
    @Nullable
    OffsetRange findRange(long offset) {
        Map.Entry<Long, OffsetRange> entry = rangesByEndOffset.higherEntry(offset);
        return entry == null ? null : entry.getValue();
    }

    boolean overlapsRange(long startOffset, long endOffset) {
        OffsetRange range = findRange(startOffset);
        return range != null && range.startOffset() < endOffset;
    }

    boolean containsOffset(long offset) {
        OffsetRange range = findRange(offset);
        return range != null && range.containsOffset(offset);
    }

    /** Returns the end of the range that contains {@code offset}, or {@code offset} if there is none. */
    long findEndOfRange(long offset) {
        OffsetRange range = findRange(offset);
        return range != null && range.containsOffset(offset) ? range.endOffset() : offset;
    }

    /** Returns the end of the last range that ends at or below {@code offset}, or 0. */
    long findLastEnd(long offset) {
        return Objects.requireNonNullElse(rangesByEndOffset.floorKey(offset), 0L);
    }

    /** Returns whether the set changed. */
    boolean addRange(long startOffset, long endOffset) {
        OffsetRange lower = findRange(startOffset - 1);
        OffsetRange upper = findRange(endOffset - 1);
        long mergedStart = lower == null ? startOffset : Math.min(startOffset, lower.startOffset());
        long mergedEnd = upper == null || upper.startOffset() > endOffset ? endOffset : upper.endOffset();
        OffsetRange next = findRange(mergedEnd);
        OffsetRange merged = new OffsetRange(
                mergedStart, next != null && next.startOffset() == mergedEnd ? next.endOffset() : mergedEnd);
        if (startOffset >= endOffset || merged.equals(lower)) {
            return false;
        }
        removeRange(merged.startOffset(), merged.endOffset());
        putRange(merged.startOffset(), merged.endOffset());
        return true;
    }

    /** Returns whether the set changed. */
    boolean removeRange(long startOffset, long endOffset) {
        boolean changed = false;
        for (OffsetRange range = findRange(startOffset);
                startOffset < endOffset && range != null && range.startOffset() < endOffset;
                range = findRange(startOffset)) {
            rangesByEndOffset.remove(range.endOffset());
            putRange(range.startOffset(), startOffset);
            putRange(endOffset, range.endOffset());
            changed = true;
        }
        return changed;
    }

    /** Adds the shortest gaps to the set until it has at most {@code maxCount} ranges. */
    void mergeNearestRanges(int maxCount) {
        if (rangesByEndOffset.size() > maxCount) {
            rangesByEndOffset.values().stream()
                    .gather(Gatherers.windowSliding(2))
                    .map(pair -> new OffsetRange(
                            /* startOffset= */ pair.getFirst().endOffset(),
                            /* endOffset= */ pair.getLast().startOffset()))
                    .sorted(Comparator.comparingLong(gap -> gap.endOffset() - gap.startOffset()))
                    .limit(rangesByEndOffset.size() - maxCount)
                    .toList()
                    .forEach(gap -> addRange(gap.startOffset(), gap.endOffset()));
        }
    }

    void encodeRanges(ByteBuf output) {
        output.writeInt(rangesByEndOffset.size());
        rangesByEndOffset
                .values()
                .forEach(range -> output.writeLong(range.startOffset()).writeLong(range.endOffset()));
    }

    void decodeRanges(ByteBuf input) {
        rangesByEndOffset = Collections.emptyNavigableMap();
        long previousEnd = -1;
        for (int count = input.readInt(); count > 0; count--) {
            OffsetRange range = new OffsetRange(input.readLong(), input.readLong());
            checkFormat(
                    previousEnd < range.startOffset() && range.startOffset() < range.endOffset(),
                    "Damaged ranges are not ascending: previousEnd=%s, range=%s",
                    previousEnd,
                    range);
            putRange(range.startOffset(), range.endOffset());
            previousEnd = range.endOffset();
        }
    }

    private void putRange(long startOffset, long endOffset) {
        if (startOffset < endOffset) {
            if (isEmpty()) {
                rangesByEndOffset = new TreeMap<>();
            }
            rangesByEndOffset.put(endOffset, new OffsetRange(startOffset, endOffset));
        }
    }
}
