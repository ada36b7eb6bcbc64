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
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One coordinator for each offsets topic replica of a shard. Owned by the shard's event loop. */
final class ShardCoordinators {
    private final SortedMap<PartitionId, GroupCoordinator> coordinators = new TreeMap<>();
    private final GroupConfig config;
    private final GroupMemory memory;
    private final Shard shard;
    private final ClusterClock clock;
    private final RandomGenerator random;

    ShardCoordinators(GroupConfig config, GroupMemory memory, Shard shard, ClusterClock clock, RandomGenerator random) {
        this.config = config;
        this.memory = memory;
        this.shard = shard;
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
     * Adds this shard's groups to {@code groups}, one partition per turn of the loop. Fails if a partition that this broker
     * leads is still loading, since the listing would be incomplete.
     */
    void listGroups(List<GroupListing.Entry> groups, Consumer<GroupError> callback) {
        listNextPartition(List.copyOf(coordinators.values()).iterator(), groups, callback);
    }

    private void listNextPartition(
            Iterator<GroupCoordinator> remaining, List<GroupListing.Entry> groups, Consumer<GroupError> callback) {
        if (!remaining.hasNext()) {
            callback.accept(GroupError.NONE);
            return;
        }
        Runnable nextStep =
                () -> shard.getLoop().scheduleNanos(0, () -> listNextPartition(remaining, groups, callback));
        remaining
                .next()
                .serveRequest(
                        leader -> {
                            groups.addAll(leader.groups().listGroups());
                            nextStep.run();
                        },
                        error -> {
                            if (error == GroupError.COORDINATOR_LOAD_IN_PROGRESS) {
                                callback.accept(error);
                            } else {
                                nextStep.run();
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
            GroupCoordinator coordinator = new GroupCoordinator(config, memory, shard, partition, clock, random);
            coordinators.put(partition.getId(), coordinator);
            coordinator.start(() -> coordinators.remove(partition.getId(), coordinator));
        }
    }
}
