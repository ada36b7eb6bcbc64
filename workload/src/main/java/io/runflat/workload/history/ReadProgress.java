package io.runflat.workload.history;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** How far one consumer group, or one standalone reader, has read and committed each partition. Thread-safe. */
public final class ReadProgress {
    final String name;
    final AtomicLongArray deliveredEnds;
    final AtomicLongArray committedOffsets;

    public ReadProgress(String name, int partitionCount) {
        this.name = name;
        this.deliveredEnds = new AtomicLongArray(partitionCount);
        this.committedOffsets = new AtomicLongArray(partitionCount);
    }

    public String getName() {
        return name;
    }

    /** Returns the offset after the highest one that was delivered. */
    public long getDeliveredEnd(int partition) {
        return deliveredEnds.get(partition);
    }

    /** Returns how many offsets below {@code endOffsets} have yet to be delivered. */
    public long countRemaining(long[] endOffsets) {
        return IntStream.range(0, endOffsets.length)
                .mapToLong(partition -> Math.max(0, endOffsets[partition] - getDeliveredEnd(partition)))
                .sum();
    }

    public long getCommittedOffset(int partition) {
        return committedOffsets.get(partition);
    }

    /** Records a commit that the coordinator acknowledged. */
    public void recordCommit(int partition, long offset) {
        committedOffsets.set(partition, offset);
    }
}
