package io.runflat.controller.partition;

import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionIndex.Condition;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.metadata.ServingSets;
import io.runflat.metadata.TopicConfig;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of partition records. Every change passes through the {@link LeadershipPolicy}, so each partition
 * conforms to it at every version, except as {@link #reconcileFencedBrokers} states. Also ends the handovers that a
 * leader does not complete in time, unless it may defer them.
 */
public final class PartitionControl {
    private static final long HANDOVER_TIMEOUT_MS = 300;

    /** A leader spreads simultaneous handovers over this time, so all but the first get a longer timeout. */
    private static final long HANDOVER_PACING_MS = 300;

    /** The timeout from a leader's extension. It covers the next one, or the drain. */
    private static final long HANDOVER_EXTENSION_MS = 700;

    /** The longest time for which a leader holds a batch for the target's backlog. */
    private static final long MAX_HANDOVER_MS = 20_000;

    /** A node applies this many changes in about 10 ms, before its code is compiled. */
    private static final int INITIAL_SLICE_SIZE = 1_000;

    private static final int MAX_SLICE_SIZE = 8_000;

    /** The timeout runs once {@code version}, which asks the leader to drain, has committed. */
    private static final class Handover {
        private final long version;
        private long remainingMs;
        private long ageMs;

        /** Whether the leader was free to defer it. It then ends when the leader is healthy and complete. */
        private boolean wasDeferrable;

        Handover(long version, boolean isFirst, boolean isDeferrable) {
            this.wasDeferrable = isDeferrable;
            this.version = version;
            this.remainingMs = HANDOVER_TIMEOUT_MS + (isFirst ? 0 : HANDOVER_PACING_MS);
        }
    }

    private final MetadataWriter writer;
    private final MetadataState state;
    private final LeadershipPolicy policy;
    private final SubstituteControl substitutes;
    private final Map<PartitionId, Handover> handovers = new LinkedHashMap<>();

    /** The target of the handover whose timeout has started the partition's present election. Not in the log. */
    private final Map<PartitionId, Integer> timedOutTargets = new HashMap<>();

    /** The partitions whose ISR may still have a fenced follower; see {@link #reconcileFencedBrokers}. */
    private final ArrayDeque<PartitionId> deferredIds = new ArrayDeque<>();

    /** Deferred work continues once the brokers have applied this version. */
    private long awaitedVersion;

    /** Doubles with each slice since the last election. */
    private int sliceSize = INITIAL_SLICE_SIZE;

    private int appliedClusterVersion;

    public PartitionControl(MetadataWriter writer, SubstituteConfig substituteConfig) {
        this.writer = writer;
        this.state = writer.getState();
        this.policy = new LeadershipPolicy(state);
        this.substitutes = new SubstituteControl(substituteConfig, state, policy, this::writeChange);
        state.getPartitionIndex()
                .createSelection()
                .addMatches(Condition.HAS_HANDOVER)
                .forEach(this::addHandover);
        state.getPartitionIndex()
                .createSelection()
                .addReplicasOf(state.getBrokers().stream()
                        .filter(BrokerInfo::fenced)
                        .map(BrokerInfo::id)
                        .toList())
                .forEach((partitionId, partition) -> {
                    if (partition.commitsOnQuorum() && !partition.recovering()) {
                        deferredIds.add(partitionId);
                    }
                });
    }

    LeadershipPolicy getPolicy() {
        return policy;
    }

    long getWrittenVersion() {
        return writer.getWrittenVersion();
    }

    /**
     * Every replica starts intact and in the ISR, since an empty log holds all committed records. A partition that may
     * have existed in lost metadata starts with a log search instead, while brokers retain such logs. Afterwards, a
     * broker that still has one moves it to its quarantine.
     */
    public void createPartition(PartitionId partitionId, List<Integer> replicas, List<DirectoryId> directories) {
        int minInsyncReplicas = getTopicConfig(partitionId).getMinInsyncReplicas(replicas.size());
        boolean mayHaveLogs = mayRepeatLostPartition(partitionId);
        boolean isSearchRequired = mayHaveLogs
                && state.getBrokers().stream()
                        .anyMatch(broker -> state.getBrokerOverrides().retainsUnassignedLogs(broker.id()));
        // The first change elects the leader and raises both epochs to their initial values.
        PartitionInfo leaderless = new PartitionInfo(
                replicas,
                isSearchRequired ? Collections.nCopies(replicas.size(), DirectoryId.REVOKED) : directories,
                List.of(),
                replicas,
                NO_BROKER,
                state.getInitialLeaderEpoch() - 1,
                /* partitionEpoch= */ -1,
                minInsyncReplicas,
                minInsyncReplicas,
                NO_BROKER,
                /* recovering= */ false,
                /* forcedElectionEpoch= */ -1,
                List.of());
        PartitionChange change = new PartitionChange(leaderless);
        if (isSearchRequired) {
            change.startLogSearch(/* epochMargin= */ 0);
        } else if (mayHaveLogs) {
            change.markForcedElection();
        }
        writeChange(partitionId, change);
    }

    /** Returns {@code NO_BROKER} unless the timeout of a handover has started the partition's election. */
    int getTimedOutTarget(PartitionId partitionId) {
        return timedOutTargets.getOrDefault(partitionId, NO_BROKER);
    }

    boolean hasAcceptedLoss() {
        return writer.hasAcceptedLoss();
    }

    /**
     * Topic IDs never repeat, and an accepted loss has set the forced election epoch in each topic that existed then.
     */
    private boolean mayRepeatLostPartition(PartitionId partitionId) {
        PartitionInfo first = state.findPartition(new PartitionId(partitionId.topicId(), 0));
        return writer.hasAcceptedLoss() && first != null && first.forcedElectionEpoch() >= 0;
    }

    /** Writes nothing if the result equals the current state. */
    public void writeChange(PartitionId partitionId, PartitionChange change) {
        updateMinInsyncReplicas(partitionId, change);
        Handover pending = handovers.get(partitionId);
        if (pending != null
                && pending.wasDeferrable
                && change.isComplete(change.getLeader())
                && policy.getCondition(change, change.getLeader()) == ReplicaCondition.HEALTHY) {
            pending.wasDeferrable = false;
            change.setHandoverTarget(NO_BROKER);
        }
        policy.applyPolicy(change);
        // The policy may have removed a target of a reassignment from the ISR.
        updateMinInsyncReplicas(partitionId, change);
        change.updateCommitRule(isQuorumAllowed(getTopicConfig(partitionId)));
        if (!change.hasChanges()) {
            return;
        }
        PartitionInfo previous = change.getPrevious();
        PartitionInfo next = change.buildPartition();
        boolean isForcedElection = next.forcedElectionEpoch() == next.leaderEpoch() && previous.recovering();
        if (isForcedElection || next.forcedElectionEpoch() != previous.forcedElectionEpoch()) {
            writeProducerIdBounds(state.getNextProducerId());
        }
        writer.writeRecord(new MetadataRecord.Partition(partitionId, next));
        countChanges(previous, next);
        if (next.recovering() != previous.recovering()) {
            awaitedVersion = writer.getWrittenVersion();
            sliceSize = INITIAL_SLICE_SIZE;
        }
        if (!next.recovering()) {
            timedOutTargets.remove(partitionId);
        }
        if (isForcedElection) {
            ServingSets.listSets(previous).forEach(this::recordReplacedIsr);
        }
        if (next.handoverTarget() == NO_BROKER) {
            handovers.remove(partitionId);
        } else if (previous.handoverTarget() == NO_BROKER || previous.leader() != next.leader()) {
            addHandover(partitionId, next);
        }
        if (next.recovering() && !previous.recovering()) {
            CodeProbes.recordHit("controller.recovery_started");
        }
    }

    /** Makes brokers give new producers only IDs that the predecessor of a recreated topic cannot have known. */
    public void recordTopicRecreation() {
        writeProducerIdBounds(state.getProducerIdBounds().forcedElectionId());
    }

    private void writeProducerIdBounds(long forcedElectionId) {
        var bounds = new MetadataRecord.ProducerIdBounds(forcedElectionId, state.getNextProducerId());
        if (state.getClusterVersion() >= ClusterVersion.PRODUCER_ID_BOUNDS
                && bounds.minNewId() >= AllocateProducerIdsRequest.MIN_PRODUCER_ID
                && !bounds.equals(state.getProducerIdBounds())) {
            writer.writeRecord(bounds);
        }
    }

    /** The members of {@code isr} may be running without a controller, and then continue to serve. */
    public void recordReplacedIsr(List<Integer> isr) {
        var record = new MetadataRecord.ReplacedIsr(isr.stream().sorted().toList(), writer.getWrittenVersion());
        if (!isr.isEmpty()
                && state.getClusterVersion() >= ClusterVersion.REPLACED_ISRS
                && !record.equals(state.getReplacedIsrs().get(record.brokerIds()))) {
            writer.writeRecord(record);
        }
    }

    private boolean isQuorumAllowed(TopicConfig config) {
        return state.getClusterVersion() >= ClusterVersion.QUORUM_COMMIT && config.allowsQuorumCommit();
    }

    /** Gives each partition the commit rule of the current cluster version, in entries of bounded size. */
    private void applyClusterVersion() {
        if (appliedClusterVersion == state.getClusterVersion()) {
            return;
        }
        state.forEachPartition((partitionId, partition) -> {
            if (!partition.commitsOnQuorum()
                    && isQuorumAllowed(getTopicConfig(partitionId))
                    && !writer.isBatchLarge()) {
                writeChange(partitionId, new PartitionChange(partition));
            }
        });
        if (!writer.isBatchLarge()) {
            appliedClusterVersion = state.getClusterVersion();
        }
    }

    private void updateMinInsyncReplicas(PartitionId partitionId, PartitionChange change) {
        change.setMinInsyncReplicas(getTopicConfig(partitionId).getMinInsyncReplicas(change.getStableReplicaCount()));
    }

    private static void countChanges(PartitionInfo previous, PartitionInfo next) {
        if (!next.isr().containsAll(previous.isr())) {
            CodeProbes.recordHit("controller.isr_shrunk");
        }
        if (!previous.isr().containsAll(next.isr())) {
            CodeProbes.recordHit("controller.isr_expanded");
        }
        boolean isNewPartition = previous.partitionEpoch() < 0;
        if (next.leader() != previous.leader() && !isNewPartition) {
            CodeProbes.recordHit("controller.leader_changed");
        }
    }

    /**
     * Called after the conditions of the brokers changed. Substitutes come first, so that a stopping replica waits for
     * its own.
     */
    public void reconcileBrokers(Set<Integer> brokerIds) {
        reconcileBrokers(brokerIds, _ -> false);
    }

    /**
     * Like {@link #reconcileBrokers}. If the brokers have many replicas, they stay for now in the ISRs that commit
     * without them, so that the elections do not wait for those changes.
     */
    public void reconcileFencedBrokers(Set<Integer> brokerIds) {
        int replicaCount = brokerIds.stream()
                .mapToInt(state.getPartitionIndex()::getReplicaCount)
                .sum();
        boolean mayDefer =
                replicaCount > INITIAL_SLICE_SIZE && policy.getBrokenLinks().isEmpty();
        reconcileBrokers(
                brokerIds,
                partition -> mayDefer
                        && partition.commitsOnQuorum()
                        && !partition.recovering()
                        && partition.handoverTarget() == NO_BROKER
                        && !brokerIds.contains(partition.leader())
                        && hasUnfencedQuorum(partition));
    }

    private boolean hasUnfencedQuorum(PartitionInfo partition) {
        int unfencedCount = 0;
        for (int brokerId : partition.isr()) {
            unfencedCount += state.getBroker(brokerId).fenced() ? 0 : 1;
        }
        return unfencedCount >= partition.getRequiredCopyCount();
    }

    private void reconcileBrokers(Set<Integer> brokerIds, Predicate<PartitionInfo> isDeferred) {
        substitutes.handleBrokerChange(brokerIds);
        state.getPartitionIndex().createSelection().addReplicasOf(brokerIds).forEach((partitionId, partition) -> {
            if (isDeferred.test(partition)) {
                deferredIds.add(partitionId);
            } else if (!Collections.disjoint(brokerIds, partition.isr())) {
                writeChange(partitionId, new PartitionChange(partition));
            }
        });
    }

    /**
     * Writes one slice of the ISR changes and substitutes for which no client waits, unless a broker has yet to apply
     * an election or the previous slice.
     */
    private void continueDeferredWork(long elapsedMs, long appliedVersion, IntPredicate hasSpareCapacity) {
        boolean isSliceDue = appliedVersion >= awaitedVersion;
        long recordCount = writer.getRecordCount();
        while (isSliceDue && !deferredIds.isEmpty() && writer.getRecordCount() - recordCount < sliceSize) {
            PartitionId partitionId = deferredIds.remove();
            PartitionInfo partition = state.findPartition(partitionId);
            if (partition != null && partition.commitsOnQuorum()) {
                writeChange(partitionId, new PartitionChange(partition));
            }
        }
        if (writer.getRecordCount() > recordCount) {
            sliceSize = Math.min(MAX_SLICE_SIZE, 2 * sliceSize);
        }
        substitutes.advanceTime(elapsedMs, isSliceDue, hasSpareCapacity);
        if (writer.getRecordCount() > recordCount) {
            awaitedVersion = writer.getWrittenVersion();
        }
    }

    /** Moves each leadership that cannot commit without {@code links} to an ISR member that can. */
    public void setBrokenLinks(Set<BrokerLink> links) {
        Set<BrokerLink> previous = policy.getBrokenLinks();
        if (!links.equals(previous)) {
            policy.setBrokenLinks(links);
            reconcileBrokers(Stream.concat(links.stream(), previous.stream())
                    .filter(link -> links.contains(link) != previous.contains(link))
                    .flatMap(link -> Stream.of(link.lowerId(), link.higherId()))
                    .collect(Collectors.toSet()));
        }
    }

    /**
     * Offers each leadership of the broker to the other ISR members that could lead. {@code selectReceiver} returns one
     * of them, or {@code NO_BROKER} to leave the partition where it is. Returns how many it has left.
     */
    public int handOverLeaderships(int brokerId, ToIntFunction<List<Integer>> selectReceiver) {
        int retainedCount = 0;
        for (PartitionId partitionId : state.getPartitionIndex()
                .createSelection()
                .addReplicasOf(Set.of(brokerId))
                .streamIds()
                .toList()) {
            PartitionInfo partition = state.findPartition(partitionId);
            if (partition != null && partition.leader() == brokerId && partition.handoverTarget() == NO_BROKER) {
                PartitionChange change = new PartitionChange(partition);
                int receiverId = selectReceiver.applyAsInt(change.getLeaderPreference().stream()
                        .filter(id -> id != brokerId && policy.canReceiveLeadership(change, id))
                        .toList());
                if (receiverId == NO_BROKER) {
                    retainedCount++;
                } else {
                    change.setHandoverTarget(receiverId);
                    writeChange(partitionId, change);
                }
            }
        }
        return retainedCount;
    }

    /**
     * A restarted broker has lost what was only in its memory, so it leaves even an ISR of which it is the last member.
     */
    public void removeFromAllIsrs(int brokerId) {
        state.getPartitionIndex()
                .createSelection()
                .addReplicasOf(Set.of(brokerId))
                .forEach((partitionId, partition) -> {
                    if (partition.isr().contains(brokerId)) {
                        PartitionChange change = new PartitionChange(partition);
                        change.removeFromIsr(brokerId);
                        writeChange(partitionId, change);
                    }
                });
    }

    /**
     * An unresponsive leader keeps its partitions until it is fenced; see {@link PreferredElections#advanceTime}.
     *
     * @param appliedVersion the lowest metadata version that the unfenced brokers have applied
     */
    public void advanceTime(
            long elapsedMs, long appliedVersion, IntPredicate isBrokerUnresponsive, IntPredicate hasSpareCapacity) {
        applyClusterVersion();
        continueDeferredWork(elapsedMs, appliedVersion, hasSpareCapacity);
        List<PartitionId> expired = new ArrayList<>();
        handovers.forEach((partitionId, handover) -> {
            if (isDeferrable(state.findPartition(partitionId))) {
                handover.wasDeferrable = true;
            } else if (handover.version <= writer.getCommittedVersion()) {
                handover.remainingMs -= elapsedMs;
                handover.ageMs += elapsedMs;
            }
            if (handover.remainingMs <= 0) {
                expired.add(partitionId);
            }
        });
        for (PartitionId partitionId : expired) {
            PartitionInfo partition = state.findPartition(partitionId);
            if (partition != null && partition.leader() != NO_BROKER && isBrokerUnresponsive.test(partition.leader())) {
                continue;
            }
            handovers.remove(partitionId);
            if (partition != null) {
                CodeProbes.recordHit("controller.handover_timed_out");
                PartitionChange change = new PartitionChange(partition);
                change.replaceLeader(partition.handoverTarget());
                timedOutTargets.put(partitionId, partition.handoverTarget());
                writeChange(partitionId, change);
            }
        }
    }

    /** Returns false if there is no handover, or it cannot wait because its leader is stopping or has a fault. */
    boolean extendHandover(PartitionId partitionId, PartitionChange change) {
        Handover handover = handovers.get(partitionId);
        if (handover == null
                || policy.getCondition(change, change.getLeader()) != ReplicaCondition.HEALTHY
                || handover.ageMs >= MAX_HANDOVER_MS) {
            return false;
        }
        CodeProbes.recordHit("controller.handover_extended");
        handover.remainingMs = Math.max(handover.remainingMs, HANDOVER_EXTENSION_MS);
        return true;
    }

    private void addHandover(PartitionId partitionId, PartitionInfo partition) {
        handovers.put(
                partitionId, new Handover(writer.getWrittenVersion(), handovers.isEmpty(), isDeferrable(partition)));
    }

    private boolean isDeferrable(@Nullable PartitionInfo partition) {
        return partition != null
                && partition.leader() != NO_BROKER
                && partition.isHandoverDeferrable(state.getBroker(partition.leader()));
    }

    private TopicConfig getTopicConfig(PartitionId partitionId) {
        return state.getTopic(partitionId.topicId()).getConfig();
    }
}
