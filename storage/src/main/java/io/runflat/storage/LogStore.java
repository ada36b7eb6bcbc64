package io.runflat.storage;

import io.runflat.common.ClusterClock;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.Collection;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The logs of one shard in one data directory. Owned by the shard's event loop. */
public interface LogStore {
    /** Returns a copy, in a deterministic order. */
    Collection<PartitionLog> getLogs();

    @Nullable
    PartitionLog findLog(PartitionId partitionId);

    /** Creates an empty log with unlimited retention. Touches no file. */
    PartitionLog createLog(PartitionId partitionId);

    /** Frees the log's memory and, within seconds, its files. Its pending lookups fail. */
    void deleteLog(PartitionLog log);

    /** Enables write times, by which the ages of records outlast this process. Thread-safe. */
    void setClusterClock(ClusterClock clock);

    /**
     * Returns whether {@code sizeBytes} may be appended now: memory is available and the disk is not full or failed.
     */
    boolean hasCapacity(int sizeBytes);

    /**
     * Like {@link #hasCapacity}, for a batch with which a follower lets a commit proceed. Uncommitted data can fill the
     * memory of brokers that wait for each other, so this may exceed the limit while nothing waits for the WAL.
     */
    boolean hasReserveCapacity(int sizeBytes);

    /**
     * Like {@link #hasCapacity}, but also on a full disk, whose reserve and pre-written WAL take a bounded amount of
     * data.
     */
    boolean hasMemoryCapacity(int sizeBytes);

    /** Like {@link #hasCapacity}, but rejects catch-up data before its backlog makes the directory degraded. */
    boolean hasCatchUpCapacity(int sizeBytes);

    /** Returns whether a leader of the topic may accept the first batch of a producer that its log does not know. */
    boolean hasProducerCapacity(TopicId topicId);

    /**
     * Runs {@code onGranted} on the shard's loop, never inline, when the directory's background budget covers the
     * bytes.
     */
    void requestBudget(WorkClass workClass, long sizeBytes, Runnable onGranted);

    /** {@code delayNanos} is how long followers take to acknowledge live data. Background work yields when it rises. */
    void setPeerDelaySource(LongSupplier delayNanos);

    /** The size of this shard's appends that are not yet durable. */
    long getUnsyncedBytes();

    /** Returns whether one of this shard's WAL entries has waited for a fifth of the stall timeout. */
    boolean isWalStalled();

    /** The number of scrub passes over this shard's segments that this process has completed. */
    long getScrubPassCount();
}
