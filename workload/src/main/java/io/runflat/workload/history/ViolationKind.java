package io.runflat.workload.history;

/** The ways in which a run can fail its checks. */
public enum ViolationKind {
    /** A record of this run was read with different bytes. */
    CORRUPT_RECORD,
    /** A record was read that no producer sent to that partition. */
    INVENTED_RECORD,
    /** Acknowledgments or readers reported different records at one offset. */
    OFFSET_CONFLICT,
    /** An acknowledgment or a record carried an offset that cannot exist. */
    INVALID_OFFSET,
    /** A reader was not given some offsets. */
    OFFSET_GAP,
    /** A tail group fell so far behind that records expired before it read them. The brokers deleted them correctly. */
    EXPIRED_UNREAD,
    /** A reader was given an earlier offset without a rebalance. */
    OFFSET_REWIND,
    /** An idempotent producer's record is in the log twice. */
    DUPLICATE_RECORD,
    /** A producer's records are not in the order in which it sent them. */
    REORDERED_RECORD,
    /** An acknowledged record is no longer in the log. */
    LOST_RECORD,
    /** An unacknowledged record that a reader saw is no longer in the log, or another reader was not given it. */
    VANISHED_RECORD,
    /** A record of a deleted topic was read from a later topic of the same name. */
    DELETED_RECORD,
    /** A group's offset is below its last acknowledged commit. */
    LOST_COMMIT,
    /** A group's offset is above everything that the group read. */
    INVENTED_COMMIT,
    /** A {@code read_committed} reader saw an effect of a transaction that was aborted or still open. */
    UNCOMMITTED_READ,
    /** Some records or offsets of a transaction are visible, and others are not. */
    PARTIAL_TRANSACTION,
    /** A transaction committed although a successor of its producer was initialized before it asked to. */
    FENCED_COMMIT,
    /** A leader's last stable offset is below an earlier one. */
    STABLE_OFFSET_REGRESSION,
    /** A send failed with an error that clients do not retry. */
    NON_RETRIABLE_ERROR,
    /** After all faults had ended, writes, reads or commits made no progress. */
    UNAVAILABLE,
    /** A node of a local cluster exited although no fault stopped it. */
    NODE_EXITED
}
