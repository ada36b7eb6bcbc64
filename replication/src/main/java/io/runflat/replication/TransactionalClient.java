package io.runflat.replication;

/**
 * The sender of transactional batches.
 *
 * @param transactionalId an ID that the client is authorized to write with
 * @param expectsRegistration whether its first batch adds the partition to its transaction (KIP-890). Otherwise the
 *     client has sent AddPartitionsToTxn
 */
public record TransactionalClient(String transactionalId, boolean expectsRegistration) {}
