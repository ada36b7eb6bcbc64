package io.runflat.groups.transaction;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange.LastDecision;
import io.runflat.groups.log.TransactionChange.Outcome;
import io.runflat.groups.log.TransactionChange.TransactionDecided;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionResult;
import org.jspecify.annotations.Nullable;

/** EndTxn. It responds when the decision is committed, before the participants have it. */
final class EndOperation implements Operation<TransactionResult> {
    private static final long NOT_WRITTEN = -1;

    private final ProducerEpoch producer;
    private final boolean isCommit;
    private final boolean raisesEpoch;
    private final RequestOrigin origin;
    private long writtenNumber = NOT_WRITTEN;

    EndOperation(ProducerEpoch producer, boolean isCommit, boolean raisesEpoch, RequestOrigin origin) {
        this.producer = producer;
        this.isCommit = isCommit;
        this.raisesEpoch = raisesEpoch;
        this.origin = origin;
    }

    @Override
    public Step<TransactionResult> evaluateRequest(@Nullable StoredProducer stored, ProducerActivity activity) {
        if (stored == null) {
            return rejectRequest(CoordinatorError.INVALID_PRODUCER_ID_MAPPING);
        }
        boolean isCurrent = producer.equals(stored.getCurrentEpoch());
        boolean mayDecide = isCurrent && (writtenNumber == NOT_WRITTEN || writtenNumber == stored.getNumber());
        if (mayDecide && stored.isOngoing()) {
            if (stored.hasEndedInEpoch() && !activity.starts.followsStart(stored, origin)) {
                CodeProbes.recordHit("groups.transaction_ambiguous_end_rejected");
                return rejectRequest(CoordinatorError.NETWORK_EXCEPTION);
            }
            return writeDecision(stored, activity);
        }
        // The request's version does not count: Flink repeats the commit of a V2 transaction with version 4.
        LastDecision last = stored.getLastDecision();
        if (last != null && last.producer().equals(producer)) {
            return repeatResponse(last.outcome(), stored);
        }
        if (mayDecide && raisesEpoch && !isCommit) {
            // The new epoch fences the batches that are in flight.
            return writeDecision(stored, activity);
        }
        return rejectRequest(isCurrent ? CoordinatorError.INVALID_TXN_STATE : CoordinatorError.PRODUCER_FENCED);
    }

    @Override
    public TransactionResult createFailure(CoordinatorError error) {
        return TransactionResult.createFailure(error);
    }

    private Step<TransactionResult> writeDecision(StoredProducer stored, ProducerActivity activity) {
        writtenNumber = stored.getNumber();
        if (isCommit) {
            CodeProbes.recordHit("groups.transaction_committed");
        } else {
            CodeProbes.recordHit("groups.transaction_aborted");
        }
        return new Write<>(new TransactionDecided(
                isCommit ? Outcome.COMMIT : Outcome.ABORT, raisesEpoch ? activity.context.allocateProducerId() : null));
    }

    private Step<TransactionResult> repeatResponse(Outcome outcome, StoredProducer stored) {
        if (isCommit == (outcome == Outcome.COMMIT)) {
            return new Respond<>(TransactionResult.createSuccess(stored.getCurrentEpoch()));
        }
        // Kafka Streams recovers from the first error, but not from the second.
        return rejectRequest(
                outcome == Outcome.FORCED_ABORT
                        ? CoordinatorError.PRODUCER_FENCED
                        : CoordinatorError.INVALID_TXN_STATE);
    }

    private Step<TransactionResult> rejectRequest(CoordinatorError error) {
        return new Respond<>(createFailure(error));
    }
}
