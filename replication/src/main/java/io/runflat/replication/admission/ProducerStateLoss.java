package io.runflat.replication.admission;

import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.ProducerKind;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.TransactionalProducer;

/**
 * Tells whether a partition may lack the row of a producer that has had batches acknowledged under its name. Otherwise
 * an unknown producer is new to it, and must start at sequence 0.
 *
 * <p>A partition can have lost a producer's state in these cases. Otherwise an unknown producer must start at sequence
 * 0.
 *
 * <ul>
 *   <li>The producer's ID lies between the lowest and the highest ID whose row the replica has lost; see
 *       {@link io.runflat.storage.ProducerHistory#findExpiredEndOffset}.
 *   <li>The topic's name was among the last 10,000 deleted ones, and the ID was allocated before the topic's creation.
 *       For a topic of cluster version 3, any ID counts.
 *   <li>The partition has had a forced election or an accepted loss of metadata, and the ID was allocated before the
 *       cluster's last such event. Any ID counts until one has occurred in cluster version 5.
 *   <li>The ID is from Kafka. For a topic of cluster version 4, it may also be from another cluster or from before an
 *       accepted loss.
 *   <li>The topic predates cluster version 3.
 * </ul>
 *
 * <p>Each cluster's producer IDs start at a random value above 2^61, so they do not collide with those of Kafka or of
 * another cluster.
 */
final class ProducerStateLoss {
    /** More than a cluster allocates, and at most what an accepted loss of metadata skips. */
    private static final long MAX_ID_DISTANCE = 1L << 40;

    private ProducerStateLoss() {}

    /** Returns whether the oldest batch of an unknown producer may have any sequence. */
    static boolean mayContinue(ReplicaState replica, IncomingBatch batch) {
        long producerId = batch.identity.producerId();
        if (batch.kind != ProducerKind.TRANSACTIONAL) {
            return mayHaveLostState(replica, producerId);
        }
        if (batch.profile.mayInferAcknowledgments()) {
            // It would commit without an overtaken first batch. After a sequence error it aborts and raises its epoch.
            return false;
        }
        // Sequences continue across the transactions of an epoch, and the row can be lost between two of them. The
        // transaction has no acknowledged batch here unless it is open, or a forced election has discarded that batch.
        TransactionalProducer producer =
                replica.getLog().getTransactionHistory().findProducer(producerId);
        TopicCreation creation = replica.getTopic().creation();
        return batch.transactionalClient != null
                && !batch.transactionalClient.expectsRegistration()
                && (producer == null || !producer.isOpen())
                && replica.getInfo().forcedElectionEpoch() < 0
                && (creation == null
                        || creation.hasPredecessor()
                        || replica.getLog().getProducerHistory().hasForgottenTransactionalProducers());
    }

    private static boolean mayHaveLostState(ReplicaState replica, long producerId) {
        TopicCreation creation = replica.getTopic().creation();
        // Releases before 0.3.0 recorded neither a topic's predecessor nor expired producers.
        return creation == null
                || replica.getLog().getProducerHistory().findExpiredEndOffset(producerId) > 0
                || mayPrecedeForcedElection(replica, producerId)
                || mayContinueOtherTopic(creation, producerId);
    }

    private static boolean mayPrecedeForcedElection(ReplicaState replica, long producerId) {
        long boundId = replica.getShard().getImage().producerIdBounds().forcedElectionId();
        return replica.getInfo().forcedElectionEpoch() >= 0
                && (boundId == 0 || producerId < boundId || isFromOtherHistory(producerId, boundId));
    }

    private static boolean isFromOtherHistory(long producerId, long nextProducerId) {
        return Math.abs(producerId - nextProducerId) >= MAX_ID_DISTANCE;
    }

    /** The other topic is a deleted one, or belongs to another cluster or to metadata that was lost. */
    private static boolean mayContinueOtherTopic(TopicCreation creation, long producerId) {
        Long nextProducerId = creation.nextProducerId();
        if (nextProducerId == null) {
            return creation.hasPredecessor() || producerId < AllocateProducerIdsRequest.MIN_PRODUCER_ID;
        }
        return (creation.hasPredecessor() && producerId < nextProducerId)
                || isFromOtherHistory(producerId, nextProducerId);
    }
}
