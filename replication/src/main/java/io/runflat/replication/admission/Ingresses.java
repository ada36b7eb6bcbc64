package io.runflat.replication.admission;

import io.runflat.common.PartitionId;
import io.runflat.replication.OrderedPartitions;
import io.runflat.replication.state.ShardContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The {@link Ingress} of each partition that one shard leads, or has led within {@link FormerLeaders#RETENTION_MS}. */
final class Ingresses {
    private static final long CLEANUP_INTERVAL_MS = 10_000;

    private final ShardContext shard;
    private final OrderedPartitions.Slots slots = new OrderedPartitions.Slots();
    private final Map<PartitionId, Ingress> leading = new HashMap<>();

    /** In the order of their resignations. */
    private final SequencedMap<PartitionId, Ingress> resigned = new LinkedHashMap<>();

    private boolean isCleanupScheduled;

    Ingresses(ShardContext shard) {
        this.shard = shard;
    }

    @Nullable
    Ingress findIngress(PartitionId partitionId) {
        Ingress ingress = resigned.get(partitionId);
        return ingress == null ? leading.get(partitionId) : ingress.hasExpired() ? null : ingress;
    }

    /** Called at an election of this broker. */
    Ingress acquireIngress(PartitionId partitionId) {
        removeExpired();
        Ingress previous = resigned.remove(partitionId);
        Ingress ingress = previous != null ? previous : new Ingress(shard, slots);
        leading.put(partitionId, ingress);
        return ingress;
    }

    void onResigned(PartitionId partitionId) {
        Ingress ingress = leading.remove(partitionId);
        if (ingress != null) {
            ingress.onResigned();
            resigned.put(partitionId, ingress);
            scheduleCleanup();
        }
    }

    private void scheduleCleanup() {
        if (!isCleanupScheduled && !resigned.isEmpty()) {
            isCleanupScheduled = true;
            shard.getLoop().scheduleMs(CLEANUP_INTERVAL_MS, () -> {
                isCleanupScheduled = false;
                removeExpired();
                scheduleCleanup();
            });
        }
    }

    private void removeExpired() {
        while (!resigned.isEmpty() && resigned.firstEntry().getValue().hasExpired()) {
            resigned.pollFirstEntry().getValue().releaseSlot();
        }
    }
}
