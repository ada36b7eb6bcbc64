package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.replication.PartitionError;
import io.runflat.storage.ProducerHistory;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Chooses the error for a batch that is not next in its producer's sequence.
 *
 * <p>{@code UNKNOWN_PRODUCER_ID} makes a client renumber all its unacknowledged batches. That is right for an expired
 * producer, but can duplicate the first batch of a new producer whose second batch arrived first. Clients retry from
 * their oldest unacknowledged batch, so an unknown producer first gets a retriable error, and {@code
 * UNKNOWN_PRODUCER_ID} only when it comes back with no earlier sequence.
 */
final class SequenceErrors {
    private static final int MAX_TRACKED_PRODUCERS = 1_024;

    /** The lowest refused sequence by producer ID. */
    private final SequencedMap<Long, Integer> unknownProducers = new LinkedHashMap<>();

    PartitionError chooseError(long classification, long producerId, int baseSequence) {
        if (classification == ProducerHistory.STALE_PRODUCER_EPOCH) {
            return PartitionError.INVALID_PRODUCER_EPOCH;
        }
        if (classification == ProducerHistory.OUT_OF_ORDER_SEQUENCE) {
            return PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER;
        }
        CodeProbes.recordHit("replication.unknown_producer");
        Integer lowestSequence = unknownProducers.get(producerId);
        if (lowestSequence != null && lowestSequence == baseSequence) {
            unknownProducers.remove(producerId);
            return PartitionError.UNKNOWN_PRODUCER_ID;
        }
        unknownProducers.merge(producerId, baseSequence, Math::min);
        if (unknownProducers.size() > MAX_TRACKED_PRODUCERS) {
            unknownProducers.pollFirstEntry();
        }
        return PartitionError.NOT_LEADER_OR_FOLLOWER;
    }

    /** Called for each accepted batch at sequence 0. */
    void forgetProducer(long producerId) {
        unknownProducers.remove(producerId);
    }
}
