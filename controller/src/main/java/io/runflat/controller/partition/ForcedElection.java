package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ElectLeadersRequest.ReplicaPosition;
import io.runflat.control.protocol.Outcome;
import io.runflat.metadata.PartitionInfo;
import io.runflat.storage.OffsetRange;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's request to end an election with the replies that it has. An election that is known to lose nothing
 * needs no operator, so every forced one may lose records.
 */
final class ForcedElection {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedElection.class);

    private final Election election;
    private final PartitionInfo partition;
    private final ElectionPolicy policy;
    private final List<Candidate> candidates;

    ForcedElection(Election election, PartitionInfo partition, ElectionPolicy policy) {
        this.election = election;
        this.partition = partition;
        this.policy = policy;
        this.candidates = election.collectCandidates(partition);
    }

    ElectLeadersRequest.Result electLeader(PartitionControl partitions, boolean dryRun) {
        List<ReplicaPosition> positions = election.listAskedBrokers(partition).stream()
                .map(this::describeReplica)
                .toList();
        if (candidates.isEmpty()) {
            Outcome rejection = new Outcome(
                    ControllerError.ELIGIBLE_LEADERS_NOT_AVAILABLE,
                    "None of the replicas " + partition.replicas() + " has reported its position");
            return new ElectLeadersRequest.Result(rejection, PartitionInfo.NO_BROKER, false, positions);
        }
        Candidate winner = policy.chooseWinner(partition, candidates);
        String message = describeLoss(winner);
        if (!dryRun) {
            CodeProbes.recordHit("controller.forced_election");
            LOG.warn("Forced election of partition {}: {}", election.partitionId, message);
            partitions.writeChange(election.partitionId, policy.createForcedChange(partition, candidates, winner));
        }
        return new ElectLeadersRequest.Result(
                new Outcome(ControllerError.NONE, message), winner.brokerId(), /* mayLoseRecords= */ true, positions);
    }

    private ReplicaPosition describeReplica(int brokerId) {
        return candidates.stream()
                .filter(candidate -> candidate.brokerId() == brokerId)
                .map(candidate -> new ReplicaPosition(
                        brokerId, candidate.position(), candidate.intact(), candidate.missingRanges()))
                .findFirst()
                .orElseGet(() -> new ReplicaPosition(brokerId, null, false, null));
    }

    private String describeLoss(Candidate winner) {
        StringBuilder message = new StringBuilder(
                "Broker %d has the %s position %s; %d of %d required intact replicas answered; acknowledged records after that position may be lost"
                        .formatted(
                                winner.brokerId(),
                                winner.equals(Collections.max(candidates, Candidate.ORDER))
                                        ? "highest"
                                        : "records that a log with a higher epoch lacks, up to",
                                winner.position(),
                                policy.countIntactReplies(partition, candidates),
                                policy.getRequiredIntactCount(partition)));
        List<Integer> absentIds = policy.findPossibleCopies(election, partition, candidates);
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
