package io.runflat.replication.state;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.PartitionError;
import io.runflat.storage.ProducerHistory;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides the result of a batch that is not next in its producer's sequence. Owned by the replica's shard.
 *
 * <p>After a sequence error, librdkafka either fails or renumbers its unacknowledged batches of all partitions, which
 * duplicates those that were appended. So a gap that a retry can close gets {@code NOT_LEADER_OR_FOLLOWER}:
 *
 * <ul>
 *   <li>This replica has refused an earlier batch of the producer.
 *   <li>The gap is new, so its cause may be a loss or refusal that this replica did not see. Clients retry from their
 *       oldest unacknowledged batch. If the same batch returns with no earlier one, a known producer gets the sequence
 *       error. An unknown one has expired or the topic was recreated, and its batch is accepted.
 * </ul>
 */
public final class SequenceGaps {
    /** A refused batch that is not retried within this time counts as abandoned. */
    public static final long REFUSAL_TIMEOUT_MS = 10_000;

    private static final int MAX_TRACKED_PRODUCERS = 1_024;

    private record Refusal(short producerEpoch, int baseSequence, long timeMs, boolean causedByGap) {}

    /** The refused batch with the lowest sequence, by producer ID. */
    private final SequencedMap<Long, Refusal> refusals = new LinkedHashMap<>();

    /** Called for a batch that is refused for a reason other than its sequence. */
    public void recordRefusal(ByteBuf source, int index, long nowMs) {
        if (RecordBatches.getProducerId(source, index) != RecordBatches.NO_PRODUCER_ID
                && !followsRefusal(source, index, nowMs)) {
            putRefusal(source, index, nowMs, false);
        }
    }

    /** Called for a batch that is appended or is a duplicate. */
    public void recordAcceptance(long producerId) {
        if (!refusals.isEmpty()) {
            refusals.remove(producerId);
        }
    }

    /**
     * Returns {@link PartitionError#NONE} if the batch may be appended.
     *
     * @param classification a constant of {@link ProducerHistory}
     */
    public PartitionError checkBatch(long classification, ByteBuf source, int index, long nowMs) {
        if (classification == ProducerHistory.NEXT_IN_SEQUENCE) {
            return PartitionError.NONE;
        }
        if (classification == ProducerHistory.STALE_PRODUCER_EPOCH) {
            return PartitionError.INVALID_PRODUCER_EPOCH;
        }
        if (followsRefusal(source, index, nowMs)) {
            CodeProbes.recordHit("replication.batch_after_refusal");
            return PartitionError.NOT_LEADER_OR_FOLLOWER;
        }
        boolean isKnownProducer = classification == ProducerHistory.OUT_OF_ORDER_SEQUENCE;
        Refusal refusal = findRefusal(source, index);
        if (refusal != null
                && refusal.causedByGap()
                && refusal.baseSequence() == RecordBatches.getBaseSequence(source, index)) {
            return isKnownProducer ? PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER : PartitionError.NONE;
        }
        if (!isKnownProducer) {
            CodeProbes.recordHit("replication.unknown_producer");
        }
        putRefusal(source, index, nowMs, true);
        return PartitionError.NOT_LEADER_OR_FOLLOWER;
    }

    private boolean followsRefusal(ByteBuf source, int index, long nowMs) {
        Refusal refusal = findRefusal(source, index);
        return refusal != null
                && refusal.baseSequence() < RecordBatches.getBaseSequence(source, index)
                && nowMs - refusal.timeMs() < REFUSAL_TIMEOUT_MS;
    }

    private @Nullable Refusal findRefusal(ByteBuf source, int index) {
        Refusal refusal = refusals.get(RecordBatches.getProducerId(source, index));
        return refusal != null && refusal.producerEpoch() == RecordBatches.getProducerEpoch(source, index)
                ? refusal
                : null;
    }

    private void putRefusal(ByteBuf source, int index, long nowMs, boolean causedByGap) {
        refusals.putLast(
                RecordBatches.getProducerId(source, index),
                new Refusal(
                        RecordBatches.getProducerEpoch(source, index),
                        RecordBatches.getBaseSequence(source, index),
                        nowMs,
                        causedByGap));
        if (refusals.size() > MAX_TRACKED_PRODUCERS) {
            refusals.pollFirstEntry();
        }
    }
}
