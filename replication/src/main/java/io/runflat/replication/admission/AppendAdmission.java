package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.BatchIdentity;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Redirect;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.leader.PendingAppend;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import io.runflat.replication.transaction.Participant;
import io.runflat.replication.transaction.TransactionChannel;
import io.runflat.storage.BatchReader;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The only path into a partition's log for new batches, in any role. It appends an ordinary batch directly. About each
 * other one it asks {@link AdmissionRules}, in the order of its connection, and carries out the decision. Owned by the
 * replica's shard.
 */
public final class AppendAdmission {
    private final ReplicaState replica;
    private final Supplier<@Nullable Leader> findLeader;
    private final BatchForwarder forwarder;
    private final RetryOrdering ordering;
    private final AdmissionRules rules;
    private final TransactionRules transactions;
    private final SequenceReuse sequenceReuse;
    private final WaitingBatches waiting = new WaitingBatches();
    private final Ticker.Task tickTask;

    /** The batches of the running pass that it has not reached. A callback's append joins them at the end. */
    private final ArrayDeque<IncomingBatch> undecided = new ArrayDeque<>(0);

    private boolean passRunning;
    private boolean passRequired;

    public AppendAdmission(
            ReplicaState replica,
            BatchReader reader,
            BatchForwarder forwarder,
            TransactionChannel transactionChannel,
            Supplier<@Nullable Leader> findLeader,
            BooleanSupplier isLeadershipExpected) {
        this.replica = replica;
        this.findLeader = findLeader;
        this.forwarder = forwarder;

        CoalescedTask resumeTask = new CoalescedTask(replica.getShard().getLoop(), this::decideWaitingBatches);
        this.ordering = new RetryOrdering(replica, forwarder, isLeadershipExpected, resumeTask::requestRun);
        this.transactions = new TransactionRules(replica, transactionChannel, resumeTask::requestRun);
        this.sequenceReuse = new SequenceReuse(replica);
        this.rules = new AdmissionRules(
                replica,
                ordering,
                new DuplicateDetector(replica, reader, resumeTask::requestRun),
                transactions,
                sequenceReuse);
        this.tickTask = replica.getShard().getTicker().createTask(() -> {
            decideWaitingBatches();
            return !waiting.isEmpty();
        });
    }

    /** See {@link io.runflat.replication.Partition#append}. */
    public void submitBatch(AppendRequest request, AppendCallback callback) {
        Leader leader = findLeader.get();
        if (leader != null && !passRunning && waiting.isEmpty() && rules.isOrdinaryAppend(request, leader)) {
            appendDirectly(request, callback, leader);
        } else {
            IncomingBatch batch =
                    new IncomingBatch(replica.getId(), request, callback, replica.getShard(), forwarder.getAnnouncer());
            submitOtherBatch(batch);
        }
    }

    private void appendDirectly(AppendRequest request, AppendCallback callback, Leader leader) {
        ByteBuf source = request.getSource();
        int index = request.getIndex();
        AppendOrigin origin = request.getOrigin();
        if (origin != null && !origin.rejections().isEmpty()) {
            origin.rejections()
                    .recordAcceptance(replica.getId(), BatchIdentity.readIdentity(source, index, request.getLength()));
        }
        long logAppendTimeMs = assignLogAppendTime(source, index, origin);
        long baseOffset = leader.appendBatch(source, index, request.getLength());
        leader.awaitCommit(new PendingAppend(
                baseOffset,
                RecordBatches.getEndOffset(source, index),
                logAppendTimeMs,
                replica.getShard().getTimeMs() + request.getTimeoutMs(),
                findRetryingClient(origin),
                callback));
    }

    private long assignLogAppendTime(ByteBuf source, int index, @Nullable AppendOrigin origin) {
        if (origin == null || !replica.getTopic().config().logAppendTime()) {
            return Decision.NO_TIMESTAMP;
        }
        long timestampMs = replica.getShard().getLoop().getClock().getWallClockMs();
        RecordBatches.setLogAppendTime(source, index, timestampMs);
        return timestampMs;
    }

