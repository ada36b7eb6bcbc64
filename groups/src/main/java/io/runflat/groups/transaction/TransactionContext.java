package io.runflat.groups.transaction;

import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.CoordinatorRuntime;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.TransactionUpdate;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange;
import io.runflat.groups.log.TransactionChange.AllocatedId;
import io.runflat.groups.log.TransactionChange.ProducerRetired;
import io.runflat.groups.log.TransactionChange.TransactionDecided;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupMemory;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionRouter;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the transactions of one local replica of the offsets topic share. Owned by the shard's event loop.
 *
 * @param memory the broker's share for transactional IDs
 */
public record TransactionContext(
        GroupConfig config,
        GroupMemory memory,
        Shard shard,
        Partition partition,
        CoordinatorRuntime<GroupChange, GroupStore, ?> runtime,
        TransactionRouter router,
        ClusterClock clock,
        RandomGenerator random) {

    public EventLoop getLoop() {
        return shard.getLoop();
    }

    /** Complete only after {@link CoordinatorRuntime#checkCoordinator} has succeeded in the same task. */
    public GroupStore getStore() {
        return runtime.getReplayer().getStore();
    }

    long getNowNanos() {
        return getLoop().getClock().getMonotonicNanos();
    }

    /**
     * The ID is random, so that it needs no controller and does not repeat after a loss of the log. The store ignores a
     * change with an ID that it has.
     */
    AllocatedId allocateProducerId() {
        return new AllocatedId(
                TransactionalProducerIds.createId(partition.getId().index(), random.nextLong()),
                partition.getInfo().leaderEpoch());
    }

    /** Writes a change that takes effect only if the ID still has the producer ID and number of {@code stored}. */
    void writeChange(
            String transactionalId,
            @Nullable StoredProducer stored,
            TransactionChange change,
            Consumer<CoordinatorError> callback) {
        TransactionUpdate update =
                getStore().getTransactions().createUpdate(transactionalId, stored, clock.estimateWriteTimeMs(), change);
        if (stored != null
                && stored.isOngoing()
                && (change instanceof TransactionDecided || change instanceof ProducerRetired)) {
            runtime.getWriter().writeTransactionEnd(update, callback);
        } else {
            runtime.getWriter().writeChange(update, callback);
        }
    }

    /** See {@link TransactionRouter#repeatRequest}. */
    public ScheduledTask repeatRequest(
            PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        return router.repeatRequest(shard.getIndex(), target, request, callback);
    }
}
