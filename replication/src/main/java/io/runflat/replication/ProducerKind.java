package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.common.TransactionalProducerIds;

/** Which rules order and deduplicate a batch. Control batches are not admitted, so they have no kind. */
public enum ProducerKind {
    /** Has no producer ID. Its connection defines the order, and a retry is a new batch. */
    UNSEQUENCED,
    IDEMPOTENT,
    /** Has sequences, and needs a transaction that lists the partition. */
    TRANSACTIONAL;

    /** The batch must have a whole header, whose transactional flag agrees with its producer ID. */
    public static ProducerKind readKind(ByteBuf source, int index) {
        long producerId = RecordBatches.getProducerId(source, index);
        if (producerId == RecordBatches.NO_PRODUCER_ID) {
            return UNSEQUENCED;
        }
        return TransactionalProducerIds.isTransactional(producerId) ? TRANSACTIONAL : IDEMPOTENT;
    }

    public boolean hasSequences() {
        return this != UNSEQUENCED;
    }
}
