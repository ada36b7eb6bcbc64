package io.runflat.replication.admission;

import io.runflat.replication.state.ShardContext;
import java.util.ArrayDeque;

/**
 * The checksums of the batches that one partition has recently accepted from clients whose retries have the same bytes.
 * A forwarded batch that arrives after its retry is rejected.
 */
final class DirectBatches {
    /** A forwarded batch is valid for a third of this. The rest covers a close that its forwarder has not seen yet. */
    private static final long RETENTION_MS = 3 * ForwardedAppend.VALIDITY_MS;

    private record DirectBatch(int checksum, long timeMs) {}

    private final ShardContext shard;
    private final ArrayDeque<DirectBatch> batches = new ArrayDeque<>(0);
    private boolean isRemovalScheduled;

    DirectBatches(ShardContext shard) {
        this.shard = shard;
    }

    void addBatch(int checksum) {
        removeExpired();
        scheduleRemoval();
        batches.add(new DirectBatch(checksum, shard.getTimeMs()));
    }

    private void scheduleRemoval() {
        if (!isRemovalScheduled) {
            isRemovalScheduled = true;
            shard.getLoop().scheduleMs(2 * RETENTION_MS, () -> {
                isRemovalScheduled = false;
                removeExpired();
                if (!batches.isEmpty()) {
                    scheduleRemoval();
                }
            });
        }
    }

    private void removeExpired() {
        long thresholdMs = shard.getTimeMs() - RETENTION_MS;
        while (!batches.isEmpty() && batches.element().timeMs < thresholdMs) {
            batches.remove();
        }
    }

    /** A false match makes the leader reject a forwarded batch, whose retry is then stored. */
    boolean containsBatch(int checksum) {
        removeExpired();
        return batches.stream().anyMatch(direct -> direct.checksum == checksum);
    }
}
