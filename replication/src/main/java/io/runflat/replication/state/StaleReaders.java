package io.runflat.replication.state;

import io.runflat.metadata.PartitionInfo;

/**
 * The replicas that have left a partition's ISR, and may serve clients until their read leases end. No leader sends
 * them its log start. Every role tracks them, since the lease can outlast several leader epochs.
 */
public final class StaleReaders {
    private static final long NO_DEPARTURE = Long.MIN_VALUE;

    private final ShardContext shard;
    private long departureTimeMs = NO_DEPARTURE;

    /** A lower bound of the log start of each stale reader. */
    private long staleStartOffset;

    /** The ISR member from which this replica last received a log start, which is {@link #sourceStartOffset}. */
    private int sourceId = PartitionInfo.NO_BROKER;

    private long sourceStartOffset;

    StaleReaders(ShardContext shard, PartitionInfo info) {
        this.shard = shard;
        if (info.partitionEpoch() > 0) {
            recordDeparture(0);
        }
    }

    public void recordLeaderStartOffset(int leaderId, long startOffset) {
        sourceId = leaderId;
        sourceStartOffset = startOffset;
    }

    void applyInfo(PartitionInfo previous, PartitionInfo current) {
        if (current.partitionEpoch() > previous.partitionEpoch() + 1) {
            // A replica may have joined and left in the skipped epochs.
            sourceId = PartitionInfo.NO_BROKER;
            recordDeparture(0);
        } else if (current.partitionEpoch() != previous.partitionEpoch()) {
            for (int brokerId : previous.isr()) {
                if (brokerId != shard.getBrokerId() && !current.isr().contains(brokerId)) {
                    recordDeparture(brokerId == sourceId ? sourceStartOffset : 0);
                }
            }
            sourceId = current.isr().contains(sourceId) ? sourceId : PartitionInfo.NO_BROKER;
        }
    }

    /** Returns the shard's time from which no replica outside the ISR serves an offset below {@code startOffset}. */
    public long getReadEndTimeMs(long startOffset) {
        return startOffset <= staleStartOffset ? Long.MIN_VALUE : getLeaseEndTimeMs();
    }

    private void recordDeparture(long startOffset) {
        staleStartOffset =
                shard.getTimeMs() < getLeaseEndTimeMs() ? Math.min(staleStartOffset, startOffset) : startOffset;
        departureTimeMs = shard.getTimeMs();
    }

    private long getLeaseEndTimeMs() {
        return departureTimeMs + shard.getMaxReadLeaseMs();
    }
}
