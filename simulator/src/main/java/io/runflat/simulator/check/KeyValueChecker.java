package io.runflat.simulator.check;

import static io.runflat.simulator.check.Violations.checkPromise;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.DecodedRecord;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks every read of the compacted partition against all records that were ever acknowledged or read. */
public final class KeyValueChecker {
    public static final String TOPIC_NAME = "table";

    /** A null {@code value} is a tombstone. */
    public record Entry(String key, @Nullable String value) {}

    private final NavigableMap<Long, Entry> entriesByOffset = new TreeMap<>();
    private final Map<String, Long> lastOffsetsByKey = new HashMap<>();

    /** For each source of reads, the offset of each key's tombstone that it has shown to be removed. */
    private final IdentityHashMap<Object, Map<String, Long>> purgedOffsetsBySource = new IdentityHashMap<>();

    /** All offsets from here to the last entry are known. */
    private long knownStartOffset;

    public void recordEntry(long offset, Entry entry) {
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
