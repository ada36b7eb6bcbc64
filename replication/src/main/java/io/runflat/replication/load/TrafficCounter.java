package io.runflat.replication.load;

import io.runflat.metadata.LoadReport;
import io.runflat.replication.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/** The clients' use of one leader since its election or its last report. Owned by the replica's shard. */
public final class TrafficCounter {
    private long startMs;
    private long batchCount;
    private long batchBytes;
    private long readCount;

    public TrafficCounter(long nowMs) {
        this.startMs = nowMs;
    }

    public void recordBatch(int sizeBytes) {
        batchCount++;
        batchBytes += sizeBytes;
    }

    public void recordRead() {
        readCount++;
    }

    /** Starts the next interval. Returns null if the partition has never had a record. */
    LoadReport.@Nullable Partition takeSample(ReplicaState replica, long nowMs) {
        LoadReport.Traffic traffic =
                batchCount + readCount == 0 ? null : new LoadReport.Traffic(batchCount, batchBytes, readCount);
        long durationMs = nowMs - startMs;
        startMs = nowMs;
        batchCount = 0;
        batchBytes = 0;
        readCount = 0;
        return traffic == null && replica.getLog().getEndOffset() == 0
                ? null
                : new LoadReport.Partition(
                        replica.getId().index(),
                        replica.getLog().getRanges().isComplete()
                                ? replica.getLog().getStoredBytes()
                                : null,
                        replica.getUnsequencedProducers()
                                .hasOpenConnection(replica.getShard().getTimeMs()),
                        durationMs,
                        traffic);
    }
}
