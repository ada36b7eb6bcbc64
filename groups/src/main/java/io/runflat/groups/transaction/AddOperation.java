package io.runflat.groups.transaction;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.model.ProducerEpoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * AddPartitionsToTxn and AddOffsetsToTxn. The response waits for the delivery of earlier decisions to
 * {@code participants}, because the next batch has the same epoch and would join the previous transaction.
 */
record AddOperation(ProducerEpoch producer, List<PartitionId> participants, RequestOrigin origin)
        implements Operation<CoordinatorError> {

    @Override
    public Step<CoordinatorError> evaluateRequest(@Nullable StoredProducer stored, ProducerActivity activity) {
        if (stored == null) {
            return new Respond<>(CoordinatorError.INVALID_PRODUCER_ID_MAPPING);
        }
        if (!producer.equals(stored.getCurrentEpoch())) {
            return new Respond<>(CoordinatorError.PRODUCER_FENCED);
        }
        List<PartitionId> missing = participants.stream()
                .filter(participant -> !stored.getParticipants().contains(participant))
                .toList();
        if (missing.isEmpty()) {
            if (participants.stream().anyMatch(activity.delivery::hasUndelivered)) {
                return new AwaitDelivery<>();
            }
            if (!participants.isEmpty()) {
                activity.starts.recordRegistration(stored, origin);
            }
            return new Respond<>(CoordinatorError.NONE);
        }
        if (!origin.isConnected().getAsBoolean()) {
            // An abandoned request would start a transaction that only the timeout ends.
            return new Respond<>(CoordinatorError.NETWORK_EXCEPTION);
        }
        if (activity.mustDelayStart(stored)) {
            return new AwaitDelivery<>();
        }
        return activity.admitParticipants(missing.size())
                ? new Add<>(missing)
                : new Respond<>(CoordinatorError.POLICY_VIOLATION);
    }

    @Override
    public CoordinatorError createFailure(CoordinatorError error) {
        return error;
    }
}
