package io.runflat.replication.leader;

import io.netty.buffer.ByteBuf;
import io.runflat.common.ScheduledTask;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.RememberedBatches;
import org.jspecify.annotations.Nullable;

/**
 * Each producer's last five batches at an election. They may still be in flight to the former leader while later ones displace
 * them here, and compaction or a deletion may remove them from the log before their retry. A leader truncates nothing, so
 * their offsets stay valid for its epoch.
 */
final class InheritedBatches {
    /** Five times the Java producer's default delivery timeout. */
    private static final long RETENTION_MS = 600_000;

    private @Nullable RememberedBatches batches;
    private @Nullable ScheduledTask expiry;

    InheritedBatches(ReplicaState replica) {
        batches = replica.getLog().getProducerHistory().captureBatches();
        if (batches != null) {
            expiry = replica.getShard().getLoop().scheduleMs(RETENTION_MS, this::releaseBatches);
        }
    }

    long findBaseOffset(ByteBuf source, int index) {
        return batches == null ? RememberedBatches.NOT_FOUND : batches.findBaseOffset(source, index);
    }

    void releaseBatches() {
        batches = null;
        if (expiry != null) {
            expiry.cancel();
            expiry = null;
        }
    }
}
