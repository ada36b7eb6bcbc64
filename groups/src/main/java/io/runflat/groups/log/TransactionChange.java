package io.runflat.groups.log;

import io.runflat.common.PartitionId;
import io.runflat.common.WireTag;
import io.runflat.groups.model.ProducerEpoch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A change of one transactional ID. These types and those of their components are the stored format. */
public sealed interface TransactionChange {
    /** Returns whether the change ends the current transaction, even one without participants. */
    default boolean endsTransaction() {
        return this instanceof ProducerInitialized
                || this instanceof TransactionDecided
                || this instanceof ProducerRetired;
    }

    /**
     * Aborts the ongoing transaction under one higher epoch, and then raises the epoch. Creates an unknown ID.
     *
     * @param requestId random, so that a request can tell whether its own entry took effect
     * @param isSameInstance whether the request had the current epoch. Otherwise it fences that epoch's producer
     */
    @WireTag(1)
    record ProducerInitialized(long requestId, int timeoutMs, boolean isSameInstance, AllocatedId spareId)
            implements TransactionChange {}

    /** Starts a transaction if none is ongoing. {@code wallClockMs} is only shown to clients. */
    @WireTag(2)
    record ParticipantsAdded(List<PartitionId> participants, long wallClockMs) implements TransactionChange {}

    /** @param spareId null unless the decision raises the epoch */
    @WireTag(3)
    record TransactionDecided(Outcome outcome, @Nullable AllocatedId spareId) implements TransactionChange {}

    /** Each participant has committed all decisions up to its number. Takes effect at any number of the producer. */
    @WireTag(4)
    record DecisionsDelivered(Map<PartitionId, Long> numbers) implements TransactionChange {}

    /** Aborts the ongoing transaction and replaces the producer ID, whose epoch and number may have been lost. */
    @WireTag(5)
    record ProducerRetired(AllocatedId spareId) implements TransactionChange {}

    /** Removes the ID, unless it has an ongoing transaction or an undelivered decision. */
    @WireTag(6)
    record ProducerExpired() implements TransactionChange {}

    /** Replaces an update time of another timeline, which implies no age. */
    @WireTag(7)
    record ExpirationRestarted() implements TransactionChange {}

    /** The state of an ID in a snapshot. See the accessors of {@link StoredProducer}. */
    @WireTag(8)
    record ProducerSnapshot(
            short epoch,
            int originLeaderEpoch,
            int timeoutMs,
            long initRequestId,
            long startWallClockMs,
            List<PartitionId> participants,
            List<Decision> decisions,
            @Nullable LastDecision lastDecision,
            @Nullable ProducerEpoch previousEpoch)
            implements TransactionChange {}

    /** The producer ID that a change assigns if it needs a new one, and the leader epoch of that change. */
    record AllocatedId(long producerId, int leaderEpoch) {}

    enum Outcome {
        @WireTag(0)
        COMMIT,
        @WireTag(1)
        ABORT,
        /** An abort that the producer has not requested. */
        @WireTag(2)
        FORCED_ABORT
    }

    /**
     * @param isFirstInEpoch whether no earlier transaction has the same producer epoch
     * @param participants those that may not have committed the decision
     */
    record Decision(
            ProducerEpoch producer,
            short resultEpoch,
            long number,
            boolean isCommit,
            boolean isFirstInEpoch,
            List<PartitionId> participants) {}

    /** What a repeated EndTxn is matched against. */
    record LastDecision(ProducerEpoch producer, Outcome outcome) {}
}
