package io.runflat.controller.protocol;

/** The result of a controller request. The ordinal is the wire code, so new values go last. */
public enum ControllerError {
    NONE,
    /** No response arrived in time. The request may have been applied, and may still be applied later. */
    TIMED_OUT,
    NOT_CONTROLLER,
    STALE_BROKER_EPOCH,
    UNKNOWN_TOPIC_ID,
    STALE_LEADER_EPOCH,
    STALE_PARTITION_EPOCH,
    /** A replica to admit or elect has another broker epoch, is fenced or stopping, or has an unhealthy directory. */
    INELIGIBLE_REPLICA,
    INVALID_REQUEST
}
