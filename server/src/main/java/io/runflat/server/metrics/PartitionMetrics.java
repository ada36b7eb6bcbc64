package io.runflat.server.metrics;

import io.runflat.groups.GroupCoordinators;
import io.runflat.groups.model.GroupPosition;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The series whose number depends on users. Each metric has at most {@code maxSeriesCount}. The shards are asked one
 * after another and only copy numbers; the collector thread builds the samples.
 */
record PartitionMetrics(Shards shards, GroupCoordinators groups, int maxSeriesCount) implements MetricSource {
    private record ReplicaSample(String topic, int index, long sizeBytes, boolean isLeader, long highWatermark) {}

    @Override
    public void collectMetrics(Scrape scrape) {
        // Offsets are read first, so that the high watermark of this broker is not below them.
        collectGroupOffsets(scrape);
        List<ReplicaSample> replicas = new ArrayList<>();
        for (Shard shard : shards.getShards()) {
            scrape.getQueries()
                    .queryLoop(shard.getLoop(), () -> listReplicas(shard))
                    .ifPresent(replicas::addAll);
        }
        for (ReplicaSample leader : scrape.limitSeries(
                replicas.stream().filter(ReplicaSample::isLeader).toList(), maxSeriesCount)) {
            scrape.addValue(Metric.PARTITION_HIGH_WATERMARK, leader.highWatermark(), leader.topic(), leader.index());
        }
        Map<String, Long> topicSizes = new TreeMap<>();
        replicas.forEach(replica -> topicSizes.merge(replica.topic(), replica.sizeBytes(), Long::sum));
        for (Map.Entry<String, Long> size : scrape.limitSeries(List.copyOf(topicSizes.entrySet()), maxSeriesCount)) {
            scrape.addValue(Metric.TOPIC_SIZE_BYTES, size.getValue(), size.getKey());
        }
    }

    private void collectGroupOffsets(Scrape scrape) {
        List<GroupPosition> positions =
                new OffsetReader(shards, groups).listPositions(scrape.getQueries(), maxSeriesCount);
        ClusterImage image = shards.getImage();
        for (GroupPosition position : scrape.limitSeries(positions, maxSeriesCount)) {
            TopicInfo topic = image.topics().get(position.partitionId().topicId());
            if (topic != null && position.offset() >= 0) {
                scrape.addValue(
                        Metric.GROUP_COMMITTED_OFFSET,
                        position.offset(),
                        position.groupId(),
                        topic.name(),
                        position.partitionId().index());
            }
        }
    }

    /** Until its marker commits, a new leader's high watermark may be lower than its predecessor's. */
    private static List<ReplicaSample> listReplicas(Shard shard) {
        return shard.getPartitions().stream()
                .map(partition -> new ReplicaSample(
                        partition.getTopic().name(),
                        partition.getId().index(),
                        partition.getSizeBytes(),
                        partition.isEpochMarkerCommitted(),
                        partition.getHighWatermark()))
                .toList();
    }
}
