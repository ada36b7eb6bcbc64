package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DescribeQuorumRequest.DivergentLog;
import io.runflat.control.protocol.DescribeQuorumRequest.ElectionStatus;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.control.protocol.ReportPositionsRequest.Reply;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.AwaitedReplicas;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Collects the log positions that brokers report for the partitions without a leader. An {@link Election} ends as a
 * {@link QuorumElection} if it can, and otherwise by its {@link ElectionPolicy} or a {@link ForcedElection}.
 */
public final class RecoveryElections {
    /** A pass over the elections of a full restart would leave the loop no time for the replies that end them. */
    private static final int MAX_ELECTIONS_PER_TICK = 1_000;

    private final MetadataState state;
    private final PartitionControl partitions;
    private final LogSearchProgress searchProgress;
    private final RecoveryPolicy recoveryPolicy;
    private final LogSearchPolicy searchPolicy;
    private final SequencedMap<PartitionId, Election> elections = new LinkedHashMap<>();
    private long timeMs;

    /** A negative {@code waitMs} is unlimited. */
    public RecoveryElections(long waitMs, MetadataState state, PartitionControl partitions) {
        this.state = state;
        this.partitions = partitions;
        this.searchProgress = new LogSearchProgress(state);
        this.recoveryPolicy = new RecoveryPolicy(waitMs, state);
        this.searchPolicy = new LogSearchPolicy(searchProgress);
    }

    public ReportPositionsRequest.Response reportPositions(ReportPositionsRequest request) {
        if (!EpochChecks.isCurrentIncarnation(state, request.brokerId(), request.brokerEpoch())) {
            return request.createErrorResponse(ControllerError.STALE_BROKER_EPOCH);
        }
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
            election.addReply(request.brokerId(), request.brokerEpoch(), reply);
            // A log search advances with the time, since it also depends on the brokers that have no log.
            if (!partition.isSearchingLogs() && advanceElection(election, 0)) {
                elections.remove(reply.partitionId());
            }
        }
        if (request.search() != null) {
            searchProgress.addReport(request.brokerId(), request.brokerEpoch(), request.search());
        }
        return new ReportPositionsRequest.Response(ControllerError.NONE);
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
            }
        }
        awaitedIds.addAll(searchProgress.findPendingBrokers(metadataVersion));
        return List.copyOf(awaitedIds);
    }

    /** Omits the elections without a candidate, which cannot be forced. */
    public List<ElectionStatus> describeElections() {
        List<ElectionStatus> statuses = new ArrayList<>();
        for (Election election : elections.values()) {
            PartitionInfo partition = state.findPartition(election.partitionId);
            List<Candidate> candidates = partition == null || partition.leaderEpoch() != election.leaderEpoch
                    ? List.of()
                    : election.collectCandidates(partition);
            if (!candidates.isEmpty()) {
                statuses.add(new ElectionStatus(
                        election.partitionId,
                        election.leaderEpoch,
                        candidates.stream().map(Candidate::brokerId).toList(),
                        election.findDivergentLogs(candidates).stream()
                                .map(log -> new DivergentLog(log.brokerId(), log.position()))
                                .toList()));
            }
        }
        return statuses;
    }

    public void advanceTime(long elapsedMs) {
        searchProgress.removeRegisteredBrokers();
        if (!elections.isEmpty()) {
            searchProgress.updateVersions();
        }
        timeMs += elapsedMs;
        for (int count = Math.min(elections.size(), MAX_ELECTIONS_PER_TICK); count > 0; count--) {
            Election election = elections.pollFirstEntry().getValue();
            long electionElapsedMs = timeMs - election.advancedTimeMs;
            election.advancedTimeMs = timeMs;
            if (!advanceElection(election, electionElapsedMs)) {
                elections.putLast(election.partitionId, election);
            }
        }
    }

    public ElectLeadersRequest.Result forceElection(ElectLeadersRequest.Target target, boolean dryRun) {
        PartitionInfo partition = EpochChecks.requireElectionTarget(state, target);
        if (!partition.recovering()) {
            throw new RejectionException(
                    ControllerError.ELECTION_NOT_NEEDED, "Broker " + partition.leader() + " leads");
        }
        Election election = getElection(target.partitionId(), partition);
        List<Integer> pendingIds = AwaitedReplicas.findSufficientMembers(partition, state::findBroker).stream()
                .filter(brokerId -> !election.hasReply(brokerId))
                .toList();
        if (!pendingIds.isEmpty()) {
            throw new RejectionException(
                    ControllerError.ELECTION_NOT_NEEDED,
                    "The election ends without a loss once the running brokers " + pendingIds
                            + " have reported their logs");
        }
        searchProgress.updateVersions();
        return new ForcedElection(election, partition, getPolicy(partition))
                .electLeader(partitions, target.brokerId(), dryRun);
    }

    private Election getElection(PartitionId partitionId, PartitionInfo partition) {
        Election election = elections.get(partitionId);
        if (election == null || election.leaderEpoch != partition.leaderEpoch()) {
            election = new Election(partitionId, partition.leaderEpoch(), state, partitions);
            election.advancedTimeMs = timeMs;
            elections.put(partitionId, election);
        }
        return election;
    }

    private ElectionPolicy getPolicy(PartitionInfo partition) {
        return partition.isSearchingLogs() ? searchPolicy : recoveryPolicy;
    }

    /** Returns whether the election is over. */
    private boolean advanceElection(Election election, long elapsedMs) {
        PartitionInfo partition = state.findPartition(election.partitionId);
        if (partition == null || partition.leaderEpoch() != election.leaderEpoch) {
            return true;
        }
        PartitionChange change = decideElection(election, partition, elapsedMs);
        if (change != null) {
            partitions.writeChange(election.partitionId, change);
        }
        return change != null;
    }

    private @Nullable PartitionChange decideElection(Election election, PartitionInfo partition, long elapsedMs) {
        if (partition.isInQuorumElection()) {
            QuorumElection quorumElection = new QuorumElection(election, partition);
            if (quorumElection.hasPossibleWinner()) {
                return quorumElection.advanceElection(
                        partitions.getPolicy(), partitions.getTimedOutTarget(election.partitionId), elapsedMs);
            }
        }
        return getPolicy(partition).advanceElection(election, partition, elapsedMs);
    }
}
