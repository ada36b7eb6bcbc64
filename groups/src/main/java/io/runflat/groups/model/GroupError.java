package io.runflat.groups.model;

/** The result of a group request. Each name is that of a Kafka error code. */
public enum GroupError {
    NONE,
    /** After a write, the outcome is unknown. */
    NOT_COORDINATOR,
    /** After a write, the outcome is unknown. */
    COORDINATOR_NOT_AVAILABLE,
    COORDINATOR_LOAD_IN_PROGRESS,
    /** Only the protocol front end returns this. */
    GROUP_AUTHORIZATION_FAILED,
    INVALID_GROUP_ID,
    INVALID_SESSION_TIMEOUT,
    INCONSISTENT_GROUP_PROTOCOL,
    MEMBER_ID_REQUIRED,
    UNKNOWN_MEMBER_ID,
    FENCED_INSTANCE_ID,
    ILLEGAL_GENERATION,
    REBALANCE_IN_PROGRESS,
    GROUP_MAX_SIZE_REACHED,
    GROUP_ID_NOT_FOUND,
    NON_EMPTY_GROUP,
    GROUP_SUBSCRIBED_TO_TOPIC,
    OFFSET_METADATA_TOO_LARGE,
    /** The log entry for the request exceeds the size limit or {@code group.memory.bytes}. Nothing was written. */
    MESSAGE_TOO_LARGE
}
