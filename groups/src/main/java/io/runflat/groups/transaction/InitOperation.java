package io.runflat.groups.transaction;

import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange.ProducerInitialized;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionResult;
import io.runflat.metadata.ClusterVersion;
import org.jspecify.annotations.Nullable;

/** InitProducerId. It responds once all earlier decisions are delivered, so the new epoch finds no open transaction. */
final class InitOperation implements Operation<TransactionResult> {
    private final String transactionalId;
    private final ProducerEpoch producer;
    private final int timeoutMs;
    private final RequestOrigin origin;
    private final long requestId;
    private @Nullable ProducerEpoch result;
    private long resultNumber;

    /** @param producer {@link ProducerEpoch#NONE} for a new instance */
    InitOperation(String transactionalId, ProducerEpoch producer, int timeoutMs, RequestOrigin origin, long requestId) {
        this.transactionalId = transactionalId;
        this.producer = producer;
        this.timeoutMs = timeoutMs;
        this.origin = origin;
        this.requestId = requestId;
    }

    @Override
    public Step<TransactionResult> evaluateRequest(@Nullable StoredProducer stored, ProducerActivity activity) {
        if (result == null
                && stored != null
                && (stored.getInitRequestId() == requestId || producer.equals(stored.getPreviousEpoch()))) {
            result = stored.getCurrentEpoch();
            resultNumber = stored.getNumber();
        }
        if (result != null) {
            return activity.delivery.hasUndeliveredBelow(resultNumber)
                    ? new AwaitDelivery<>()
                    : new Respond<>(TransactionResult.createSuccess(result));
        }
        CoordinatorError error = checkRequest(stored, activity.context);
        return error != CoordinatorError.NONE
                ? new Respond<>(createFailure(error))
                : new Write<>(new ProducerInitialized(
                        requestId,
                        timeoutMs,
                        !producer.equals(ProducerEpoch.NONE),
                        activity.context.allocateProducerId()));
    }

    @Override
    public TransactionResult createFailure(CoordinatorError error) {
        return TransactionResult.createFailure(error);
    }

    private CoordinatorError checkRequest(@Nullable StoredProducer stored, TransactionContext context) {
        if (context.shard().getImage().clusterVersion() < ClusterVersion.TRANSACTIONS) {
            return CoordinatorError.COORDINATOR_NOT_AVAILABLE;
        }
        if (timeoutMs <= 0 || timeoutMs > context.config().transactions().maxTimeoutMs()) {
            return CoordinatorError.INVALID_TRANSACTION_TIMEOUT;
        }
        if (!origin.isConnected().getAsBoolean()) {
            // An abandoned request would fence the epoch that its retry has received.
            return CoordinatorError.NETWORK_EXCEPTION;
        }
        if (stored == null) {
            return context.memory()
                            .admitGrowth(StoredProducer.estimateNewProducer(transactionalId), /* createsGroup= */ true)
                    ? CoordinatorError.NONE
                    : CoordinatorError.POLICY_VIOLATION;
        }
        return producer.equals(ProducerEpoch.NONE) || producer.equals(stored.getCurrentEpoch())
                ? CoordinatorError.NONE
                : CoordinatorError.PRODUCER_FENCED;
    }
}
