package io.runflat.kafka.mirror;

import static io.runflat.kafka.mirror.LogReader.getValue;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares the last record of each key in compacted logs, since each cluster removes the earlier ones at its own time.
 * Keys that exceed the heap are compared in several passes: by partition, and then by the low bits of their hashes.
 */
final class KeyComparison {
    /** Of the heap, for one entry of either log, with as much again for the clients and the collector. */
    private static final int BYTES_PER_KEY = 256;

    private final LogReader source;
    private final LogReader target;
    private final BiConsumer<TopicPartition, String> onProblem;
    private final long maxKeyCount;

    private long keyCount;

    /** {@code onProblem} receives each problem with its source partition, and perhaps several of one. */
    KeyComparison(LogReader source, LogReader target, long heapBytes, BiConsumer<TopicPartition, String> onProblem) {
        this.source = source;
        this.target = target;
        this.onProblem = onProblem;
        this.maxKeyCount = heapBytes / BYTES_PER_KEY;
    }

    void compareLogs(List<ComparedLogs> logs) {
        compareKeys(logs, 0, 0);
    }

    /** Compares the keys whose hashes have {@code hashBits} under {@code hashMask}. */
    private void compareKeys(List<ComparedLogs> logs, long hashMask, long hashBits) {
        if (tryCompareKeys(logs, hashMask, hashBits)) {
            return;
        }
        if (logs.size() > 1) {
            compareKeys(logs.subList(0, logs.size() / 2), hashMask, hashBits);
            compareKeys(logs.subList(logs.size() / 2, logs.size()), hashMask, hashBits);
        } else {
            compareKeys(logs, 2 * hashMask + 1, hashBits);
            compareKeys(logs, 2 * hashMask + 1, hashBits + hashMask + 1);
        }
    }

    /** Returns false if the keys exceed the limit. */
    private boolean tryCompareKeys(List<ComparedLogs> logs, long hashMask, long hashBits) {
        keyCount = 0;
        var originals =
                readLastRecords(source, logs.stream().map(ComparedLogs::source).toList(), hashMask, hashBits);
        var copies =
                readLastRecords(target, logs.stream().map(ComparedLogs::copy).toList(), hashMask, hashBits);
        if (keyCount > maxKeyCount) {
            return false;
        }
        for (ComparedLogs pair : logs) {
            String problem = findProblem(
                    pair,
                    getValue(originals, pair.source().partition()),
                    getValue(copies, pair.copy().partition()));
            if (problem != null) {
                onProblem.accept(pair.source().partition(), problem);
            }
        }
        return true;
    }

    private Map<TopicPartition, Map<Long, RecordSummary>> readLastRecords(
            LogReader reader, List<ComparedLogs.Log> logs, long hashMask, long hashBits) {
        Map<TopicPartition, Map<Long, RecordSummary>> lastRecords = new HashMap<>();
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        for (ComparedLogs.Log log : logs) {
            lastRecords.put(log.partition(), new HashMap<>());
            startOffsets.put(log.partition(), log.startOffset());
            endOffsets.put(log.partition(), log.endOffset());
        }
        reader.scanRecords(startOffsets, endOffsets, (partition, record) -> {
            RecordSummary summary = RecordSummary.summarizeRecord(record);
            if (summary.hasKey()
                    && (summary.keyHash() & hashMask) == hashBits
                    && getValue(lastRecords, partition).put(summary.keyHash(), summary) == null) {
                keyCount++;
            }
            return keyCount <= maxKeyCount;
        });
        return lastRecords;
    }

    private static @Nullable String findProblem(
            ComparedLogs logs, Map<Long, RecordSummary> originals, Map<Long, RecordSummary> copies) {
        RecordSummary missing = originals.values().stream()
                .filter(original -> !isCopied(logs, original, copies.get(original.keyHash())))
                .min(Comparator.comparingLong(RecordSummary::offset))
                .orElse(null);
        if (missing != null) {
            return ComparedLogs.describeMissingRecord(missing);
        }
        // A source with a deleted prefix lacks the keys of the copy's oldest records.
        long startOffset = logs.source().startOffset() == 0
                ? 0
                : copies.values().stream()
                        .filter(copied -> originals.containsKey(copied.keyHash()))
                        .mapToLong(RecordSummary::offset)
                        .reduce(Long.MAX_VALUE, Math::min);
        return copies.values().stream()
                .filter(copied -> copied.offset() >= startOffset
                        && !copied.isTombstone()
                        && copied.timestamp() >= logs.minTimestamp()
                        && !originals.containsKey(copied.keyHash()))
                .min(Comparator.comparingLong(RecordSummary::offset))
                .map(ComparedLogs::describeExtraRecord)
                .orElse(null);
    }

    private static boolean isCopied(ComparedLogs logs, RecordSummary original, @Nullable RecordSummary copied) {
        return copied == null
                ? original.isTombstone() || original.timestamp() < logs.minTimestamp()
                : copied.isCopyOf(original) || (original.isTombstone() && copied.isTombstone());
    }
}
