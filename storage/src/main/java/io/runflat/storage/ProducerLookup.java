package io.runflat.storage;

/** Reads one producer's evicted row back into the {@link ProducerHistory}. Owned by the shard's event loop. */
public interface ProducerLookup {
    /**
     * Returns whether the history is now complete for the producer, which holds until the task ends. Otherwise a read
     * has started, after which {@code onRead} runs.
     */
    boolean resumeLookup(Runnable onRead);
}
