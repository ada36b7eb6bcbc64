package io.runflat.server.overview;

import io.runflat.common.TopicId;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.TopicInfo;
import io.runflat.server.status.BrokerActivity;
import io.runflat.server.status.DisplayNames;
import java.util.ArrayList;
import java.util.Arrays;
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
    private static final long UNKNOWN_OFFSET = -1;

    /** @param unknownPartitionCount the partitions whose leader reported no high watermark, which the lag excludes */
    record Lag(String group, String topic, long recordCount, int unknownPartitionCount) {}

    /** {@code hasAllCoordinators} is whether {@code responses} include every group coordinator. */
    static GroupLags computeLags(
            ClusterImage image, Collection<BrokerActivity.Offsets> responses, boolean hasAllCoordinators) {
        Map<TopicId, long[]> highWatermarks = new HashMap<>();
        for (BrokerActivity.Offsets response : responses) {
            for (BrokerActivity.TopicOffsets reported : response.highWatermarks()) {
                TopicInfo topic = image.topics().get(reported.topicId());
                if (topic != null) {
                    mergeOffsets(reported, getHighWatermarks(highWatermarks, topic));
                }
            }
        }
        List<Lag> lags = new ArrayList<>();
        for (BrokerActivity.Offsets response : responses) {
            for (BrokerActivity.GroupOffsets group : response.groups()) {
                TopicInfo topic = image.topics().get(group.committed().topicId());
                if (topic != null) {
                    lags.add(computeLag(group, topic.name(), getHighWatermarks(highWatermarks, topic)));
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
    private static Lag computeLag(BrokerActivity.GroupOffsets group, String topicName, long[] highWatermarks) {
        BrokerActivity.TopicOffsets committed = group.committed();
        long recordCount = 0;
        int unknownCount = 0;
        for (int index = 0; index < committed.offsets().size(); index++) {
            int partitionIndex = committed.partitionIndexes().get(index);
            long highWatermark =
                    partitionIndex < highWatermarks.length ? highWatermarks[partitionIndex] : UNKNOWN_OFFSET;
            if (highWatermark == UNKNOWN_OFFSET) {
                unknownCount++;
            } else {
                recordCount += Math.max(0, highWatermark - committed.offsets().get(index));
            }
        }
        return new Lag(DisplayNames.escapeName(group.groupId()), topicName, recordCount, unknownCount);
    }

    /** The result is indexed by partition. */
    private static long[] getHighWatermarks(Map<TopicId, long[]> highWatermarks, TopicInfo topic) {
        return highWatermarks.computeIfAbsent(topic.id(), _ -> {
            long[] offsets = new long[topic.partitions().size()];
            Arrays.fill(offsets, UNKNOWN_OFFSET);
            return offsets;
        });
    }

    /** A broker with newer metadata can report further partitions, and a former leader a lower offset. */
    private static void mergeOffsets(BrokerActivity.TopicOffsets reported, long[] highWatermarks) {
        for (int index = 0; index < reported.offsets().size(); index++) {
            int partitionIndex = reported.partitionIndexes().get(index);
            if (partitionIndex < highWatermarks.length) {
                highWatermarks[partitionIndex] = Math.max(
                        highWatermarks[partitionIndex], reported.offsets().get(index));
            }
        }
    }
}
