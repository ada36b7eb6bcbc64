package io.runflat.coordinator;

import io.runflat.common.EventLoop;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import java.util.function.Consumer;

/**
 * Delays a response until the replica is known to have led after the request's arrival. A leader that was replaced
 * without noticing therefore cannot return state that its successor has overwritten. It writes nothing, so it also
 * works while the partition rejects writes. Owned by the shard's event loop.
 */
record LeadershipBarrier(Partition partition, EventLoop loop, int timeoutMs) {
    /** {@code callback} never runs inline, and receives {@link CoordinatorError#NONE} if the response may be sent. */
    void awaitLeadership(long arrivalNanos, Consumer<CoordinatorError> callback) {
        if (partition.isClosed() || partition.checkLeader(Partition.ANY_EPOCH) != PartitionError.NONE) {
            loop.execute(() -> callback.accept(CoordinatorError.NOT_COORDINATOR));
            return;
        }
        partition.awaitConfirmation(arrivalNanos, timeoutMs, confirmation -> {
            CoordinatorError error = switch (confirmation) {
                case CONFIRMED -> CoordinatorError.NONE;
                case ROLE_CHANGED -> CoordinatorError.NOT_COORDINATOR;
                case TIMED_OUT -> CoordinatorError.COORDINATOR_NOT_AVAILABLE;
            };
            loop.execute(() -> callback.accept(error));
        });
    }
}
