package io.runflat.replication.leader;

import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a leader's deletion of expired records until a lease is granted after their expiry. The image then has every
 * election and every change of the topic's settings that was acknowledged before the expiry.
 */
final class ExpiryConfirmation {
    private record Expiry(long endOffset, TopicConfig config, long timeNanos) {}

    private final ReplicaState replica;
    private final LongConsumer onConfirmed;
    private @Nullable Expiry pending;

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
        if (pending == null && !shard.getImage().overrides().retainsUnassignedLogs(shard.getBrokerId())) {
            pending = new Expiry(
                    endOffset,
                    replica.getTopic().config(),
                    shard.getLoop().getClock().getMonotonicNanos());
        }
    }

    /** Returns whether an expiry still waits for the renewal of a valid lease. */
    boolean confirmExpiry() {
        Expiry expiry = pending;
        if (expiry != null && !expiry.config().equals(replica.getTopic().config())) {
            pending = null;
        } else if (expiry != null && replica.getShard().hasLeaseFromAfter(expiry.timeNanos())) {
            pending = null;
            onConfirmed.accept(expiry.endOffset());
        }
        return pending != null && replica.getShard().hasLease();
    }
}
