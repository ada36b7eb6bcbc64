package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.DecodedRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks every read of the compacted partition against all records that were ever acknowledged or read. */
public final class KeyValueChecker {
    public static final String TOPIC_NAME = "table";

    /** A null {@code value} is a tombstone. */
    public record Entry(String key, @Nullable String value) {}

    /** Bounds a record's bytes other than its key and value. */
    private static final int RECORD_OVERHEAD_BYTES = 9;

    /** Bounds the bytes that gzip adds to a batch. */
    private static final int CODEC_OVERHEAD_BYTES = 25;

    private final Set<Long> batchOffsets = new HashSet<>();
    private final NavigableMap<Long, Entry> entriesByOffset = new TreeMap<>();
    private final Map<String, Long> lastOffsetsByKey = new HashMap<>();

    /** For each source of reads, the offset of each key's tombstone that it has shown to be removed. */
    private final IdentityHashMap<Object, Map<String, Long>> purgedOffsetsBySource = new IdentityHashMap<>();

    /** All offsets from here to the last entry are known. */
    private long knownStartOffset;

    /**
     * Returns an upper bound of the largest size that the offsets from {@code startOffset} have had when fully
     * compacted, at any log end up to {@code endOffset}. Returns {@link Long#MAX_VALUE} if one of the records is
     * unknown.
     */
    long measureMaxCompactedBytes(long startOffset, long endOffset) {
        Map<String, Integer> sizesByKey = new HashMap<>();
        // A batch leaves at most its header, as a gap batch.
        long sizeBytes = RecordBatches.HEADER_SIZE;
        long maxBytes = 0;
        for (long offset = startOffset; offset < endOffset; offset++) {
            Entry entry = entriesByOffset.get(offset);
            if (entry == null) {
                return Long.MAX_VALUE;
            }
            int recordBytes = RECORD_OVERHEAD_BYTES
                    + CODEC_OVERHEAD_BYTES
                    + entry.key().length()
                    + Objects.requireNonNullElse(entry.value(), "").length();
            sizeBytes += recordBytes - Objects.requireNonNullElse(sizesByKey.put(entry.key(), recordBytes), 0);
            sizeBytes += batchOffsets.contains(offset) ? RecordBatches.HEADER_SIZE : 0;
            maxBytes = Math.max(maxBytes, sizeBytes);
        }
        return maxBytes;
    }

    /** Called with the records of an acknowledged batch. */
    public void recordBatch(long baseOffset, List<Entry> entries) {
        batchOffsets.add(baseOffset);
        for (int index = 0; index < entries.size(); index++) {
            recordEntry(baseOffset + index, entries.get(index));
        }
    }

    private void recordEntry(long offset, Entry entry) {
        if (offset > (entriesByOffset.isEmpty() ? 0 : entriesByOffset.lastKey() + 1)) {
            knownStartOffset = offset;
        }
        Entry previous = entriesByOffset.put(offset, entry);
        checkPromise(
                previous == null || previous.equals(entry),
                "P2: offset %d of the compacted partition was %s and is now %s",
                offset,
                String.valueOf(previous),
                entry);
        lastOffsetsByKey.merge(entry.key(), offset, Math::max);
    }

    /**
     * @param origin a replica, or one object for all consumers
     * @param committedEndOffset no replica has committed more
     */
    void checkBatch(Object origin, ByteBuf source, int index, long committedEndOffset) {
        Map<String, Long> purgedOffsets = purgedOffsetsBySource.computeIfAbsent(origin, _ -> new HashMap<>());
        long nextOffset = RecordBatches.getBaseOffset(source, index);
        batchOffsets.add(nextOffset);
        for (DecodedRecord record : DecodedRecord.decodeBatch(source, index)) {
            checkRemovedOffsets(nextOffset, record.offset(), committedEndOffset, purgedOffsets);
            nextOffset = record.offset() + 1;
            Entry entry = new Entry(String.valueOf(decodeText(record.key())), decodeText(record.value()));
            recordEntry(record.offset(), entry);
            checkPromise(
                    entry.value() == null || record.offset() > purgedOffsets.getOrDefault(entry.key(), -1L),
                    "P2: deleted %s is back at offset %d, after the removal of its tombstone",
                    entry,
                    record.offset());
        }
        checkRemovedOffsets(nextOffset, RecordBatches.getEndOffset(source, index), committedEndOffset, purgedOffsets);
    }

    private void checkRemovedOffsets(
            long startOffset, long endOffset, long committedEndOffset, Map<String, Long> purgedOffsets) {
        checkPromise(startOffset <= endOffset, "P2: offset %d is out of order in its batch", endOffset);
        entriesByOffset.subMap(startOffset, endOffset).forEach((offset, entry) -> {
            boolean isLast = offset.equals(lastOffsetsByKey.get(entry.key()))
                    && offset >= knownStartOffset
                    && entriesByOffset.lastKey() + 1 >= committedEndOffset;
            if (isLast) {
                checkPromise(
                        entry.value() == null,
                        "P1: compaction has removed %s, the last record of its key, at offset %d",
                        entry,
                        offset);
                CodeProbes.recordHit("client.tombstone_found_removed");
                purgedOffsets.put(entry.key(), offset);
            }
        });
    }

    private static @Nullable String decodeText(byte @Nullable [] bytes) {
        return bytes == null ? null : new String(bytes, US_ASCII);
    }
}
