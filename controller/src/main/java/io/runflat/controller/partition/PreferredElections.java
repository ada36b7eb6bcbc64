package io.runflat.controller.partition;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.placement.ReplicaPlacer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership back to the preferred replicas, on request or in paced batches. A broker's batches start with one
 * unit and grow, because a restarted JVM interprets its produce and fetch code until that is compiled.
 *
 * <p>While a broker is unresponsive and not known to have ended, the batches wait up to {@code MAX_DEFERRAL_MS},
 * because Java producers would stop sending to its successors.
 */
public final class PreferredElections {
    private static final int MAX_BATCH_UNITS = 50;

    /** A unit is one partition per this many replicas of the broker, so that more partitions take no more batches. */
    private static final int REPLICAS_PER_BATCH_UNIT = 3_000;

    /** A batch grows by one for this many earlier handovers to the same broker. */
    private static final int HANDOVERS_PER_INCREMENT = 8;

    /** A broker that returns only briefly gets no leadership. */
    private static final int REQUIRED_LIVE_INTERVALS = 8;

    private static final long MAX_DEFERRAL_MS = 30_000;

    private final boolean automatic;
    private final long batchIntervalMs;
    private final MetadataState state;
    private final IntToLongFunction brokerLiveMs;
    private final PartitionControl partitions;
    private long batchAgeMs;

    /**
     * Rises while a broker is unresponsive and falls otherwise, so that a slow network cannot defer batches
     * indefinitely.
     */
    private long deferralMs;

    /** By broker, since the last batch that had nothing for it. */
    private Map<Integer, Integer> earlierHandoverCounts = Map.of();

    /** {@code brokerLiveMs} returns the time since a broker's session started or last expired. */
    public PreferredElections(
            boolean automatic,
            long batchIntervalMs,
            MetadataState state,
            IntToLongFunction brokerLiveMs,
            PartitionControl partitions) {
        this.automatic = automatic;
        this.batchIntervalMs = batchIntervalMs;
        this.state = state;
        this.brokerLiveMs = brokerLiveMs;
        this.partitions = partitions;
    }

    /**
     * Starts no batch while a broker is unresponsive. A handover makes a producer refresh its metadata, from which it
     * also learns that broker's successors. The Java producer then sends them batches whose predecessors are still in
     * flight, and after their rejection it sends nothing at all to those successors until the predecessors complete.
     */
    public void advanceTime(long elapsedMs, boolean hasUnresponsiveBroker) {
        batchAgeMs += elapsedMs;
        deferralMs = Math.clamp(deferralMs + (hasUnresponsiveBroker ? elapsedMs : -elapsedMs), 0, MAX_DEFERRAL_MS);
        boolean isDeferred = hasUnresponsiveBroker && deferralMs < MAX_DEFERRAL_MS;
        if (automatic && !isDeferred && batchAgeMs >= batchIntervalMs) {
            batchAgeMs = 0;
            startBatch();
        }
    }

    private void startBatch() {
        Map<Integer, Integer> handoverCounts = new HashMap<>();
        for (BrokerInfo broker : state.getBrokers()) {
            if (ReplicaPlacer.isAvailable(broker)
                    && brokerLiveMs.applyAsLong(broker.id()) >= REQUIRED_LIVE_INTERVALS * batchIntervalMs) {
                List<PartitionId> batch = selectBatch(broker.id());
                batch.forEach(partitionId -> startHandover(partitionId, getPartition(partitionId), broker.id()));
                if (!batch.isEmpty()) {
                    handoverCounts.put(broker.id(), earlierHandoverCounts.getOrDefault(broker.id(), 0) + batch.size());
                }
            }
        }
        earlierHandoverCounts = handoverCounts;
    }

    private List<PartitionId> selectBatch(int brokerId) {
        return state.getPartitionIndex()
                .createSelection()
                .addPreferredFollowersOf(brokerId)
                .streamIds()
                .filter(partitionId -> {
                    PartitionInfo partition = getPartition(partitionId);
                    return partition.handoverTarget() == NO_BROKER
                            && partition.targetReplicas().isEmpty()
                            && isHealthyIsrMember(partition, brokerId);
                })
                .limit(getBatchSize(brokerId))
                .toList();
    }

    private int getBatchSize(int brokerId) {
        int unitSize = Math.max(1, state.getPartitionIndex().getReplicaCount(brokerId) / REPLICAS_PER_BATCH_UNIT);
        int addedCount = earlierHandoverCounts.getOrDefault(brokerId, 0) / HANDOVERS_PER_INCREMENT;
        return Math.min(MAX_BATCH_UNITS * unitSize, unitSize + addedCount);
    }

    private PartitionInfo getPartition(PartitionId partitionId) {
        return Objects.requireNonNull(state.findPartition(partitionId));
    }

    public ElectLeadersRequest.Result electPreferredLeader(ElectLeadersRequest.Target target, boolean dryRun) {
        PartitionInfo partition = EpochChecks.requireElectionTarget(state, target);
        int preferred = partition.replicas().getFirst();
        if (preferred == partition.leader()) {
            throw new RejectionException(
                    ControllerError.ELECTION_NOT_NEEDED, "Preferred replica " + preferred + " leads");
        }
        if (partition.recovering()) {
            throw new RejectionException(
                    ControllerError.PREFERRED_LEADER_NOT_AVAILABLE,
                    "Preferred replica " + preferred + " cannot take over while an election is in progress");
        }
        if (!isHealthyIsrMember(partition, preferred)) {
            throw new RejectionException(
                    ControllerError.PREFERRED_LEADER_NOT_AVAILABLE,
                    "Preferred replica " + preferred + " is not a healthy and complete member of the ISR "
                            + partition.isr());
        }
        if (!dryRun) {
            startHandover(target.partitionId(), partition, preferred);
        }
        return new ElectLeadersRequest.Result(Outcome.SUCCESS, preferred, false, List.of());
    }

    /**
     * Returns null while the handover that {@code started} describes, or the election after its timeout, can succeed.
     */
    public ElectLeadersRequest.@Nullable Result findFinalResult(
            ElectLeadersRequest.Target target, ElectLeadersRequest.Result started) {
        PartitionInfo partition = state.findPartition(target.partitionId());
        int preferred = started.leader();
        if (!started.outcome().isSuccess() || (partition != null && partition.leader() == preferred)) {
            return started;
        }
        if (partition == null) {
            return ElectLeadersRequest.Result.createRejection(
                    new Outcome(ControllerError.UNKNOWN_TOPIC_ID, "The topic was deleted during the handover"));
        }
        boolean isPending = partition.recovering()
                ? isHealthyIsrMember(partition, preferred)
                : partition.handoverTarget() != NO_BROKER && partition.leaderEpoch() == target.leaderEpoch();
        return isPending
                ? null
                : ElectLeadersRequest.Result.createRejection(new Outcome(
                        ControllerError.PREFERRED_LEADER_NOT_AVAILABLE,
                        "The handover to preferred replica " + preferred + " ended with leader " + partition.leader()));
    }

    private boolean isHealthyIsrMember(PartitionInfo partition, int brokerId) {
        return partitions.getPolicy().canReceiveLeadership(new PartitionChange(partition), brokerId);
    }

    private void startHandover(PartitionId partitionId, PartitionInfo partition, int brokerId) {
        PartitionChange change = new PartitionChange(partition);
        change.setHandoverTarget(brokerId);
        partitions.writeChange(partitionId, change);
    }
}
