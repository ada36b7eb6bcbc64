package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides a recovery election among the recorded replicas.
 *
 * <p>A committed record is durable on a member of k of the n slots that ever had one admitted. A slot is intact if all
 * its admitted members answer intact. Any n - k + 1 intact slots thus include a replica that holds the record, and the
 * highest position is not below it, even if that log is incomplete. With fewer, only an operator can force an election,
 * except as follows.
 *
 * <p>A forced election revokes the followers' directories, which can leave fewer than n - k + 1 recorded ones. A
 * revoked replica holds no counted copy, so the responses of all admitted replicas also suffice if the recorded ones
 * are intact.
 *
 * <p>One intact replica may have lost records unnoticed, by a rollback above its witness or by corruption of its last
 * WAL frame. So the election also waits while all other copies of a record may be on absent replicas, which include
 * those in failed directories.
 */
final class RecoveryPolicy implements ElectionPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryPolicy.class);

    private final long waitMs;
    private final MetadataState state;

    /** A negative {@code waitMs} is unlimited. */
    RecoveryPolicy(long waitMs, MetadataState state) {
        this.waitMs = waitMs;
        this.state = state;
    }

    @Override
    public @Nullable PartitionChange advanceElection(Election election, PartitionInfo partition, long elapsedMs) {
        if (election.waitedMs >= 0) {
            election.waitedMs += elapsedMs;
        }
        List<Candidate> candidates = election.collectCandidates(partition);
        if (!hasQuorum(partition, candidates) && !hasAllCopies(partition, candidates)) {
            return null;
        }
        // The brokers' own times carry the wait across a change of the active controller.
        election.waitedMs = Math.max(
                election.waitedMs,
                candidates.stream().mapToLong(Candidate::waitedMs).min().orElse(0));
        List<Integer> absentIds = findPossibleCopies(election, partition, candidates);
        boolean isSafe = absentIds.stream().map(partition::getSlot).distinct().count()
                < Math.max(1, partition.recoveryMinInsyncReplicas() - 1);
        if (!isSafe && !hasTimedOut(election, partition, candidates)) {
            if (election.waitedMs >= Election.WARNING_DELAY_MS && election.markWarningLogged("brokers")) {
                LOG.warn(
                        "Partition {} has no leader and waits for brokers {}, which may hold the only other copy of acknowledged records. Start them and restore their failed directories; runflat cluster status names the command that elects without them",
                        election.getPartitionName(),
                        absentIds);
            }
            return null;
        }
        CodeProbes.recordHit(isSafe ? "controller.recovery_with_all_answers" : "controller.recovery_after_wait");
        PartitionChange change = new PartitionChange(partition);
        change.electCandidate(chooseWinner(partition, candidates));
        return change;
    }

    /** A discarded frame may have held an acknowledged record, so its replica does not count here. */
    private boolean hasTimedOut(Election election, PartitionInfo partition, List<Candidate> candidates) {
        return waitMs >= 0
                && election.waitedMs >= waitMs
                && hasQuorum(
                        partition,
                        candidates.stream()
                                .filter(candidate -> !election.hasDiscardedFrame(candidate.brokerId()))
                                .toList());
    }

    /**
     * With enough intact responses, only an intact replica wins. Any other may hold its log in memory alone, or may
     * have deleted it since it answered, and the election would record its directory as a durable copy.
     */
    @Override
    public Candidate chooseWinner(PartitionInfo partition, List<Candidate> candidates) {
        return hasQuorum(partition, candidates)
                ? Collections.max(candidates.stream().filter(Candidate::intact).toList(), Candidate.ORDER)
                : new LogSelection(candidates).getWinner();
    }

    @Override
    public PartitionChange createForcedChange(PartitionInfo partition, List<Candidate> candidates, Candidate winner) {
        PartitionChange change = new PartitionChange(partition);
        change.forceCandidate(winner);
        return change;
    }

    @Override
    public List<Integer> findPossibleCopies(Election election, PartitionInfo partition, List<Candidate> candidates) {
        return AwaitedReplicas.findPossibleCopies(
                partition,
                state::findBroker,
                brokerId -> candidates.stream().noneMatch(candidate -> candidate.brokerId() == brokerId));
    }

    /**
     * Returns whether every admitted replica has answered, intact unless it is revoked, and {@link LogSelection}
     * prefers an intact one. Any other may have records that an intact replica has lost unnoticed.
     */
    private static boolean hasAllCopies(PartitionInfo partition, List<Candidate> candidates) {
        List<Integer> respondedIds = candidates.stream()
                .filter(candidate -> candidate.intact() || !hasRecordedDirectory(partition, candidate.brokerId()))
                .map(Candidate::brokerId)
                .toList();
        return !respondedIds.isEmpty()
                && groupAdmittedReplicasBySlot(partition).stream().allMatch(respondedIds::containsAll)
                && new LogSelection(candidates).getWinner().intact();
    }

    static boolean hasRecordedDirectory(PartitionInfo partition, int brokerId) {
        DirectoryId directoryId = partition.getDirectoryId(brokerId);
        return !directoryId.equals(DirectoryId.NONE) && !directoryId.equals(DirectoryId.REVOKED);
    }

    /** Counts the intact slots. */
    @Override
    public long countIntactReplies(PartitionInfo partition, List<Candidate> candidates) {
        List<Integer> intactIds = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            if (candidate.intact()) {
                intactIds.add(candidate.brokerId());
            }
        }
        long slotCount = 0;
        for (List<Integer> memberIds : groupAdmittedReplicasBySlot(partition)) {
            slotCount += intactIds.containsAll(memberIds) ? 1 : 0;
        }
        return slotCount;
    }

    @Override
    public int getRequiredIntactCount(PartitionInfo partition) {
        return Math.max(1, groupAdmittedReplicasBySlot(partition).size() - partition.recoveryMinInsyncReplicas() + 1);
    }

    /** Runs several times for each reply of a full restart, so it uses no stream. */
    private static List<List<Integer>> groupAdmittedReplicasBySlot(PartitionInfo partition) {
        List<List<Integer>> groups = new ArrayList<>();
        for (int slot : partition.getAssignedReplicas()) {
            List<Integer> memberIds = new ArrayList<>(1);
            for (int brokerId : partition.getSlotMembers(slot)) {
                if (!partition.getDirectoryId(brokerId).equals(DirectoryId.NONE)) {
                    memberIds.add(brokerId);
                }
            }
            if (!memberIds.isEmpty()) {
                groups.add(memberIds);
            }
        }
        return groups;
    }
}
