package io.runflat.replication.catalog;

import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.codec.MessageCodec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One broker's replicas of tiered topics. It shows which records have expired, and which have no object.
 *
 * @param replicas can have several entries for a partition
 */
public record ReplicaCatalog(List<Replica> replicas, List<Leadership> leaderships) {
    static final ReplicaCatalog EMPTY = new ReplicaCatalog(List.of(), List.of());

    /** Followed by the broker's ID. */
    public static final String PREFIX = "catalog/replicas/";

    public static final MessageCodec<ReplicaCatalog> CODEC = MessageCodec.create(ReplicaCatalog.class);

    /** {@code startEpoch} is that of the first committed record. It is null without one, and before release 0.5.0. */
    public record Replica(
            PartitionId partitionId,
            long logStartOffset,
            LogPosition highWatermark,
            @Nullable Integer startEpoch) {
        private boolean coversEntry(Replica other) {
            return logStartOffset >= other.logStartOffset && highWatermark.compareTo(other.highWatermark) >= 0;
        }
    }

    /**
     * The catalog has the leader's offsets of a tiered partition, or the groups of an offsets partition, as of
     * {@code timeMs} on this broker's wall clock.
     */
    public record Leadership(PartitionId partitionId, long timeMs) {}

    /** Adds what only {@code earlier} has of the hosted partitions, because a replica can lose its log. */
    ReplicaCatalog mergeEarlier(ReplicaCatalog earlier, Predicate<PartitionId> isHosted) {
        Map<PartitionId, Replica> currentReplicas = new HashMap<>();
        replicas.forEach(replica -> currentReplicas.put(replica.partitionId(), replica));
        Set<Replica> mergedReplicas = new LinkedHashSet<>(replicas);
        for (Replica replica : earlier.replicas) {
            Replica current = currentReplicas.get(replica.partitionId());
            if (isHosted.test(replica.partitionId()) && (current == null || !current.coversEntry(replica))) {
                mergedReplicas.add(replica);
            }
        }
        Map<PartitionId, Leadership> mergedLeaderships = new LinkedHashMap<>();
        Stream.concat(earlier.leaderships.stream(), leaderships.stream())
                .filter(leadership -> isHosted.test(leadership.partitionId()))
                .forEach(leadership -> mergedLeaderships.put(leadership.partitionId(), leadership));
        return new ReplicaCatalog(List.copyOf(mergedReplicas), List.copyOf(mergedLeaderships.values()));
    }
}
