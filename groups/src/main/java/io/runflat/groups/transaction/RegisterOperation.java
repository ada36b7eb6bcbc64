package io.runflat.groups.transaction;

import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionResponse.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A participant's request for the transaction of a batch. It succeeds only once the registration is committed, so every
 * later coordinator sends that participant the decision which fences the batch.
 */
record RegisterOperation(RegisterParticipant request) implements Operation<TransactionResponse> {
    @Override
    public Step<TransactionResponse> evaluateRequest(@Nullable StoredProducer stored, ProducerActivity activity) {
        ProducerEpoch producer = new ProducerEpoch(request.producerId(), request.producerEpoch());
        if (stored == null || !producer.equals(stored.getCurrentEpoch())) {
            return new Respond<>(new TransactionResponse(stored == null ? Status.UNKNOWN_PRODUCER : Status.FENCED));
        }
        if (stored.getParticipants().contains(request.participant())) {
            return new RespondUnconfirmed<>(new TransactionResponse(Status.REGISTERED, stored.getNumber()));
        }
        if (!request.canAdd() || stored.hasEndedInEpoch() || !activity.admitParticipants(1)) {
            return new Respond<>(new TransactionResponse(Status.NOT_IN_TRANSACTION));
        }
        if (activity.mustDelayStart(stored)) {
            return new AwaitDelivery<>();
        }
        return new Add<>(List.of(request.participant()));
    }

    @Override
    public TransactionResponse createFailure(CoordinatorError error) {
        return TransactionResponse.RETRY;
    }
}
