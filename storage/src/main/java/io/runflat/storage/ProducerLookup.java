package io.runflat.storage;

import org.jspecify.annotations.Nullable;

/**
 * Brings one producer's evicted row back into the {@link ProducerHistory}, from the disk or from another replica. Owned
 * by the shard's event loop.
 */
public interface ProducerLookup {
    long getProducerId();

    /** Returns whether the history has all that is known of the producer, which holds until the task ends. */
    boolean isComplete();

    /** Returns {@link #isComplete}. Otherwise a read of the disk has started, after which {@code onRead} runs. */
    boolean resumeLookup(Runnable onRead);

    /** The producer's evicted batches are below this offset. Requires an incomplete lookup. */
    long getEndOffset();

    /**
     * Returns the row of a complete lookup for {@link #acceptRow} on another replica, or no bytes if the producer has
     * no batch. Returns null if the row may be lost, or has a batch at or above {@code endOffset}.
     */
    byte @Nullable [] encodeRow(long endOffset);

    /**
     * Takes the row of a replica that has committed the same batches below {@code endOffset}. Has no effect unless that
     * is still {@link #getEndOffset}, and the history has no batch of the producer.
     *
     * @throws io.runflat.common.MalformedDataException if {@code row} is invalid
     */
    void acceptRow(long endOffset, byte[] row);
}
