package io.runflat.simulator.check;

import static io.runflat.simulator.check.Violations.checkPromise;

import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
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
    private int recordCount;

    public BatchStream(PartitionId partitionId, long producerId) {
        this.partitionId = partitionId;
        this.producerId = producerId;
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

    /** The next sequence number. */
    int getRecordCount() {
        return recordCount;
    }

    void addRecords(int count) {
        recordCount += count;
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
