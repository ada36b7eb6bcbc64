package io.runflat.groups.model;

/**
 * Offsets that take effect if the producer's current transaction commits.
 *
 * @param canAdd whether the request also adds the group to the transaction (KIP-890)
 */
public record TransactionalCommitRequest(
        String transactionalId, ProducerEpoch producer, boolean canAdd, CommitRequest commit) {}
