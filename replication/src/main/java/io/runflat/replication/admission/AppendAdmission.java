package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.RetryOrder;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Redirect;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.storage.BatchReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only path into a partition's log for new batches, in any role. It asks {@link AdmissionRules} about each batch,
 * in the order of its connection, and carries out the decision. Owned by the replica's shard.
 */
public final class AppendAdmission {
    private final ReplicaState replica;
    private final Supplier<@Nullable Leader> findLeader;
    private final BatchForwarder forwarder;
    private final DirectBatches directBatches;
    private final HandoverBarrier barrier;
    private final AdmissionRules rules;
    private final WaitingBatches waiting = new WaitingBatches();
    private final Ticker.Task tickTask;

    /** The batches of the running pass that it has not reached. A callback's append joins them at the end. */
    private final ArrayDeque<IncomingBatch> undecided = new ArrayDeque<>(0);

    private long resignationTimeMs = BatchForwarder.NEVER_LED;
    private boolean passRunning;
    private boolean passRequired;

    public AppendAdmission(
            ReplicaState replica,
            BatchReader reader,
            BatchForwarder forwarder,
            Supplier<@Nullable Leader> findLeader,
            BooleanSupplier isLeadershipExpected) {
        this.replica = replica;
        this.findLeader = findLeader;
        this.forwarder = forwarder;
        this.directBatches = new DirectBatches(replica.getShard());
        CoalescedTask resumeTask = new CoalescedTask(replica.getShard().getLoop(), this::decideWaitingBatches);
        this.barrier = new HandoverBarrier(replica, forwarder.getClients(), resumeTask::requestRun);
        this.rules = new AdmissionRules(
                replica, directBatches, barrier, forwarder, isLeadershipExpected, reader, resumeTask::requestRun);
        this.tickTask = replica.getShard().getTicker().createTask(() -> {
            decideWaitingBatches();
            return directBatches.removeExpired() || !waiting.isEmpty();
        });
    }

    /** See {@link io.runflat.replication.Partition#append}. */
    public void submitBatch(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        long nowMs = replica.getShard().getTimeMs();
        IncomingBatch batch = new IncomingBatch(
                replica.getId(), source, index, length, timeoutMs, callback, nowMs, forwarder.getAnnouncer());
        adoptRetryOrder(batch);
        batch.recordArrival();
        if (passRunning) {
            batch.copyBytes();
            undecided.add(batch);
        } else if (!admitBatch(batch)) {
            batch.copyBytes();
        } else if (passRequired) {
            decideWaitingBatches();
        }
    }

    /** Called when a leader epoch has ended. {@code brokerId} may be {@link PartitionInfo#NO_BROKER}. */
    public void recordFormerLeader(int brokerId) {
        barrier.recordPeer(brokerId);
    }

    /** Called when a leader epoch of this replica has started. */
    public void onElected() {
        barrier.onElected();
    }

    HandoverBarrier getBarrier() {
        return barrier;
    }

    List<IncomingBatch> listHeldBatches() {
        return waiting.listBatches();
    }

    /** Called when a leader epoch of this replica has ended. */
    public void onLeaderResigned() {
        replica.getUnsequencedProducers().removeAll();
        resignationTimeMs = replica.getShard().getLoop().getClock().getMonotonicMs();
    }

    /** Called after each event that can end a wait. */
    public void decideWaitingBatches() {
        passRequired = !waiting.isEmpty();
        if (passRunning) {
            return;
        }
        passRunning = true;
        while (passRequired) {
            passRequired = false;
            waiting.removeAll().reversed().forEach(undecided::addFirst);
            undecided.forEach(this::adoptRetryOrder);
            undecided.forEach(AppendAdmission::recordHeldRetry);
            // A batch whose wait may have ended is decided again before the batches that arrived after it.
            while (!passRequired && !undecided.isEmpty()) {
                admitBatch(undecided.remove());
            }
        }
        passRunning = false;
    }

    private void adoptRetryOrder(IncomingBatch batch) {
        if (batch.reversesRetries()) {
            forwarder.getAnnouncer().getOrders().adoptOrder(batch, directBatches::containsBatch);
        }
    }

    /** The order may have been announced after the batch's arrival. */
    private static void recordHeldRetry(IncomingBatch batch) {
        RetryOrder order = batch.findRetryOrder();
        if (order != null && order.containsBatch(batch.identity.checksum())) {
            batch.recordArrival();
        }
    }

