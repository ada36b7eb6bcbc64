package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.PartitionId;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.IndexEntry;
import io.runflat.storage.segment.Replacement;
import io.runflat.storage.segment.Segment;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The disjoint extents of one log. Together with the unflushed batches of the tail, they cover all offsets from the
 * start of the log. Both may have an offset: replay keeps in memory what had been flushed, and then perhaps replaced.
 *
 * <p>Methods that remove extents return the segments whose files are no longer needed.
 */
final class ExtentMap {
    private final NavigableMap<Long, Extent> extentsByEndOffset = new TreeMap<>();

    /** The extents that are not held. */
    private final NavigableMap<Long, Extent> holesByEndOffset = new TreeMap<>();

    private long heldBytes;
    private long storedBytes;
    private long compactedEndOffset;
    private long staleEndOffset;

    /**
     * Null after a restart: beyond its checkpointed end, the last file and its index may hold obsolete data. Never a
     * segment whose last offset is replaced, since a truncation of its file may be pending.
     */
    private @Nullable Segment appendableSegment;

    /** A running flush extends this segment, so its files are needed even if it has no extent. */
    private @Nullable Segment flushTarget;

    SequencedCollection<Extent> getExtents() {
        return Collections.unmodifiableSequencedCollection(extentsByEndOffset.sequencedValues());
    }

    Collection<Extent> getHoles() {
        return Collections.unmodifiableCollection(holesByEndOffset.values());
    }

    boolean isEmpty() {
        return extentsByEndOffset.isEmpty();
    }

    boolean hasHoles() {
        return !holesByEndOffset.isEmpty();
    }

    List<Segment> listSegments() {
        return listSegments(extentsByEndOffset.values());
    }

    /** No extent at or above this offset is compacted. */
    long getCompactedEndOffset() {
        return compactedEndOffset;
    }

    /**
     * Below this offset, the tail may have batches of a hole that compaction has removed from the uploaded copy. A hole
     * stores that bound as its clean offset.
     */
    long getStaleEndOffset() {
        return staleEndOffset;
    }

    long getHeldBytes() {
        return heldBytes;
    }

    /** The size of the held batches on the disk, after compression. */
    long getStoredBytes() {
        return storedBytes;
    }

    /** Returns the end of the last extent that ends at or below {@code offset}, or 0. */
    long findLastEnd(long offset) {
        return Objects.requireNonNullElse(extentsByEndOffset.floorKey(offset), 0L);
    }

    /** Returns the extent that contains {@code offset}. */
    @Nullable
    Extent findExtent(long offset) {
        Map.Entry<Long, Extent> entry = extentsByEndOffset.higherEntry(offset);
        return entry != null && entry.getValue().startOffset() <= offset ? entry.getValue() : null;
    }

