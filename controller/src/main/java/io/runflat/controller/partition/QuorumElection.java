package io.runflat.controller.partition;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.ReplicaCondition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends the election of a partition whose ISR members may lack committed records, from the replies of running members.
 *
 * <p>A committed record is on {@linkplain PartitionInfo#getElectionQuorumSize a quorum} of the slots of the
 * {@linkplain PartitionInfo#getVoters voters}, or else on every ISR member. A voter <em>supports</em> a candidate if it
 * has replied with no higher position, from a process that has been in the ISR and so has lost nothing. A candidate can
 * win if an ISR member supports it, and the voters that do not support it span fewer slots than a quorum. It then has
 * every committed record, and the previous leader can neither commit nor confirm a read.
 *
 * <p>A failover runs this once per reply, before it is compiled, so it uses no stream.
 */
final class QuorumElection {
    /**
     * How long the other available ISR members may take once a candidate can win. Without their replies, a leader that
     * has failed to hand over could be the only such candidate.
     */
    private static final long REPLY_TIMEOUT_MS = 100;

    /** A replica that missed a deletion of records differs only in its log start. */
    private static final Comparator<Candidate> LOG_ORDER =
            Comparator.comparing(Candidate::position).thenComparingLong(Candidate::logStartOffset);

    private final Election election;
    private final PartitionInfo partition;
    private final List<Candidate> replies = new ArrayList<>();
    private final List<Candidate> possibleWinners = new ArrayList<>();

    QuorumElection(Election election, PartitionInfo partition) {
        this.election = election;
        this.partition = partition;
        for (Candidate reply : election.collectReplies(partition)) {
            if (isCounted(reply)) {
                replies.add(reply);
            }
        }
        for (Candidate reply : replies) {
            if (canWin(reply)) {
                possibleWinners.add(reply);
            }
        }
    }

    boolean hasPossibleWinner() {
        return !possibleWinners.isEmpty();
    }

    /** Requires {@link #hasPossibleWinner}. Returns the change that ends the election, or null while it must wait. */
    @Nullable
    PartitionChange advanceElection(LeadershipPolicy policy, int timedOutTargetId, long elapsedMs) {
        PartitionChange change = new PartitionChange(partition);
        election.decidableMs = election.decidableMs < 0 ? 0 : election.decidableMs + elapsedMs;
        if (election.decidableMs < REPLY_TIMEOUT_MS && isReplyPending(change, policy)) {
            return null;
        }
        int winnerId = policy.findBestIsrMember(change, brokerId -> containsBroker(possibleWinners, brokerId));
        if (winnerId == PartitionInfo.NO_BROKER) {
            CodeProbes.recordHit("controller.former_member_elected");
            change.electCandidate(Collections.max(possibleWinners, Candidate.ORDER));
        } else {
            change.setLeader(winnerId);
            removeLaggingTarget(change, policy, timedOutTargetId);
        }
        CodeProbes.recordHit("controller.quorum_election");
        for (Candidate reply : replies) {
            if (reply.position().compareTo(replies.getFirst().position()) != 0) {
                CodeProbes.recordHit("controller.quorum_election_with_lagging_voter");
                break;
            }
        }
        return change;
    }

    private boolean isReplyPending(PartitionChange change, LeadershipPolicy policy) {
        for (int brokerId : partition.isr()) {
            if (!containsBroker(replies, brokerId)
                    && policy.getCondition(change, brokerId) != ReplicaCondition.UNAVAILABLE) {
                return true;
            }
        }
        return false;
    }

    /**
     * A target that cannot win has lagged for a whole handover. In the ISR it would get the next one at once, and each
     * new leader epoch would restart its lag timeout.
     */
    private void removeLaggingTarget(PartitionChange change, LeadershipPolicy policy, int targetId) {
        if (!partition.isr().contains(targetId) || containsBroker(possibleWinners, targetId)) {
            return;
        }
        int otherHealthyCount = partition.countSlots(
                partition.isr(),
                brokerId -> brokerId != targetId && policy.getCondition(change, brokerId) == ReplicaCondition.HEALTHY);
        if (otherHealthyCount >= Math.max(2, change.getMinInsyncReplicas())) {
            CodeProbes.recordHit("controller.lagging_handover_target_removed");
            change.removeFromIsr(targetId);
        }
    }

    private boolean isCounted(Candidate reply) {
        return reply.intact() && (partition.isr().contains(reply.brokerId()) || election.wasInIsr(reply.brokerId()));
    }

    private boolean canWin(Candidate candidate) {
        List<Integer> supporterIds = new ArrayList<>();
        for (Candidate reply : replies) {
            if (LOG_ORDER.compare(reply, candidate) <= 0) {
                supporterIds.add(reply.brokerId());
            }
        }
        return candidate.condition() != ReplicaCondition.UNAVAILABLE && partition.isElectionQuorum(supporterIds);
    }

    private static boolean containsBroker(List<Candidate> candidates, int brokerId) {
        for (Candidate candidate : candidates) {
            if (candidate.brokerId() == brokerId) {
                return true;
            }
        }
        return false;
    }
}