    /** Returns false if the batch waits. */
    private boolean admitBatch(IncomingBatch batch) {
        Leader leader = findLeader.get();
        if (leader != null && batch.origin != null && !batch.identity.isIdempotent() && !batch.isForwarded()) {
            batch.hasReachedLeader = true;
            replica.getUnsequencedProducers().recordBatch(batch.origin.client(), batch.arrivalTimeMs);
        }
        if (waiting.isBlocked(batch)) {
            return holdBatch(batch, null);
        }
        switch (rules.decideBatch(batch, leader, waiting)) {
            case Wait reason -> {
                boolean isBypassStarted = reason == Wait.MEMORY && leader != null && leader.startWalBypass();
                return isBypassStarted ? admitBatch(batch) : holdBatch(batch, reason);
            }
            case Reject(PartitionError error) ->
                batch.rejectBatch(error, leader == null ? RejectionHistory.NO_EPOCH : leader.getEpoch());
            case Append append -> appendBatch(batch, append.leader());
            case Duplicate duplicate ->
                acceptBatch(batch, duplicate.leader(), duplicate.baseOffset(), duplicate.logAppendTimeMs());
            case Redirect _ -> forwarder.redirectBatch(batch, resignationTimeMs);
        }
        return true;
    }

    private boolean holdBatch(IncomingBatch batch, @Nullable Wait reason) {
        if (reason == Wait.PREDECESSOR && !passRunning) {
            CodeProbes.recordHit("replication.early_batch_held");
        }
        waiting.addBatch(batch, reason);
        tickTask.activate();
        return false;
    }

    private void appendBatch(IncomingBatch batch, Leader leader) {
        long logAppendTimeMs = Decision.NO_TIMESTAMP;
        if (batch.origin != null && replica.getTopic().config().logAppendTime()) {
            logAppendTimeMs = replica.getShard().getLoop().getClock().getWallClockMs();
            RecordBatches.setLogAppendTime(batch.source, batch.index, logAppendTimeMs);
        }
        long baseOffset = leader.appendBatch(batch.source, batch.index, batch.length);
        acceptBatch(batch, leader, baseOffset, logAppendTimeMs);
    }

    /** The batch is in the log at {@code baseOffset}. */
    private void acceptBatch(IncomingBatch batch, Leader leader, long baseOffset, long logAppendTimeMs) {
        if (batch.callback instanceof ForwardedAppend forwarded) {
            forwarded.reportPosition(
                    RecordBatches.getLeaderEpoch(batch.source, batch.index), baseOffset, logAppendTimeMs);
            barrier.recordPeer(forwarded.request.brokerId());
        } else if (batch.reversesRetries()) {
            directBatches.addBatch(batch.identity.checksum());
            tickTask.activate();
        }
        batch.recordAcceptance();
        batch.callback.releaseBatchCopy();
        if (logAppendTimeMs != Decision.NO_TIMESTAMP) {
            batch.callback.setLogAppendTime(logAppendTimeMs);
        }
        if (waiting.containsReason(Wait.PREDECESSOR)) {
            waiting.markOvertaken(batch);
            passRequired = true;
        }
        int timeoutMs = (int)
                (batch.arrivalTimeMs + batch.timeoutMs - replica.getShard().getTimeMs());
        if (batch.isForwardable()) {
            leader.awaitCommit(
                    baseOffset,
                    batch.recordCount,
                    timeoutMs,
                    (error, _) -> completeForwardable(batch, error, leader.getEpoch(), baseOffset));
        } else if (baseOffset == AppendCallback.UNKNOWN_OFFSET) {
            leader.awaitLogEndCommit(timeoutMs, batch);
        } else {
            leader.awaitCommit(baseOffset, batch.recordCount, timeoutMs, batch);
        }
    }

    /** A batch that is uncommitted at an election goes to the next leader, which may have it already. */
    private void completeForwardable(IncomingBatch batch, PartitionError error, int leaderEpoch, long baseOffset) {
        if (error == PartitionError.NONE) {
            batch.onAppendComplete(error, baseOffset);
            return;
        }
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
            forwarder.redirectBatch(batch, resignationTimeMs);
        } else {
            batch.onAppendComplete(error, -1);
        }
    }
}
