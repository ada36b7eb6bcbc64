package io.runflat.replication.admission;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.admission.Decision.Append;
import io.runflat.replication.admission.Decision.Duplicate;
import io.runflat.replication.admission.Decision.Redirect;
import io.runflat.replication.admission.Decision.Reject;
import io.runflat.replication.admission.Decision.Wait;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.protocol.AwaitedRetry;
import io.runflat.replication.state.CoalescedTask;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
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
    private final ForwardingRaces races;
    private final AdmissionRules rules;
    private final WaitingBatches waiting = new WaitingBatches();
    private final Ticker.Task tickTask;

    /** The batches of the running pass that it has not reached. A callback's append joins them at the end. */
    private final ArrayDeque<IncomingBatch> undecided = new ArrayDeque<>(0);

    private boolean passRunning;
    private boolean passRequired;

    public AppendAdmission(
            ReplicaState replica,
            BatchForwarder forwarder,
            Supplier<@Nullable Leader> findLeader,
            BooleanSupplier isLeadershipExpected) {
        this.replica = replica;
        this.findLeader = findLeader;
        this.forwarder = forwarder;
        this.races = new ForwardingRaces(replica);
        CoalescedTask resumeTask = new CoalescedTask(replica.getShard().getLoop(), this::decideWaitingBatches);
        this.rules = new AdmissionRules(replica, races, forwarder, isLeadershipExpected, resumeTask::requestRun);
        this.tickTask = replica.getShard().getTicker().createTask(() -> {
            decideWaitingBatches();
            return races.removeExpired() || !waiting.isEmpty();
        });
    }

    /** See {@link io.runflat.replication.Partition#append}. */
    public void submitBatch(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        long nowMs = replica.getShard().getTimeMs();
        IncomingBatch batch = new IncomingBatch(replica.getId(), source, index, length, timeoutMs, callback, nowMs);
        // The retry of an appended batch is not in the retry order, and is no new batch either.
        if (batch.findRetryOrder() != null
                && replica.getAwaitedRetries().findOriginal(batch.identity.checksum(), source, index, 0) == null) {
            batch.recordArrival();
        }
        if (passRunning) {
            batch.copyBytes();
            undecided.add(batch);
        } else if (!admitBatch(batch)) {
            batch.copyBytes();
        } else if (passRequired) {
            decideWaitingBatches();
        }
    }

    /** Called when a leader epoch of this replica has ended. */
    public void onLeaderResigned() {
        replica.getUnsequencedProducers().removeAll();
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
        if (leader != null && batch.origin != null && !batch.identity.isIdempotent() && !batch.isForwarded()) {
            replica.getUnsequencedProducers().recordBatch(batch.origin.client(), batch.arrivalTimeMs);
        }
        if (waiting.isBlocked(batch)) {
            return holdBatch(batch, null);
        }
        switch (rules.decideBatch(batch, leader, waiting)) {
            case Wait reason -> {
                if (leader != null && reason == Wait.UNRESERVED_MEMORY && rules.isNearTimeout(batch)) {
                    leader.endHandoverDeferral();
                }
                return holdBatch(batch, reason);
            }
            case Reject(PartitionError error) ->
                batch.rejectBatch(error, leader == null ? RejectionHistory.NO_EPOCH : leader.getEpoch());
            case Append append -> appendBatch(batch, append.leader());
            case Duplicate duplicate -> {
                if (batch.isForwardable()) {
                    replica.getAwaitedRetries().removeEntry(duplicate.baseOffset());
                    duplicate.leader().sendAwaitedRetries();
                    races.recordActivity();
                }
                acceptBatch(batch, duplicate.leader(), duplicate.baseOffset(), duplicate.logAppendTimeMs());
            }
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
        if (leader.isHandoverDeferred() && batch.identity.isIdempotent() && !rules.hasUnreservedMemory(batch, waiting)) {
            replica.getStore().chargeLeaderReserve();
        }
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
        if (batch.isForwarded()) {
            awaitRetry(batch, baseOffset, logAppendTimeMs);
            leader.sendAwaitedRetries();
        } else if (batch.isForwardable()) {
            races.recordDirectBatch(batch);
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
        if (batch.isForwarded()) {
            batch.onAppendComplete(PartitionError.NONE, baseOffset);
        } else if (batch.isForwardable()) {
            leader.awaitCommit(
                    baseOffset,
                    batch.recordCount,
                    timeoutMs,
                    (error, _) -> completeForwardable(batch, error, baseOffset, logAppendTimeMs));
        } else {
            leader.awaitCommit(baseOffset, batch.recordCount, timeoutMs, batch);
        }
    }

    /** After an error, the partition's leader learns where the batch is, so that its retry keeps that position. */
    private void completeForwardable(IncomingBatch batch, PartitionError error, long baseOffset, long logAppendTimeMs) {
        if (error == PartitionError.NONE) {
            batch.onAppendComplete(error, baseOffset);
            return;
        }
        // The uncommitted batch is still in memory, also if the role has just ended.
        replica.getLog().read(baseOffset, baseOffset + batch.recordCount, batch.length, true, (source, index, _, _) -> {
            batch.source = source;
            batch.index = index;
            batch.wasAppended = true;
        });
        if (!batch.wasAppended) {
            batch.onAppendComplete(error, -1);
        } else if (replica.getInfo().leader() == replica.getShard().getBrokerId()) {
            awaitRetry(batch, baseOffset, logAppendTimeMs);
            batch.callback.onAppendComplete(error, -1);
        } else {
            forwarder.redirectBatch(batch);
        }
    }

    private void awaitRetry(IncomingBatch batch, long baseOffset, long logAppendTimeMs) {
        ByteBuffer digest = AwaitedRetry.computeDigest(batch.source, batch.index);
        replica.getAwaitedRetries()
                .addEntry(new AwaitedRetry(baseOffset, logAppendTimeMs, batch.identity.checksum(), digest));
        races.recordActivity();
    }
}
