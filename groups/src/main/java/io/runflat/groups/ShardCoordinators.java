package io.runflat.groups;

import io.runflat.common.PartitionId;
import io.runflat.groups.model.GroupPosition;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One coordinator for each offsets topic replica of a shard. Owned by the shard's event loop. */
final class ShardCoordinators {
    private final SortedMap<PartitionId, GroupCoordinator> coordinators = new TreeMap<>();
    private final GroupEnvironment environment;
    private final Shard shard;
    private final RandomGenerator random;

    ShardCoordinators(GroupEnvironment environment, Shard shard, RandomGenerator random) {
        this.environment = environment;
        this.shard = shard;
        this.random = random;
    }

    void start() {
        shard.addReplicaListener(this::addReplica);
    }

    @Nullable
    GroupCoordinator findCoordinator(PartitionId partitionId) {
        return coordinators.get(partitionId);
    }

    List<GroupPosition> listPositions(int maxCount) {
        List<GroupPosition> positions = new ArrayList<>();
        coordinators.values().forEach(coordinator -> coordinator.collectPositions(positions, maxCount));
        return positions;
    }

    private void addReplica(Partition partition) {
        if (partition.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)) {
            GroupCoordinator coordinator = new GroupCoordinator(environment, shard, partition, random);
            coordinators.put(partition.getId(), coordinator);
            coordinator.start(() -> coordinators.remove(partition.getId(), coordinator));
        }
    }
}
