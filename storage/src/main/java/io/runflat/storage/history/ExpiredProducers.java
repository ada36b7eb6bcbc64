package io.runflat.storage.history;

/**
 * Bounds the producers whose rows a {@link ProducerTable} has lost: their IDs, and the offsets of their batches. Those
 * are the rows that a release before 0.5.0 has expired, and those of a page that is unreadable or beyond the limit.
 *
 * @param hasTransactionalIds whether any transactional producer can be among them. The interval omits those, because it
 *     would otherwise extend over all new producers.
 */
record ExpiredProducers(long minProducerId, long maxProducerId, long endOffset, boolean hasTransactionalIds) {
    static final ExpiredProducers NONE = new ExpiredProducers(Long.MAX_VALUE, -1, 0, false);
    static final ExpiredProducers TRANSACTIONAL = new ExpiredProducers(Long.MAX_VALUE, -1, 0, true);

    ExpiredProducers addPage(ProducerPage page) {
        return addProducers(
                page.isTransactional()
                        ? TRANSACTIONAL
                        : new ExpiredProducers(page.firstProducerId(), page.lastProducerId(), page.endOffset(), false));
    }

    ExpiredProducers addProducers(ExpiredProducers other) {
        return new ExpiredProducers(
                Math.min(minProducerId, other.minProducerId),
                Math.max(maxProducerId, other.maxProducerId),
                Math.max(endOffset, other.endOffset),
                hasTransactionalIds || other.hasTransactionalIds);
    }

    long findEndOffset(long producerId) {
        return minProducerId <= producerId && producerId <= maxProducerId ? endOffset : 0;
    }
}
