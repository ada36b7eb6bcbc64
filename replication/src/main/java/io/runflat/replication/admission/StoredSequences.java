package io.runflat.replication.admission;

import io.runflat.replication.BatchIdentity;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * How far the log has the batches of expired producers that have retried a removed batch. That retry is stored again, which makes
 * its successors look new to the producer history.
 */
final class StoredSequences {
    private static final int MAX_PRODUCER_COUNT = 64;

    private record StoredSequence(short producerEpoch, int nextSequence) {}

    private final SequencedMap<Long, StoredSequence> sequencesByProducerId = new LinkedHashMap<>(0);

    void recordNextSequence(BatchIdentity retry, int nextSequence) {
        sequencesByProducerId.putLast(retry.producerId(), new StoredSequence(retry.producerEpoch(), nextSequence));
        if (sequencesByProducerId.size() > MAX_PRODUCER_COUNT) {
            sequencesByProducerId.pollFirstEntry();
        }
    }

    boolean wasStored(BatchIdentity batch) {
        return compareWithNextSequence(batch) < 0;
    }

    boolean werePredecessorsStored(BatchIdentity batch) {
        return compareWithNextSequence(batch) <= 0;
    }

    /** {@code batch} is next in sequence in the producer history. */
    void removePassedSequence(BatchIdentity batch) {
        if (!sequencesByProducerId.isEmpty() && !wasStored(batch)) {
            sequencesByProducerId.remove(batch.producerId());
        }
    }

    private int compareWithNextSequence(BatchIdentity batch) {
        StoredSequence stored = sequencesByProducerId.isEmpty() ? null : sequencesByProducerId.get(batch.producerId());
        return stored == null || batch.baseSequence() < 0
                ? 1
                : batch.compareSequence(stored.producerEpoch(), stored.nextSequence());
    }
}
