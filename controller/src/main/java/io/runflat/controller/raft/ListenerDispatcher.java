package io.runflat.controller.raft;

import io.runflat.common.EventLoop;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.log.MetadataLog.Position;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;

/** Delivers events to the listener on the controller's loop, in call order and only until the member stops. */
final class ListenerDispatcher {
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int MAX_QUEUED_COMMITS = 64;
    private static final long STOP_CHECK_INTERVAL_MS = 50;

    private final int nodeId;
    private final EventLoop loop;
    private final DeduplicatingListener listener;
    private final FailureReporter failures;
    private final Semaphore queueBytePermits = new Semaphore(MAX_QUEUED_BYTES);
    private long publishedTerm;
    private int publishedLeaderId = MetadataLog.NO_LEADER;

    ListenerDispatcher(int nodeId, EventLoop loop, DeduplicatingListener listener, FailureReporter failures) {
        this.nodeId = nodeId;
        this.loop = loop;
        this.listener = listener;
        this.failures = failures;
    }

    void deliverCommit(Position position, byte[] entry) throws InterruptedIOException {
        submitItem(entry.length, () -> listener.onCommit(position, entry));
    }

    void deliverSnapshot(SnapshotStore.Snapshot snapshot) throws InterruptedIOException {
        submitItem(snapshot.state().length, () -> listener.onSnapshot(snapshot.position(), snapshot.state()));
    }

    /**
     * Blocks until the listener has encoded the state at {@code position}, the last delivered entry. Null if the member
     * stops first, is still replaying what the listener got before a restart, or has part of an entry.
     */
    byte @Nullable [] captureState(Position position) throws InterruptedIOException {
        AtomicReference<byte[]> state = new AtomicReference<>();
        Semaphore completion = new Semaphore(0);
        submitEvent(() -> {
            if (listener.hasStateAt(position)) {
                state.set(listener.createSnapshot());
            }
            completion.release();
        });
        return acquirePermits(completion, 1) ? state.get() : null;
    }

    /** Ratis calls a leader ready once it has applied an entry of its own term, and so all earlier entries. */
    synchronized void publishLeader(DivisionInfo info) {
        long term = info.getCurrentTerm();
        int leaderId = findLeaderId(info);
        if (term == info.getCurrentTerm() && (term != publishedTerm || leaderId != publishedLeaderId)) {
            publishedTerm = term;
            publishedLeaderId = leaderId;
            submitEvent(() -> listener.onLeaderChange(term, leaderId));
        }
    }

    void publishRedundancy() {
        submitEvent(listener::onRedundancyChange);
    }

    private int findLeaderId(DivisionInfo info) {
        if (info.isLeaderReady()) {
            return nodeId;
        }
        RaftPeerId leader = info.getLeaderId();
        return leader == null || RatisIds.toNodeId(leader) == nodeId
                ? MetadataLog.NO_LEADER
                : RatisIds.toNodeId(leader);
    }

    /** Blocks while the queue of the controller's loop is full. An item above its capacity is queued alone. */
    private void submitItem(int itemBytes, Runnable event) throws InterruptedIOException {
        int permitCount = Math.clamp(itemBytes, MAX_QUEUED_BYTES / MAX_QUEUED_COMMITS, MAX_QUEUED_BYTES);
        if (acquirePermits(queueBytePermits, permitCount)) {
            submitEvent(() -> {
                queueBytePermits.release(permitCount);
                event.run();
            });
        }
    }

    private void submitEvent(Runnable event) {
        loop.execute(() -> {
            if (!failures.isStopping()) {
                event.run();
            }
        });
    }

    private boolean acquirePermits(Semaphore semaphore, int permitCount) throws InterruptedIOException {
        try {
            while (!failures.isStopping()) {
                if (semaphore.tryAcquire(permitCount, STOP_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS)) {
                    return true;
                }
            }
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted while waiting for the controller's event loop");
        }
    }
}
