package io.runflat.server.overview;

import io.runflat.common.PartitionId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.DisplayNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The consumer groups that are furthest behind on a topic.
 *
 * @param complete false if groups may be missing
 */
record GroupLags(List<Lag> largest, int groupCount, boolean complete) {
    /** @param unknownPartitionCount the partitions whose leader reported no high watermark, which the lag excludes */
    record Lag(String group, String topic, long recordCount, int unknownPartitionCount) {}

    /** {@code hasAllCoordinators} is whether {@code responses} include every group coordinator. */
    static GroupLags computeLags(
            ClusterImage image, Collection<BrokerActivity.Offsets> responses, boolean hasAllCoordinators) {
        Map<PartitionId, Long> highWatermarks = new HashMap<>();
        for (BrokerActivity.Offsets response : responses) {
            for (BrokerActivity.TopicOffsets topic : response.highWatermarks()) {
                for (int index = 0; index < topic.offsets().size(); index++) {
                    highWatermarks.merge(
                            getPartitionId(topic, index), topic.offsets().get(index), Math::max);
                }
            }
        }
        List<Lag> lags = new ArrayList<>();
        for (BrokerActivity.Offsets response : responses) {
            for (BrokerActivity.GroupOffsets group : response.groups()) {
                TopicInfo topic = image.topics().get(group.committed().topicId());
                if (topic != null) {
                    lags.add(computeLag(group, topic.name(), highWatermarks));
                }
            }
        }
        return new GroupLags(
                lags.stream()
                        .sorted(Comparator.comparingLong((Lag lag) -> -lag.recordCount())
                                .thenComparingInt(lag -> -lag.unknownPartitionCount())
                                .thenComparing(Lag::group)
                                .thenComparing(Lag::topic))
                        .limit(Overview.MAX_ROW_COUNT)
                        .toList(),
                (int) lags.stream().map(Lag::group).distinct().count(),
                hasAllCoordinators && responses.stream().allMatch(BrokerActivity.Offsets::complete));
    }

    /** Brokers respond at different moments, so a committed offset can be above its high watermark. */
    private static Lag computeLag(
            BrokerActivity.GroupOffsets group, String topicName, Map<PartitionId, Long> highWatermarks) {
        BrokerActivity.TopicOffsets committed = group.committed();
        long recordCount = 0;
        int unknownCount = 0;
        for (int index = 0; index < committed.offsets().size(); index++) {
            Long highWatermark = highWatermarks.get(getPartitionId(committed, index));
            if (highWatermark == null) {
                unknownCount++;
            } else {
                recordCount += Math.max(0, highWatermark - committed.offsets().get(index));
            }
        }
        return new Lag(DisplayNames.escapeName(group.groupId()), topicName, recordCount, unknownCount);
    }

    private static PartitionId getPartitionId(BrokerActivity.TopicOffsets topic, int index) {
        return new PartitionId(topic.topicId(), topic.partitionIndexes().get(index));
    }
}
