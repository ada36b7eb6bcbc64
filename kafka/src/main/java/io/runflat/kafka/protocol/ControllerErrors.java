package io.runflat.kafka.protocol;

import io.runflat.control.protocol.ControllerError;
import org.apache.kafka.common.protocol.Errors;

/** Translates the controller's results for clients. */
public final class ControllerErrors {
    private ControllerErrors() {}

    public static Errors convertError(ControllerError error) {
        return switch (error) {
            case TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
            case SUPERSEDED -> Errors.NOT_CONTROLLER;
            case STALE_LEADER_EPOCH -> Errors.FENCED_LEADER_EPOCH;
            case STALE_PARTITION_EPOCH -> Errors.INVALID_UPDATE_VERSION;
            case DIRECTORY_ROLLED_BACK, DIRECTORY_OF_OTHER_BROKER -> Errors.UNKNOWN_SERVER_ERROR;
            // The Java client does not class Kafka's BROKER_NOT_AVAILABLE as retriable.
            case BROKER_NOT_AVAILABLE -> Errors.LEADER_NOT_AVAILABLE;
            default -> Errors.valueOf(error.name());
        };
    }
}
