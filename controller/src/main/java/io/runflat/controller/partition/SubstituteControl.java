package io.runflat.controller.partition;

import io.runflat.common.PartitionId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex.Condition;
import io.runflat.metadata.PartitionIndex.Selection;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the {@link SubstitutePolicy} when a broker's condition changes, and periodically while it has work. */
final class SubstituteControl {
    private static final Logger LOG = LoggerFactory.getLogger(SubstituteControl.class);
    private static final long MIN_PASS_INTERVAL_MS = 250;

    /** A broker change that affects more partitions does not wait for their substitutes. */
    private static final int MAX_IMMEDIATE_PARTITION_COUNT = 1_000;

    /** About 3 ms, or 25 ms before the code is compiled. */
    private static final int PARTITIONS_PER_TICK = 500;

    private record Pass(SubstitutePolicy policy, Iterator<PartitionId> remainingIds) {}

    private final SubstituteConfig config;
    private final MetadataState state;
    private final LeadershipPolicy leadership;
    private final BiConsumer<PartitionId, PartitionChange> changeWriter;
    private final ReplicaOutages outages;
    private final RackOutages rackOutages;
    private final LaggingReplicas laggingReplicas;
    private Set<Integer> replacedBrokerIds = Set.of();
    private @Nullable Pass pass;
    private boolean isPassDeferred;
    private boolean isPassLarge;
    private long nextPassAgeMs = MIN_PASS_INTERVAL_MS;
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

    /** A pass of more than {@link #MAX_IMMEDIATE_PARTITION_COUNT} partitions advances only if {@code isSliceDue}. */
    void advanceTime(long elapsedMs, boolean isSliceDue, IntPredicate hasSpareCapacity) {
        passAgeMs += elapsedMs;
        if (pass == null && passAgeMs >= nextPassAgeMs) {
            Selection selection = selectAffectedPartitions();
            isPassLarge = selection.getCount() > MAX_IMMEDIATE_PARTITION_COUNT;
            if (isSliceDue || !isPassLarge) {
                pass = startPass(selection, hasSpareCapacity);
            }
        }
        if (pass != null && (isSliceDue || !isPassLarge)) {
            continuePass(pass, PARTITIONS_PER_TICK);
        }
    }

    /**
     * Elections precede a large pass. A stopping broker gets its substitutes at once, since it would otherwise leave
     * its ISRs without them.
     */
    void handleBrokerChange(Set<Integer> brokerIds) {
        Selection selection = selectAffectedPartitions();
        if (selection.getCount() <= MAX_IMMEDIATE_PARTITION_COUNT
                || brokerIds.stream()
                        .map(state::getBroker)
                        .anyMatch(broker -> broker.shuttingDown() && !broker.fenced())) {
            continuePass(startPass(selection, /* hasSpareCapacity= */ _ -> false), Integer.MAX_VALUE);
        } else if (!isPassDeferred) {
            isPassDeferred = true;
            nextPassAgeMs = passAgeMs + MIN_PASS_INTERVAL_MS;
            // Its policy has cached the conditions of the brokers.
            pass = null;
        }
    }

    private Pass startPass(Selection selection, IntPredicate hasSpareCapacity) {
        long elapsedMs = passAgeMs;
        passAgeMs = 0;
        nextPassAgeMs = MIN_PASS_INTERVAL_MS;
        isPassDeferred = false;
        outages.advanceTime(elapsedMs);
        rackOutages.advanceTime(elapsedMs);
        laggingReplicas.advanceTime(elapsedMs);
        Map<PartitionId, PartitionInfo> partitions = collectPartitions(selection);
        return new Pass(
                new SubstitutePolicy(
                        config,
                        state,
                        outages,
                        rackOutages,
                        leadership,
                        partitions.values(),
                        hasSpareCapacity,
                        elapsedMs),
                List.copyOf(partitions.keySet()).iterator());
    }

    private void continuePass(Pass running, int maxPartitionCount) {
        for (int count = 0; count < maxPartitionCount && running.remainingIds.hasNext(); count++) {
            PartitionId partitionId = running.remainingIds.next();
            PartitionInfo partition = state.findPartition(partitionId);
            if (partition != null) {
                PartitionChange change = new PartitionChange(partition);
                running.policy.applyPolicy(
                        partitionId, change, laggingReplicas.findOverdueBrokerIds(partitionId, partition));
                if (change.hasChanges()) {
                    changeWriter.accept(partitionId, change);
                }
            }
        }
        if (!running.remainingIds.hasNext()) {
            pass = null;
            logReplacements(running.policy.getReplacedBrokerIds());
        }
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

    private Selection selectAffectedPartitions() {
        Set<Integer> unhealthyBrokerIds = state.getBrokers().stream()
                .filter(SubstituteControl::needsSubstitutes)
                .map(BrokerInfo::id)
                .collect(Collectors.toSet());
        return state.getPartitionIndex()
                .createSelection()
                .addMatches(Condition.HAS_SUBSTITUTES)
                .addReplicasOf(unhealthyBrokerIds);
    }

    /** Adds the partitions with an overdue replica. */
    private Map<PartitionId, PartitionInfo> collectPartitions(Selection selection) {
        Map<PartitionId, PartitionInfo> partitions = new LinkedHashMap<>();
        selection.forEach(partitions::put);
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
