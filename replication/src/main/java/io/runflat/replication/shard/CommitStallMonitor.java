package io.runflat.replication.shard;

import io.runflat.common.PartitionId;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Finds the partitions that one shard leads and that cannot commit. It samples them, so an append costs nothing. */
final class CommitStallMonitor {
    private static final long SAMPLE_INTERVAL_MS = 1_000;
    private static final long STALL_TIMEOUT_MS = 2_000;

    /** Bounds the size of a heartbeat. */
    static final int MAX_REPORTED_COUNT = 500;

    /** The leader of {@code replica} has been unable to commit beyond {@code highWatermark} since {@code startMs}. */
    private record CommitWait(Partition replica, long highWatermark, long startMs) {
        boolean hasEnded() {
            return !isWaiting(replica) || replica.getHighWatermark() != highWatermark;
        }
    }

    private final ShardContext shard;
    private final Collection<? extends Partition> replicas;
    private final Map<PartitionId, CommitWait> waits = new LinkedHashMap<>();
    private final List<CommitWait> stalls = new ArrayList<>();
    private final Ticker.Task publishTask;
    private volatile List<PartitionId> stalledPartitions = List.of();

    /** {@code replicas} is a view of the shard's current replicas. */
    CommitStallMonitor(ShardContext shard, Collection<? extends Partition> replicas) {
        this.shard = shard;
        this.replicas = replicas;
        this.publishTask = shard.getTicker().createTask(this::publishStalls);
    }

    /** Thread-safe. */
    List<PartitionId> getStalledPartitions() {
        return stalledPartitions;
    }

    /** Thread-safe. */
    void startSampling() {
        shard.getLoop().execute(() -> shard.getLoop().schedulePeriodic(SAMPLE_INTERVAL_MS, this::sampleReplicas));
    }

    private void sampleReplicas() {
        long nowMs = shard.getTimeMs();
        waits.values().removeIf(CommitWait::hasEnded);
        for (Partition replica : replicas) {
            if (isWaiting(replica)) {
                waits.putIfAbsent(replica.getId(), new CommitWait(replica, replica.getHighWatermark(), nowMs));
            }
        }
        stalls.clear();
        waits.values().stream()
                .filter(wait -> nowMs - wait.startMs() >= STALL_TIMEOUT_MS)
                .limit(MAX_REPORTED_COUNT)
                .forEach(stalls::add);
        if (!stalls.isEmpty()) {
            publishTask.activate();
        }
    }

    /** Runs at every tick while there is a stall, so that its end is reported at once. */
    private boolean publishStalls() {
        stalls.removeIf(CommitWait::hasEnded);
        stalledPartitions = stalls.stream().map(wait -> wait.replica().getId()).toList();
        return !stalls.isEmpty();
    }

    private static boolean isWaiting(Partition replica) {
        return replica.checkLeader(Partition.ANY_EPOCH) == PartitionError.NONE
                && (!replica.isEpochMarkerCommitted() || replica.getHighWatermark() < replica.getLogEndOffset());
    }
}
