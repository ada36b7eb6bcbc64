package io.runflat.controller.partition;

import io.runflat.metadata.PartitionInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules of one kind of election for a recovering partition. */
sealed interface ElectionPolicy permits RecoveryPolicy, LogSearchPolicy {
    /** Returns the change that ends {@code election}, or null while it must wait. */
    @Nullable
    PartitionChange advanceElection(Election election, PartitionInfo partition, long elapsedMs);

    /** Requires at least one candidate. */
    Candidate chooseWinner(PartitionInfo partition, List<Candidate> candidates);

    /** Returns a change that elects {@code winner} although acknowledged records may be lost. */
    PartitionChange createForcedChange(PartitionInfo partition, List<Candidate> candidates, Candidate winner);

    /** Returns the brokers that have not replied and may hold acknowledged records. */
    List<Integer> findPossibleCopies(Election election, PartitionInfo partition, List<Candidate> candidates);

    long countIntactReplies(PartitionInfo partition, List<Candidate> candidates);

    int getRequiredIntactCount(PartitionInfo partition);

    default boolean hasQuorum(PartitionInfo partition, List<Candidate> candidates) {
        return !candidates.isEmpty() && countIntactReplies(partition, candidates) >= getRequiredIntactCount(partition);
    }
}
