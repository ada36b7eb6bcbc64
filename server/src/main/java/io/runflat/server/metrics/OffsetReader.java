package io.runflat.server.metrics;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.GroupPosition;
import io.runflat.kafka.traffic.TrafficMeter;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.BrokerActivity.GroupOffsets;
import io.runflat.server.status.BrokerActivity.TopicOffsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Reads both operands of consumer lag. The shards are asked one after another and only copy numbers. */
record OffsetReader(Shards shards, GroupCoordinators groups) {
    /** A group's ID takes as many bytes as many offsets, so the number of IDs has a lower limit. */
    private static final int OFFSETS_PER_GROUP_ID = 10;

    private record PartitionOffset(PartitionId partitionId, long offset) {}

    BrokerActivity.Offsets readOffsets(int maxOffsetCount) {
        LoopQueries queries = new LoopQueries();
        // Offsets are read first, so that the high watermarks of this broker are not below them.
        List<GroupPosition> positions = listPositions(queries, maxOffsetCount);
        List<PartitionOffset> highWatermarks = new ArrayList<>();
        for (Shard shard : shards.getShards()) {
            queries.queryLoop(shard.getLoop(), () -> listHighWatermarks(shard)).ifPresent(highWatermarks::addAll);
        }
        List<GroupOffsets> groupOffsets = new ArrayList<>();
        positions.stream()
                .filter(position -> position.offset() >= 0)
                .collect(Collectors.groupingBy(
                        GroupPosition::groupId,
                        Collectors.mapping(
                                position -> new PartitionOffset(position.partitionId(), position.offset()),
                                Collectors.toList())))
                .forEach((groupId, offsets) -> groupByTopic(offsets)
                        .forEach(topic ->
                                groupOffsets.add(new GroupOffsets(TrafficMeter.truncateName(groupId), topic))));
        int maxGroupCount = Math.ceilDiv(maxOffsetCount, OFFSETS_PER_GROUP_ID);
        return new BrokerActivity.Offsets(
                groupByTopic(highWatermarks),
                groupOffsets.stream().limit(maxGroupCount).toList(),
                !queries.hasTimedOut() && positions.size() <= maxOffsetCount && groupOffsets.size() <= maxGroupCount);
    }

    /** Returns at most one more than {@code maxCount}, which shows that the limit was exceeded. */
    List<GroupPosition> listPositions(LoopQueries queries, int maxCount) {
        List<GroupPosition> positions = new ArrayList<>();
        for (Shard shard : shards.getShards()) {
            int remainingCount = maxCount + 1 - positions.size();
            queries.queryLoop(shard.getLoop(), () -> groups.listPositions(shard, remainingCount))
                    .ifPresent(positions::addAll);
        }
        return positions;
    }

    private static List<PartitionOffset> listHighWatermarks(Shard shard) {
        return shard.getPartitions().stream()
                .filter(Partition::isEpochMarkerCommitted)
                .map(partition -> new PartitionOffset(partition.getId(), partition.getHighWatermark()))
                .toList();
    }

    private static List<TopicOffsets> groupByTopic(List<PartitionOffset> offsets) {
        Map<TopicId, TopicOffsets> topics = new LinkedHashMap<>();
        Function<TopicId, TopicOffsets> createTopic = id -> new TopicOffsets(id, new ArrayList<>(), new ArrayList<>());
        for (PartitionOffset offset : offsets) {
            TopicOffsets topic = topics.computeIfAbsent(offset.partitionId().topicId(), createTopic);
            topic.partitionIndexes().add(offset.partitionId().index());
            topic.offsets().add(offset.offset());
        }
        return List.copyOf(topics.values());
    }
}
