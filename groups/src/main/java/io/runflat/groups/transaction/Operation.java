package io.runflat.groups.transaction;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request about one transactional ID. It is evaluated against the committed state, and again after each of its
 * writes, each other update and each delivery, until it responds. So no response depends on a write's reported outcome.
 */
interface Operation<T> {
    sealed interface Step<T> {}

    /** Responds once this replica is known to have led after the request's arrival. */
    record Respond<T>(T result) implements Step<T> {}

    /** Responds at once, because the result is safe even from a coordinator that has been replaced. */
    record RespondUnconfirmed<T>(T result) implements Step<T> {}

    record Write<T>(TransactionChange change) implements Step<T> {}

    /** Adds {@code participants} to the current transaction. Concurrent additions share one entry. */
    record Add<T>(List<PartitionId> participants) implements Step<T> {}

    record AwaitDelivery<T>() implements Step<T> {}

    /** @param stored null if the transactional ID is unknown */
    Step<T> evaluateRequest(@Nullable StoredProducer stored, ProducerActivity activity);

    T createFailure(CoordinatorError error);
}
