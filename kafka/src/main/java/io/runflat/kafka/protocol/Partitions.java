package io.runflat.kafka.protocol;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.PartitionError;
import io.runflat.replication.ReadablePartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Partition queries with the semantics of the Kafka protocol. */
public final class Partitions {
    private Partitions() {}

    /** Returns null if {@code topic} is null or has no partition with this {@code index}. */
    public static @Nullable PartitionId findPartitionId(@Nullable TopicInfo topic, int index) {
        return topic != null && index >= 0 && index < topic.partitions().size()
                ? new PartitionId(topic.id(), index)
                : null;
    }

    /** Any negative {@code leaderEpoch} means that the client does not know the epoch. */
    public static Errors checkLeader(ReadablePartition partition, int leaderEpoch) {
        if (partition.isClosed()) {
            return Errors.NOT_LEADER_OR_FOLLOWER;
        }
        Errors error = convertError(partition.checkLeader(Math.max(leaderEpoch, ReadablePartition.ANY_EPOCH)));
        return error == Errors.NONE && !partition.isLeadershipConfirmed() ? Errors.NOT_LEADER_OR_FOLLOWER : error;
    }

    /**
     * Returns where the leader's log stops agreeing with a log whose last epoch is {@code epoch}, or null if unknown.
     */
    public static @Nullable LogPosition findEpochEnd(ReadablePartition partition, int epoch) {
        if (epoch < 0 || epoch > partition.getInfo().leaderEpoch()) {
            return null;
        }
        LogPosition end = partition.getEpochHistory().findEpochEnd(epoch);
        // A consumer seeks to the result, and would reset its position if that were below the log start.
        if (end != null && end.offset() >= partition.getLogStartOffset()) {
            return end;
        }
        LogPosition next = partition.getEpochHistory().findNextEpochMarker(epoch);
        return next == null ? null : new LogPosition(epoch, Math.max(next.offset(), partition.getLogStartOffset()));
    }

    public static Errors convertError(PartitionError error) {
        return switch (error) {
            case NONE -> Errors.NONE;
            case NOT_LEADER_OR_FOLLOWER -> Errors.NOT_LEADER_OR_FOLLOWER;
            case FENCED_LEADER_EPOCH -> Errors.FENCED_LEADER_EPOCH;
            case UNKNOWN_LEADER_EPOCH -> Errors.UNKNOWN_LEADER_EPOCH;
            case NOT_ENOUGH_REPLICAS, EARLIER_BATCH_REJECTED, TOO_MANY_PRODUCERS -> Errors.NOT_ENOUGH_REPLICAS;
            case NOT_ENOUGH_REPLICAS_AFTER_APPEND -> Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
            case REQUEST_TIMED_OUT -> Errors.REQUEST_TIMED_OUT;
            case STORAGE_ERROR -> Errors.KAFKA_STORAGE_ERROR;
            case INVALID_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
            case OUT_OF_ORDER_SEQUENCE_NUMBER -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
            case TOPIC_RULE_VIOLATED -> Errors.INVALID_RECORD;
            case TRANSACTION_ABORTABLE -> Errors.TRANSACTION_ABORTABLE;
            case INVALID_PRODUCER_ID_MAPPING -> Errors.INVALID_PRODUCER_ID_MAPPING;
            case TRANSACTIONAL_ID_MISSING -> Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
            case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
        };
    }
}
