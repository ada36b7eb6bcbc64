package io.runflat.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a log, which each replica derives from its batches. It rolls back with truncation and outlives
 * retention. A log replaces this object, so callers must not keep it.
 */
public interface TransactionHistory extends AbortedBatches {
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
     * Returns the transactions that another branch of this log may have committed, although this one has not: the open
     * ones, and those that were aborted in a later leader epoch than they began in. Within one epoch, only the
     * coordinator's decision or a missing registration aborts a transaction, and either holds in every branch.
     */
    List<TransactionSpan> listDivergentTransactions(EpochHistory epochs);

    /**
     * Returns the lowest first offset of a transaction without a committed control batch, or {@code highWatermark} if
     * that is lower. The result may be below the log start.
     */
    long getLastStableOffset(long highWatermark);

    /** Returns an immutable copy of the present aborts, which any thread may use. */
    AbortedBatches copyAbortedBatches();

    /**
     * Returns the offset below which {@link #isAborted} has forgotten the batches that compaction has removed. A range
     * that is not clean up to it must be neither served nor compacted.
     */
    long getPurgeOffset();

    /** Returns false only if no committed batch at or above {@code offset} is transactional. */
    boolean mayHaveBatchFrom(long offset);
}
