package io.runflat.storage;

import io.runflat.common.ControlBatches;

/**
 * The state of one transactional producer ID in a log.
 *
 * @param epoch the producer epoch of its last batch or control batch
 * @param firstOffset the base offset of the open transaction's first batch, which may be below the log start, or
 *     {@link ControlBatches#NO_OFFSET}
 * @param controlEpoch the producer epoch of its last control batch, or {@link #NO_EPOCH}
 * @param controlNumber the transaction number of that batch, or {@link ControlBatches#NO_NUMBER}
 * @param controlOffset the offset of that batch, or {@link ControlBatches#NO_OFFSET}
 * @param controlTimeMs the monotonic time at which this replica appended that batch
 */
public record TransactionalProducer(
        long producerId,
        short epoch,
        long firstOffset,
        short controlEpoch,
        long controlNumber,
        long controlOffset,
        long controlTimeMs) {
    public static final short NO_EPOCH = -1;

    public boolean isOpen() {
        return firstOffset != ControlBatches.NO_OFFSET;
    }
}
