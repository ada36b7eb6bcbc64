package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.protocol.ElectLeadersRequest;
import io.runflat.controller.protocol.ElectLeadersRequest.ReplicaPosition;
import io.runflat.controller.protocol.Outcome;
import io.runflat.controller.protocol.ReportPositionsRequest;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RefusalException;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a leader for a partition that has no available ISR member, from the log positions that its replicas report.
 *
 * <p>A committed record is durable on a member of k of the n slots that ever had one admitted. A slot is intact if all its
 * admitted members answer intact. Any n - k + 1 intact slots thus include a replica that holds the record, and the highest
 * position is not below it, even if that log is incomplete. With fewer, only an operator can force an election. The wait
 * for the remaining answers covers a rollback too recent for the witness to show.
 */
public final class RecoveryElections {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryElections.class);

    /**
     * A replica that missed a deletion of records differs only in its log start. On a tie, {@link Collections#max} keeps
     * the first, which is the preferred replica.
     */
    private static final Comparator<Candidate> CANDIDATE_ORDER = Comparator.comparing(Candidate::position)
            .thenComparing(Candidate::intact)
            .thenComparingLong(Candidate::logStartOffset)
            .thenComparing(Candidate::complete)
            .thenComparing(Candidate::condition, Comparator.reverseOrder());

    private record Answer(
            long brokerEpoch, DirectoryId directoryId, LogPosition position, long logStartOffset, boolean complete) {}

    private record Candidate(
            int brokerId,
            DirectoryId directoryId,
            LogPosition position,
            long logStartOffset,
            boolean complete,
            boolean intact,
            ReplicaCondition condition) {}

    private static final class Election {
        private final int leaderEpoch;
        private final Map<Integer, Answer> answers = new HashMap<>();
        private long waitedMs;

        Election(int leaderEpoch) {
            this.leaderEpoch = leaderEpoch;
        }
    }

    private final long waitMs;
    private final MetadataState state;
    private final PartitionControl partitions;
    private final Map<PartitionId, Election> elections = new LinkedHashMap<>();

    public RecoveryElections(long waitMs, MetadataState state, PartitionControl partitions) {
        this.waitMs = waitMs;
        this.state = state;
        this.partitions = partitions;
    }

    public ReportPositionsRequest.Response reportPositions(ReportPositionsRequest request) {
        if (!EpochChecks.isCurrentIncarnation(state, request.brokerId(), request.brokerEpoch())) {
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
        for (ReportPositionsRequest.Answer answer : request.answers()) {
            PartitionInfo partition = state.findPartition(answer.partitionId());
            if (partition == null
                    || !partition.recovering()
                    || partition.leaderEpoch() != answer.leaderEpoch()
                    || !partition.replicas().contains(request.brokerId())) {
                CodeProbes.recordHit("controller.stale_recovery_answer");
                continue;
            }
            Election election = getElection(answer.partitionId(), partition);
            election.answers.put(
                    request.brokerId(),
                    new Answer(
                            request.brokerEpoch(),
                            answer.directoryId(),
                            answer.position(),
                            Objects.requireNonNullElse(answer.logStartOffset(), 0L),
                            !Boolean.TRUE.equals(answer.incomplete())));
            if (advanceElection(answer.partitionId(), election, 0)) {
                elections.remove(answer.partitionId());
            }
        }
        return new ReportPositionsRequest.Response(ControllerError.NONE);
    }

    public void advanceTime(long elapsedMs) {
        elections.entrySet().removeIf(entry -> advanceElection(entry.getKey(), entry.getValue(), elapsedMs));
    }

    private Election getElection(PartitionId partitionId, PartitionInfo partition) {
        Election election = elections.get(partitionId);
        if (election == null || election.leaderEpoch != partition.leaderEpoch()) {
            election = new Election(partition.leaderEpoch());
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
        List<Candidate> candidates = collectCandidates(partition, election);
        if (countIntactSlots(partition, candidates) < getRequiredIntactCount(partition)) {
            election.waitedMs = 0;
            return false;
        }
        election.waitedMs += elapsedMs;
        long admittedAnswerCount = candidates.stream()
                .filter(candidate ->
                        !partition.getDirectoryId(candidate.brokerId()).equals(DirectoryId.NONE))
                .count();
        boolean isComplete = admittedAnswerCount == countAdmittedReplicas(partition);
        if (!isComplete && election.waitedMs < waitMs) {
            return false;
        }
        CodeProbes.recordHit(isComplete ? "controller.recovery_with_all_answers" : "controller.recovery_after_wait");
        partitions.writeChange(partitionId, createElection(partition, chooseWinner(partition, candidates)));
        return true;
    }

    /** An answer counts only while its incarnation is registered and able to lead. */
    private List<Candidate> collectCandidates(PartitionInfo partition, Election election) {
        List<Candidate> candidates = new ArrayList<>();
        for (int brokerId : partition.replicas()) {
            Answer answer = election.answers.get(brokerId);
            BrokerInfo broker = state.getBroker(brokerId);
            if (answer != null && answer.brokerEpoch() == broker.epoch()) {
                ReplicaCondition condition = ReplicaCondition.evaluateReplica(broker, answer.directoryId());
                boolean intact = answer.directoryId().equals(partition.getDirectoryId(brokerId));
                if (condition.isBetterThan(ReplicaCondition.SHUTTING_DOWN)) {
                    candidates.add(new Candidate(
                            brokerId,
                            answer.directoryId(),
                            answer.position(),
                            answer.logStartOffset(),
                            answer.complete(),
                            intact,
                            condition));
                }
            }
        }
        return candidates;
    }

    /**
     * With enough intact answers, only an intact replica wins. Any other may hold its log in memory alone, or may have
     * deleted it since it answered, and the election would record its directory as a durable copy.
     */
    private static Candidate chooseWinner(PartitionInfo partition, List<Candidate> candidates) {
        boolean hasQuorum = countIntactSlots(partition, candidates) >= getRequiredIntactCount(partition);
        return Collections.max(
                candidates.stream()
                        .filter(candidate -> candidate.intact() || !hasQuorum)
                        .toList(),
                CANDIDATE_ORDER);
    }

    private static long countIntactSlots(PartitionInfo partition, List<Candidate> candidates) {
        List<Integer> intactIds = candidates.stream()
                .filter(Candidate::intact)
                .map(Candidate::brokerId)
                .toList();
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

    private static int countAdmittedReplicas(PartitionInfo partition) {
        return partition.replicas().size() - Collections.frequency(partition.directories(), DirectoryId.NONE);
    }

    private static int getRequiredIntactCount(PartitionInfo partition) {
        return Math.max(1, groupAdmittedReplicasBySlot(partition).size() - partition.recoveryMinInsyncReplicas() + 1);
    }

    private static PartitionChange createElection(PartitionInfo partition, Candidate winner) {
        PartitionChange change = new PartitionChange(partition);
        change.setDirectoryId(winner.brokerId(), winner.directoryId());
        change.setComplete(winner.brokerId(), winner.complete());
        change.setIsr(List.of(winner.brokerId()));
        change.setLeader(winner.brokerId());
        return change;
    }

    public ElectLeadersRequest.Result forceElection(ElectLeadersRequest.Target target, boolean dryRun) {
        PartitionInfo partition = EpochChecks.requireElectionTarget(state, target);
        if (!partition.recovering()) {
            throw new RefusalException(ControllerError.ELECTION_NOT_NEEDED, "Broker " + partition.leader() + " leads");
        }
        List<Candidate> candidates = collectCandidates(partition, getElection(target.partitionId(), partition));
        List<ReplicaPosition> positions = partition.replicas().stream()
                .map(brokerId -> describeReplica(brokerId, candidates))
                .toList();
        if (candidates.isEmpty()) {
            Outcome refusal = new Outcome(
                    ControllerError.ELIGIBLE_LEADERS_NOT_AVAILABLE,
                    "None of the replicas " + partition.replicas() + " has reported its position");
            return new ElectLeadersRequest.Result(refusal, PartitionInfo.NO_BROKER, false, positions);
        }
        Candidate winner = chooseWinner(partition, candidates);
        boolean mayLoseRecords = countIntactSlots(partition, candidates) < getRequiredIntactCount(partition);
        String message = describeLoss(partition, winner, mayLoseRecords, countIntactSlots(partition, candidates));
        if (!dryRun) {
            CodeProbes.recordHit("controller.forced_election");
            LOG.warn("Forced election of partition {}: {}", target.partitionId(), message);
            PartitionChange change = createElection(partition, winner);
            change.markForcedElection();
            if (mayLoseRecords) {
                change.revokeFollowerDirectories();
            }
            partitions.writeChange(target.partitionId(), change);
        }
        return new ElectLeadersRequest.Result(
                new Outcome(ControllerError.NONE, message), winner.brokerId(), mayLoseRecords, positions);
    }

    private static ReplicaPosition describeReplica(int brokerId, List<Candidate> candidates) {
        return candidates.stream()
                .filter(candidate -> candidate.brokerId() == brokerId)
                .map(candidate -> new ReplicaPosition(brokerId, candidate.position(), candidate.intact()))
                .findFirst()
                .orElseGet(() -> new ReplicaPosition(brokerId, null, false));
    }

    private static String describeLoss(
            PartitionInfo partition, Candidate winner, boolean mayLoseRecords, long intactCount) {
        String loss = mayLoseRecords
                ? "acknowledged records after that position may be lost"
                : "it holds every acknowledged record";
        return "Broker " + winner.brokerId() + " has the highest position " + winner.position() + "; " + intactCount
                + " of " + getRequiredIntactCount(partition) + " required intact replicas answered, so " + loss;
    }
}
