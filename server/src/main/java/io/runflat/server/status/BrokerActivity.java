package io.runflat.server.status;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.TopicId;
import io.runflat.common.codec.MessageCodec;
import io.runflat.kafka.traffic.TrafficSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of the service {@link #SERVICE_NAME}. Its counters are cumulative, so any number of readers can each
 * compute rates from two responses.
 *
 * @param processId random; the counters of different processes are unrelated
 * @param timeMs on the broker's monotonic clock
 * @param produceLatencyCounts by bucket of {@link io.runflat.common.LatencyHistogram}
 * @param uploads null if the broker has no object store
 * @param offsets null unless requested
 */
public record BrokerActivity(
        long processId,
        long timeMs,
        TrafficSnapshot traffic,
        List<Long> produceLatencyCounts,
        int connectionCount,
        List<Disk> disks,
        Backfill backfill,
        @Nullable Uploads uploads,
        @Nullable Offsets offsets) {
    public static final String SERVICE_NAME = "broker-activity";
    public static final MessageCodec<BrokerActivity> CODEC = MessageCodec.create(BrokerActivity.class);

    /** @param maxOffsetCount the most committed offsets in the response; 0 requests no {@link Offsets} */
    public record Request(int maxOffsetCount) {
        public static final MessageCodec<Request> CODEC = MessageCodec.create(Request.class);
    }

    /**
     * @param space null if the volume cannot be queried
     * @param oldestOperationAgeMs of the unfinished file operations
     * @param stallCount the finished file operations that took more than a second
     */
    public record Disk(
            String path,
            DirectoryHealth health,
            @Nullable Space space,
            long oldestOperationAgeMs,
            long stallCount,
            List<Long> walLatencyCounts) {}

    public record Space(long usableBytes, long capacityBytes) {}

    /** @param remainingSeconds null while nothing is copied */
    public record Backfill(
            int replicaCount,
            long remainingBytes,
            long bytesPerSecond,
            @Nullable Long remainingSeconds) {}

    public record Uploads(boolean storeAvailable, long backlogBytes) {}

    /**
     * @param highWatermarks of the partitions that the broker leads
     * @param groups those that the broker coordinates, with one element per topic
     * @param complete false if a limit was reached or a shard did not respond
     */
    public record Offsets(List<TopicOffsets> highWatermarks, List<GroupOffsets> groups, boolean complete) {}

    /** Both lists have the same order. */
    public record TopicOffsets(TopicId topicId, List<Integer> partitionIndexes, List<Long> offsets) {}

    public record GroupOffsets(String groupId, TopicOffsets committed) {}

    public BrokerActivity removeOffsets() {
        return new BrokerActivity(
                processId, timeMs, traffic, produceLatencyCounts, connectionCount, disks, backfill, uploads, null);
    }
}
