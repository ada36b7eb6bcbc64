package io.runflat.kafka.mirror;

import static io.runflat.kafka.mirror.LogReader.getValue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Compares logs that are not compacted. From its first record that cannot have expired, the source must be a suffix of
 * the copy. The two are read alternately, one window of records per partition at a time.
 */
final class SequenceComparison {
    private static final int MAX_CONCURRENT_PARTITIONS = 32;
    private static final int MAX_PENDING_RECORDS = 500_000;

    private final ComparedLogs logs;
    /** The source's records that the copy has yet to show. */
    private final Queue<RecordSummary> pending = new ArrayDeque<>();

    /** How many records of the copy precede the suffix, from the first that equals the source's first. */
    private long skipCount;

    private long sourceOffset;
    private long copyOffset;
    private boolean hasSourceStarted;
    private boolean hasCopyStarted;
    private long extraCount;
    private @Nullable RecordSummary firstExtra;

    private SequenceComparison(ComparedLogs logs, long skipCount) {
        this.logs = logs;
        this.skipCount = skipCount;
        this.sourceOffset = logs.source().startOffset();
        this.copyOffset = logs.copy().startOffset();
    }

    /** Passes each problem to {@code onProblem}, with its source partition. */
    static void compareLogs(
            LogReader source, LogReader target, List<ComparedLogs> logs, BiConsumer<TopicPartition, String> onProblem) {
        for (List<ComparedLogs> group : logs.stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_PARTITIONS))
                .toList()) {
            List<SequenceComparison> comparisons =
                    group.stream().map(pair -> new SequenceComparison(pair, 0)).toList();
            readLogs(source, target, comparisons);
            for (SequenceComparison comparison : comparisons) {
                String problem = comparison.findProblem(source, target);
                if (problem != null) {
                    onProblem.accept(comparison.logs.source().partition(), problem);
                }
            }
        }
    }

    /** The copy's older records may repeat the source's first ones, and then only a later start matches. */
    private @Nullable String findProblem(LogReader source, LogReader target) {
        if (!pending.isEmpty()) {
            return ComparedLogs.describeMissingRecord(pending.element());
        }
        if (firstExtra == null) {
            return null;
        }
        SequenceComparison shifted = new SequenceComparison(logs, extraCount);
        readLogs(source, target, List.of(shifted));
        return shifted.pending.isEmpty() && shifted.extraCount == 0
                ? null
                : ComparedLogs.describeExtraRecord(firstExtra);
    }

    private static void readLogs(LogReader source, LogReader target, List<SequenceComparison> comparisons) {
        List<SequenceComparison> running = new ArrayList<>(comparisons);
        while (!running.isEmpty()) {
            readSources(source, running, MAX_PENDING_RECORDS / running.size());
            running.removeIf(comparison -> !comparison.hasSourceStarted);
            readCopies(target, running);
            running.removeIf(comparison -> comparison.hasSourceEnded() || !comparison.pending.isEmpty());
        }
    }

    private static void readSources(LogReader source, List<SequenceComparison> comparisons, int windowSize) {
        Map<TopicPartition, SequenceComparison> byPartition = new HashMap<>();
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        for (SequenceComparison comparison : comparisons) {
            ComparedLogs.Log log = comparison.logs.source();
            byPartition.put(log.partition(), comparison);
            startOffsets.put(log.partition(), comparison.sourceOffset);
            endOffsets.put(log.partition(), log.endOffset());
            comparison.sourceOffset = log.endOffset();
        }
        source.scanRecords(
                startOffsets,
                endOffsets,
                (partition, record) -> getValue(byPartition, partition)
                        .addOriginal(RecordSummary.summarizeRecord(record), windowSize));
    }

    private static void readCopies(LogReader target, List<SequenceComparison> comparisons) {
        Map<TopicPartition, SequenceComparison> byPartition = new HashMap<>();
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        for (SequenceComparison comparison : comparisons) {
            ComparedLogs.Log log = comparison.logs.copy();
            byPartition.put(log.partition(), comparison);
            startOffsets.put(log.partition(), comparison.copyOffset);
            endOffsets.put(log.partition(), log.endOffset());
        }
        target.scanRecords(
                startOffsets,
                endOffsets,
                (partition, record) -> getValue(byPartition, partition).addCopy(RecordSummary.summarizeRecord(record)));
    }

    private boolean hasSourceEnded() {
        return sourceOffset >= logs.source().endOffset();
    }

    /** Returns whether the window has room for another record. */
    private boolean addOriginal(RecordSummary original, int windowSize) {
        hasSourceStarted |= original.timestamp() >= logs.minTimestamp();
        if (hasSourceStarted) {
            pending.add(original);
        }
        if (pending.size() < windowSize) {
            return true;
        }
        sourceOffset = original.offset() + 1;
        return false;
    }

    /** Returns whether the next record can be compared before the source's next window. */
    private boolean addCopy(RecordSummary copied) {
        copyOffset = copied.offset() + 1;
        boolean isExpected = !pending.isEmpty() && copied.isCopyOf(pending.element());
        hasCopyStarted |= isExpected;
        if (hasCopyStarted && skipCount > 0) {
            skipCount--;
        } else if (isExpected) {
            pending.remove();
        } else if (hasCopyStarted && extraCount++ == 0) {
            firstExtra = copied;
        }
        return !pending.isEmpty() || hasSourceEnded();
    }
}
