package io.runflat.replication.transaction;

import io.runflat.common.WireTag;

/**
 * @param number the transaction's number with {@code REGISTERED} and the {@code PENDING} of an abort, and otherwise 0
 */
public record TransactionResponse(Status status, long number) {
    public static final TransactionResponse RETRY = new TransactionResponse(Status.RETRY);

    public enum Status {
        /**
         * The receiver does not lead, did not respond or could not finish in time. It may have executed the request.
         */
        @WireTag(0)
        RETRY,
        /** Release 0.4.0 responds with this before the commit, if the request allows it. */
        @WireTag(1)
        GRANTED,
        /** A committed entry lists the participant in the transaction. */
        @WireTag(2)
        REGISTERED,
        /** The epoch is not the producer's current one. */
        @WireTag(3)
        FENCED,
        /** The producer ID does not belong to the transactional ID. */
        @WireTag(4)
        UNKNOWN_PRODUCER,
        /** The current transaction does not list the participant, and the request cannot add it. */
        @WireTag(5)
        NOT_IN_TRANSACTION,
        /** An ongoing or undelivered transaction of the epoch lists the participant. */
        @WireTag(6)
        PENDING,
        /** The coordinator will send no decision for the open transaction. */
        @WireTag(7)
        ORPHANED,
        /** The participant has committed the decision. */
        @WireTag(8)
        APPLIED
    }

    public TransactionResponse(Status status) {
        this(status, 0);
    }
}
