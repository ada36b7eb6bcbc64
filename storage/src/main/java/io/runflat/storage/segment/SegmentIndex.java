package io.runflat.storage.segment;

import io.runflat.common.CodeProbes;
import io.runflat.common.file.FileHandle;
import io.runflat.storage.file.Blocks;
import io.runflat.storage.io.DirectoryContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The offset and time index of one segment, loaded for one lookup. The file is never synced: each entry has a checksum,
 * and a missing entry only lengthens the scan that follows, until the scrub rebuilds it.
 */
final class SegmentIndex {
    /** Covers 8 GiB with the default interval. Higher slots are not rebuilt. */
    static final int MAX_SLOT = 1 << 16;

    private final Segment segment;
    private final ByteBuffer slots;
    private final int slotCount;

    private SegmentIndex(Segment segment, ByteBuffer slots, int slotCount) {
        this.segment = segment;
        this.slots = slots;
        this.slotCount = slotCount;
    }

    static SegmentIndex loadIndex(DirectoryContext context, Segment segment, ReadBuffer readBuffer) throws IOException {
        // Later slots describe batches that a crash has made obsolete, or that the caller does not know yet.
        long lastSlot = segment.endPosition() / segment.indexIntervalBytes();
        ByteBuffer slots = ByteBuffer.allocate(0);
        if (lastSlot > 0) {
            Path path = SegmentFiles.getIndexPath(context, segment);
            try (FileHandle file = StoredFiles.openIfReadable(context.fileSystem(), path)) {
                if (file == null) {
                    CodeProbes.recordHit("storage.index_missing");
                    return new SegmentIndex(segment, slots, 0);
                }
                int sizeBytes =
                        Math.toIntExact((Math.min(lastSlot, file.getSize() / IndexEntry.SIZE) + 1) * IndexEntry.SIZE);
                ByteBuffer buffer = readBuffer.prepareBuffer((int) Blocks.alignUp(sizeBytes));
                int readBytes = Math.min(sizeBytes, context.blockReader().readBlocks(file, path, buffer, 0));
                slots = ByteBuffer.allocate(readBytes).put(0, buffer, 0, readBytes);
            }
        }
        return new SegmentIndex(segment, slots, slots.capacity() / IndexEntry.SIZE);
    }

    /**
     * Returns the last entry that satisfies {@code condition}, which holds for a prefix, but none below
     * {@code firstEntry}.
     */
    IndexEntry findLastEntry(IndexEntry firstEntry, Predicate<IndexEntry> condition) {
        IndexEntry result = firstEntry;
        int low = 1;
        int high = slotCount - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            int slot = middle;
            IndexEntry entry = IndexEntry.decodeEntry(slots, slot, segment.id());
            while (entry == null && slot < high) {
                CodeProbes.recordHit("storage.index_entry_damaged");
                entry = IndexEntry.decodeEntry(slots, ++slot, segment.id());
            }
            if (entry != null && condition.test(entry)) {
                result = entry.offset() >= firstEntry.offset() ? entry : firstEntry;
                low = slot + 1;
            } else {
                high = middle - 1;
            }
        }
        return result;
    }

    /**
     * Returns the lowest known boundary above {@code offset}, at the latest the segment's end. A repair of format
     * version 1 moved batches, so a slot that was rebuilt afterwards can be above the next one.
     */
    IndexEntry findEntryAbove(long offset) {
        IndexEntry result = new IndexEntry(segment.endOffset(), segment.endPosition(), segment.maxTimestampMs());
        for (int slot = 1; slot < slotCount; slot++) {
            long unverifiedOffset = slots.getLong(slot * IndexEntry.SIZE);
            if (unverifiedOffset > offset && unverifiedOffset < result.offset()) {
                result = Objects.requireNonNullElse(IndexEntry.decodeEntry(slots, slot, segment.id()), result);
            }
        }
        return result;
    }

    boolean hasSlot(int slot) {
        return slot < slotCount && IndexEntry.decodeEntry(slots, slot, segment.id()) != null;
    }

    boolean hasMissingSlots(long fromPosition) {
        int firstSlot = (int) Math.min(fromPosition / segment.indexIntervalBytes(), MAX_SLOT) + 1;
        long lastSlot = Math.min(segment.endPosition() / segment.indexIntervalBytes(), MAX_SLOT);
        return !IntStream.rangeClosed(firstSlot, (int) lastSlot).allMatch(this::hasSlot);
    }
}