    private static @Nullable ClientActivity findRetryingClient(@Nullable AppendOrigin origin) {
        return origin != null && origin.profile().retriesPartitionsIndependently() ? origin.client() : null;
    }

    private void submitOtherBatch(IncomingBatch batch) {
        ordering.adoptRetryOrder(batch);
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

    /** Called at each new partition epoch, before any new role starts. */
    public void onPartitionChanged(PartitionInfo previous) {
        getSuccession().onPartitionChanged(previous);
    }

    /** Called when a leader epoch of this replica has started. */
    public void onElected(Leader leader) {
        ordering.onElected();
        leader.setTargetPreparation(() -> getSuccession().prepareTarget(leader::onTargetPrepared));
        transactions.onElected(leader);
    }

    /** Returns null unless this replica leads. */
    public @Nullable Participant findParticipant() {
        Leader leader = findLeader.get();
        return leader == null ? null : transactions.getParticipant(leader);
    }

    Succession getSuccession() {
        return ordering.getSuccession();
    }

    /** Called when a leader epoch of this replica has ended. */
    public void onLeaderResigned() {
        ordering.onLeaderResigned();
        transactions.onLeaderResigned();
        sequenceReuse.clearAcknowledgments();
    }

    /** Called when the replica is closed. Its held batches are forwarded or rejected. */
    public void onReplicaClosed() {
        ordering.onReplicaClosed();
        decideWaitingBatches();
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
            undecided.forEach(ordering::adoptRetryOrder);
            undecided.forEach(RetryOrdering::recordHeldRetry);
            // A batch whose wait may have ended is decided again before the batches that arrived after it.
            while (!passRequired && !undecided.isEmpty()) {
                admitBatch(undecided.remove());
            }
        }
        passRunning = false;
    }

    /** Returns false if the batch waits. */
    private boolean admitBatch(IncomingBatch batch) {
        Leader leader = findLeader.get();
        if (leader != null) {
            ordering.recordArrivalAtLeader(batch);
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
            case Redirect _ -> forwarder.redirectBatch(batch);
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
        long logAppendTimeMs = assignLogAppendTime(batch.source, batch.index, batch.origin);
        long baseOffset = leader.appendBatch(batch.source, batch.index, batch.length);
        acceptBatch(batch, leader, baseOffset, logAppendTimeMs);
    }

    /** The batch is in the log at {@code baseOffset}. */
    private void acceptBatch(IncomingBatch batch, Leader leader, long baseOffset, long logAppendTimeMs) {
        ordering.recordAcceptance(batch, baseOffset, logAppendTimeMs);
        batch.recordAcceptance();
        if (waiting.containsReason(Wait.PREDECESSOR)) {
            waiting.markOvertaken(batch);
            passRequired = true;
        }
        long endOffset = baseOffset == AppendCallback.UNKNOWN_OFFSET
                ? replica.getLog().getEndOffset()
                : baseOffset + batch.recordCount;
        // Without a sequence, the retry after an early error would be stored twice.
        ClientActivity retryingClient = batch.kind.hasSequences() ? findRetryingClient(batch.origin) : null;
        AppendCallback callback = !batch.isForwardable()
                ? observeAcknowledgment(batch)
                : (error, _, _) -> {
                    if (error == PartitionError.NONE) {
                        batch.onAppendComplete(error, baseOffset, logAppendTimeMs);
                    } else {
                        ordering.failForwardable(batch, error, leader.getEpoch(), baseOffset);
                    }
                };
        leader.awaitCommit(new PendingAppend(
                baseOffset,
                endOffset,
                logAppendTimeMs,
                batch.arrivalTimeMs + batch.timeoutMs,
                retryingClient,
                callback));
    }

    private AppendCallback observeAcknowledgment(IncomingBatch batch) {
        if (!SequenceReuse.appliesTo(batch)) {
            return batch;
        }
        return (error, baseOffset, logAppendTimeMs) -> {
            if (error == PartitionError.NONE) {
                sequenceReuse.recordAcknowledgment(batch, baseOffset);
            }
            batch.onAppendComplete(error, baseOffset, logAppendTimeMs);
        };
    }
}
