package io.runflat.kafka.mirror;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Searches the committed records of many partitions of one cluster at once. It joins no group and commits nothing. */
final class LogReader implements AutoCloseable {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
    private static final int WINDOW_GROWTH_FACTOR = 8;

    private final KafkaConsumer<byte[], byte[]> consumer;

    LogReader(Map<String, Object> clientSettings) {
        Map<String, Object> settings = new HashMap<>(clientSettings);
        settings.remove("group.id");
        settings.putAll(Map.of(
                "isolation.level",
                "read_committed",
                "enable.auto.commit",
                false,
                "allow.auto.create.topics",
                false,
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                (int) POLL_TIMEOUT.toMillis()));
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    /** Returns the last stable offsets. */
    Map<TopicPartition, Long> readStableOffsets(Collection<TopicPartition> partitions) {
        return consumer.endOffsets(partitions);
    }

    Map<TopicPartition, Long> readStartOffsets(Collection<TopicPartition> partitions) {
        return consumer.beginningOffsets(partitions);
    }

    /** Reads backward in growing windows, since a log can end in any number of markers and aborted records. */
    Map<TopicPartition, RecordSummary> findLastRecords(Map<TopicPartition, Long> endOffsets) {
        Map<TopicPartition, Long> logStartOffsets = readStartOffsets(endOffsets.keySet());
        Map<TopicPartition, RecordSummary> lastRecords = new HashMap<>();
        Map<TopicPartition, Long> windowEnds = new HashMap<>(endOffsets);
        for (long windowSize = 2; !windowEnds.isEmpty(); windowSize *= WINDOW_GROWTH_FACTOR) {
            Map<TopicPartition, Long> windowStarts = new HashMap<>();
            for (var end : windowEnds.entrySet()) {
                windowStarts.put(
                        end.getKey(), Math.max(getValue(logStartOffsets, end.getKey()), end.getValue() - windowSize));
            }
            scanRecords(windowStarts, windowEnds, (partition, record) -> {
                lastRecords.put(partition, RecordSummary.summarizeRecord(record));
                return true;
            });
            windowStarts
                    .entrySet()
                    .removeIf(start -> lastRecords.containsKey(start.getKey())
                            || start.getValue() <= getValue(logStartOffsets, start.getKey()));
            windowEnds = windowStarts;
        }
        return lastRecords;
    }

    /** Omits the partitions without a match. */
    Map<TopicPartition, RecordSummary> findFirstRecords(Map<TopicPartition, Search> searches) {
        Map<TopicPartition, Long> timestamps = new HashMap<>();
        searches.forEach((partition, search) -> timestamps.put(partition, Math.max(0, search.minTimestamp())));
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        consumer.offsetsForTimes(timestamps).forEach((partition, start) -> {
            if (start != null) {
                startOffsets.put(partition, start.offset());
            }
        });
        Map<TopicPartition, RecordSummary> matches = new HashMap<>();
        scanRecords(startOffsets, readStableOffsets(startOffsets.keySet()), (partition, record) -> {
            Search search = getValue(searches, partition);
            RecordSummary summary = RecordSummary.summarizeRecord(record);
            if (summary.timestamp() >= search.minTimestamp()
                    && search.condition().test(summary)) {
                matches.put(partition, summary);
                return false;
            }
            return true;
        });
        return matches;
    }

    /**
     * Passes each partition's records below its end offset to {@code visitor}, until that returns false.
     *
     * @throws TimeoutException if no position advances for {@link #PROGRESS_TIMEOUT}
     */
    void scanRecords(
            Map<TopicPartition, Long> startOffsets,
            Map<TopicPartition, Long> endOffsets,
            BiPredicate<TopicPartition, ConsumerRecord<byte[], byte[]>> visitor) {
        Map<TopicPartition, Long> positions = new HashMap<>(startOffsets);
        positions.entrySet().removeIf(start -> start.getValue() >= getValue(endOffsets, start.getKey()));
        consumer.assign(Set.copyOf(positions.keySet()));
        positions.forEach(consumer::seek);
        long progressNanos = System.nanoTime();
        while (!positions.isEmpty()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
            for (TopicPartition partition : List.copyOf(positions.keySet())) {
                long endOffset = getValue(endOffsets, partition);
                long position = consumer.position(partition);
                if (!Objects.equals(positions.put(partition, position), position)) {
                    progressNanos = System.nanoTime();
                }
                boolean needsMore = records.records(partition).stream()
                        .allMatch(record -> record.offset() < endOffset && visitor.test(partition, record));
                if (!needsMore || position >= endOffset) {
                    positions.remove(partition);
                    consumer.pause(List.of(partition));
                }
            }
            if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new TimeoutException(
                        "No record was readable for " + PROGRESS_TIMEOUT.toSeconds() + " s at " + positions);
            }
        }
        // A partition that stays assigned would stay paused.
        consumer.unsubscribe();
    }

    @Override
    public void close() {
        consumer.close();
    }

    static <K, V> V getValue(Map<K, V> map, K key) {
        return Objects.requireNonNull(map.get(key));
    }

    record Search(long minTimestamp, Predicate<RecordSummary> condition) {}
}
