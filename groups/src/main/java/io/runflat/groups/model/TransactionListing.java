package io.runflat.groups.model;

import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import java.util.List;

/** The descriptions of some transactional IDs. */
public record TransactionListing(CoordinatorError error, List<Entry> entries) {
    /**
     * @param startWallClockMs the start of the ongoing or the last transaction, or -1
     * @param participants those of the ongoing transaction, or else those that lack a decision
     */
    public record Entry(
            String transactionalId,
            ProducerEpoch producer,
            TransactionState state,
            int timeoutMs,
            long startWallClockMs,
            List<PartitionId> participants) {}

    public static TransactionListing createFailure(CoordinatorError error) {
        return new TransactionListing(error, List.of());
    }
}
