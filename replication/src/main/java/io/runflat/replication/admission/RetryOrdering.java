package io.runflat.replication.admission;

import static io.runflat.replication.admission.Decision.LONG_WAIT_MS;
import static io.runflat.replication.admission.Decision.PREDECESSOR_WAIT_MS;
import static io.runflat.replication.admission.Decision.Reject.NOT_LEADER;
import static io.runflat.replication.admission.Decision.SHORT_WAIT_MS;

import io.runflat.common.CodeProbes;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RetryOrder;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Redirect;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.PartitionLog;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of one partition's batches that have no sequences, through rejections and leader changes. Each
 * {@code check} method returns null if it has no objection to an append.
 */
final class RetryOrdering {
    /** Outlasts a paced handover and the election after its timeout. */
    private static final long ELECTION_WAIT_MS = 2_000;

    private final ReplicaState replica;
    private final PartitionLog log;
    private final BatchForwarder forwarder;
    private final BooleanSupplier isLeadershipExpected;
    private final DirectBatches directBatches;
    private final Succession succession;
    private final Runnable resumeLater;

    /** Null unless this replica leads. */
    private @Nullable HandoverBarrier barrier;

    private boolean isReplicaClosed;

    RetryOrdering(
            ReplicaState replica,
            BatchForwarder forwarder,
            BooleanSupplier isLeadershipExpected,
            Runnable resumeLater) {
        this.replica = replica;
        this.log = replica.getLog();
        this.forwarder = forwarder;
        this.isLeadershipExpected = isLeadershipExpected;
        this.directBatches = new DirectBatches(replica.getShard());
        this.succession = new Succession(replica, forwarder, resumeLater);
        this.resumeLater = resumeLater;
    }

    Succession getSuccession() {
        return succession;
    }

    void onElected() {
        barrier = new HandoverBarrier(replica, forwarder, succession, resumeLater);
    }

    void onLeaderResigned() {
        barrier = null;
        replica.getUnsequencedProducers().removeAll();
        forwarder.getIngresses().onResigned(replica.getId());
    }

    void onReplicaClosed() {
        isReplicaClosed = true;
    }

    void recordArrivalAtLeader(IncomingBatch batch) {
        if (batch.origin != null && !batch.kind.hasSequences() && !batch.isForwarded() && !batch.hasReachedLeader) {
            batch.hasReachedLeader = true;
            replica.getUnsequencedProducers().recordBatch(batch.origin.client(), batch.arrivalTimeMs);
            if (batch.isForwardable()) {
                Objects.requireNonNull(barrier).getIngress().assignEpoch(batch);
            }
        }
    }

    /** The batch is in the log at {@code baseOffset}. */
    void recordAcceptance(IncomingBatch batch, long baseOffset, long logAppendTimeMs) {
        if (batch.callback instanceof ForwardedAppend forwarded) {
            forwarded.reportPosition(
                    RecordBatches.getLeaderEpoch(batch.source, batch.index), baseOffset, logAppendTimeMs);
        } else if (batch.reversesRetries()) {
            directBatches.addBatch(batch.identity.checksum());
        }
    }

    Decision decideWithoutLeader(IncomingBatch batch) {
        Decision forwardingDecision = checkForwarding(batch, null);
        if (forwardingDecision != null) {
            return forwardingDecision;
        }
        if (batch.isForwardable() && (batch.ingress != null || isReplicaClosed)) {
            return new Redirect();
        }
        if (batch.isForwardable() && succession.mayBeElected()) {
            // Only the election's result tells the batch's ingress epoch.
            return batch.canWait(ELECTION_WAIT_MS) ? Wait.ELECTION : NOT_LEADER;
        }
        if (batch.isForwardable() && forwarder.getIngresses().findIngress(replica.getId()) != null) {
            return new Redirect();
        }
        return isLeadershipExpected.getAsBoolean() && !batch.overtakesRetry() && batch.canWait(SHORT_WAIT_MS)
                ? Wait.ELECTION
                : new Redirect();
    }

    /** The rules that precede all others on a leader. */
    @Nullable
    Decision checkArrival(IncomingBatch batch, Leader leader) {
        Decision forwardingDecision = checkForwarding(batch, leader);
        if (forwardingDecision == null && !batch.reversesRetries() && batch.overtakesRetry()) {
            CodeProbes.recordHit("replication.pipelined_batch_refused");
            return new Reject(PartitionError.EARLIER_BATCH_REJECTED);
        }
        return forwardingDecision;
    }

    @Nullable
    Decision checkHandover(IncomingBatch batch, Leader leader) {
        if (leader.isDraining()) {
            return batch.canWait(LONG_WAIT_MS) ? Wait.ELECTION : NOT_LEADER;
        }
        // A re-elected leader may still be forwarding an earlier batch, which must be stored first.
        if (forwarder.hasOpenPredecessor(batch)) {
            return batch.canWait(LONG_WAIT_MS) ? Wait.FORWARDED_BATCHES : NOT_LEADER;
        }
        return batch.isForwardable() || batch.isForwarded()
                ? Objects.requireNonNull(barrier).checkBatch(batch)
                : null;
    }

