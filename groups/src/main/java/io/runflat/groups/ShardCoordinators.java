package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.common.PartitionId;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupError;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupPosition;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One coordinator for each offsets topic replica of a shard. Owned by the shard's event loop. */
final class ShardCoordinators {
    private final SortedMap<PartitionId, GroupCoordinator> coordinators = new TreeMap<>();
    private final GroupConfig config;
    private final GroupMemory memory;
    private final Shard shard;
    private final BooleanSupplier hasLease;
    private final Runnable onResigned;
    private final ClusterClock clock;
    private final RandomGenerator random;

    ShardCoordinators(
            GroupConfig config,
            GroupMemory memory,
            Shard shard,
            BooleanSupplier hasLease,
            Runnable onResigned,
            ClusterClock clock,
            RandomGenerator random) {
        this.config = config;
        this.memory = memory;
        this.shard = shard;
        this.hasLease = hasLease;
        this.onResigned = onResigned;
        this.clock = clock;
        this.random = random;
    }

    void start() {
        shard.addReplicaListener(this::addReplica);
    }

    @Nullable
    GroupCoordinator findCoordinator(PartitionId partitionId) {
        return coordinators.get(partitionId);
    }

    /**
     * Adds this shard's groups to {@code groups} by partition, one partition per turn of the loop. Fails if a partition that this broker
     * leads is still loading or unconfirmed, since the listing would be incomplete.
     */
    void listGroups(Map<PartitionId, List<GroupListing.Entry>> groups, Consumer<GroupError> callback) {
        listNextPartition(
                new TreeMap<>(coordinators).entrySet().iterator(),
                shard.getLoop().getClock().getMonotonicNanos(),
                groups,
                callback);
    }

    private void listNextPartition(
            Iterator<Map.Entry<PartitionId, GroupCoordinator>> remaining,
            long arrivalNanos,
            Map<PartitionId, List<GroupListing.Entry>> groups,
            Consumer<GroupError> callback) {
        if (!remaining.hasNext()) {
            callback.accept(GroupError.NONE);
            return;
        }
        Map.Entry<PartitionId, GroupCoordinator> next = remaining.next();
        next.getValue()
                .<GroupListing>answerRequest(
                        arrivalNanos,
                        (leader, answer) -> answer.accept(new GroupListing(
                                GroupError.NONE, leader.groups().listGroups())),
                        error -> new GroupListing(error, List.of()),
                        listing -> {
                            if (listing.error() == GroupError.NONE) {
                                groups.put(next.getKey(), listing.groups());
                            }
                            if (listing.error() == GroupError.NONE || listing.error() == GroupError.NOT_COORDINATOR) {
                                shard.getLoop()
                                        .scheduleNanos(
                                                0, () -> listNextPartition(remaining, arrivalNanos, groups, callback));
                            } else {
                                callback.accept(listing.error());
                            }
                        });
    }

    List<GroupPosition> listPositions(int maxCount) {
        List<GroupPosition> positions = new ArrayList<>();
        coordinators.values().forEach(coordinator -> coordinator.collectPositions(positions, maxCount));
        return positions;
    }

    private void addReplica(Partition partition) {
        if (partition.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            GroupCoordinator coordinator =
                    new GroupCoordinator(config, memory, shard, hasLease, onResigned, partition, clock, random);
            coordinators.put(partition.getId(), coordinator);
            coordinator.start(() -> coordinators.remove(partition.getId(), coordinator));
        }
    }
}
