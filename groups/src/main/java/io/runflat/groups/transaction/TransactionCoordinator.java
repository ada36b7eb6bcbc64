package io.runflat.groups.transaction;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.log.LogEntry.ProducersInvalidated;
import io.runflat.groups.log.StoredProducer;
import io.runflat.groups.log.TransactionChange.ExpirationRestarted;
import io.runflat.groups.log.TransactionChange.LastDecision;
import io.runflat.groups.log.TransactionChange.Outcome;
import io.runflat.groups.log.TransactionChange.ProducerExpired;
import io.runflat.groups.log.TransactionStore;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionConfig;
import io.runflat.groups.model.TransactionListing;
import io.runflat.groups.model.TransactionResult;
import io.runflat.groups.model.TransactionState;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.transaction.TransactionHandler;
import io.runflat.replication.transaction.TransactionRequest.QueryTransaction;
import io.runflat.replication.transaction.TransactionRequest.RegisterParticipant;
import io.runflat.replication.transaction.TransactionResponse;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Coordinates the transactional IDs of one offsets topic partition during one leader epoch. Owned by the shard's event
 * loop. Every method requires a replayer that is caught up, and no callback runs inline.
 *
 * <p>A client's request returns a task. Once that is cancelled, the request starts no further write.
 */
public final class TransactionCoordinator {
    /** Replaces a longer {@code transactional.id.expiration.ms} while half of the memory is used. */
    private static final long EVICTION_AGE_MS = TimeUnit.DAYS.toMillis(1);

    /** No client can use this ID, so it is never in the store. */
    private static final String UNKNOWN_ID = "";

    private final TransactionContext context;
    private final TransactionStarts starts;
    private final int retirementEpoch;
    private final Map<String, LiveProducer> liveProducers = new LinkedHashMap<>();
    private boolean isClosed;

    public TransactionCoordinator(TransactionContext context, TransactionStarts starts) {
        this.context = context;
        this.starts = starts;
        PartitionInfo info = context.partition().getInfo();
        boolean hasLostChanges = context.runtime().getReplayer().hasLostChanges();
        this.retirementEpoch = hasLostChanges
                ? info.leaderEpoch()
                : Math.max(info.forcedElectionEpoch(), getStore().getInvalidationEpoch());
        if (hasLostChanges && context.shard().getImage().clusterVersion() >= ClusterVersion.INVALIDATED_PRODUCERS) {
            writeInvalidation();
        }
        for (StoredProducer stored : getStore().getProducers()) {
            if (!stored.isIdle() || stored.getOriginLeaderEpoch() < retirementEpoch) {
                getLiveProducer(stored.getTransactionalId()).scheduleEvaluation();
            }
        }
        starts.setUpdateListener(
                transactionalId -> getLiveProducer(transactionalId).scheduleEvaluation());
    }

    /** @param producer {@link ProducerEpoch#NONE} for a new instance, which fences the earlier ones */
    public ScheduledTask initProducer(
            String transactionalId,
            ProducerEpoch producer,
            int timeoutMs,
            RequestOrigin origin,
            Consumer<TransactionResult> callback) {
        return submitClientRequest(
                transactionalId,
                new InitOperation(
                        transactionalId,
                        producer,
                        timeoutMs,
                        origin,
                        context.random().nextLong()),
                callback);
    }

    public ScheduledTask addParticipants(
            String transactionalId,
            ProducerEpoch producer,
            List<PartitionId> participants,
            RequestOrigin origin,
            Consumer<CoordinatorError> callback) {
        return submitClientRequest(transactionalId, new AddOperation(producer, participants, origin), callback);
    }

    public ScheduledTask endTransaction(
            String transactionalId,
            ProducerEpoch producer,
            boolean isCommit,
            boolean raisesEpoch,
            RequestOrigin origin,
            Consumer<TransactionResult> callback) {
        return submitClientRequest(
                transactionalId, new EndOperation(producer, isCommit, raisesEpoch, origin), callback);
    }

    public void registerParticipant(RegisterParticipant request, Consumer<TransactionResponse> callback) {
        getLiveProducer(request.transactionalId())
                .submitOperation(new RegisterOperation(request), TransactionHandler.MAX_WAIT_MS, callback);
    }

    public void queryTransaction(QueryTransaction request, Consumer<TransactionResponse> callback) {
        StoredProducer stored = getStore().findProducer(request.producerId());
        getLiveProducer(stored == null ? UNKNOWN_ID : stored.getTransactionalId())
                .submitOperation(new QueryOperation(request), TransactionHandler.MAX_WAIT_MS, callback);
    }

