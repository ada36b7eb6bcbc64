package io.runflat.groups.transaction;

import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.LogEntry.DecidedNumbersAged;
import io.runflat.groups.log.LogEntry.OffsetsDecided;
import io.runflat.groups.log.LogEntry.OffsetsOrphaned;
import io.runflat.groups.log.PendingOffsetStore;
import io.runflat.groups.log.PendingOffsetStore.Transaction;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.replication.transaction.TransactionRequest.ApplyDecision;
import io.runflat.replication.transaction.TransactionRequest.QueryTransaction;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionResponse.Status;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Ends the pending offsets of one offsets topic partition during one leader epoch. Owned by the shard's event loop.
 * Every method requires a replayer that is caught up.
 */
public final class OffsetParticipant {
    /** Pending offsets block the stable fetches of their group. */
    private static final long QUERY_INTERVAL_MS = 1_000;

    /** Far above the lifetime of a request that could write the offsets of a decided transaction. */
    private static final long NUMBER_RETENTION_MS = TimeUnit.MINUTES.toMillis(15);

    private final TransactionContext context;
    private final Map<Transaction, ScheduledTask> queries = new TreeMap<>();
    private final ScheduledTask agingTask;
    private final ScheduledTask queryTask;
    private boolean isClosed;

    public OffsetParticipant(TransactionContext context) {
        this.context = context;
        this.agingTask = context.getLoop().schedulePeriodic(NUMBER_RETENTION_MS, () -> {
            if (isLeading() && getStore().hasDecidedNumbers()) {
                context.runtime().getWriter().writeChange(new DecidedNumbersAged(), _ -> {});
            }
        });
        this.queryTask = context.getLoop().schedulePeriodic(QUERY_INTERVAL_MS, this::queryTransactions);
    }

    public void applyDecision(ApplyDecision decision, Consumer<TransactionResponse> callback) {
        TransactionResponse applied = new TransactionResponse(Status.APPLIED);
        if (getStore().isDecided(decision.producerId(), decision.number())) {
            callback.accept(applied);
            return;
        }
        Transaction transaction =
                new Transaction(new ProducerEpoch(decision.producerId(), decision.producerEpoch()), decision.number());
        context.runtime()
                .getWriter()
                .writeChange(
                        new OffsetsDecided(transaction, decision.isCommit()),
                        error -> callback.accept(error == CoordinatorError.NONE ? applied : TransactionResponse.RETRY));
    }

    public void close() {
        isClosed = true;
        agingTask.cancel();
        queries.values().forEach(ScheduledTask::cancel);
        queryTask.cancel();
    }

    private PendingOffsetStore getStore() {
        return context.getStore().getPendingOffsets();
    }

    private boolean isLeading() {
        return context.runtime().checkCoordinator() == CoordinatorError.NONE && !isClosed;
    }

    private void queryTransactions() {
        if (!getStore().getTransactions().isEmpty() && isLeading()) {
            getStore().getTransactions().forEach(transaction -> queries.computeIfAbsent(transaction, this::sendQuery));
        }
    }

    private ScheduledTask sendQuery(Transaction transaction) {
        PartitionId participant = context.partition().getId();
        ProducerEpoch producer = transaction.producer();
        return context.repeatRequest(
                new PartitionId(
                        participant.topicId(), TransactionalProducerIds.getCoordinatorIndex(producer.producerId())),
                new QueryTransaction(
                        producer.producerId(),
                        producer.epoch(),
                        participant,
                        /* abortsOngoing= */ false,
                        /* abortedNumber= */ null),
                response -> {
                    queries.remove(transaction);
                    if (response.status() == Status.ORPHANED
                            && isLeading()
                            && getStore().getTransactions().contains(transaction)) {
                        CodeProbes.recordHit("groups.transaction_offsets_orphaned");
                        context.runtime().getWriter().writeChange(new OffsetsOrphaned(transaction), _ -> {});
                    }
                });
    }
}
