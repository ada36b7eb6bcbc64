package io.runflat.replication.admission;

import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.state.ReplicaState;

/**
 * Tells whether a partition may lack the row of a producer that has had batches acknowledged under its name. Otherwise
 * an unknown producer is new to it, and must start at sequence 0.
 */
final class ProducerStateLoss {
    /** More than a cluster allocates, and at most what an accepted loss of metadata skips. */
    private static final long MAX_ID_DISTANCE = 1L << 40;

    private ProducerStateLoss() {}

    static boolean mayHaveLostState(ReplicaState replica, long producerId) {
        TopicCreation creation = replica.getTopic().creation();
        // Releases before 0.3.0 recorded neither a topic's predecessor nor expired producers.
        return creation == null
                || replica.getLog().getProducerHistory().findExpiredEndOffset(producerId) > 0
                || replica.getInfo().forcedElectionEpoch() >= 0
                || mayContinueOtherTopic(creation, producerId);
    }

    /** The other topic is a deleted one, or belongs to another cluster or to metadata that was lost. */
    private static boolean mayContinueOtherTopic(TopicCreation creation, long producerId) {
        Long nextProducerId = creation.nextProducerId();
        if (nextProducerId == null) {
            return creation.hasPredecessor() || producerId < AllocateProducerIdsRequest.MIN_PRODUCER_ID;
        }
        return (creation.hasPredecessor() && producerId < nextProducerId)
                || Math.abs(producerId - nextProducerId) >= MAX_ID_DISTANCE;
    }
}
