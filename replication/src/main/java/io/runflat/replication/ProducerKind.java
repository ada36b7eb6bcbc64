package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;

/** Which rules order and deduplicate a batch. */
public enum ProducerKind {
    /** Has no producer ID. Its connection defines the order, and a retry is a new batch. */
    UNSEQUENCED,
    IDEMPOTENT;

    /** The batch must have a whole header. */
    public static ProducerKind readKind(ByteBuf source, int index) {
        return RecordBatches.getProducerId(source, index) == RecordBatches.NO_PRODUCER_ID ? UNSEQUENCED : IDEMPOTENT;
    }

    public boolean hasSequences() {
        return this != UNSEQUENCED;
    }

    /** Returns whether a partition that can have lost the producer's state accepts any sequence as its first. */
    public boolean continuesAfterStateLoss() {
        return this == IDEMPOTENT;
    }
}