    public TransactionListing describeTransaction(String transactionalId) {
        StoredProducer stored = getStore().findProducer(transactionalId);
        return stored == null
                ? TransactionListing.createFailure(CoordinatorError.TRANSACTIONAL_ID_NOT_FOUND)
                : new TransactionListing(CoordinatorError.NONE, List.of(describeProducer(stored, true)));
    }

    public TransactionListing listTransactions(IntPredicate tryReserveEntries) {
        if (!tryReserveEntries.test(getStore().getProducers().size())) {
            return TransactionListing.createFailure(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS);
        }
        return new TransactionListing(
                CoordinatorError.NONE,
                getStore().getProducers().stream()
                        .map(stored -> describeProducer(stored, false))
                        .toList());
    }

    /** Removes the IDs that have been idle for {@code transactional.id.expiration.ms}. */
    public void expireProducers() {
        ClusterTime time = context.clock().getTime();
        if (time == null) {
            return;
        }
        TransactionConfig config = context.config().transactions();
        long maxAgeMs = context.memory().getUsedBytes() > config.memoryBytes() / 2
                ? Math.min(EVICTION_AGE_MS, config.idExpirationMs())
                : config.idExpirationMs();
        for (StoredProducer stored : getStore().getProducers()) {
            LiveProducer live = liveProducers.get(stored.getTransactionalId());
            if (!stored.isIdle() || (live != null && live.hasRequests())) {
                continue;
            }
            // After a failed write, the next check finds the same ID.
            if (!time.isOnTimeline(stored.getUpdateTimeMs())) {
                context.writeChange(stored.getTransactionalId(), stored, new ExpirationRestarted(), _ -> {});
            } else if (time.getMinAgeMs(stored.getUpdateTimeMs()) >= maxAgeMs) {
                CodeProbes.recordHit("groups.transaction_id_expired");
                context.writeChange(stored.getTransactionalId(), stored, new ProducerExpired(), _ -> {});
            }
        }
    }

    public void close() {
        isClosed = true;
        starts.setUpdateListener(_ -> {});
        liveProducers.values().forEach(LiveProducer::close);
        liveProducers.clear();
    }

    /** A successor may have applied the skipped range, or may load a snapshot from before the retirements. */
    private void writeInvalidation() {
        context.runtime().getWriter().writeChange(new ProducersInvalidated(retirementEpoch), error -> {
            if (error != CoordinatorError.NONE) {
                context.getLoop().scheduleMs(LiveProducer.RETRY_DELAY_MS, () -> {
                    if (!isClosed) {
                        writeInvalidation();
                    }
                });
            }
        });
    }

    private TransactionStore getStore() {
        return context.getStore().getTransactions();
    }

    private <T> ScheduledTask submitClientRequest(
            String transactionalId, Operation<T> operation, Consumer<T> callback) {
        return getLiveProducer(transactionalId)
                .submitOperation(operation, context.config().commitTimeoutMs(), callback);
    }

    private LiveProducer getLiveProducer(String transactionalId) {
        return liveProducers.computeIfAbsent(
                transactionalId,
                _ -> new LiveProducer(
                        context,
                        starts,
                        transactionalId,
                        retirementEpoch,
                        () -> liveProducers.remove(transactionalId)));
    }

    private TransactionListing.Entry describeProducer(StoredProducer stored, boolean listsParticipants) {
        List<PartitionId> undelivered = List.of();
        if (!stored.getDecisions().isEmpty()) {
            DecisionDelivery delivery =
                    getLiveProducer(stored.getTransactionalId()).getDelivery();
            delivery.queueDecisions(stored.getDecisions());
            undelivered = delivery.listParticipants();
        }
        Collection<PartitionId> participants = stored.isOngoing() ? stored.getParticipants() : undelivered;
        return new TransactionListing.Entry(
                stored.getTransactionalId(),
                stored.getCurrentEpoch(),
                getState(stored, undelivered.isEmpty()),
                stored.getTimeoutMs(),
                stored.getStartWallClockMs(),
                listsParticipants ? List.copyOf(participants) : List.of());
    }

    private static TransactionState getState(StoredProducer stored, boolean isDelivered) {
        LastDecision last = stored.getLastDecision();
        if (stored.isOngoing()) {
            return TransactionState.ONGOING;
        }
        if (!isDelivered) {
            return stored.getDecisions().getLast().isCommit()
                    ? TransactionState.PREPARE_COMMIT
                    : TransactionState.PREPARE_ABORT;
        }
        if (last == null) {
            return TransactionState.EMPTY;
        }
        return last.outcome() == Outcome.COMMIT ? TransactionState.COMPLETE_COMMIT : TransactionState.COMPLETE_ABORT;
    }
}
