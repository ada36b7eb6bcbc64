package io.runflat.replication.shard;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.RecordBatches;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.Ticker;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Passes appends to the leader in arrival order, and holds them briefly during a handover or while the log store has no
 * capacity. A held append that is refused after a handover carries the new leader as a hint, which saves the client its
 * backoff. The connections' in-flight limits bound the held bytes.
 */
final class AppendQueue {
    private static final long MAX_WAIT_MS = Leader.DRAIN_TIMEOUT_MS + 2 * Ticker.INTERVAL_MS;

    private record HeldAppend(byte[] batch, int timeoutMs, long deadlineMs, AppendCallback callback) {}

    private final Replica replica;
    private final ReplicaState state;
    private final Ticker.Task releaseTask;
    private final ArrayDeque<HeldAppend> heldAppends = new ArrayDeque<>(0);

    AppendQueue(Replica replica, ReplicaState state) {
        this.replica = replica;
        this.state = state;
        this.releaseTask = state.getShard().getTicker().createTask(() -> {
            releaseAppends();
            return !heldAppends.isEmpty();
        });
    }

    void append(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        if (heldAppends.isEmpty() && !mustWait(source, index, length)) {
            forwardAppend(source, index, length, timeoutMs, callback);
        } else {
            long deadlineMs = state.getShard().getTimeMs() + Math.min(timeoutMs, MAX_WAIT_MS);
            heldAppends.add(
                    new HeldAppend(ByteBufUtil.getBytes(source, index, length), timeoutMs, deadlineMs, callback));
            releaseTask.activate();
        }
    }

    /** Forwards the appends that need not wait any longer. */
    void releaseAppends() {
        while (!heldAppends.isEmpty()) {
            HeldAppend append = heldAppends.element();
            int length = append.batch().length;
            ByteBuf batch = Unpooled.wrappedBuffer(append.batch());
            if (mustWait(batch, 0, length)) {
                if (state.getShard().getTimeMs() >= append.deadlineMs()) {
                    refuseAll();
                }
                return;
            }
            heldAppends.remove();
            forwardAppend(batch, 0, length, append.timeoutMs(), append.callback());
        }
    }

    /** Accepting a later append after refusing an earlier one would reorder the batches of a pipelining producer. */
    private void refuseAll() {
        CodeProbes.recordHit("replication.held_appends_refused");
        Leader leader = replica.findLeader();
        PartitionError error = leader == null || leader.isDraining()
                ? PartitionError.NOT_LEADER_OR_FOLLOWER
                : PartitionError.STORAGE_ERROR;
        List<HeldAppend> refused = List.copyOf(heldAppends);
        heldAppends.clear();
        refused.forEach(append -> refuseAppend(Unpooled.wrappedBuffer(append.batch()), 0, error, append.callback()));
    }

    private void refuseAppend(ByteBuf source, int index, PartitionError error, AppendCallback callback) {
        Leader leader = replica.findLeader();
        if (leader == null) {
            callback.onAppendComplete(error, -1);
        } else {
            leader.refuseAppend(source, index, error, callback);
        }
    }

    private boolean mustWait(ByteBuf source, int index, int length) {
        Leader leader = replica.findLeader();
        if (leader == null) {
            return replica.isLeadershipExpected();
        }
        return (leader.isDraining() && RecordBatches.getProducerId(source, index) == RecordBatches.NO_PRODUCER_ID)
                || !state.getStore().hasCapacity(length)
                || state.getLog().exceedsUncommittedLimit(length);
    }

    private void forwardAppend(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback) {
        Leader leader = replica.findLeader();
        if (leader == null) {
            callback.onAppendComplete(PartitionError.NOT_LEADER_OR_FOLLOWER, -1);
        } else {
            leader.append(source, index, length, timeoutMs, callback);
        }
    }
}
