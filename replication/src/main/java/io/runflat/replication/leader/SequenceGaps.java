package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.PartitionError;
import io.runflat.storage.ProducerHistory;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;

/**
 * Decides the result of a batch that is not next in its producer's sequence, for one leader epoch. Owned by the
 * replica's shard.
 *
 * <p>While an earlier batch is unacknowledged, only a retriable error is safe. After a sequence error, librdkafka
 * renumbers its unacknowledged batches of all partitions, which duplicates those that were appended. After a success, it
 * reports all earlier batches as delivered.
 *
 * <p>Clients retry from their oldest unacknowledged batch, and a leader sees all batches of a connection in order. So a
 * batch is the oldest if it returns on the same connection with no earlier one in between. Attempts on different
 * connections prove nothing, because the predecessor may have been refused before this epoch began.
 */
public final class SequenceGaps {
    /** The second attempt would suffice, but librdkafka's threads can send a batch ahead of a retry when a leader changes. */
    public static final int REQUIRED_ATTEMPT_COUNT = 3;

    /** Lets a deposed leader learn of its successor, which may have acknowledged the missing batches. */
    public static final long SEQUENCE_ERROR_DELAY_MS = 2_000;

    /** A refused batch that is not retried within this time no longer keeps later ones from counting their attempts. */
    public static final long REFUSAL_TIMEOUT_MS = 2_000;

    private static final int MAX_TRACKED_PRODUCERS = 1_024;

    /** The consecutive attempts of one batch on one connection. */
    private static final class Attempts {
        final long connectionId;
        final short producerEpoch;
        final int baseSequence;
        final long firstTimeMs;
        long lastTimeMs;
        long count;

        Attempts(long connectionId, short producerEpoch, int baseSequence, long firstTimeMs) {
            this.connectionId = connectionId;
            this.producerEpoch = producerEpoch;
            this.baseSequence = baseSequence;
            this.firstTimeMs = firstTimeMs;
        }
    }

    private final BooleanSupplier isLeadershipConfirmed;

    /** The refused batch with the lowest sequence, by producer ID. */
    private final SequencedMap<Long, Attempts> oldestBatches = new LinkedHashMap<>();

    SequenceGaps(BooleanSupplier isLeadershipConfirmed) {
        this.isLeadershipConfirmed = isLeadershipConfirmed;
    }

    /** Must be called for every batch that is refused without {@link #checkBatch}. */
    void recordRefusal(ByteBuf source, int index, long connectionId, long nowMs) {
        if (RecordBatches.getProducerId(source, index) != RecordBatches.NO_PRODUCER_ID) {
            recordAttempt(source, index, connectionId, nowMs);
        }
    }

    /** Called for a batch that is appended or is a duplicate. */
    void recordAcceptance(long producerId) {
        if (!oldestBatches.isEmpty()) {
            oldestBatches.remove(producerId);
        }
    }

    /**
     * Returns {@link PartitionError#NONE} if the batch may be appended. The oldest batch of an unknown producer may: the
     * producer has expired, or the topic was recreated.
     *
     * @param classification a constant of {@link ProducerHistory}
     */
    PartitionError checkBatch(long classification, ByteBuf source, int index, long connectionId, long nowMs) {
        if (classification == ProducerHistory.NEXT_IN_SEQUENCE) {
            return PartitionError.NONE;
        }
        if (classification == ProducerHistory.STALE_PRODUCER_EPOCH) {
            return PartitionError.INVALID_PRODUCER_EPOCH;
        }
        Attempts oldest = recordAttempt(source, index, connectionId, nowMs);
        if (oldest.baseSequence != RecordBatches.getBaseSequence(source, index)) {
            CodeProbes.recordHit("replication.batch_after_refusal");
            return PartitionError.NOT_LEADER_OR_FOLLOWER;
        }
        boolean isUnknownProducer = classification == ProducerHistory.UNKNOWN_PRODUCER;
        if (oldest.count < REQUIRED_ATTEMPT_COUNT) {
            CodeProbes.recordHit(isUnknownProducer ? "replication.unknown_producer" : "replication.new_sequence_gap");
            return PartitionError.NOT_LEADER_OR_FOLLOWER;
        }
        if (isUnknownProducer) {
            CodeProbes.recordHit("replication.unknown_producer_accepted");
            return PartitionError.NONE;
        }
        if (nowMs - oldest.firstTimeMs < SEQUENCE_ERROR_DELAY_MS || !isLeadershipConfirmed.getAsBoolean()) {
            CodeProbes.recordHit("replication.sequence_error_deferred");
            return PartitionError.NOT_LEADER_OR_FOLLOWER;
        }
        CodeProbes.recordHit("replication.sequence_error");
        return PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER;
    }

    /** Returns the attempts of this batch, or those of an earlier one that the producer still retries. */
    private Attempts recordAttempt(ByteBuf source, int index, long connectionId, long nowMs) {
        long producerId = RecordBatches.getProducerId(source, index);
        short producerEpoch = RecordBatches.getProducerEpoch(source, index);
        int baseSequence = RecordBatches.getBaseSequence(source, index);
        Attempts attempts = oldestBatches.get(producerId);
        if (attempts == null || attempts.connectionId != connectionId || attempts.producerEpoch != producerEpoch) {
            attempts = new Attempts(connectionId, producerEpoch, baseSequence, nowMs);
        } else if (attempts.baseSequence != baseSequence) {
            if (isBefore(attempts.baseSequence, baseSequence) && nowMs - attempts.lastTimeMs < REFUSAL_TIMEOUT_MS) {
                return attempts;
            }
            attempts = new Attempts(connectionId, producerEpoch, baseSequence, nowMs);
        }
        attempts.count++;
        attempts.lastTimeMs = nowMs;
        oldestBatches.putLast(producerId, attempts);
        if (oldestBatches.size() > MAX_TRACKED_PRODUCERS) {
            evictProducer(nowMs);
        }
        return attempts;
    }

    /** Evicting producers that still retry would let none of them reach the required count, so the newest waits instead. */
    private void evictProducer(long nowMs) {
        if (nowMs - oldestBatches.sequencedValues().getFirst().lastTimeMs >= REFUSAL_TIMEOUT_MS) {
            oldestBatches.pollFirstEntry();
        } else {
            oldestBatches.pollLastEntry();
        }
    }

    /** Sequences wrap to 0 after {@link Integer#MAX_VALUE}. */
    private static boolean isBefore(int sequence, int otherSequence) {
        return ((otherSequence - sequence) & Integer.MAX_VALUE) <= Integer.MAX_VALUE / 2;
    }
}
