package io.runflat.storage.segment;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Runs one {@link SegmentQuery.Verify}, and derives the index slots of the batches that it passes. */
final class SegmentVerifier {
    /** Bounds the time for which one query decompresses, as a multiple of its size. */
    private static final int MAX_COMPRESSION_RATIO = 64;

    private final SegmentScanner scanner;
    private final Extent extent;
    private final Segment segment;
    private final SegmentQuery.Verify query;
    private final List<ReadResult.Corrupt> corruptRanges = new ArrayList<>();
    private final NavigableMap<Integer, IndexEntry> entriesBySlot = new TreeMap<>();
    private IndexEntry cursor;
    private long startOffset = Long.MAX_VALUE;
    private long readBytes;

    SegmentVerifier(SegmentScanner scanner, Extent extent, SegmentQuery.Verify query) {
        this.scanner = scanner;
        this.extent = extent;
        this.segment = extent.segment();
        this.query = query;
        this.cursor = extent.firstEntry();
    }

    /** The valid content of the slots that the verified batches cover. */
    NavigableMap<Integer, IndexEntry> getEntriesBySlot() {
        return entriesBySlot;
    }

    ReadResult.Verified verifyBatches() throws IOException {

        scanner.disableReadScaling();
        IndexEntry hint = query.startHint();
        boolean usesHint = hint != null && canContinueAt(hint);
        // An entry at the hint's offset could skip corrupt padding.
        long seekOffset = hint == null ? query.fromOffset() : hint.offset() - 1;
        cursor = hint != null && usesHint ? hint : scanner.seekToLastEntry(entry -> entry.offset() <= seekOffset);
        scanner.seekTo(cursor.offset(), cursor.position());
        boolean hasMissingSlots = !usesHint
                && scanner.getIndex().hasMissingSlots(extent.firstEntry().position());
        // Without this minimum, corruption at the hint could make every step end at the hint again.
        long minEndOffset = hint == null ? 0 : hint.offset() + 1;
        while (!scanner.isAtEnd()
                && cursor.offset() < query.toOffset()
                && ((readBytes < query.sizeBytes() && !scanner.hasReachedReadLimit())
                        || cursor.offset() < minEndOffset)) {
            // The end of the window is a good end of the step: the next step would read a new window again.
            boolean allowRead = readBytes <= query.sizeBytes() / 2 || cursor.offset() < minEndOffset;
            if (scanner.nextBatch(allowRead) && (!isInResult() || scanner.loadBatch())) {
                acceptBatch();
            } else if (allowRead) {
                skipCorruption();
            } else {
                break;
            }
        }
        return new ReadResult.Verified(
                Math.min(startOffset, cursor.offset()),
                cursor,
                List.copyOf(corruptRanges),
                (int) Math.min(readBytes, Integer.MAX_VALUE),
                hasMissingSlots);
    }

    private boolean canContinueAt(IndexEntry hint) throws IOException {
        scanner.seekTo(hint.offset(), hint.position());
        return scanner.nextBatch(true);
    }

    /** The batches that lead from an index entry to the requested offset are not loaded, so they prove nothing. */
    private boolean isInResult() {
        return scanner.getNextOffset() > Math.min(query.fromOffset(), startOffset);
    }

    private void acceptBatch() {
        IndexEntry end = new IndexEntry(
                scanner.getNextOffset(),
                scanner.getNextPosition(),
                Math.max(cursor.maxTimestampMs(), scanner.getBatchTimestampMs()));
        if (isInResult()) {
            startOffset = Math.min(startOffset, cursor.offset());
            readBytes += Math.max(scanner.getStoredBytes(), scanner.getBatchBytes() / MAX_COMPRESSION_RATIO);
            if (scanner.isAtPlaceholder()) {
                corruptRanges.add(new ReadResult.Corrupt(cursor.offset(), end.offset(), true));
            }
        } else {
            readBytes += end.position() - cursor.position();
        }
        // After a repair of format version 1, the last batch may end before the segment does.
        int lastSlot = getSlot(end.offset() == segment.endOffset() ? segment.endPosition() : end.position());
        for (int slot = getSlot(cursor.position()) + 1; slot <= lastSlot; slot++) {
            entriesBySlot.put(slot, end);
        }
        cursor = end;
    }

    private void skipCorruption() throws IOException {
        IndexEntry end = scanner.findEndOfCorruption();
        startOffset = Math.min(startOffset, cursor.offset());
        corruptRanges.add(new ReadResult.Corrupt(cursor.offset(), end.offset(), false));
        readBytes += segment.indexIntervalBytes();
        cursor = new IndexEntry(end.offset(), end.position(), Math.max(cursor.maxTimestampMs(), end.maxTimestampMs()));
        scanner.seekTo(end.offset(), end.position());
    }

    private int getSlot(long position) {
        return (int) Math.min(position / segment.indexIntervalBytes(), SegmentIndex.MAX_SLOT);
    }
}
