package io.runflat.replication.transaction;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.CodeProbes;
import io.runflat.common.ControlBatches;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.leader.PendingAppend;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.state.Ticker;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionRequest.QueryTransaction;
import io.runflat.replication.transaction.TransactionResponse.Status;
import io.runflat.storage.TransactionalProducer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the transactions of one partition during one leader epoch: by their coordinators' decisions, or by an abort if a
 * query shows that none will come. {@code spec/transactions.pml} models the rules. Owned by the shard's event loop.
 */
public final class Participant {
    public static final long QUERY_INTERVAL_MS = 5_000;

    private static final TransactionResponse APPLIED = new TransactionResponse(Status.APPLIED);
    private static final Logger LOG = LoggerFactory.getLogger(Participant.class);

    private record QueryKey(long firstOffset, boolean abortsOngoing) {}

    private final ReplicaState replica;
    private final ShardContext shard;
    private final Leader leader;
    private final TransactionChannel channel;
    private final Runnable resumeBatches;
    private final Registrations registrations;

    /** The queries of the current interval, also the complete ones. */
    private final Map<QueryKey, ScheduledTask> queries = new LinkedHashMap<>();

    private @Nullable ScheduledTask queryTimer;

    /** @param resumeBatches decides the waiting batches again, after the current event */
    public Participant(ReplicaState replica, Leader leader, TransactionChannel channel, Runnable resumeBatches) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.leader = leader;
        this.channel = channel;
        this.resumeBatches = resumeBatches;
        this.registrations = new Registrations(replica, leader, channel, resumeBatches);
        // A forced election, or a leader of release 0.4.0, may have left a transaction without a registration.
        queryTransactionsBelow(Long.MAX_VALUE);
    }

    /** The caller may use the result to open a transaction. */
    public Registrations getRegistrations() {
        scheduleQueries();
        return registrations;
    }

    public void applyDecision(ApplyDecision decision, Consumer<TransactionResponse> callback) {
        if (!leader.canCommit() || !canApply(decision)) {
            callback.accept(TransactionResponse.RETRY);
            return;
        }
        TransactionalProducer producer = findProducer(decision.producerId());
        boolean isApplied = producer != null
                && (decision.number() <= producer.controlNumber() || decision.producerEpoch() < producer.epoch());
        // An election can remove the control batch of an earlier attempt too.
        long endOffset = replica.getLog().getEndOffset();
        if (isApplied) {
            CodeProbes.recordHit("replication.decision_repeated");
        } else if (producer != null && producer.isOpen() && producer.epoch() < decision.producerEpoch()) {
            // The control batch would also end the older transaction.
            CodeProbes.recordHit("replication.decision_waits_for_orphan");
            queryTransaction(decision.producerId());
            callback.accept(TransactionResponse.RETRY);
            return;
        } else if ((producer == null || !producer.isOpen()) && !leader.hasEnoughReplicas()) {
            // It would free no space, and transactions without records could exhaust the reserve of full directories.
            callback.accept(TransactionResponse.RETRY);
            return;
        } else {
            boolean mayBeOtherTransaction = !decision.isFirstInEpoch() && precedesForcedElection(decision.producerId());
            endOffset = appendControlBatch(
                    decision.producerId(),
                    decision.resultEpoch(),
                    decision.isCommit() && !mayBeOtherTransaction,
                    decision.number());
        }
        awaitCommit(
                endOffset,
                error -> callback.accept(error == PartitionError.NONE ? APPLIED : TransactionResponse.RETRY));
    }

    /**
     * Returns whether the producer's open transaction began before a forced election. That may have discarded its
     * control batch, so that a later transaction of the same epoch would adopt its batches.
     */
    public boolean precedesForcedElection(long producerId) {
        int forcedEpoch = replica.getInfo().forcedElectionEpoch();
        TransactionalProducer producer = forcedEpoch < 0 ? null : findProducer(producerId);
        if (producer == null || !producer.isOpen()) {
            return false;
        }
        int epoch = replica.getLog().getEpochHistory().findEpochOfOffset(producer.firstOffset());
        return epoch != LogPosition.NO_EPOCH && epoch < forcedEpoch;
    }

    /** Asks the coordinator about the producer's open transaction. */
    public void queryTransaction(long producerId) {
        TransactionalProducer producer = findProducer(producerId);
        if (producer != null && producer.isOpen()) {
            sendQuery(producer, /* abortsOngoing= */ false);
        }
    }

    /** See {@link io.runflat.replication.AppendablePartition#requestAbort}. */
    public void requestAbort(long producerId) {
        TransactionalProducer producer = findProducer(producerId);
        if (producer != null && producer.isOpen()) {
            sendQuery(producer, /* abortsOngoing= */ true);
        }
    }

    /** Called when the leader epoch has ended. */
    public void close() {
        cancelQueries();
        if (queryTimer != null) {
            queryTimer.cancel();
        }
        registrations.failAll(PartitionError.NOT_LEADER_OR_FOLLOWER);
    }

    /**
     * A coordinator that was paused for long could repeat a decision whose number the log has forgotten. Its successor
     * sends the decisions that are undelivered.
     */
    private boolean canApply(ApplyDecision decision) {
        PartitionId coordinator = channel.findCoordinator(decision.producerId());
        PartitionInfo info = coordinator == null ? null : shard.getImage().findPartition(coordinator);
        return TransactionalProducerIds.isTransactional(decision.producerId())
                && (info == null || decision.coordinatorEpoch() >= info.leaderEpoch());
    }

    /** Sends each query at most once per interval. */
    private void sendQuery(TransactionalProducer open, boolean abortsOngoing) {
        scheduleQueries();
        PartitionId coordinator = channel.findCoordinator(open.producerId());
        QueryKey key = new QueryKey(open.firstOffset(), abortsOngoing);
        if (coordinator == null || queries.containsKey(key)) {
            return;
        }
        repeatQuery(coordinator, open, key, QueryTransaction.UNKNOWN_NUMBER);
    }

    private void repeatQuery(PartitionId coordinator, TransactionalProducer open, QueryKey key, long abortedNumber) {
        QueryTransaction query = new QueryTransaction(
                open.producerId(), open.epoch(), replica.getId(), key.abortsOngoing(), abortedNumber);
        queries.put(key, channel.repeatRequest(coordinator, query, response -> {
            if (response.status() == Status.ORPHANED) {
                abortOrphan(open);
            } else if (response.status() == Status.PENDING && response.number() > abortedNumber) {
                confirmAbort(
                        coordinator,
                        open,
                        key,
                        response.number(),
                        shard.getLoop().getClock().getMonotonicNanos());
            }
        }));
    }

    /**
     * Without KIP-890, only its number identifies a transaction. The coordinator has named {@code number} after it
     * delivered all earlier decisions, so a transaction that is still open after {@code responseNanos} has that number.
     */
    private void confirmAbort(
            PartitionId coordinator, TransactionalProducer open, QueryKey key, long number, long responseNanos) {
        if (!isStillOpen(open)) {
            return;
        }
        if (leader.confirmAfter(responseNanos)) {
            repeatQuery(coordinator, open, key, number);
        } else {
            queries.put(
                    key,
                    shard.getLoop()
                            .scheduleMs(
                                    Ticker.INTERVAL_MS,
                                    () -> confirmAbort(coordinator, open, key, number, responseNanos)));
        }
    }

    private boolean isStillOpen(TransactionalProducer queried) {
        TransactionalProducer producer = findProducer(queried.producerId());
        return producer != null && producer.firstOffset() == queried.firstOffset();
    }

    /** The decision may have been delivered since the query, and the producer's next transaction may be open. */
    private void abortOrphan(TransactionalProducer queried) {
        TransactionalProducer producer = findProducer(queried.producerId());
        if (!leader.canCommit()) {
            // The next periodic query repeats this one.
            return;
        }
        if (producer == null || producer.firstOffset() != queried.firstOffset()) {
            return;
        }
        CodeProbes.recordHit("replication.orphan_aborted");
        LOG.info(
                "{} aborts the transaction of producer {} at offset {}, which its coordinator does not list",
                replica,
                producer.producerId(),
                producer.firstOffset());
        long endOffset = appendControlBatch(
                producer.producerId(), producer.epoch(), /* isCommit= */ false, producer.controlNumber());
        awaitCommit(endOffset, _ -> {});
    }

    /**
     * Returns the batch's end offset. The log end is no substitute, since a log that a shutdown or a disk failure has
     * closed ignores the batch. It needs no admission: it is small, and a full memory or directory would otherwise stop
     * the last stable offset.
     */
    private long appendControlBatch(long producerId, short producerEpoch, boolean isCommit, long number) {
        TransactionalProducer producer = findProducer(producerId);
        ByteBuf batch = ControlBatches.writeBatch(
                Unpooled.buffer(ControlBatches.SIZE),
                producerId,
                producerEpoch,
                isCommit,
                number,
                producer == null ? ControlBatches.NO_OFFSET : producer.firstOffset(),
                shard.getLoop().getClock().getWallClockMs());
        long offset = leader.appendBatch(batch, 0, ControlBatches.SIZE);
        if (producer != null && producer.isOpen()) {
            registrations.removeEnded(producerId, producer.epoch());
            resumeBatches.run();
        }
        return offset + 1;
    }

    private void awaitCommit(long endOffset, Consumer<PartitionError> callback) {
        leader.awaitCommit(new PendingAppend(
                AppendCallback.UNKNOWN_OFFSET,
                endOffset,
                AppendCallback.NO_TIMESTAMP,
                shard.getTimeMs() + TransactionHandler.MAX_WAIT_MS,
                /* retryingClient= */ null,
                (error, _, _) -> callback.accept(error)));
    }

    /** The next interval queries the transactions that are open now, unless they have ended by then. */
    private void scheduleQueries() {
        if (queryTimer == null) {
            long endOffset = replica.getLog().getEndOffset();
            queryTimer = shard.getLoop().scheduleMs(QUERY_INTERVAL_MS, () -> {
                queryTimer = null;
                cancelQueries();
                queryTransactionsBelow(endOffset);
                if (registrations.removeUnused()) {
                    scheduleQueries();
                }
            });
        }
    }

    private void queryTransactionsBelow(long endOffset) {
        for (TransactionalProducer open :
                replica.getLog().getTransactionHistory().listOpenTransactions()) {
            scheduleQueries();
            if (open.firstOffset() < endOffset) {
                sendQuery(open, /* abortsOngoing= */ false);
            }
        }
    }

    private void cancelQueries() {
        queries.values().forEach(ScheduledTask::cancel);
        queries.clear();
    }

    private @Nullable TransactionalProducer findProducer(long producerId) {
        return replica.getLog().getTransactionHistory().findProducer(producerId);
    }
}
