package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ElectLeadersRequest.ReplicaPosition;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportPositionsRequest.Deletion;
import io.runflat.control.protocol.ReportPositionsRequest.Reply;
import io.runflat.controller.partition.LogSelection.MissedDeletion;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import io.runflat.storage.OffsetRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a leader for a partition that has no available ISR member, from the log positions that its replicas report.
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
 * WAL frame. So the election also waits while all other copies of a record may be on absent replicas.
 *
 * <p>After an accepted loss of metadata, the recorded replicas may be outdated. A <em>log search</em> then waits for
 * every broker of {@link LogSearchProgress}, counts each log that has a leader epoch, and ends like a forced election,
 * so that no log is deleted.
 */
public final class RecoveryElections {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryElections.class);

    /**
     * A replica that missed a deletion of records differs only in its log start. On a tie, {@link Collections#max}
     * keeps the first, which is the preferred replica.
     */
    private static final Comparator<Candidate> CANDIDATE_ORDER = Comparator.comparing(Candidate::position)
            .thenComparing(Candidate::intact)
            .thenComparingLong(Candidate::logStartOffset)
            .thenComparing(Candidate::complete)
            .thenComparing(Candidate::condition, Comparator.reverseOrder());

    private record Report(long brokerEpoch, Reply reply) {}

    private static final class Election {
        private final int leaderEpoch;
        /** A metadata version that includes the start of this election. */
        private final long metadataVersion;

        private final Map<Integer, Report> reports = new TreeMap<>();
        /** Outlives their reports, because a second restart overwrites the evidence. */
        private final Set<Integer> brokersWithDiscardedFrame = new HashSet<>();

        /** The time since the election first had enough intact responses, or -1. */
        private long waitedMs = -1;

        /** Set while a log search waits for nothing else. */
        private @Nullable MissedDeletion awaitedDeletion;

        private long searchedMs;
        private boolean deletionReported;
        private boolean waitReported;
        private boolean missingLogsReported;

        Election(int leaderEpoch, long metadataVersion) {
            this.metadataVersion = metadataVersion;
            this.leaderEpoch = leaderEpoch;
        }
    }

    /** Brokers that start together answer within this time. */
    private static final long REPORT_DELAY_MS = 5_000;

    private final long waitMs;
    private final LogSearchProgress searchProgress;
    private final MetadataState state;
    private final PartitionControl partitions;
    private final Map<PartitionId, Election> elections = new LinkedHashMap<>();

    /** A negative {@code waitMs} is unlimited. */
    public RecoveryElections(long waitMs, MetadataState state, PartitionControl partitions) {
        this.waitMs = waitMs;
        this.searchProgress = new LogSearchProgress(state);
        this.state = state;
        this.partitions = partitions;
    }

    public ReportPositionsRequest.Response reportPositions(ReportPositionsRequest request) {
        if (!EpochChecks.isCurrentIncarnation(state, request.brokerId(), request.brokerEpoch())) {
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
        List<Deletion> deletions = new ArrayList<>();
        for (Reply reply : request.replies()) {
            PartitionInfo partition = state.findPartition(reply.partitionId());
            if (partition == null
                    || !partition.recovering()
                    || partition.leaderEpoch() != reply.leaderEpoch()
                    || !(partition.replicas().contains(request.brokerId()) || partition.isSearchingLogs())) {
                CodeProbes.recordHit("controller.stale_recovery_answer");
                continue;
            }
            Election election = getElection(reply.partitionId(), partition);
            election.reports.put(request.brokerId(), new Report(request.brokerEpoch(), reply));
            if (Boolean.TRUE.equals(reply.discardedFrame())) {
                election.brokersWithDiscardedFrame.add(request.brokerId());
            }
            // A log search advances with the time, since it also depends on the brokers that have no log.
            if (partition.isSearchingLogs()) {
                MissedDeletion missed =
                        selectLog(collectCandidates(partition, election)).findMissedDeletion();
                if (missed != null && missed.extension().brokerId() == request.brokerId()) {
                    deletions.add(new Deletion(
                            reply.partitionId(),
                            reply.leaderEpoch(),
                            reply.directoryId(),
                            missed.prefix().logStartOffset(),
                            missed.prefix().position().offset()));
                }
            } else if (advanceElection(reply.partitionId(), election, 0)) {
                elections.remove(reply.partitionId());
            }
        }
        if (request.search() != null) {
            searchProgress.addReport(request.brokerId(), request.brokerEpoch(), request.search());
        }
        return new ReportPositionsRequest.Response(ControllerError.NONE, deletions.isEmpty() ? null : deletions);
    }

    /** A broker that has applied entries which the metadata lacks may hold a newer log than any registered one. */
    public void addRejectedBroker(int brokerId) {
        searchProgress.addRejectedBroker(brokerId);
    }

    /** Returns the brokers for which a log search waits. The result has no meaning while no partition is in one. */
    public List<Integer> findSearchAwaitedBrokers() {
        searchProgress.updateVersions();
        Set<Integer> awaitedIds = new TreeSet<>();
        long metadataVersion = 1;
        for (Map.Entry<PartitionId, Election> entry : elections.entrySet()) {
            PartitionInfo partition = state.findPartition(entry.getKey());
            Election election = entry.getValue();
            if (partition != null && partition.isSearchingLogs()) {
                metadataVersion = Math.max(metadataVersion, election.metadataVersion);
                if (election.awaitedDeletion != null) {
                    awaitedIds.add(election.awaitedDeletion.extension().brokerId());
                }
            }
        }
        awaitedIds.addAll(searchProgress.findPendingBrokers(metadataVersion));
        return List.copyOf(awaitedIds);
    }

    public void advanceTime(long elapsedMs) {
        searchProgress.removeRegisteredBrokers();
        if (!elections.isEmpty()) {
            searchProgress.updateVersions();
        }
        elections.entrySet().removeIf(entry -> advanceElection(entry.getKey(), entry.getValue(), elapsedMs));
    }

    private Election getElection(PartitionId partitionId, PartitionInfo partition) {
        Election election = elections.get(partitionId);
        if (election == null || election.leaderEpoch != partition.leaderEpoch()) {
            election = new Election(partition.leaderEpoch(), partitions.getWrittenVersion());
            elections.put(partitionId, election);
        }
        return election;
    }

    /** Returns whether the election is over. */
    private boolean advanceElection(PartitionId partitionId, Election election, long elapsedMs) {
        PartitionInfo partition = state.findPartition(partitionId);
        if (partition == null || partition.leaderEpoch() != election.leaderEpoch) {
            return true;
        }
        if (election.waitedMs >= 0) {
            election.waitedMs += elapsedMs;
        }
        List<Candidate> candidates = collectCandidates(partition, election);
        if (partition.isSearchingLogs()) {
            election.searchedMs += elapsedMs;
            return advanceSearch(partitionId, partition, election, candidates);
        }
        if (!hasQuorum(partition, candidates) && !hasAllCopies(partition, candidates)) {
            return false;
        }
        // The brokers' own times carry the wait across a change of the active controller.
        election.waitedMs = Math.max(
                election.waitedMs,
                candidates.stream().mapToLong(Candidate::waitedMs).min().orElse(0));
        boolean isSafe = findPossibleCopies(partition, election, candidates).stream()
                        .map(partition::getSlot)
                        .distinct()
                        .count()
                < Math.max(1, partition.recoveryMinInsyncReplicas() - 1);
        if (!isSafe && !hasTimedOut(partition, election, candidates)) {
            if (election.waitedMs >= REPORT_DELAY_MS) {
                reportWait(partitionId, election, () -> findPossibleCopies(partition, election, candidates));
            }
            return false;
        }
        CodeProbes.recordHit(isSafe ? "controller.recovery_with_all_answers" : "controller.recovery_after_wait");
        partitions.writeChange(partitionId, createElection(partition, candidates, /* isForced= */ false));
        return true;
    }

    /** No timeout applies, since one absent broker may hold any number of acknowledged records. */
    private boolean advanceSearch(
            PartitionId partitionId, PartitionInfo partition, Election election, List<Candidate> candidates) {
        boolean hasAllReplies = searchProgress.isComplete(election.metadataVersion) && hasQuorum(partition, candidates);
        election.awaitedDeletion = hasAllReplies ? selectLog(candidates).findMissedDeletion() : null;
        if (hasAllReplies && election.awaitedDeletion == null) {
            partitions.writeChange(partitionId, createElection(partition, candidates, /* isForced= */ true));
            return true;
        }
        if (election.searchedMs >= REPORT_DELAY_MS) {
            reportSearchWait(partitionId, partition, election, candidates);
        }
        return false;
    }

    private List<Integer> findPossibleCopies(PartitionInfo partition, Election election, List<Candidate> candidates) {
        if (partition.isSearchingLogs()) {
            return searchProgress.findPendingBrokers(election.metadataVersion);
        }
        return AwaitedReplicas.findPossibleCopies(
                partition,
                state::findBroker,
                brokerId -> candidates.stream().noneMatch(candidate -> candidate.brokerId() == brokerId));
    }

    /** A discarded frame may have held an acknowledged record, so its replica does not count here. */
    private boolean hasTimedOut(PartitionInfo partition, Election election, List<Candidate> candidates) {
        return waitMs >= 0
                && election.waitedMs >= waitMs
                && hasQuorum(
                        partition,
                        candidates.stream()
                                .filter(candidate -> !election.brokersWithDiscardedFrame.contains(candidate.brokerId()))
                                .toList());
    }

    private void reportWait(PartitionId partitionId, Election election, Supplier<List<Integer>> absentIds) {
        if (!election.waitReported) {
            election.waitReported = true;
            LOG.warn(
                    "Partition {}-{} has no leader and waits for brokers {}, which may hold the only other copy of acknowledged records. Start them, or if their data is lost, run: runflat partition force-election --all",
                    state.getTopic(partitionId.topicId()).getName(),
                    partitionId.index(),
                    absentIds.get());
        }
    }

    private void reportSearchWait(
            PartitionId partitionId, PartitionInfo partition, Election election, List<Candidate> candidates) {
        if (!searchProgress.isComplete(election.metadataVersion)) {
            reportWait(partitionId, election, () -> findPossibleCopies(partition, election, candidates));
        } else if (election.awaitedDeletion != null) {
            if (!election.deletionReported) {
                election.deletionReported = true;
                LOG.warn(
                        "Partition {}-{} has no leader: its log search waits for the disk of broker {} to store log start offset {}",
                        state.getTopic(partitionId.topicId()).getName(),
                        partitionId.index(),
                        election.awaitedDeletion.extension().brokerId(),
                        election.awaitedDeletion.prefix().logStartOffset());
            }
        } else if (!election.missingLogsReported) {
            election.missingLogsReported = true;
            LOG.warn(
                    "Partition {}-{} has no leader: every known broker has answered its log search, which has found {} of {} required logs. Start any other broker and restore any failed disk, or if there is none, run: runflat partition force-election --all",
                    state.getTopic(partitionId.topicId()).getName(),
                    partitionId.index(),
                    countIntactSlots(partition, candidates),
                    Math.max(1, getRequiredIntactCount(partition)));
        }
    }

    /** A response counts only while its incarnation is registered and able to lead. */
    private List<Candidate> collectCandidates(PartitionInfo partition, Election election) {
        List<Candidate> candidates = new ArrayList<>();
        for (int brokerId : listAskedBrokers(partition, election)) {
            Report report = election.reports.get(brokerId);
            BrokerInfo broker = state.findBroker(brokerId);
            if (report != null && broker != null && report.brokerEpoch() == broker.epoch()) {
                Reply reply = report.reply();
                ReplicaCondition condition = ReplicaCondition.evaluateReplica(broker, reply.directoryId());
                boolean intact = isIntact(partition, brokerId, reply);
                if (condition.isBetterThan(ReplicaCondition.SHUTTING_DOWN)) {
                    candidates.add(new Candidate(
                            brokerId,
                            reply.directoryId(),
                            reply.position(),
                            Objects.requireNonNullElse(reply.logStartOffset(), 0L),
                            !Boolean.TRUE.equals(reply.incomplete()),
                            intact,
                            condition,
                            reply.missingRanges(),
                            Objects.requireNonNullElse(reply.waitedMs(), 0L),
                            Objects.requireNonNullElse(reply.markers(), List.of()),
                            partition.isSearchingLogs() || (!intact && precedesCompletedSearch(partition, reply))));
                }
            }
        }
        return candidates;
    }

    /**
     * The epoch of a search's winner exceeds that of every log by more than {@link PartitionChange#LOST_EPOCH_MARGIN}.
     */
    private boolean precedesCompletedSearch(PartitionInfo partition, Reply reply) {
        return partitions.hasAcceptedLoss()
                && partition.forcedElectionEpoch() - reply.position().epoch() > PartitionChange.LOST_EPOCH_MARGIN;
    }

    private static List<Integer> listAskedBrokers(PartitionInfo partition, Election election) {
        return partition.isSearchingLogs()
                ? Stream.concat(partition.replicas().stream(), election.reports.keySet().stream())
                        .distinct()
                        .toList()
                : partition.replicas();
    }

    /** A lost decision may have deleted the log in its recorded directory, or admitted any other directory. */
    private static boolean isIntact(PartitionInfo partition, int brokerId, Reply reply) {
        return partition.isSearchingLogs()
                ? !reply.position().equals(LogPosition.EMPTY)
                : reply.directoryId().equals(partition.getDirectoryId(brokerId));
    }

    private static boolean hasRecordedDirectory(PartitionInfo partition, int brokerId) {
        DirectoryId directoryId = partition.getDirectoryId(brokerId);
        return !directoryId.equals(DirectoryId.NONE) && !directoryId.equals(DirectoryId.REVOKED);
    }

    /**
     * With enough intact responses, only an intact replica wins. Any other may hold its log in memory alone, or may
     * have deleted it since it answered, and the election would record its directory as a durable copy. In a log
     * search, every log was read from its disk and is retained.
     */
    private static Candidate chooseWinner(PartitionInfo partition, List<Candidate> candidates) {
        if (partition.isSearchingLogs() || !hasQuorum(partition, candidates)) {
            return selectLog(candidates).getWinner();
        }
        return Collections.max(candidates.stream().filter(Candidate::intact).toList(), CANDIDATE_ORDER);
    }

    private static LogSelection selectLog(List<Candidate> candidates) {
        return new LogSelection(
                candidates.stream().sorted(CANDIDATE_ORDER.reversed()).toList());
    }

    private static boolean hasQuorum(PartitionInfo partition, List<Candidate> candidates) {
        return !candidates.isEmpty() && countIntactSlots(partition, candidates) >= getRequiredIntactCount(partition);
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
                && selectLog(candidates).getWinner().intact();
    }

    private static long countIntactSlots(PartitionInfo partition, List<Candidate> candidates) {
        List<Integer> intactIds = candidates.stream()
                .filter(Candidate::intact)
                .map(Candidate::brokerId)
                .toList();
        if (partition.isSearchingLogs()) {
            return intactIds.size();
        }
        return groupAdmittedReplicasBySlot(partition).stream()
                .filter(intactIds::containsAll)
                .count();
    }

    private static Collection<List<Integer>> groupAdmittedReplicasBySlot(PartitionInfo partition) {
        return partition.replicas().stream()
                .filter(brokerId -> !partition.getDirectoryId(brokerId).equals(DirectoryId.NONE))
                .collect(Collectors.groupingBy(partition::getSlot))
                .values();
    }

    /**
     * A log search with too few logs waits, because lost disks may have held the others, and the IDs of further
     * brokers. A lost entry may have completed or canceled a reassignment, which leaves fewer slots.
     */
    private static int getRequiredIntactCount(PartitionInfo partition) {
        if (partition.isSearchingLogs()) {
            int slotCount = (int) partition.replicas().stream()
                    .filter(brokerId -> hasRecordedDirectory(partition, brokerId))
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
        return Math.max(1, groupAdmittedReplicasBySlot(partition).size() - partition.recoveryMinInsyncReplicas() + 1);
    }

    private static PartitionChange createElection(
            PartitionInfo partition, List<Candidate> candidates, boolean isForced) {
        Candidate winner = chooseWinner(partition, candidates);
        PartitionChange change = new PartitionChange(partition);
        if (partition.isSearchingLogs()) {
            // The winner may need the other logs for its absent ranges.
            change.addTemporaryReplicas(
                    candidates.stream().map(Candidate::brokerId).toList());
            // Only the leader can drop a replica that was ever admitted.
            candidates.stream()
                    .filter(Candidate::intact)
                    .forEach(candidate -> change.setDirectoryId(candidate.brokerId(), DirectoryId.REVOKED));
            // Clients may have seen later epochs than any log has, and ignore metadata with a lower one.
            int highestEpoch =
                    Collections.max(candidates, CANDIDATE_ORDER).position().epoch();
            change.skipEpochsThrough(highestEpoch + PartitionChange.LOST_EPOCH_MARGIN);
        }
        change.setDirectoryId(winner.brokerId(), winner.directoryId());
        change.setComplete(winner.brokerId(), winner.complete());
        change.setIsr(List.of(winner.brokerId()));
        change.setLeader(winner.brokerId());
        if (isForced) {
            change.markForcedElection();
            change.revokeFollowerDirectories();
        }
        return change;
    }

    /** An election that is known to lose nothing needs no operator, so every forced one may lose records. */
    public ElectLeadersRequest.Result forceElection(ElectLeadersRequest.Target target, boolean dryRun) {
        PartitionInfo partition = EpochChecks.requireElectionTarget(state, target);
        if (!partition.recovering()) {
            throw new RejectionException(
                    ControllerError.ELECTION_NOT_NEEDED, "Broker " + partition.leader() + " leads");
        }
        Election election = getElection(target.partitionId(), partition);
        searchProgress.updateVersions();
        List<Candidate> candidates = collectCandidates(partition, election);
        List<ReplicaPosition> positions = listAskedBrokers(partition, election).stream()
                .map(brokerId -> describeReplica(brokerId, candidates))
                .toList();
        if (candidates.isEmpty()) {
            Outcome rejection = new Outcome(
                    ControllerError.ELIGIBLE_LEADERS_NOT_AVAILABLE,
                    "None of the replicas " + partition.replicas() + " has reported its position");
            return new ElectLeadersRequest.Result(rejection, PartitionInfo.NO_BROKER, false, positions);
        }
        Candidate winner = chooseWinner(partition, candidates);
        String message = describeLoss(partition, election, winner, candidates);
        if (!dryRun) {
            CodeProbes.recordHit("controller.forced_election");
            LOG.warn("Forced election of partition {}: {}", target.partitionId(), message);
            partitions.writeChange(target.partitionId(), createElection(partition, candidates, /* isForced= */ true));
        }
        return new ElectLeadersRequest.Result(
                new Outcome(ControllerError.NONE, message), winner.brokerId(), /* mayLoseRecords= */ true, positions);
    }

    private static ReplicaPosition describeReplica(int brokerId, List<Candidate> candidates) {
        return candidates.stream()
                .filter(candidate -> candidate.brokerId() == brokerId)
                .map(candidate -> new ReplicaPosition(
                        brokerId, candidate.position(), candidate.intact(), candidate.missingRanges()))
                .findFirst()
                .orElseGet(() -> new ReplicaPosition(brokerId, null, false, null));
    }

    private String describeLoss(
            PartitionInfo partition, Election election, Candidate winner, List<Candidate> candidates) {
        StringBuilder message = new StringBuilder(
                "Broker %d has the %s position %s; %d of %d required intact replicas answered; acknowledged records after that position may be lost"
                        .formatted(
                                winner.brokerId(),
                                winner.equals(Collections.max(candidates, CANDIDATE_ORDER))
                                        ? "highest"
                                        : "records that a log with a higher epoch lacks, up to",
                                winner.position(),
                                countIntactSlots(partition, candidates),
                                getRequiredIntactCount(partition)));
        List<Integer> absentIds = findPossibleCopies(partition, election, candidates);
        if (!absentIds.isEmpty()) {
            message.append(", and may exist only on the unavailable brokers ").append(absentIds);
        }
        List<OffsetRange> missingRanges = Objects.requireNonNullElse(winner.missingRanges(), List.of());
        if (!missingRanges.isEmpty() || !winner.complete()) {
            message.append("; it also lacks ")
                    .append(
                            missingRanges.isEmpty()
                                    ? "records"
                                    : missingRanges.stream()
                                            .map(OffsetRange::toString)
                                            .collect(Collectors.joining(", ")))
                    .append(" before that position, which are lost unless another replica supplies them");
        }
        return message.toString();
    }
}
