package io.runflat.control.protocol;

/**
 * The result of a controller request. The ordinal is the wire code, so new values go last. A value that has the name of
 * a Kafka error has its meaning.
 */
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
    INVALID_REQUEST,
    UNKNOWN_TOPIC_OR_PARTITION,
    TOPIC_ALREADY_EXISTS,
    INVALID_TOPIC_EXCEPTION,
    INVALID_PARTITIONS,
    INVALID_REPLICATION_FACTOR,
    INVALID_REPLICA_ASSIGNMENT,
    INVALID_CONFIG,
    POLICY_VIOLATION,
    ELECTION_NOT_NEEDED,
    PREFERRED_LEADER_NOT_AVAILABLE,
    ELIGIBLE_LEADERS_NOT_AVAILABLE,
    NO_REASSIGNMENT_IN_PROGRESS,
    /** Too many requests are pending. Nothing changed. */
    THROTTLING_QUOTA_EXCEEDED,
    /** The sender has another {@code cluster.id} or formation ID. */
    INCONSISTENT_CLUSTER_ID,
    DUPLICATE_BROKER_REGISTRATION,
    /** A directory of the registering broker is below its witness and must get a new ID. */
    DIRECTORY_ROLLED_BACK,
    RESOURCE_NOT_FOUND,
    BROKER_ID_NOT_REGISTERED,
    /** The request is valid, and may succeed once a broker has returned. Nothing changed. */
    BROKER_NOT_AVAILABLE,
    /** A directory of the registering broker belongs to another registered broker. */
    DIRECTORY_OF_OTHER_BROKER,
    /** A newer request has changed one of the resources. Nothing changed. Only for a request that states its age. */
    SUPERSEDED
}
