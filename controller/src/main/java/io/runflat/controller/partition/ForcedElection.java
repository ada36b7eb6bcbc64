package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ElectLeadersRequest;
import io.runflat.control.protocol.ElectLeadersRequest.ReplicaPosition;
import io.runflat.control.protocol.Outcome;
import io.runflat.controller.validation.RejectionException;
import io.runflat.metadata.PartitionInfo;
import io.runflat.storage.OffsetRange;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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

    /** A null {@code brokerId} leaves the choice of the winner to the policy. */
    ElectLeadersRequest.Result electLeader(PartitionControl partitions, @Nullable Integer brokerId, boolean dryRun) {
        List<ReplicaPosition> positions = election.listAskedBrokers(partition).stream()
                .map(this::describeReplica)
                .toList();
        Candidate winner;
        try {
            winner = brokerId == null ? requireBestCandidate() : requireCandidate(brokerId);
        } catch (RejectionException rejection) {
            return new ElectLeadersRequest.Result(rejection.getOutcome(), PartitionInfo.NO_BROKER, false, positions);
        }
        Candidate extendedWinner = extendWithUploads(winner);
        String message = describeLoss(extendedWinner) + describeUploads(winner);
        if (!dryRun) {
            CodeProbes.recordHit("controller.forced_election");
            LOG.warn("Forced election of partition {}: {}", election.partitionId, message);
            PartitionChange change = policy.createForcedChange(partition, candidates, extendedWinner);
            election.adoptLogStart(change, candidates, winner);
            partitions.writeChange(election.partitionId, change);
        }
        return new ElectLeadersRequest.Result(
                new Outcome(ControllerError.NONE, message), winner.brokerId(), /* mayLoseRecords= */ true, positions);
    }

    private Candidate requireBestCandidate() {
        if (candidates.isEmpty()) {
            throw createRejection("None of the replicas " + partition.replicas() + " has reported its position");
        }
        List<Candidate> divergentLogs = election.findDivergentLogs(candidates);
        if (!divergentLogs.isEmpty()) {
            throw createRejection(
                    "The logs of brokers "
                            + divergentLogs.stream().map(Candidate::brokerId).toList()
                            + " diverge, and each may have acknowledged records; choose one with runflat partition force-election --broker ID");
        }
        List<Integer> pendingIds = candidates.stream()
                .filter(this::isListingPending)
                .map(Candidate::brokerId)
                .toList();
        if (!pendingIds.isEmpty()) {
            throw new RejectionException(
                    ControllerError.BROKER_NOT_AVAILABLE,
                    "Brokers " + pendingIds
                            + " have not yet listed the uploaded records. Repeat the request once the object store responds, or discard those records with runflat partition force-election --broker ID");
        }
        Candidate best = policy.chooseWinner(partition, candidates);
        // No upload continues a log that an earlier forced election has discarded.
        return candidates.stream()
                .filter(candidate -> !extendWithUploads(candidate).equals(candidate)
                        && extendWithUploads(candidate)
                                        .position()
                                        .compareTo(extendWithUploads(best).position())
                                > 0)
                .max(Comparator.comparing(this::extendWithUploads, Candidate.ORDER))
                .orElse(best);
    }

    private boolean isListingPending(Candidate candidate) {
        return election.importsUploads(partition) && election.findUploadedEnd(candidate.brokerId()) == null;
    }

    private Candidate extendWithUploads(Candidate candidate) {
        return candidate.extendTo(
                Objects.requireNonNullElse(election.findUploadedEnd(candidate.brokerId()), candidate.position()));
    }

    private String describeUploads(Candidate winner) {
        if (isListingPending(winner)) {
            return "; it has not listed the uploaded records, so those after its position are discarded";
        }
        return extendWithUploads(winner).equals(winner)
                ? ""
                : "; its own log ends at %s, and it leads once it has read the uploaded records after that"
                        .formatted(winner.position());
    }

    private Candidate requireCandidate(int brokerId) {
        return candidates.stream()
                .filter(candidate -> candidate.brokerId() == brokerId)
                .findFirst()
                .orElseThrow(() -> createRejection(
                        "Broker " + brokerId + " has not reported a log of this partition, or is not able to lead"));
    }

    private static RejectionException createRejection(String message) {
        return new RejectionException(ControllerError.ELIGIBLE_LEADERS_NOT_AVAILABLE, message);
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
                "Broker %d has the %sposition %s; %d of %d required intact replicas answered; acknowledged records after that position may be lost"
                        .formatted(
                                winner.brokerId(),
                                Candidate.ORDER.compare(winner, Collections.max(candidates, Candidate.ORDER)) >= 0
                                        ? "highest "
                                        : "",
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
        candidates.forEach(candidate -> message.append(describeDiscardedRecords(candidate, winner)));
        return message.append(describeMissedDeletions(winner)).toString();
    }

    private String describeMissedDeletions(Candidate winner) {
        long endOffset = partition.deletedPrefixes().findEndOffsetInLastEpoch(winner.position());
        return endOffset > winner.logStartOffset()
                ? "; broker %d deletes its records at %s without a quarantine, because it has missed a DeleteRecords request"
                        .formatted(winner.brokerId(), new OffsetRange(winner.logStartOffset(), endOffset))
                : "";
    }

    /** Without the epoch markers of both logs, only the positions show that {@code loser} has further records. */
    private static String describeDiscardedRecords(Candidate loser, Candidate winner) {
        if (loser.isPrefixOf(winner)) {
            return "";
        }
        if (!loser.markers().isEmpty()
                && (!winner.markers().isEmpty() || winner.position().offset() == 0)) {
            long startOffset = Math.max(loser.logStartOffset(), loser.findCommonEndOffset(winner));
            return startOffset < loser.position().offset()
                    ? "; broker %d may have other records at %s, and moves them to its quarantine"
                            .formatted(
                                    loser.brokerId(),
                                    new OffsetRange(
                                            startOffset, loser.position().offset()))
                    : "";
        }
        return loser.position().compareTo(winner.position()) > 0
                ? "; broker %d has the higher position %s, and moves its further records to its quarantine"
                        .formatted(loser.brokerId(), loser.position())
                : "";
    }
}
