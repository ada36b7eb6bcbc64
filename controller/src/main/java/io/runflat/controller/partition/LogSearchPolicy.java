package io.runflat.controller.partition;

import io.runflat.common.DirectoryId;
import io.runflat.metadata.PartitionInfo;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides an election after an accepted loss of metadata, when the recorded replicas may be outdated. A <em>log
 * search</em> waits for every broker of {@link LogSearchProgress}, counts each log that has a leader epoch, and ends
 * like a forced election, so that no log is deleted. It ends by itself only if one log provably continues all others.
 *
 * <p>The proof compares the last 32 leader epochs of each log. The search sees one log per broker, the one with the
 * highest position, and needs n - k + 1 that are not empty. A winner that is not a replica is copied to the replicas by
 * a reassignment. Divergent logs need a forced election with a broker ID, until a replica has the epoch marker of the
 * winner. While {@code retain.unassigned.logs} is set, a partition that is added to an existing topic also starts with
 * a search, so that a lost one continues with its records.
 */
final class LogSearchPolicy implements ElectionPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(LogSearchPolicy.class);

    private final LogSearchProgress progress;

    LogSearchPolicy(LogSearchProgress progress) {
        this.progress = progress;
    }

    /** No timeout applies, since one absent broker may hold any number of acknowledged records. */
    @Override
    public @Nullable PartitionChange advanceElection(Election election, PartitionInfo partition, long elapsedMs) {
        election.searchedMs += elapsedMs;
        List<Candidate> candidates = election.collectCandidates(partition);
        boolean hasWinner = progress.isComplete(election.metadataVersion)
                && hasQuorum(partition, candidates)
                && election.findDivergentLogs(candidates).isEmpty();
        if (hasWinner) {
            Candidate winner = chooseWinner(partition, candidates);
            PartitionChange change = createForcedChange(partition, candidates, winner);
            election.adoptLogStart(change, candidates, winner);
            return change;
        }
        if (election.searchedMs >= Election.WARNING_DELAY_MS) {
            logWait(election, partition, candidates);
        }
        return null;
    }

    private void logWait(Election election, PartitionInfo partition, List<Candidate> candidates) {
        if (!progress.isComplete(election.metadataVersion)) {
            if (election.markWarningLogged("brokers")) {
                LOG.warn(
                        "Partition {} has no leader and waits for brokers {}, which may hold the only other copy of acknowledged records. Start them and restore their failed directories; runflat cluster status names the command that elects without them",
                        election.getPartitionName(),
                        findPossibleCopies(election, partition, candidates));
            }
        } else if (!election.findDivergentLogs(candidates).isEmpty()) {
            if (election.markWarningLogged("choice")) {
                LOG.warn(
                        "Partition {} has no leader: its log search has found divergent logs on brokers {}. runflat cluster status names the command that elects each of them",
                        election.getPartitionName(),
                        election.findDivergentLogs(candidates).stream()
                                .map(Candidate::brokerId)
                                .toList());
            }
        } else if (election.markWarningLogged("logs")) {
            LOG.warn(
                    "Partition {} has no leader: every known broker has answered its log search, which has found {} of {} required logs. Start any other broker; runflat cluster status names the command that elects without it",
                    election.getPartitionName(),
                    countIntactReplies(partition, candidates),
                    Math.max(1, getRequiredIntactCount(partition)));
        }
    }

    /** Every log was read from its disk and is retained, so any of them can win. */
    @Override
    public Candidate chooseWinner(PartitionInfo partition, List<Candidate> candidates) {
        return new LogSelection(candidates).getWinner();
    }

    @Override
    public PartitionChange createForcedChange(PartitionInfo partition, List<Candidate> candidates, Candidate winner) {
        PartitionChange change = new PartitionChange(partition);
        // The winner may need the other logs for its absent ranges.
        change.addTemporaryReplicas(candidates.stream().map(Candidate::brokerId).toList());
        // Only the leader can drop a replica that was ever admitted.
        candidates.stream()
                .filter(Candidate::intact)
                .forEach(candidate -> change.setDirectoryId(candidate.brokerId(), DirectoryId.REVOKED));
        // Clients may have seen later epochs than any log has, and ignore metadata with a lower one.
        int highestEpoch =
                Collections.max(candidates, Candidate.ORDER).position().epoch();
        change.skipEpochsThrough(highestEpoch + PartitionChange.LOST_EPOCH_MARGIN);
        // Lost entries may have lowered min.insync.replicas.
        change.resetRecoveryMinInsyncReplicas();
        change.forceCandidate(winner);
        return change;
    }

    @Override
    public List<Integer> findPossibleCopies(Election election, PartitionInfo partition, List<Candidate> candidates) {
        return progress.findPendingBrokers(election.metadataVersion);
    }

    @Override
    public long countIntactReplies(PartitionInfo partition, List<Candidate> candidates) {
        return candidates.stream().filter(Candidate::intact).count();
    }

    /**
     * A log search with too few logs waits, because lost disks may have held the others, and the IDs of further
     * brokers. A lost entry may have completed or canceled a reassignment, which leaves fewer slots.
     */
    @Override
    public int getRequiredIntactCount(PartitionInfo partition) {
        int slotCount = (int) partition.replicas().stream()
                .filter(brokerId -> RecoveryPolicy.hasRecordedDirectory(partition, brokerId))
                .map(partition::getSlot)
                .distinct()
                .count();
        if (!partition.targetReplicas().isEmpty()) {
            int originalCount = partition.getAssignedReplicas().size()
                    - partition.addingReplicas().size();
            slotCount = Math.min(
                    slotCount,
                    Math.min(originalCount, partition.targetReplicas().size()));
        }
        return slotCount == 0 ? 0 : Math.max(1, slotCount - partition.recoveryMinInsyncReplicas() + 1);
    }
}