    /** Returns null unless the batch was forwarded and cannot be appended now, or its client will get no response. */
    private @Nullable Decision checkForwarding(IncomingBatch batch, @Nullable Leader leader) {
        if (!(batch.callback instanceof ForwardedAppend forwarded)) {
            // The client retries a batch that has crossed the close of its connection.
            return batch.isForwardable()
                            && batch.origin != null
                            && batch.origin.client().isOutputClosed()
                    ? new Redirect()
                    : null;
        }
        if (replica.getInfo().leaderEpoch() < forwarded.request.leaderEpoch() && batch.canWait(SHORT_WAIT_MS)) {
            return Wait.ELECTION;
        }
        if (leader == null) {
            return NOT_LEADER;
        }
        long formerOffset = RecordBatches.getBaseOffset(batch.source, batch.index);
        if (batch.wasAppended && isInLog(batch)) {
            CodeProbes.recordHit("replication.forwarded_batch_in_log");
            return new Duplicate(leader, formerOffset, Decision.readLogAppendTime(batch.source, batch.index));
        }
        // Below the log start, the epoch history no longer shows whether the batch was committed.
        boolean mayBeStored = batch.hasEarlierPosition || (batch.wasAppended && formerOffset < log.getStartOffset());
        return mayBeStored
                        || forwarded.isOutdated(
                                leader.getEpoch(), replica.getShard().getAclVersion())
                        || directBatches.containsBatch(batch.identity.checksum())
                ? NOT_LEADER
                : null;
    }

    /** Batches at the same leader epoch and offset are identical. */
    private boolean isInLog(IncomingBatch batch) {
        int epoch = RecordBatches.getLeaderEpoch(batch.source, batch.index);
        LogPosition end = log.getEpochHistory().findEpochEnd(epoch);
        return end != null
                && end.epoch() == epoch
                && RecordBatches.getEndOffset(batch.source, batch.index) <= end.offset();
    }

    /**
     * Returns null unless the batch would overtake a rejected one of a client that reverses its retries. That client
     * sends its earlier batches only while this one is in flight, so it is held. The rejection then frees the
     * connection for the next attempt, by which their backoffs have ended.
     */
    @Nullable
    Decision checkRetryOrder(IncomingBatch batch) {
        RetryOrder order = batch.findRetryOrder();
        if (order == null || batch.origin == null) {
            return null;
        }
        int checksum = batch.identity.checksum();
        if (order.hasMissingPredecessor(checksum, batch.origin.arrivalTimeMs())) {
            boolean isRetry = order.containsBatch(checksum);
            if (isRetry && batch.canWait(PREDECESSOR_WAIT_MS)) {
                return Wait.PREDECESSOR;
            }
            if (!isRetry || order.getMaxOvertakeCount() < DuplicateDetector.REQUIRED_ATTEMPT_COUNT - 1) {
                CodeProbes.recordHit("replication.pipelined_batch_refused");
                return new Reject(PartitionError.EARLIER_BATCH_REJECTED);
            }
        }
        if (!order.hasHeldPredecessor(checksum)) {
            return null;
        }
        return batch.canWait(LONG_WAIT_MS) ? Wait.PREDECESSOR : new Reject(PartitionError.EARLIER_BATCH_REJECTED);
    }

    void adoptRetryOrder(IncomingBatch batch) {
        if (batch.reversesRetries()) {
            forwarder.getAnnouncer().getOrders().adoptOrder(batch, directBatches::containsBatch);
        }
    }

    /** The order may have been announced after the batch's arrival. */
    static void recordHeldRetry(IncomingBatch batch) {
        RetryOrder order = batch.findRetryOrder();
        if (order != null && order.containsBatch(batch.identity.checksum())) {
            batch.recordArrival();
        }
    }

    /** A batch that is uncommitted at an election goes to the next leader, which may have it already. */
    void failForwardable(IncomingBatch batch, PartitionError error, int leaderEpoch, long baseOffset) {
        PartitionInfo info = replica.getShard().getImage().findPartition(replica.getId());
        if (info != null && info.leaderEpoch() != leaderEpoch) {
            // The uncommitted batch is still in memory, although the role has just ended.
            long endOffset = baseOffset + batch.recordCount;
            replica.getLog().read(baseOffset, endOffset, batch.length, true, (source, index, _, _) -> {
                batch.source = source;
                batch.index = index;
                batch.wasAppended = true;
            });
        }
        if (batch.wasAppended) {
            forwarder.redirectBatch(batch);
        } else {
            batch.failAppend(error);
        }
    }
}
