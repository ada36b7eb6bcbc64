package io.runflat.simulator.check;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Batches that must commit in the order of their creation: those of one idempotent producer, or those that another
 * producer pipelines on one connection.
 */
public final class BatchStream {
    private final PartitionId partitionId;
    private final long producerId;
    private final NavigableMap<Integer, Long> offsetsByBatchId = new TreeMap<>();
    private short producerEpoch;
    private int nextSequence;

    public BatchStream(PartitionId partitionId, long producerId) {
        this(partitionId, producerId, (short) 0, 0);
    }

    public BatchStream(PartitionId partitionId, long producerId, short producerEpoch, int nextSequence) {
        this.partitionId = partitionId;
        this.producerId = producerId;
        this.producerEpoch = producerEpoch;
        this.nextSequence = nextSequence;
    }

    public PartitionId getPartitionId() {
        return partitionId;
    }

    public boolean isIdempotent() {
        return producerId != RecordBatches.NO_PRODUCER_ID;
    }

    long getProducerId() {
        return producerId;
    }

    short getProducerEpoch() {
        return producerEpoch;
    }

    public int getNextSequence() {
        return nextSequence;
    }

    /** Starts {@code newEpoch} at sequence 0 with {@code batches}. They keep their IDs, so a second commit is detected. */
    public void renumberBatches(short newEpoch, List<ProducedBatch> batches) {
        producerEpoch = newEpoch;
        nextSequence = 0;
        for (ProducedBatch batch : batches) {
            batch.replaceBytes(BatchEncoding.reencodeBatch(batch));
            addRecords(batch.recordCount);
        }
    }

    void addRecords(int count) {
        nextSequence += count;
    }

    /** Returns whether an offset between the committed neighbors of the batch holds a batch that nobody has seen. */
    boolean hasUnknownOffsetsAround(int batchId, CommittedLog log) {
        Map.Entry<Integer, Long> earlier = offsetsByBatchId.lowerEntry(batchId);
        Map.Entry<Integer, Long> later = offsetsByBatchId.higherEntry(batchId);
        return log.hasUnknownOffsets(
                earlier == null ? 0 : earlier.getValue(), later == null ? log.getEndOffset() : later.getValue());
    }

    void recordCommit(int batchId, long offset) {
        Map.Entry<Integer, Long> earlier = offsetsByBatchId.lowerEntry(batchId);
        Map.Entry<Integer, Long> later = offsetsByBatchId.higherEntry(batchId);
        checkPromise(
                (earlier == null || earlier.getValue() < offset) && (later == null || later.getValue() > offset),
                "P5: batch %d is reordered in %s: its offset is %d, and its neighbors (batch=offset) are %s",
                batchId,
                partitionId,
                offset,
                earlier + " and " + later);
        offsetsByBatchId.put(batchId, offset);
    }
}
