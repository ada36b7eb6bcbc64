package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A live view of the last five batches of each idempotent producer in a log, uncommitted ones included. It rolls back
 * with truncation, and outlives retention. The rows of idle producers are evicted to the disk, and count only after a
 * {@link ProducerLookup}.
 */
public interface ProducerHistory {
    /** Results of {@link #classifyBatch} that are not an offset. */
    long NEXT_IN_SEQUENCE = -1;

    long UNKNOWN_PRODUCER = -2;
    long STALE_PRODUCER_EPOCH = -3;
    long OUT_OF_ORDER_SEQUENCE = -4;

    /**
     * The batch's sequences precede the last five batches, so its offset is not known. They were appended, or precede
     * the first batch of a producer that was evicted or forgotten.
     */
    long OLD_DUPLICATE = -5;

    /** Some of the batch's sequences were appended in a batch with other boundaries. */
    long OVERLAPPING_SEQUENCE = -6;

    /**
     * Returns the base offset of the remembered batch with the same sequences, whatever its content, or a constant. An
     * unknown producer or a higher producer epoch is next in sequence only at sequence 0. Sequences wrap to 0 after
     * {@link Integer#MAX_VALUE}. Changes no state.
     */
    long classifyBatch(long producerId, short producerEpoch, int baseSequence, int recordCount);

    /**
     * Returns the batch with the same sequences and the same checksum of the bytes after its header, or null. It is one
     * of the producer's last five, or was so at a recent election. The latter takes time in proportion to the producer
     * count.
     */
    @Nullable
    RememberedBatch findBatch(ByteBuf source, int index);

    /**
     * Returns whether {@link #findBatch} knows a batch with these sequences from an election, whatever its checksum.
     */
    boolean hasInheritedBatch(ByteBuf source, int index);

    /** Returns false also if a truncation has removed all remembered batches of the producer. */
    boolean containsProducer(long producerId);

    /** Returns the base offset of the producer's last batch, or -1 unless that has {@code producerEpoch}. */
    long findLastBaseOffset(long producerId, short producerEpoch);

    /**
     * Returns an offset below which this producer may have batches although its row is lost, or 0. A release before
     * 0.5.0 has expired such a row, or its page was unreadable or beyond the limit.
     */
    long findExpiredEndOffset(long producerId);

    /** Returns whether the row of any transactional producer may be lost; see {@link #findExpiredEndOffset}. */
    boolean hasForgottenTransactionalProducers();

    /** Returns whether a {@link ProducerLookup} could add to the producer's last five batches. */
    boolean mayHaveEvictedBatches(long producerId);

    /** Omits the evicted ones. */
    List<ProducerSummary> listProducers();

    /** Classifies the batch at {@code index}. One without a producer ID is always next in sequence. */
    default long classifyBatch(ByteBuf source, int index) {
        long producerId = RecordBatches.getProducerId(source, index);
        return producerId == RecordBatches.NO_PRODUCER_ID
                ? NEXT_IN_SEQUENCE
                : classifyBatch(
                        producerId,
                        RecordBatches.getProducerEpoch(source, index),
                        RecordBatches.getBaseSequence(source, index),
                        RecordBatches.getLastOffsetDelta(source, index) + 1);
    }
}
