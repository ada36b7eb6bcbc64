package io.runflat.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a log, which each replica derives from its batches. It rolls back with truncation and outlives
 * retention. A log replaces this object, so callers must not keep it.
 */
public interface TransactionHistory {
    /**
     * Includes the effects of uncommitted batches. A producer without an open transaction expires 15 minutes after its
     * last control batch.
     */
    @Nullable
    TransactionalProducer findProducer(long producerId);

    List<TransactionalProducer> listProducers();

    /** Returns the producers with a transaction that has no control batch, in the order of their first offsets. */
    List<TransactionalProducer> listOpenTransactions();

    /**
     * Returns the lowest first offset of a transaction without a committed control batch, or {@code highWatermark} if
     * that is lower. The result may be below the log start.
     */
    long getLastStableOffset(long highWatermark);

    /**
     * Returns whether the transactional batch at {@code baseOffset}, which is between the log start and the last stable
     * offset, is aborted.
     */
    boolean isAborted(long producerId, long baseOffset);

    /**
     * Returns false after a rollback has removed a committed control batch, until the log installs a snapshot. A
     * transaction whose commit batch was removed is then not open here, although it is in the log.
     */
    boolean isComplete();
}
