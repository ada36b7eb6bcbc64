package io.runflat.replication;

import io.runflat.common.PartitionId;

/** The requests that have reached the sockets of a broker, but not its partitions. Thread-safe. */
@FunctionalInterface
public interface ClientInput {
    /**
     * Returns whether the partition's batches without a producer ID that arrived before the monotonic {@code timeMs}
     * have been passed to their partitions. The caller repeats the call until then. A blocked connection is skipped
     * unless it has sent such a batch to the topic before, or under a quota to the partition. Its requests then have a
     * lower {@link AppendOrigin#minArrivalTimeMs}.
     */
    boolean hasDispatchedInput(PartitionId partitionId, long timeMs);

    /**
     * Reports that this broker has held batches for another one's input for long. They may occupy the memory for which
     * its own input waits. While the calls continue, all connections that wait for a limit are therefore skipped.
     */
    default void recordStalledFlush() {}
}
