package io.runflat.replication.state;

import io.runflat.storage.BatchReader;
import io.runflat.storage.ProducerLookup;

/**
 * Reads a replica's committed batches from any copy: its log, a peer or the object store. Unless only a replica that is
 * not admitted has the batch, no read waits for disk space. Owned by the shard's event loop.
 */
public interface FailoverReader extends BatchReader {
    /** The caller closes the result. */
    PeerBatchSource openPeerSource();

    /**
     * Backfills the range at {@code offset} if it is absent, even without spare space. Only a backfill asks the
     * replicas that are not admitted, and declares a loss.
     */
    void requestBackfill(long offset);

    /**
     * Asks the other ISR members to complete {@code lookup}, unless an earlier request is open. {@code onResponse} runs
     * when that ends, possibly inline. Returns false if none could answer recently.
     */
    boolean requestProducerRow(ProducerLookup lookup, Runnable onResponse);
}
