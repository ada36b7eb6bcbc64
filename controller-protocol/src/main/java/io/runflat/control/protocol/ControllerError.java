package io.runflat.control.protocol;

import io.runflat.common.WireTag;

/** The result of a controller request. A value that has the name of a Kafka error has its meaning. */
public enum ControllerError {
    @WireTag(0)
    NONE,
    /** No response arrived in time. The request may have been applied, and may still be applied later. */
    @WireTag(1)
    TIMED_OUT,
    @WireTag(2)
    NOT_CONTROLLER,
    @WireTag(3)
    STALE_BROKER_EPOCH,
    @WireTag(4)
    UNKNOWN_TOPIC_ID,
    @WireTag(5)
    STALE_LEADER_EPOCH,
    @WireTag(6)
    STALE_PARTITION_EPOCH,
    /** A replica to admit or elect has another broker epoch, is fenced or stopping, or has an unhealthy directory. */
    @WireTag(7)
    INELIGIBLE_REPLICA,
    @WireTag(8)
    INVALID_REQUEST,
    @WireTag(9)
    UNKNOWN_TOPIC_OR_PARTITION,
    @WireTag(10)
    TOPIC_ALREADY_EXISTS,
    @WireTag(11)
    INVALID_TOPIC_EXCEPTION,
    @WireTag(12)
    INVALID_PARTITIONS,
    @WireTag(13)
    INVALID_REPLICATION_FACTOR,
    @WireTag(14)
    INVALID_REPLICA_ASSIGNMENT,
    @WireTag(15)
    INVALID_CONFIG,
    @WireTag(16)
    POLICY_VIOLATION,
    @WireTag(17)
    ELECTION_NOT_NEEDED,
    @WireTag(18)
    PREFERRED_LEADER_NOT_AVAILABLE,
    @WireTag(19)
    ELIGIBLE_LEADERS_NOT_AVAILABLE,
    @WireTag(20)
    NO_REASSIGNMENT_IN_PROGRESS,
    /** Too many requests are pending. Nothing changed. */
    @WireTag(21)
    THROTTLING_QUOTA_EXCEEDED,
    /** The sender has another {@code cluster.id} or formation ID. */
    @WireTag(22)
    INCONSISTENT_CLUSTER_ID,
    @WireTag(23)
    DUPLICATE_BROKER_REGISTRATION,
    /** A directory of the registering broker is below its witness and must get a new ID. */
    @WireTag(24)
    DIRECTORY_ROLLED_BACK,
    @WireTag(25)
    RESOURCE_NOT_FOUND,
    @WireTag(26)
    BROKER_ID_NOT_REGISTERED,
    /** The request is valid, and may succeed once a broker has returned. Nothing changed. */
    @WireTag(27)
    BROKER_NOT_AVAILABLE,
    /** A directory of the registering broker belongs to another registered broker. */
    @WireTag(28)
    DIRECTORY_OF_OTHER_BROKER,
    /** Only from cluster version 4, because a broker of release 0.3.0 cannot decode it. */
    @WireTag(73)
    TOPIC_DELETION_DISABLED,
    /** A newer request has changed one of the resources. Nothing changed. Only for a request that states its age. */
    @WireTag(29)
    SUPERSEDED,
    @WireTag(90)
    DUPLICATE_VOTER,
    @WireTag(91)
    VOTER_NOT_FOUND
}
