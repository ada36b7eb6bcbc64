package io.runflat.groups.model;

import io.runflat.coordinator.CoordinatorError;

/** @param producer the ID and epoch with which the producer continues, or {@link ProducerEpoch#NONE} after an error */
public record TransactionResult(CoordinatorError error, ProducerEpoch producer) {
    public static TransactionResult createSuccess(ProducerEpoch producer) {
        return new TransactionResult(CoordinatorError.NONE, producer);
    }

    public static TransactionResult createFailure(CoordinatorError error) {
        return new TransactionResult(error, ProducerEpoch.NONE);
    }
}