    /** Returns the first held extent that ends above {@code offset}. */
    @Nullable
    Extent findNextHeldExtent(long offset) {
        return extentsByEndOffset.tailMap(offset, false).values().stream()
                .filter(Extent::isHeld)
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the first consecutive offsets at or above {@code offset} that are in holes and that {@code head} covers.
     */
    @Nullable
    OffsetRange findCoveredHoles(RemoteHead head, long offset) {
        OffsetRange found = null;
        for (Extent hole : holesByEndOffset.tailMap(offset, false).values()) {
            OffsetRange covered = head.findCoveredRange(Math.max(offset, hole.startOffset()));
            if (covered == null || (found != null && covered.startOffset() > found.endOffset())) {
                break;
            }
            if (covered.startOffset() < hole.endOffset()) {
                found = new OffsetRange(
                        found == null ? covered.startOffset() : found.startOffset(),
                        Math.min(covered.endOffset(), hole.endOffset()));
            }
        }
        return found;
    }

    /** Returns the extents that have offsets in the range. */
    List<Extent> listExtents(long startOffset, long endOffset) {
        return extentsByEndOffset.tailMap(startOffset, false).values().stream()
                .takeWhile(extent -> extent.startOffset() < endOffset)
                .toList();
    }

    /** Returns whether the same segment still provides all offsets of {@code extent}. */
    boolean containsExtent(Extent extent) {
        Extent current = findExtent(extent.startOffset());
        return current != null && hasSegment(current, extent.segment()) && current.endOffset() >= extent.endOffset();
    }

    boolean usesSegment(Segment segment) {
        return usesSegmentFrom(segment, segment.baseOffset());
    }

    private boolean usesSegmentFrom(Segment segment, long offset) {
        return (flushTarget != null && flushTarget.id() == segment.id())
                || listExtents(offset, segment.endOffset()).stream().anyMatch(extent -> hasSegment(extent, segment));
    }

    /** Returns the held extent that ends at {@code endOffset}, if nothing after its batches is needed. */
    @Nullable
    Extent findTruncatableExtent(long endOffset) {
        Extent extent = extentsByEndOffset.get(endOffset);
        return extent != null && extent.isHeld() && !usesSegmentFrom(extent.segment(), endOffset) ? extent : null;
    }

    /** Returns the segment that a flush from {@code offset} may extend. */
    @Nullable
    Segment findAppendableSegment(long offset) {
        return appendableSegment != null && appendableSegment.endOffset() == offset ? appendableSegment : null;
    }

    void startFlush(Segment target) {
        flushTarget = target;
    }

    /**
     * Adds the offsets by which {@code written} exceeds {@code target}, except those that a replacement provides. If
     * there are none, the file is not writable, and the next flush starts a new segment.
     */
    List<Segment> completeFlush(Segment target, Segment written) {
        flushTarget = null;
        long offset = target.endOffset();
        IndexEntry entry = target.endPosition() == 0
                ? IndexEntry.createFirstEntry(target)
                : new IndexEntry(offset, target.endPosition(), target.maxTimestampMs());
        long startOffset = offset;
        for (Extent earlier : listExtents(written.baseOffset(), offset)) {
            if (hasSegment(earlier, written)) {
                removeExtent(earlier);
                if (earlier.endOffset() == offset) {
                    startOffset = earlier.startOffset();
                    entry = earlier.firstEntry();
                } else {
                    putExtent(new Extent(written, earlier.startOffset(), earlier.endOffset(), earlier.firstEntry()));
                }
            }
        }
        for (Extent replacement : listExtents(offset, written.endOffset())) {
            putExtent(new Extent(written, startOffset, replacement.startOffset(), entry));
            startOffset = replacement.endOffset();
        }
        putExtent(new Extent(written, startOffset, written.endOffset(), entry));
        appendableSegment = written.endOffset() > Math.max(offset, startOffset) ? written : null;
        return releaseSegments(List.of(written));
    }

    /** {@code extent} lies above all others. */
    void addLast(Extent extent) {
        long endOffset = findLastEnd(Long.MAX_VALUE);
        checkState(
                extent.startOffset() >= endOffset,
                "Extent starts below the end of the last: startOffset=%s, endOffset=%s",
                extent.startOffset(),
                endOffset);
        putExtent(extent);
    }

    /** {@code hole} is the last extent. */
    void extendHole(Extent hole, long endOffset, long addedBytes) {
        Segment segment = hole.segment();
        removeExtent(hole);
        addLast(Extent.coverSegment(Segment.createHole(
                segment.partitionId(),
                new OffsetRange(hole.startOffset(), endOffset),
                hole.getSizeBytes() + addedBytes,
                segment.maxTimestampMs())));
    }

    List<Segment> replaceRange(Replacement replacement) {
        Segment segment = replacement.segment();
        List<Extent> replaced = listExtents(segment.baseOffset(), segment.endOffset());
        for (Extent extent : replaced) {
            removeExtent(extent);
            putExtent(extent.limitTo(segment.baseOffset()));
            putExtent(replacement.createSuccessor(extent));
            if (appendableSegment != null && hasSegment(extent, appendableSegment)) {
                appendableSegment = null;
            }
        }
        putExtent(Extent.coverSegment(segment));
        return releaseSegments(listSegments(replaced));
    }

    /** Removes the extents that end at or below {@code offset}. */
    List<Segment> removeBelow(long offset) {
        List<Extent> removed =
                List.copyOf(extentsByEndOffset.headMap(offset, true).values());
        removed.forEach(this::removeExtent);
        return releaseSegments(listSegments(removed));
    }

    /**
     * Replaces all offsets below the end of {@code hole}. The caller deletes what a running flush writes, unless it is
     * in use.
     */
    List<Segment> replacePrefix(Extent hole) {
        flushTarget = null;
        appendableSegment = null;
        List<Extent> replaced = listExtents(0, hole.endOffset());
        for (Extent extent : replaced) {
            removeExtent(extent);
            putExtent(new Extent(extent.segment(), hole.endOffset(), extent.endOffset(), extent.firstEntry()));
        }
        putExtent(hole);
        return releaseSegments(listSegments(replaced));
    }

    /**
     * Removes the offsets at or above {@code offset}. The caller deletes what a running flush writes, unless it is in
     * use.
     */
    List<Segment> removeFrom(long offset) {
        flushTarget = null;
        appendableSegment = null;
        compactedEndOffset = Math.min(compactedEndOffset, offset);
        staleEndOffset = Math.min(staleEndOffset, offset);
        List<Extent> removed = listExtents(offset, Long.MAX_VALUE);
        for (Extent extent : removed) {
            removeExtent(extent);
            putExtent(extent.limitTo(offset));
        }
        return releaseSegments(listSegments(removed));
    }

    /** The caller deletes what a running flush writes. */
    List<Segment> removeAll() {
        flushTarget = null;
        compactedEndOffset = 0;
        staleEndOffset = 0;
        appendableSegment = null;
        return removeBelow(Long.MAX_VALUE);
    }

    void replaceWriteTimes(ToLongFunction<Extent> writeTimeMs) {
        extentsByEndOffset.replaceAll((_, extent) -> extent.withWriteTime(writeTimeMs.applyAsLong(extent)));
        holesByEndOffset.replaceAll((_, extent) -> extent.withWriteTime(writeTimeMs.applyAsLong(extent)));
    }

    void encodeExtents(ByteBuf output) {
        output.writeInt(extentsByEndOffset.size());
        extentsByEndOffset.values().forEach(extent -> extent.encodeExtent(output));
    }

    void decodeExtents(PartitionId partitionId, ByteBuf input, int formatVersion) {
        for (int count = input.readInt(); count > 0; count--) {
            addLast(Extent.decodeExtent(partitionId, input, formatVersion));
        }
    }

    private List<Segment> releaseSegments(List<Segment> candidates) {
        List<Segment> unused =
                candidates.stream().filter(segment -> !usesSegment(segment)).toList();
        if (appendableSegment != null && !usesSegment(appendableSegment)) {
            appendableSegment = null;
        }
        return unused;
    }

    /** Ignores an extent without offsets. */
    private void putExtent(Extent extent) {
        if (extent.startOffset() < extent.endOffset()) {
            extentsByEndOffset.put(extent.endOffset(), extent);
            if (extent.isHeld()) {
                heldBytes += extent.getSizeBytes();
                storedBytes += extent.segment().estimateStoredBytes(extent.getSizeBytes());
                if (extent.segment().compaction().isCompacted()) {
                    compactedEndOffset = Math.max(compactedEndOffset, extent.endOffset());
                }
            } else {
                holesByEndOffset.put(extent.endOffset(), extent);
                staleEndOffset = Math.max(
                        staleEndOffset,
                        Math.min(
                                extent.endOffset(),
                                extent.segment().compaction().cleanOffset()));
            }
        }
    }

    private void removeExtent(Extent extent) {
        extentsByEndOffset.remove(extent.endOffset());
        holesByEndOffset.remove(extent.endOffset());
        if (extent.isHeld()) {
            heldBytes -= extent.getSizeBytes();
            storedBytes -= extent.segment().estimateStoredBytes(extent.getSizeBytes());
        }
    }

    private static boolean hasSegment(Extent extent, Segment segment) {
        return extent.isHeld() && extent.segment().id() == segment.id();
    }

    private static List<Segment> listSegments(Collection<Extent> extents) {
        LongHashSet ids = new LongHashSet();
        return extents.stream()
                .filter(Extent::isHeld)
                .map(Extent::segment)
                .filter(segment -> ids.add(segment.id()))
                .toList();
    }
}
