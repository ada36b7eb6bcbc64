package io.runflat.storage.history;

/** Bounds the producers that a {@link ProducerTable} has removed: their IDs, and the offsets of their batches. */
record ExpiredProducers(long minProducerId, long maxProducerId, long endOffset) {
    static final ExpiredProducers NONE = new ExpiredProducers(Long.MAX_VALUE, -1, 0);

    ExpiredProducers addProducer(long producerId, long batchEndOffset) {
        return new ExpiredProducers(
                Math.min(minProducerId, producerId),
                Math.max(maxProducerId, producerId),
                Math.max(endOffset, batchEndOffset));
    }

    long findEndOffset(long producerId) {
        return minProducerId <= producerId && producerId <= maxProducerId ? endOffset : 0;
    }
}
