package io.runflat.replication.leader;

import io.runflat.metadata.TopicConfig;
import io.runflat.replication.Confirmation;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import java.util.function.LongConsumer;

/**
 * Holds a leader's deletion of expired records until a lease is granted after their expiry. The image then has every
 * election and every change of the topic's settings that was acknowledged before the expiry.
 */
final class ExpiryConfirmation {
    /** The next retention check repeats an expiry that has timed out. */
    private static final long TIMEOUT_MS = 10_000;

    private final ReplicaState replica;
    private final LongConsumer onConfirmed;
    private boolean pending;

    /** {@code onConfirmed} receives the new log start. */
    ExpiryConfirmation(ReplicaState replica, LongConsumer onConfirmed) {
        this.replica = replica;
        this.onConfirmed = onConfirmed;
    }

    /**
     * Keeps an earlier expiry, which a slow lease could otherwise never follow. The next check repeats this one.
     * Nothing expires while logs are retained after a loss of metadata, which may have included the topic's current
     * settings.
     */
    void addExpiry(long endOffset) {
        ShardContext shard = replica.getShard();
        if (pending || shard.getImage().overrides().retainsUnassignedLogs(shard.getBrokerId())) {
            return;
        }
        pending = true;
        TopicConfig config = replica.getTopic().config();
        shard.getLeaseBarrier().addWaiter(shard.getLoop().getClock().getMonotonicNanos(), TIMEOUT_MS, result -> {
            pending = false;
            if (result == Confirmation.CONFIRMED
                    && config.equals(replica.getTopic().config())) {
                onConfirmed.accept(endOffset);
            }
        });
    }
}
