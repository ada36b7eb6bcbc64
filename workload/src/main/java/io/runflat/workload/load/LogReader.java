package io.runflat.workload.load;

import io.runflat.local.Tasks;
import io.runflat.workload.history.History;
import io.runflat.workload.history.ReadChecker;
import io.runflat.workload.history.ReadProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Reads and checks the topic from its start to fixed end offsets, unpaced and without a group. */
final class LogReader implements AutoCloseable {
    private final Clients clients;
    private final History history;
    private final ReadProgress progress;
    private final long[] startOffsets;
    private final long[] endOffsets;
    private final LongAdder recordCount = new LongAdder();
    private final List<Future<?>> tasks = new ArrayList<>();
    private volatile boolean isStopRequested;

    LogReader(String name, Clients clients, History history, long[] startOffsets, long[] endOffsets) {
        this.clients = clients;
        this.history = history;
        this.progress = new ReadProgress(name, endOffsets.length);
        this.startOffsets = startOffsets;
        this.endOffsets = omitEmptyLogs(startOffsets, endOffsets);
    }

    void startReading(int consumerCount, long fetchBytes) {
        IntStream.range(0, endOffsets.length)
                .filter(partition -> endOffsets[partition] > 0)
                .mapToObj(partition -> new TopicPartition(history.getSettings().topic(), partition))
                .collect(Collectors.groupingBy(partition -> partition.partition() % consumerCount))
                .forEach((index, partitions) -> tasks.add(Tasks.startTask(
                        progress.getName() + "-" + index, () -> readPartitions(partitions, fetchBytes))));
    }

    long countRemaining() {
        return progress.countRemaining(endOffsets);
    }

    /** Like {@link #countRemaining}, without partitions whose unread records retention has since deleted. */
    long countUnread(long[] currentStartOffsets) {
        return progress.countRemaining(omitEmptyLogs(currentStartOffsets, endOffsets));
    }

    long getRecordCount() {
        return recordCount.sum();
    }

    @Override
    public void close() {
        isStopRequested = true;
        tasks.forEach(Tasks::joinTask);
    }

    /** An empty log has nothing to wait for, so its end offset is replaced with 0. */
    private static long[] omitEmptyLogs(long[] startOffsets, long[] endOffsets) {
        return IntStream.range(0, endOffsets.length)
                .mapToLong(partition -> startOffsets[partition] < endOffsets[partition] ? endOffsets[partition] : 0)
                .toArray();
    }

    private void readPartitions(List<TopicPartition> partitions, long fetchBytes) {
        Map<String, Object> settings = Map.of("max.partition.fetch.bytes", (int) fetchBytes);
        try (CheckedConsumer consumer =
                new CheckedConsumer(clients, settings, new ReadChecker(history, progress, true))) {
            consumer.client.assign(partitions);
            partitions.forEach(partition -> consumer.client.seek(partition, startOffsets[partition.partition()]));
            List<TopicPartition> unfinished = new ArrayList<>(partitions);
            while (!isStopRequested && !unfinished.isEmpty()) {
                consumer.pollRecords((_, _) -> recordCount.increment());
                List<TopicPartition> finished = unfinished.stream()
                        .filter(partition ->
                                progress.getDeliveredEnd(partition.partition()) >= endOffsets[partition.partition()])
                        .toList();
                consumer.client.pause(finished);
                unfinished.removeAll(finished);
            }
        }
    }
}
