package io.runflat.replication.admission;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendOrigin;
import io.runflat.replication.PartitionError;
import io.runflat.replication.RejectionHistory;
import io.runflat.replication.protocol.ForwardingMessages.Append;
import io.runflat.replication.protocol.ForwardingMessages.Result;
import io.runflat.replication.protocol.ForwardingMessages.Status;
import io.runflat.replication.state.ShardContext;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the batches of one client connection and partition until they are committed. A batch is sent only once its
 * predecessor is in the leader's log, so a failure leaves no gap. After an election, the uncommitted batches go to the
 * next leader with their positions, by which it recognizes those that it has. A batch whose position is unknown is
 * rejected instead. Owned by the shard's event loop.
 */
final class ForwardingQueue {
    /** How long a batch waits for the next leader after its connection or its leader epoch has ended. */
    private static final long ELECTION_TIMEOUT_MS = 800;

    /** The close of a client whose packets were delayed arrives a round trip after its first request. */
    private static final long CLOSE_WAIT_MS = 20;

    private static final int MAX_COMMIT_TIMEOUT_MS = 60_000;

    /** One transmission. A batch gets a new one for each leader epoch, and the results of earlier ones are ignored. */
    private static final class Attempt {
        final IncomingBatch batch;
        boolean isCancelled;

        Attempt(IncomingBatch batch) {
            this.batch = batch;
        }
    }

    private enum State {
        SENDING,
        AWAITING_ELECTION,
        /** The unsent batches are rejected once all earlier ones have their results. */
        FAILED
    }

    private final ShardContext shard;
    private final ForwardingClients clients;
    private final PartitionId partitionId;
    private final Predicate<IncomingBatch> canForward;
    private final Runnable emptyListener;
    private final Runnable advanceTask = this::advance;
    private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();
    private final ArrayDeque<IncomingBatch> unsent = new ArrayDeque<>();
    private @Nullable ForwardingClient client;

    /** The last attempt until its first result, even if it is cancelled. The leader may have appended it. */
    private @Nullable Attempt unansweredAttempt;

    private State state = State.AWAITING_ELECTION;
    private int leaderEpoch = RejectionHistory.NO_EPOCH;
    private long lastProgressMs;
    private boolean finished;

    /** {@code emptyListener} runs once, after which no batch may be added. */
    ForwardingQueue(
            ShardContext shard,
            ForwardingClients clients,
            PartitionId partitionId,
            Predicate<IncomingBatch> canForward,
            Runnable emptyListener) {
        this.shard = shard;
        this.clients = clients;
        this.partitionId = partitionId;
        this.canForward = canForward;
        this.emptyListener = emptyListener;
        this.lastProgressMs = shard.getTimeMs();
        shard.getTicker()
                .createTask(() -> {
                    advance();
                    return !finished;
                })
                .activate();
    }

    void addBatch(IncomingBatch batch) {
        batch.copyBytes();
        unsent.add(batch);
        // The extra millisecond covers the rounding of the clock.
        shard.getLoop().scheduleMs(Math.max(0, getSendTimeMs(batch) + 1 - getNowMs()), advanceTask);
        advance();
    }

    /** Takes the next step. Idempotent. */
    void advance() {
        if (finished) {
            return;
        }
        PartitionInfo info = shard.getImage().findPartition(partitionId);
        if (info == null || shard.areReadsStopped()) {
            cancelAttempts(attempts.peek());
            state = State.FAILED;
        } else if (info.leaderEpoch() != leaderEpoch && unansweredAttempt == null) {
            changeLeader(info);
        }
        if (state == State.SENDING) {
            sendNextBatch(Objects.requireNonNull(client));
        }
        if (state == State.AWAITING_ELECTION && shard.getTimeMs() - lastProgressMs > ELECTION_TIMEOUT_MS) {
            state = State.FAILED;
        }
        if (attempts.isEmpty() && (unsent.isEmpty() || state == State.FAILED)) {
            finished = true;
            emptyListener.run();
            for (IncomingBatch batch : unsent) {
                CodeProbes.recordHit("replication.forwarding_failed");
                batch.rejectBatch(PartitionError.NOT_LEADER_OR_FOLLOWER, RejectionHistory.NO_EPOCH);
            }
            unsent.clear();
        }
    }

