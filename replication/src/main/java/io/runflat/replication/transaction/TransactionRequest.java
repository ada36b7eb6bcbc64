package io.runflat.replication.transaction;

import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import org.jspecify.annotations.Nullable;

/**
 * A request between a transaction's coordinator and a participant. A participant is a partition; that of a group is its
 * partition of the offsets topic. Every request is idempotent, and may arrive late or more than once.
 */
public sealed interface TransactionRequest {
    long producerId();

    /** The epoch of the transaction's batches. */
    short producerEpoch();

    /**
     * Asks the coordinator for the number of the producer's current transaction.
     *
     * <p>The response is {@code REGISTERED} once a committed entry lists the participant, or else {@code FENCED},
     * {@code UNKNOWN_PRODUCER} or {@code NOT_IN_TRANSACTION}.
     *
     * @param transactionalId the ID that the client is authorized to use
     * @param canAdd whether the client expects the broker to add the participant (V2), or has added it itself (V1)
     * @param acceptsGrant whether the response may be {@code GRANTED}. Only release 0.4.0 sets and reads it
     */
    @WireTag(0)
    record RegisterParticipant(
            String transactionalId,
            long producerId,
            short producerEpoch,
            PartitionId participant,
            boolean canAdd,
            boolean acceptsGrant)
            implements TransactionRequest {
        public RegisterParticipant(
                String transactionalId, long producerId, short producerEpoch, PartitionId participant, boolean canAdd) {
            this(transactionalId, producerId, producerEpoch, participant, canAdd, /* acceptsGrant= */ false);
        }
    }

    /**
     * Asks the coordinator about a transaction that is open at the participant. The response is {@code PENDING},
     * {@code REGISTERED} after a late registration, or {@code ORPHANED}.
     *
     * @param abortsOngoing whether an operator has asked to abort the transaction. If it is ongoing, the coordinator
     *     first aborts it as it does after a timeout
     * @param abortedNumber limits that abort to the transaction with this number. If another one is ongoing and the
     *     participant lacks no decision, {@code PENDING} has that one's number. Null before release 0.5.0
     */
    @WireTag(1)
    record QueryTransaction(
            long producerId,
            short producerEpoch,
            PartitionId participant,
            boolean abortsOngoing,
            @Nullable Long abortedNumber)
            implements TransactionRequest {
        public static final long UNKNOWN_NUMBER = 0;
    }

    /**
     * Ends a transaction at a participant, which responds {@code APPLIED} once that is committed.
     *
     * @param resultEpoch the producer's epoch after the transaction
     * @param number positive, and higher for each later decision about {@code producerId}
     * @param isFirstInEpoch whether no earlier transaction has {@code producerEpoch}
     * @param coordinatorEpoch the leader epoch of the sender's partition. A participant refuses an outdated one
     */
    @WireTag(2)
    record ApplyDecision(
            long producerId,
            short producerEpoch,
            short resultEpoch,
            long number,
            boolean isCommit,
            boolean isFirstInEpoch,
            int coordinatorEpoch)
            implements TransactionRequest {}
}
