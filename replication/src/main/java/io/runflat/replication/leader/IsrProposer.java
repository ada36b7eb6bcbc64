package io.runflat.replication.leader;

import io.runflat.common.CodeProbes;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.state.ReplicaState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one partition's single open proposal to the controller.
 *
 * <p>Only a new partition epoch in the metadata settles a proposal. No response does: a delayed copy of a request that
 * timed out or was rejected can still be accepted later. A rejected proposal is therefore replaced by one that changes
 * nothing except the partition epoch.
 */
final class IsrProposer {
    private static final Logger LOG = LoggerFactory.getLogger(IsrProposer.class);
    private static final long RETRY_DELAY_MS = 50;

    private final ReplicaState replica;
    private final ProposalBatcher batcher;
    private final Runnable onPermitFree;
    private @Nullable Proposal openProposal;
    private boolean hasPermit;
    private boolean isAwaitingPermit;

    /** {@code onPermitFree} decides again on the proposal for which {@link #tryAcquirePermit} has failed. */
    IsrProposer(ReplicaState replica, ProposalBatcher batcher, Runnable onPermitFree) {
        this.onPermitFree = onPermitFree;
        this.replica = replica;
        this.batcher = batcher;
    }

    boolean hasOpenProposal() {
        return openProposal != null;
    }

    /**
     * Precedes a proposal for which no commit waits, which must follow if this returns true. The permit of the
     * {@link ProposalWindow} is held until the proposal is settled.
     */
    boolean tryAcquirePermit() {
        hasPermit = batcher.getWindow().tryAcquirePermit();
        if (!hasPermit && !isAwaitingPermit) {
            CodeProbes.recordHit("replication.proposal_deferred");
            isAwaitingPermit = true;
            batcher.getWindow().addWaiter(() -> {
                isAwaitingPermit = false;
                onPermitFree.run();
            });
        }
        return hasPermit;
    }

    /** Returns whether a new partition epoch or a free permit will make the leader decide again. */
    boolean isWaiting() {
        return isAwaitingPermit || hasOpenProposal();
    }

    /** Leaves the recorded completeness of the replicas as it is. */
    void proposeChange(Action action, List<Integer> isr, List<Admission> admissions) {
        proposeChange(action, isr, admissions, null);
    }

    void proposeChange(
            Action action, List<Integer> isr, List<Admission> admissions, @Nullable List<Integer> incompleteReplicas) {
        PartitionInfo info = replica.getInfo();
        Proposal proposal = new Proposal(
                replica.getId(),
                info.leaderEpoch(),
                info.partitionEpoch(),
                action,
                isr,
                admissions,
                incompleteReplicas);
        openProposal = proposal;
        sendProposal(proposal);
    }

    /** The partition epoch changed or the leadership ended. */
    void settleProposal() {
        openProposal = null;
        if (hasPermit) {
            hasPermit = false;
            batcher.getWindow().releasePermit();
        }
    }

    private void sendProposal(Proposal proposal) {
        batcher.submitProposal(proposal, error -> onResponse(proposal, error));
    }

    private void onResponse(Proposal proposal, ControllerError error) {
        switch (error) {
            case NONE, STALE_BROKER_EPOCH, UNKNOWN_TOPIC_ID, STALE_LEADER_EPOCH, STALE_PARTITION_EPOCH -> {
                // The metadata that settles the proposal is on its way.
            }
            case TIMED_OUT, NOT_CONTROLLER -> {
                CodeProbes.recordHit("replication.proposal_retried");
                retryIfOpen(proposal, () -> sendProposal(proposal));
            }
            default -> {
                CodeProbes.recordHit("replication.proposal_refused");
                LOG.debug("Controller refused {} for {}: {}", proposal, replica, error);
                retryIfOpen(
                        proposal,
                        () -> proposeChange(Action.CHANGE_ISR, replica.getInfo().isr(), List.of()));
            }
        }
    }

    private void retryIfOpen(Proposal proposal, Runnable retry) {
        if (proposal.equals(openProposal)) {
            replica.getShard().getLoop().scheduleMs(RETRY_DELAY_MS, () -> {
                if (proposal.equals(openProposal)) {
                    retry.run();
                }
            });
        }
    }
}
