package io.runflat.groups;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.replication.Shards;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a request to the coordinator of an offsets topic partition, on the loop of its shard. Thread-safe. */
record CoordinatorRouter(Shards shards, List<ShardCoordinators> coordinatorsByShard) {
    /** {@code key} is a group ID or a transactional ID. */
    void routeRequest(String key, Consumer<GroupCoordinator> request, Consumer<CoordinatorError> onRejected) {
        routeToPartition(OffsetsTopic.findPartitionId(shards.getImage(), key), request, onRejected);
    }

    /** Runs exactly one of the two actions, never inline. */
    void routeToPartition(
            @Nullable PartitionId partitionId,
            Consumer<GroupCoordinator> request,
            Consumer<CoordinatorError> onRejected) {
        if (partitionId == null) {
            rejectRequest(CoordinatorError.NOT_COORDINATOR, onRejected);
        } else {
            shards.getShard(partitionId).getLoop().execute(() -> runOnShard(partitionId, request, onRejected));
        }
    }

    /** Like {@link #routeToPartition}, but inline. Call it on the loop of the partition's shard. */
    void runOnShard(
            PartitionId partitionId, Consumer<GroupCoordinator> request, Consumer<CoordinatorError> onRejected) {
        GroupCoordinator coordinator =
                coordinatorsByShard.get(shards.getShard(partitionId).getIndex()).findCoordinator(partitionId);
        if (coordinator == null) {
            onRejected.accept(CoordinatorError.NOT_COORDINATOR);
        } else {
            request.accept(coordinator);
        }
    }

    void rejectRequest(CoordinatorError error, Consumer<CoordinatorError> onRejected) {
        getFirstLoop().execute(() -> onRejected.accept(error));
    }

    EventLoop getFirstLoop() {
        return shards.getShards().getFirst().getLoop();
    }

    long getNowNanos() {
        return getFirstLoop().getClock().getMonotonicNanos();
    }
}
