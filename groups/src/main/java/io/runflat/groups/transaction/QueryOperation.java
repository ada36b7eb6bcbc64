package io.runflat.groups.transaction;

import io.runflat.common.CodeProbes;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange.Outcome;
import io.runflat.groups.log.TransactionChange.TransactionDecided;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.replication.transaction.TransactionRequest.QueryTransaction;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionResponse.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A participant's request about a transaction that is open there. */
final class QueryOperation implements Operation<TransactionResponse> {
    private final QueryTransaction request;
    private boolean hasAdded;

    QueryOperation(QueryTransaction request) {
        this.request = request;
    }

    @Override
    public Step<TransactionResponse> evaluateRequest(@Nullable StoredProducer stored, ProducerActivity activity) {
        if (stored == null) {
            return new Respond<>(new TransactionResponse(Status.ORPHANED));
        }
        ProducerEpoch producer = new ProducerEpoch(request.producerId(), request.producerEpoch());
        boolean isCurrent = producer.equals(stored.getCurrentEpoch());
        if (isCurrent && stored.getParticipants().contains(request.participant())) {
            // With an undelivered decision, the participant's open transaction is an earlier one.
            if (request.abortsOngoing() && !activity.delivery.hasUndelivered(request.participant())) {
                Long abortedNumber = request.abortedNumber();
                if (abortedNumber != null && abortedNumber != stored.getNumber()) {
                    return new RespondUnconfirmed<>(new TransactionResponse(Status.PENDING, stored.getNumber()));
                }
                CodeProbes.recordHit("groups.transaction_aborted");
                return new Write<>(new TransactionDecided(Outcome.FORCED_ABORT, activity.context.allocateProducerId()));
            }
            return new RespondUnconfirmed<>(
                    hasAdded
                            ? new TransactionResponse(Status.REGISTERED, stored.getNumber())
                            : new TransactionResponse(Status.PENDING));
        }
        if (stored.getDecisions().stream()
                .anyMatch(decision -> decision.producer().equals(producer)
                        && decision.participants().contains(request.participant()))) {
            return new RespondUnconfirmed<>(new TransactionResponse(Status.PENDING));
        }
        if (isCurrent && !stored.hasEndedInEpoch()) {
            // Release 0.4.0 appends before the registration commits.
            // An abort would lose a batch whose retry is then acknowledged as a duplicate.
            CodeProbes.recordHit("groups.transaction_late_registration");
            hasAdded = true;
            return new Add<>(List.of(request.participant()));
        }
        return new Respond<>(new TransactionResponse(Status.ORPHANED));
    }

    @Override
    public TransactionResponse createFailure(CoordinatorError error) {
        return TransactionResponse.RETRY;
    }
}
