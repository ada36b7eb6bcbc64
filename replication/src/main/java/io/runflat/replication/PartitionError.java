package io.runflat.replication;

/** Why a replica did not serve a request. The names follow Kafka's error codes. */
public enum PartitionError {
    NONE,
    /** After an append, the outcome is unknown: leadership ended before the batch was committed. */
    NOT_LEADER_OR_FOLLOWER,
    FENCED_LEADER_EPOCH,
    UNKNOWN_LEADER_EPOCH,
    /** Too few replicas are in sync. Nothing was appended. */
    NOT_ENOUGH_REPLICAS,
    /** Too few replicas are in sync. The batch was appended and may commit later. */
    NOT_ENOUGH_REPLICAS_AFTER_APPEND,
    /** The batch may have been appended and may commit later. */
    REQUEST_TIMED_OUT,
    /** The directory has failed, is full, or has no memory left. Nothing was appended. */
    STORAGE_ERROR,
    INVALID_PRODUCER_EPOCH,
    OUT_OF_ORDER_SEQUENCE_NUMBER,
    /** The batch has no sequence and would overtake the retry of an earlier one. Nothing was appended. */
    EARLIER_BATCH_REJECTED,
    /** The producer is new, and the topic has used its share of the memory for producers. Nothing was appended. */
    TOO_MANY_PRODUCERS,
    /** See {@link AppendRequest#setViolatesTopicRules}. Nothing was appended. */
    TOPIC_RULE_VIOLATED,
    /** The coordinator has no ongoing transaction that may write to the partition. */
    TRANSACTION_ABORTABLE,
    /** The producer ID does not belong to the request's transactional ID. */
    INVALID_PRODUCER_ID_MAPPING,
    /** The batch is transactional, and its request has no {@link TransactionalClient}. Nothing was appended. */
    TRANSACTIONAL_ID_MISSING,
    OFFSET_OUT_OF_RANGE
}
