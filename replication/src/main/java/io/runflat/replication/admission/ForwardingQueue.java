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
import io.runflat.transport.ProtocolVersions;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the batches of one client connection and partition until they are committed. The leader appends a batch only
 * after its predecessor, so a failure leaves no gap. After an election, the uncommitted batches go to the next leader
 * with their positions, by which it recognizes those that it has. A batch whose position is unknown is rejected
 * instead. Owned by the shard's event loop.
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
        final long requestId;
        boolean isAnswered;
        boolean isCancelled;

        Attempt(IncomingBatch batch, long requestId) {
            this.batch = batch;
            this.requestId = requestId;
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

    /** The number of attempts without a first result, even if they are cancelled. The leader may append them. */
    private int unansweredCount;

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
        if (batch.ingress != null) {
            batch.ingress.addForwardedBatch(batch);
        }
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
        boolean isAborted = info == null || shard.areReadsStopped();
        if (info == null || isAborted) {
            cancelAttempts(attempts.peek());
            state = State.FAILED;
        } else if (info.leaderEpoch() != leaderEpoch && unansweredCount == 0) {
            changeLeader(info);
        }
        boolean canSend = info != null && info.leaderEpoch() == leaderEpoch;
        while (canSend && state == State.SENDING) {
            canSend = sendNextBatch(Objects.requireNonNull(client));
        }
        if (state == State.AWAITING_ELECTION && shard.getTimeMs() - lastProgressMs > ELECTION_TIMEOUT_MS) {
            state = State.FAILED;
        }
        if (attempts.isEmpty() && (unansweredCount == 0 || isAborted) && (unsent.isEmpty() || state == State.FAILED)) {
            finished = true;
            emptyListener.run();
            for (IncomingBatch batch : unsent) {
                CodeProbes.recordHit("replication.forwarding_failed");
                markComplete(batch);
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

    /** Returns whether a batch was sent. */
    private boolean sendNextBatch(ForwardingClient target) {
        IncomingBatch batch = unsent.peek();
        if (batch == null || (unansweredCount > 0 && !target.canPipeline())) {
            return false;
        }
        if (target.isClosed()) {
            state = target.isUnsupported() ? State.FAILED : State.AWAITING_ELECTION;
        } else if (target.requireReady(advanceTask) && getSendTimeMs(batch) <= getNowMs()) {
            if (!batch.hasUnknownPosition && canForward.test(batch)) {
                sendBatch(target, unsent.remove());
                return true;
            }
            state = State.FAILED;
        }
        return false;
    }

    private void sendBatch(ForwardingClient target, IncomingBatch batch) {
        CodeProbes.recordHit("replication.batch_forwarded");
        AppendOrigin origin = Objects.requireNonNull(batch.origin);
        int ageMs = Math.clamp(getNowMs() - origin.arrivalTimeMs(), 0, Integer.MAX_VALUE);
        int timeoutMs = Math.clamp(origin.clientTimeoutMs() - ageMs, 0, MAX_COMMIT_TIMEOUT_MS);
        Attempt previous = attempts.peekLast();
        long predecessorId = previous == null || previous.isAnswered ? Append.NO_PREDECESSOR : previous.requestId;
        boolean isOrdered = Objects.requireNonNull(batch.ingress).isOrdered(batch)
                || (previous != null && previous.batch.ingressEpoch == batch.ingressEpoch);
        int ingressEpoch = target.getProtocolVersion() >= ProtocolVersions.INGRESS_EPOCHS
                ? batch.ingressEpoch
                : Append.NO_INGRESS_EPOCH;
        Attempt attempt = new Attempt(batch, target.getNextRequestId());
        attempts.add(attempt);
        unansweredCount++;
        batch.hasUnknownPosition = true;
        lastProgressMs = shard.getTimeMs();
        target.sendRequest(
                requestId -> new Append(
                        requestId,
                        predecessorId,
                        partitionId,
                        target.getPeerTimeMs(),
                        origin.metadataVersion(),
                        leaderEpoch,
                        batch.identity.checksum(),
                        shard.getBrokerId(),
                        timeoutMs,
                        batch.wasAppended,
                        batch.hasEarlierPosition,
                        ingressEpoch,
                        isOrdered),
                batch.source.slice(batch.index, batch.length),
                response -> handleResult(attempt, response instanceof Result result ? result : null));
    }

    private void handleResult(Attempt attempt, @Nullable Result result) {
        if (finished) {
            return;
        }
        IncomingBatch batch = attempt.batch;
        if (!attempt.isAnswered) {
            attempt.isAnswered = true;
            unansweredCount--;
            if (result != null) {
                recordPosition(batch, result);
            }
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
            markComplete(batch);
            batch.recordAcceptance();
            batch.onAppendComplete(PartitionError.NONE, result.baseOffset(), result.logAppendTimeMs());
        }
        if (result != null) {
            lastProgressMs = shard.getTimeMs();
        }
        advance();
    }

    /** {@code result} is the first one of an attempt. */
    private static void recordPosition(IncomingBatch batch, Result result) {
        batch.hasUnknownPosition = false;
        if (result.status() == Status.APPENDED) {
            batch.hasEarlierPosition |= batch.wasAppended
                    && RecordBatches.getLeaderEpoch(batch.source, batch.index) != result.leaderEpoch();
            batch.wasAppended = true;
            batch.hasReachedLeader = true;
            Objects.requireNonNull(batch.ingress).markOrdered(batch);
            RecordBatches.setPosition(batch.source, batch.index, result.leaderEpoch(), result.baseOffset());
            if (result.logAppendTimeMs() != Decision.NO_TIMESTAMP) {
                RecordBatches.setLogAppendTime(batch.source, batch.index, result.logAppendTimeMs());
            }
        }
    }

    private static void markComplete(IncomingBatch batch) {
        if (batch.ingress != null) {
            batch.ingress.removeForwardedBatch(batch);
        }
    }

    private static long getSendTimeMs(IncomingBatch batch) {
        return Objects.requireNonNull(batch.origin).arrivalTimeMs() + CLOSE_WAIT_MS;
    }

    private long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }
}
