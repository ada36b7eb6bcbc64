package io.runflat.groups.model;

/**
 * Offsets that take effect if the producer's current transaction commits.
 *
 * @param canAdd whether the request also adds the group to the transaction (KIP-890)
 * @param isRepeatable whether the client repeats the request if its connection is closed
 */
public record TransactionalCommitRequest(
        String transactionalId, ProducerEpoch producer, boolean canAdd, boolean isRepeatable, CommitRequest commit) {}