    private void changeLeader(PartitionInfo info) {
        cancelAttempts(attempts.peek());
        leaderEpoch = info.leaderEpoch();
        lastProgressMs = shard.getTimeMs();
        BrokerInfo leader = shard.findBroker(info.leader());
        client = leader == null ? null : clients.getClient(leader, partitionId);
        state = leader == null ? State.AWAITING_ELECTION : State.SENDING;
    }

    /** Returns the batches of {@code first} and of all later attempts to the queue. */
    private void cancelAttempts(@Nullable Attempt first) {
        while (first != null && !first.isCancelled) {
            Attempt last = attempts.removeLast();
            last.isCancelled = true;
            unsent.addFirst(last.batch);
        }
    }

    private void sendNextBatch(ForwardingClient target) {
        IncomingBatch batch = unsent.peek();
        if (batch == null || unansweredAttempt != null) {
            return;
        }
        if (target.isClosed()) {
            state = target.isUnsupported() ? State.FAILED : State.AWAITING_ELECTION;
        } else if (target.requireReady(advanceTask) && getSendTimeMs(batch) <= getNowMs()) {
            if (!batch.hasUnknownPosition && canForward.test(batch)) {
                sendBatch(target, unsent.remove());
            } else {
                state = State.FAILED;
            }
        }
    }

    private void sendBatch(ForwardingClient target, IncomingBatch batch) {
        CodeProbes.recordHit("replication.batch_forwarded");
        AppendOrigin origin = Objects.requireNonNull(batch.origin);
        int ageMs = Math.clamp(getNowMs() - origin.arrivalTimeMs(), 0, Integer.MAX_VALUE);
        int timeoutMs = Math.clamp(origin.clientTimeoutMs() - ageMs, 0, MAX_COMMIT_TIMEOUT_MS);
        Attempt attempt = new Attempt(batch);
        attempts.add(attempt);
        unansweredAttempt = attempt;
        lastProgressMs = shard.getTimeMs();
        target.sendRequest(
                requestId -> new Append(
                        requestId,
                        partitionId,
                        target.getPeerTimeMs(),
                        origin.metadataVersion(),
                        leaderEpoch,
                        batch.identity.checksum(),
                        ageMs,
                        timeoutMs,
                        batch.wasAppended,
                        batch.hasEarlierPosition),
                batch.source.slice(batch.index, batch.length),
                result -> handleResult(attempt, result));
    }

    private void handleResult(Attempt attempt, @Nullable Result result) {
        if (finished) {
            return;
        }
        IncomingBatch batch = attempt.batch;
        if (attempt == unansweredAttempt) {
            unansweredAttempt = null;
            recordPosition(batch, result);
        }
        if (attempt.isCancelled) {
            advance();
            return;
        }
        if (result == null || result.status() == Status.LEADER_CHANGED) {
            cancelAttempts(attempt);
            state = State.AWAITING_ELECTION;
        } else if (result.status() == Status.REJECTED) {
            cancelAttempts(attempt);
            state = State.FAILED;
        } else if (result.status() == Status.COMPLETED) {
            CodeProbes.recordHit("replication.forwarded_batch_acknowledged");
            attempts.remove(attempt);
            batch.recordAcceptance();
            batch.callback.setLogAppendTime(result.logAppendTimeMs());
            batch.callback.onAppendComplete(PartitionError.NONE, result.baseOffset());
        }
        if (result != null) {
            lastProgressMs = shard.getTimeMs();
        }
        advance();
    }

    /** {@code result} is the first one of an attempt, or null if the connection has closed before it. */
    private static void recordPosition(IncomingBatch batch, @Nullable Result result) {
        if (result == null) {
            batch.hasUnknownPosition = true;
        } else if (result.status() == Status.APPENDED) {
            batch.hasEarlierPosition |= batch.wasAppended
                    && RecordBatches.getLeaderEpoch(batch.source, batch.index) != result.leaderEpoch();
            batch.wasAppended = true;
            batch.hasReachedLeader = true;
            RecordBatches.setPosition(batch.source, batch.index, result.leaderEpoch(), result.baseOffset());
            if (result.logAppendTimeMs() != Decision.NO_TIMESTAMP) {
                RecordBatches.setLogAppendTime(batch.source, batch.index, result.logAppendTimeMs());
            }
        }
    }

    private static long getSendTimeMs(IncomingBatch batch) {
        return Objects.requireNonNull(batch.origin).arrivalTimeMs() + CLOSE_WAIT_MS;
    }

    private long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }
}
