package io.runflat.metadata;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one broker has measured since its previous report. Never written to the log.
 *
 * @param metadataVersion every shard had applied it before the measurement
 * @param shardDelayMicros the mean time for which a due timer has waited, on the shard where that is highest
 * @param topics the partitions that the broker leads, without those that have neither data nor traffic
 * @param copies the replicas that are incomplete, or not admitted
 */
public record LoadReport(
        long metadataVersion,
        long shardDelayMicros,
        List<Directory> directories,
        List<Topic> topics,
        List<Copy> copies) {
    /**
     * @param spareBytes the free space above the level at which copies pause; negative below it
     * @param storedBytes the total of its replicas
     */
    public record Directory(DirectoryId id, long spareBytes, long storedBytes) {}

    public record Topic(TopicId id, List<Partition> partitions) {}

    /**
     * @param storedBytes null if the leader's log is incomplete
     * @param hasUnsequencedProducer whether a producer without idempotence is connected
     * @param traffic null if no client has written or read
     */
    public record Partition(
            int index,
            @Nullable Long storedBytes,
            boolean hasUnsequencedProducer,
            long durationMs,
            @Nullable Traffic traffic) {}

    /** Reads are counted by number, so a replay, whose reads are few and large, has little weight. */
    public record Traffic(long batchCount, long batchBytes, long readCount) {}

    public record Copy(PartitionId partitionId, DirectoryId directoryId, long storedBytes) {}
}
