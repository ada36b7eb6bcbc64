package io.runflat.workload.history;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Knows the offsets that {@code retention.ms} cannot have deleted yet. A record is written after it was sent, and so is
 * every later offset. The resolution is a thousandth of the retention time. Thread-safe.
 */
public final class RetentionWindow {
    private static final int SAMPLES_PER_WINDOW = 1_000;

    private record Sample(long offset, long sendTimeNs) {}

    private final long retentionNs;
    private final LongSupplier clockNs;
    /** Per partition, in the order of the send times. */
    private final List<ArrayDeque<Sample>> samples;

    public RetentionWindow(int partitionCount, long retentionNs, LongSupplier clockNs) {
        this.retentionNs = retentionNs;
        this.clockNs = clockNs;
        this.samples =
                Stream.generate(ArrayDeque<Sample>::new).limit(partitionCount).toList();
    }

    public void recordAcknowledgment(int partition, long offset, long sendTimeNs) {
        ArrayDeque<Sample> queue = samples.get(partition);
        synchronized (queue) {
            if (queue.isEmpty() || sendTimeNs - queue.getLast().sendTimeNs() > retentionNs / SAMPLES_PER_WINDOW) {
                queue.add(new Sample(offset, sendTimeNs));
                while (sendTimeNs - queue.getFirst().sendTimeNs() > retentionNs) {
                    queue.removeFirst();
                }
            }
        }
    }

    /** Returns whether a record below {@code offset} is known to be younger than the retention time. */
    boolean hasUnexpiredRecordBelow(int partition, long offset) {
        long cutoffNs = clockNs.getAsLong() - retentionNs;
        ArrayDeque<Sample> queue = samples.get(partition);
        synchronized (queue) {
            return queue.stream().anyMatch(sample -> sample.offset() < offset && sample.sendTimeNs() > cutoffNs);
        }
    }
}
