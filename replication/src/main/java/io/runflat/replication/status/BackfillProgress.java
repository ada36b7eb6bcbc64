package io.runflat.replication.status;

import io.runflat.common.PartitionId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the replicas of one broker have yet to copy from their peers, after a disk replacement, an outage or a move.
 *
 * @param bytesPerSecond how fast the remaining bytes have recently decreased, by copying or by retention
 */
public record BackfillProgress(List<Replica> replicas, long bytesPerSecond) {
    public record Replica(PartitionId partitionId, long remainingBytes) {}

    public long getRemainingBytes() {
        return replicas.stream().mapToLong(Replica::remainingBytes).sum();
    }

    /** Returns null while bytes remain and none are copied. */
    public @Nullable Long estimateRemainingSeconds() {
        if (replicas.isEmpty()) {
            return 0L;
        }
        return bytesPerSecond == 0 ? null : Math.ceilDiv(getRemainingBytes(), bytesPerSecond);
    }
}
