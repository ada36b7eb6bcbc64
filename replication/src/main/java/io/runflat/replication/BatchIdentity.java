package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;

/** The header fields by which a retry is recognized after the batch's bytes are released. */
public record BatchIdentity(long producerId, short producerEpoch, int baseSequence, int checksum) {
    /** Accepts any bytes, also those of a batch that failed its validation. */
    public static BatchIdentity readIdentity(ByteBuf source, int index, int length) {
        return length < RecordBatches.HEADER_SIZE
                ? new BatchIdentity(RecordBatches.NO_PRODUCER_ID, (short) -1, -1, 0)
                : new BatchIdentity(
                        RecordBatches.getProducerId(source, index),
                        RecordBatches.getProducerEpoch(source, index),
                        RecordBatches.getBaseSequence(source, index),
                        RecordBatches.getChecksum(source, index));
    }

    public boolean isIdempotent() {
        return producerId != RecordBatches.NO_PRODUCER_ID;
    }

    /** Orders two batches of one producer. Sequences wrap to 0 after {@link Integer#MAX_VALUE}. */
    public int compareSequence(short otherEpoch, int otherSequence) {
        // The shift makes the 31-bit difference signed.
        return producerEpoch != otherEpoch
                ? Short.compare(producerEpoch, otherEpoch)
                : Integer.signum((baseSequence - otherSequence) << 1);
    }
}
