package io.runflat.coordinator;

import io.runflat.common.WireTag;

/** The result of a request to a coordinator. Each name is that of a Kafka error code. */
public enum CoordinatorError {
    @WireTag(0)
    NONE,
    /** After a write, the outcome is unknown. */
    @WireTag(1)
    NOT_COORDINATOR,
    /** After a write, the outcome is unknown. */
    @WireTag(2)
    COORDINATOR_NOT_AVAILABLE,
    @WireTag(3)
    COORDINATOR_LOAD_IN_PROGRESS,
    /** Only the protocol front end returns this. */
    @WireTag(4)
    GROUP_AUTHORIZATION_FAILED,
    @WireTag(5)
    INVALID_GROUP_ID,
    @WireTag(6)
    INVALID_SESSION_TIMEOUT,
    @WireTag(7)
    INCONSISTENT_GROUP_PROTOCOL,
    @WireTag(8)
    MEMBER_ID_REQUIRED,
    @WireTag(9)
    UNKNOWN_MEMBER_ID,
    @WireTag(10)
    FENCED_INSTANCE_ID,
    @WireTag(11)
    ILLEGAL_GENERATION,
    @WireTag(12)
    REBALANCE_IN_PROGRESS,
    @WireTag(13)
    GROUP_MAX_SIZE_REACHED,
    @WireTag(14)
    GROUP_ID_NOT_FOUND,
    @WireTag(15)
    NON_EMPTY_GROUP,
    @WireTag(16)
    GROUP_SUBSCRIBED_TO_TOPIC,
    @WireTag(17)
    OFFSET_METADATA_TOO_LARGE,
    /** The log entry for the request exceeds the size limit or {@code group.memory.bytes}. Nothing was written. */
    @WireTag(18)
    MESSAGE_TOO_LARGE,
    @WireTag(19)
    FENCED_MEMBER_EPOCH,
    @WireTag(20)
    STALE_MEMBER_EPOCH,
    @WireTag(21)
    UNRELEASED_INSTANCE_ID,
    @WireTag(22)
    UNSUPPORTED_VERSION,
    @WireTag(23)
    PRODUCER_FENCED,
    @WireTag(24)
    INVALID_PRODUCER_ID_MAPPING,
    @WireTag(25)
    INVALID_TXN_STATE,
    @WireTag(26)
    INVALID_TRANSACTION_TIMEOUT,
    /** The request has waited too long for the delivery of earlier decisions. It may have taken effect. */
    @WireTag(27)
    CONCURRENT_TRANSACTIONS,
    @WireTag(28)
    TRANSACTION_ABORTABLE,
    /** The request would exceed {@code transaction.memory.bytes}. Nothing was written. */
    @WireTag(29)
    POLICY_VIOLATION,
    @WireTag(30)
    TRANSACTIONAL_ID_NOT_FOUND,
    /** Only the protocol front end returns this. */
    @WireTag(31)
    TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
    /** The request may be a delayed duplicate. The front end closes the connection, and a live client repeats it. */
    @WireTag(32)
    NETWORK_EXCEPTION
}
