package io.runflat.controller.partition;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex.Condition;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the {@link SubstitutePolicy} when a broker's condition changes, and periodically while it has work. */
final class SubstituteControl {
    private static final Logger LOG = LoggerFactory.getLogger(SubstituteControl.class);
    private static final long MIN_PASS_INTERVAL_MS = 250;

    /** A pass takes about 2 microseconds per affected partition, so passes use less than a tenth of the loop's time. */
    private static final int PARTITIONS_PER_INTERVAL_MS = 40;

    /** Beyond this, as when a rack fails, the changes of many brokers share the next periodic pass. */
    private static final int MAX_IMMEDIATE_PARTITION_COUNT = 25_000;

    private final SubstituteConfig config;
    private final MetadataState state;
    private final LeadershipPolicy leadership;
    private final BiConsumer<PartitionId, PartitionChange> changeWriter;
    private final ReplicaOutages outages;
    private final RackOutages rackOutages;
    private final LaggingReplicas laggingReplicas;
    private Set<Integer> replacedBrokerIds = Set.of();
    private int affectedPartitionCount;
    private long passAgeMs;

    SubstituteControl(
            SubstituteConfig config,
            MetadataState state,
            LeadershipPolicy leadership,
            BiConsumer<PartitionId, PartitionChange> changeWriter) {
        this.config = config;
        this.state = state;
        this.leadership = leadership;
        this.changeWriter = changeWriter;
        this.outages = new ReplicaOutages(config, state);
        this.rackOutages = new RackOutages(config, state);
        this.laggingReplicas = new LaggingReplicas(config, state);
    }

    void advanceTime(long elapsedMs, IntPredicate hasSpareCapacity) {
        passAgeMs += elapsedMs;
        if (passAgeMs >= Math.max(MIN_PASS_INTERVAL_MS, affectedPartitionCount / PARTITIONS_PER_INTERVAL_MS)) {
            reconcilePartitions(hasSpareCapacity);
        }
    }

    void handleBrokerChange() {
        if (affectedPartitionCount <= MAX_IMMEDIATE_PARTITION_COUNT) {
            reconcilePartitions(/* hasSpareCapacity= */ _ -> false);
        }
    }

    private void reconcilePartitions(IntPredicate hasSpareCapacity) {
        long elapsedMs = passAgeMs;
        passAgeMs = 0;
        outages.advanceTime(elapsedMs);
        rackOutages.advanceTime(elapsedMs);
        laggingReplicas.advanceTime(elapsedMs);
        Map<PartitionId, PartitionInfo> partitions = collectAffectedPartitions();
        affectedPartitionCount = partitions.size();
        SubstitutePolicy policy = new SubstitutePolicy(
                config, state, outages, rackOutages, leadership, partitions.values(), hasSpareCapacity, elapsedMs);
        partitions.forEach((partitionId, partition) -> {
            PartitionChange change = new PartitionChange(partition);
            policy.applyPolicy(partitionId, change, laggingReplicas.findOverdueBrokerIds(partitionId, partition));
            if (change.hasChanges()) {
                changeWriter.accept(partitionId, change);
            }
        });
        logReplacements(policy.getReplacedBrokerIds());
    }

    private void logReplacements(Set<Integer> currentIds) {
        for (int brokerId : currentIds) {
            if (!replacedBrokerIds.contains(brokerId)) {
                LOG.warn(
                        "Replacing replicas of broker {}, which have been out of service for substitute.grace.period.ms={}",
                        brokerId,
                        config.gracePeriodMs());
            }
        }
        for (int brokerId : replacedBrokerIds) {
            if (!currentIds.contains(brokerId)) {
                LOG.info("No replica of broker {} is being replaced any more", brokerId);
            }
        }
        replacedBrokerIds = currentIds;
    }

    private Map<PartitionId, PartitionInfo> collectAffectedPartitions() {
        Set<Integer> unhealthyBrokerIds = state.getBrokers().stream()
                .filter(SubstituteControl::needsSubstitutes)
                .map(BrokerInfo::id)
                .collect(Collectors.toSet());
        Map<PartitionId, PartitionInfo> partitions = new LinkedHashMap<>();
        state.getPartitionIndex()
                .createSelection()
                .addMatches(Condition.HAS_SUBSTITUTES)
                .addReplicasOf(unhealthyBrokerIds)
                .forEach(partitions::put);
        for (PartitionId partitionId : laggingReplicas.getOverduePartitions()) {
            PartitionInfo partition = state.findPartition(partitionId);
            if (partition != null
                    && !laggingReplicas
                            .findOverdueBrokerIds(partitionId, partition)
                            .isEmpty()) {
                partitions.put(partitionId, partition);
            }
        }
        return partitions;
    }

    private static boolean needsSubstitutes(BrokerInfo broker) {
        return broker.directories().stream()
                .anyMatch(directory ->
                        ReplicaCondition.evaluateReplica(broker, directory.id()).needsSubstitute());
    }
}
