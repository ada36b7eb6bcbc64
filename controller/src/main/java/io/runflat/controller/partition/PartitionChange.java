package io.runflat.controller.partition;

import static io.runflat.common.Checks.checkState;
import static io.runflat.metadata.PartitionInfo.NO_BROKER;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.metadata.CommitRule;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Substitute;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The next state of a partition while it is being decided. {@link #buildPartition} derives the epochs. */
public final class PartitionChange {
    /** Skips the leader and partition epochs that lost entries may have assigned. */
    public static final int LOST_EPOCH_MARGIN = 1 << 20;

    private final PartitionInfo previous;
    private List<Integer> replicas;
    private List<DirectoryId> directories;
    private List<Integer> targetReplicas;
    private List<Integer> addingReplicas;
    private List<Substitute> substitutes;
    private List<Integer> incompleteReplicas;
    private List<Integer> supersededReplicas;
    private List<Integer> isr;
    private int leader;
    private int minInsyncReplicas;
    private int recoveryMinInsyncReplicas;
    private int handoverTarget;
    private DeletedPrefixes deletedPrefixes;
    private @Nullable LogPosition forkBase;
    private CommitRule commitRule;
    private boolean forcedElection;
    private boolean logSearchStarted;
    private boolean epochIncreaseRequired;
    private int skippedEpochCount;

    public PartitionChange(PartitionInfo previous) {
        this.previous = previous;
        this.replicas = previous.replicas();
        this.directories = previous.directories();
        this.targetReplicas = previous.targetReplicas();
        this.addingReplicas = previous.addingReplicas();
        this.substitutes = previous.substitutes();
        this.incompleteReplicas = previous.incompleteReplicas();
        this.supersededReplicas = previous.supersededReplicas();
        this.isr = previous.isr();
        this.leader = previous.leader();
        this.minInsyncReplicas = previous.minInsyncReplicas();
        this.recoveryMinInsyncReplicas = previous.recoveryMinInsyncReplicas();
        this.handoverTarget = previous.handoverTarget();
        this.deletedPrefixes = previous.deletedPrefixes();
        this.commitRule = previous.commitRule();
    }

    PartitionInfo getPrevious() {
        return previous;
    }

    /** Returns the replicas in order of preference for leadership: those that a reassignment keeps come first. */
    List<Integer> getLeaderPreference() {
        if (targetReplicas.isEmpty()) {
            return replicas;
        }
        List<Integer> preference = new ArrayList<>(targetReplicas);
        replicas.stream().filter(id -> !targetReplicas.contains(id)).forEach(preference::add);
        return preference;
    }

    /**
     * Returns the replica count before the current reassignment, or a smaller target count once all targets are
     * complete ISR members.
     */
    int getStableReplicaCount() {
        int originalCount = replicas.size() - substitutes.size() - addingReplicas.size();
        boolean areTargetsInSync =
                !targetReplicas.isEmpty() && targetReplicas.stream().allMatch(id -> isr.contains(id) && isComplete(id));
        return areTargetsInSync ? Math.min(originalCount, targetReplicas.size()) : originalCount;
    }

    DirectoryId getDirectoryId(int brokerId) {
        int index = replicas.indexOf(brokerId);
        return index < 0 ? DirectoryId.NONE : directories.get(index);
    }

    void setDirectoryId(int brokerId, DirectoryId directoryId) {
        List<DirectoryId> changed = new ArrayList<>(directories);
        changed.set(replicas.indexOf(brokerId), directoryId);
        directories = List.copyOf(changed);
    }

    /**
     * A follower that committed more than a forced leader may discard its whole log, so it must not count as a copy of
     * the surviving records until it is admitted again.
     */
    private void revokeFollowerDirectories() {
        for (int brokerId : replicas) {
            if (brokerId != leader && !getDirectoryId(brokerId).equals(DirectoryId.NONE)) {
                setDirectoryId(brokerId, DirectoryId.REVOKED);
            }
        }
    }

    /** Drops the substitutes of removed slots. A substitute that becomes an assigned replica gets a slot of its own. */
    void setReplicas(List<Integer> assignedReplicas, List<Integer> newTargetReplicas, List<Integer> newAddingReplicas) {
        targetReplicas = List.copyOf(newTargetReplicas);
        addingReplicas = List.copyOf(newAddingReplicas);
        setMembers(
                assignedReplicas,
                substitutes.stream()
                        .filter(substitute -> assignedReplicas.contains(substitute.originalId())
                                && !assignedReplicas.contains(substitute.brokerId()))
                        .toList());
    }

    /** Adds the substitute, or changes its role. */
    void putSubstitute(Substitute substitute) {
        List<Substitute> changed = new ArrayList<>(substitutes);
        changed.removeIf(other -> other.brokerId() == substitute.brokerId());
        changed.add(substitute);
        setMembers(getAssignedReplicas(), changed);
    }

    void removeSubstitute(int brokerId) {
        setMembers(
                getAssignedReplicas(),
                substitutes.stream()
                        .filter(other -> other.brokerId() != brokerId)
                        .toList());
    }

    /** Drops the original of {@code promoted}, which takes over its index in every list and its other substitutes. */
    void promoteSubstitute(Substitute promoted) {
        UnaryOperator<Integer> rename = id -> id == promoted.originalId() ? promoted.brokerId() : id;
        targetReplicas = targetReplicas.stream().map(rename).toList();
        addingReplicas = addingReplicas.stream().map(rename).toList();
        setMembers(
                getAssignedReplicas().stream().map(rename).toList(),
                substitutes.stream()
                        .filter(other -> !other.equals(promoted))
                        .map(other -> new Substitute(other.brokerId(), rename.apply(other.originalId()), other.role()))
                        .toList());
    }

    private List<Integer> getAssignedReplicas() {
        return replicas.subList(0, replicas.size() - substitutes.size());
    }

    /** Keeps the directory and the completeness of each remaining replica. */
    private void setMembers(List<Integer> assignedReplicas, List<Substitute> newSubstitutes) {
        List<Integer> newReplicas = Stream.concat(
                        assignedReplicas.stream(), newSubstitutes.stream().map(Substitute::brokerId))
                .toList();
        directories = newReplicas.stream().map(this::getDirectoryId).toList();
        incompleteReplicas =
                incompleteReplicas.stream().filter(newReplicas::contains).toList();
        supersededReplicas =
                supersededReplicas.stream().filter(newReplicas::contains).toList();
        replicas = newReplicas;
        substitutes = List.copyOf(newSubstitutes);
    }

    boolean hasSubstitutes() {
        return !substitutes.isEmpty();
    }

    boolean isComplete(int brokerId) {
        return !incompleteReplicas.contains(brokerId);
    }

    void setComplete(int brokerId, boolean complete) {
        if (complete != isComplete(brokerId)) {
            incompleteReplicas = replicas.stream()
                    .filter(id -> id == brokerId ? !complete : !isComplete(id))
                    .toList();
        }
    }

    /** Returns the partition as it is decided so far, with the previous partition epoch. */
    PartitionInfo getCurrent() {
        return createPartition(previous.partitionEpoch());
    }

    List<Integer> getTargetReplicas() {
        return targetReplicas;
    }

    List<Integer> getIsr() {
        return isr;
    }

    int countIsrSlots() {
        return hasSubstitutes() ? getCurrent().countIsrSlots() : isr.size();
    }

    /** A leader that is not in {@code newIsr} loses its leadership. */
    void setIsr(List<Integer> newIsr) {
        isr = List.copyOf(newIsr);
        supersededReplicas = removeAll(supersededReplicas, isr);
        if (!isr.contains(leader)) {
            setLeader(NO_BROKER);
        }
    }

    void removeFromIsr(int brokerId) {
        setIsr(removeAll(isr, List.of(brokerId)));
    }

    /** Runs for each partition of a failed broker, mostly before it is compiled, so it uses no stream. */
    private static List<Integer> removeAll(List<Integer> brokerIds, List<Integer> removedIds) {
        if (brokerIds.isEmpty()) {
            return brokerIds;
        }
        List<Integer> remainingIds = new ArrayList<>(brokerIds);
        remainingIds.removeAll(removedIds);
        return List.copyOf(remainingIds);
    }

    int getLeader() {
        return leader;
    }

    /** Also ends any handover. */
    void setLeader(int newLeader) {
        leader = newLeader;
        handoverTarget = NO_BROKER;
    }

    /** Starts an election instead if {@code successor}, an ISR member, may lack committed records. */
    void replaceLeader(int successor) {
        setLeader(commitRule.allowsLaggingMembers() ? NO_BROKER : successor);
    }

    int getHandoverTarget() {
        return handoverTarget;
    }

    void setHandoverTarget(int brokerId) {
        handoverTarget = brokerId;
    }

    int getMinInsyncReplicas() {
        return minInsyncReplicas;
    }

    void setMinInsyncReplicas(int count) {
        minInsyncReplicas = count;
    }

    /** The ISR alone holds {@code minInsyncReplicas} durable copies of every committed record. */
    void confirmMinInsyncReplicas() {
        recoveryMinInsyncReplicas = minInsyncReplicas;
        supersededReplicas = Stream.concat(supersededReplicas.stream(), getCurrent().getSupersedableReplicas().stream())
                .toList();
    }

    void setCommitRule(CommitRule rule) {
        commitRule = rule;
    }

    /**
     * Selects {@link CommitRule#QUORUM} if the ISR has a member that a commit can do without. A reassignment may
     * complete with only {@code minInsyncReplicas} targets in the ISR, so that number must be a quorum.
     */
    void updateCommitRule(boolean isQuorumAllowed) {
        if (leader == NO_BROKER) {
            return;
        }
        if (isQuorumAllowed
                && countIsrSlots() > Math.max(PartitionInfo.MIN_QUORUM_SIZE, minInsyncReplicas)
                && (targetReplicas.isEmpty() || minInsyncReplicas >= PartitionInfo.MIN_QUORUM_SIZE)) {
            commitRule = CommitRule.QUORUM;
        } else if (commitRule == CommitRule.QUORUM) {
            commitRule = CommitRule.LEAVING_QUORUM;
        }
    }

    /** Makes {@code winner} the leader and the only ISR member. */
    void electCandidate(Candidate winner) {
        setDirectoryId(winner.brokerId(), winner.directoryId());
        setComplete(winner.brokerId(), winner.complete());
        setIsr(List.of(winner.brokerId()));
        setLeader(winner.brokerId());
        commitRule = CommitRule.ALL_MEMBERS;
    }

    /** Elects {@code winner} although its log may lack committed records. */
    void forceCandidate(Candidate winner) {
        electCandidate(winner);
        markForcedElection();
        forkBase = winner.position();
        revokeFollowerDirectories();
    }

    void addDeletedPrefix(LogPosition prefix) {
        deletedPrefixes = deletedPrefixes.withPrefix(prefix);
    }

    /** Lets no recovery election rely on more than one copy until {@link #confirmMinInsyncReplicas}. */
    void resetRecoveryMinInsyncReplicas() {
        recoveryMinInsyncReplicas = 1;
    }

    void markForcedElection() {
        forcedElection = true;
    }

    /** Raises the partition epoch even if nothing else changes. */
    void requireEpochIncrease() {
        epochIncreaseRequired = true;
    }

    /**
     * Forgets which replicas are in sync, and raises the leader and partition epochs by an additional
     * {@code epochMargin}.
     */
    public void startLogSearch(int epochMargin) {
        setIsr(List.of());
        supersededReplicas = List.of();
        skippedEpochCount = epochMargin;
        logSearchStarted = true;
    }

    /**
     * Adds the brokers that are not replicas yet, with a reassignment that drops them once the others have their log.
     */
    void addTemporaryReplicas(List<Integer> brokerIds) {
        List<Integer> addedIds =
                brokerIds.stream().filter(id -> !replicas.contains(id)).toList();
        if (!addedIds.isEmpty()) {
            setReplicas(
                    Stream.concat(getAssignedReplicas().stream(), addedIds.stream())
                            .toList(),
                    targetReplicas.isEmpty() ? getAssignedReplicas() : targetReplicas,
                    Stream.concat(addingReplicas.stream(), addedIds.stream()).toList());
        }
    }

    /** Makes the epoch of a new leader exceed {@code leaderEpoch}. */
    void skipEpochsThrough(int leaderEpoch) {
        skippedEpochCount = Math.max(0, leaderEpoch - previous.leaderEpoch());
    }

    boolean hasChanges() {
        return epochIncreaseRequired || !getCurrent().equals(previous);
    }

    PartitionInfo buildPartition() {
        checkState(
                replicas.containsAll(isr), "ISR is not a subset of the replicas: isr=%s, replicas=%s", isr, replicas);
        checkState(
                leader == NO_BROKER || isr.contains(leader),
                "Leader is not in the ISR: leader=%s, isr=%s",
                leader,
                isr);
        return createPartition(previous.partitionEpoch() + skippedEpochCount + 1);
    }

    private PartitionInfo createPartition(int partitionEpoch) {
        boolean recovering = leader == NO_BROKER;
        int leaderEpoch = previous.leaderEpoch() + skippedEpochCount + (leader == previous.leader() ? 0 : 1);
        int forcedElectionEpoch = forcedElection ? leaderEpoch : previous.forcedElectionEpoch();
        // No record can rely on a lower minimum until there is a leader.
        int recoveryMinimum =
                recovering ? recoveryMinInsyncReplicas : Math.min(recoveryMinInsyncReplicas, minInsyncReplicas);
        return new PartitionInfo(
                replicas,
                directories,
                targetReplicas,
                isr,
                leader,
                leaderEpoch,
                partitionEpoch,
                minInsyncReplicas,
                recoveryMinimum,
                handoverTarget,
                recovering,
                logSearchStarted ? leaderEpoch + 1 : forcedElectionEpoch,
                addingReplicas,
                substitutes,
                incompleteReplicas,
                supersededReplicas,
                forkBase == null ? deletedPrefixes : deletedPrefixes.withFork(leaderEpoch, forkBase),
                commitRule);
    }
}
