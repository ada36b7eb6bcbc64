package io.runflat.replication.repair;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.BrokerInfo;
import io.runflat.replication.protocol.RangeRequest;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;

/**
 * Asks the leader for its log start and remote head while a follower has no space, because such a follower may have no
 * stream.
 */
final class LogStartPoll {

    private final ReplicaState replica;
    private final RangeFetchScheduler.StepQueue queue;
    private final RangePeers peers;
    private boolean running;
    private boolean stopped;

    LogStartPoll(ReplicaState replica, RangeFetchScheduler.StepQueue queue, RangePeers peers) {
        this.replica = replica;
        this.queue = queue;
        this.peers = peers;
    }

    void startPoll() {
        if (!running && replica.getLog().getStartOffset() < replica.getLog().getCommittedOffset()) {
            running = true;
            queue.submitStep(this::sendRequest);
        }
    }

    void stop() {
        stopped = true;
        peers.closeConnection();
    }

    private void sendRequest() {
        BrokerInfo leader = replica.getShard().findBroker(replica.getInfo().leader());
        if (stopped || leader == null || leader.id() == replica.getShard().getBrokerId()) {
            finishPoll();
            return;
        }
        // The response to an empty range has only the log start and the remote head.
        RangeRequest request =
                new RangeRequest(replica.getId(), 0, 0, RangeRequest.NO_ANCHOR, RangeRequest.Purpose.READER);
        peers.sendRequest(leader, request, response -> {
            PartitionLog log = replica.getLog();
            long startOffset = Math.min(
                    response.startOffset(), Math.min(log.getCommittedOffset(), peers.findCommonPrefixEnd(leader.id())));
            // Without a lease, the image may lack a forced election.
            if (!stopped
                    && startOffset > log.getStartOffset()
                    && replica.getShard().hasLease()) {
                CodeProbes.recordHit("replication.log_start_polled");
                log.advanceStartOffset(startOffset, () -> {});
            }
            if (!stopped && response.head() != null) {
                replica.setPolledHeadOffset(response.head().getEndOffset());
                replica.adoptRemoteHead(response.head());
            }
            peers.closeConnection();
            finishPoll();
        });
    }

    private void finishPoll() {
        running = false;
        queue.completeStep();
    }
}
