package io.runflat.groups;

import io.runflat.common.PartitionId;
import io.runflat.common.ScheduledTask;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CoordinatorLookup;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.ProducerEpoch;
import io.runflat.groups.model.TransactionListing;
import io.runflat.groups.model.TransactionResult;
import io.runflat.groups.model.TransactionalCommitRequest;
import io.runflat.groups.transaction.TransactionCoordinator;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The broker's transaction coordinators. A transactional ID maps to a partition of the offsets topic as a group does.
 * Thread-safe.
 *
 * <p>Each callback runs exactly once, on a shard's event loop and never inline, except in {@link #findCoordinators}.
 * Requests wait during an election, because each retriable error costs the client a backoff.
 */
public final class TransactionCoordinators {
    /** A held lookup delays the later responses of its connection. */
    private static final long MAX_LOOKUP_WAIT_MS = 1_000;

    private static final long LOOKUP_INTERVAL_MS = 5;

    private final int brokerId;
    private final CoordinatorRouter router;
    private final OffsetsTopic offsetsTopic;
    private final GroupMemory memory;

    TransactionCoordinators(int brokerId, CoordinatorRouter router, OffsetsTopic offsetsTopic, GroupMemory memory) {
        this.brokerId = brokerId;
        this.router = router;
        this.offsetsTopic = offsetsTopic;
        this.memory = memory;
    }

    /** The estimated heap that counts against {@code transaction.memory.bytes}. */
    public long getMemoryBytes() {
        return memory.getUsedBytes();
    }

    /** Returns one lookup per ID, in order. Creates the offsets topic if it does not exist. */
    public void findCoordinators(List<String> transactionalIds, Consumer<List<CoordinatorLookup>> callback) {
        if (router.shards().getImage().clusterVersion() < ClusterVersion.TRANSACTIONS) {
            callback.accept(Collections.nCopies(
                    transactionalIds.size(),
                    new CoordinatorLookup.Unavailable("Transactions are available once all nodes run release 0.4.0")));
        } else {
            // Producers look up one ID. A repeated lookup of many would occupy the event loop.
            repeatLookup(
                    transactionalIds,
                    transactionalIds.size() == 1 ? MAX_LOOKUP_WAIT_MS / LOOKUP_INTERVAL_MS : 0,
                    callback);
        }
    }

    /**
     * Aborts the ongoing transaction, and completes once all participants have its decision.
     *
     * @param producer {@link ProducerEpoch#NONE} for a new instance, which fences the earlier ones
     */
    public void initProducer(
            String transactionalId,
            ProducerEpoch producer,
            int timeoutMs,
            RequestOrigin origin,
            Consumer<TransactionResult> callback) {
        submitOperation(
                transactionalId,
                (coordinator, reply) -> coordinator.initProducer(transactionalId, producer, timeoutMs, origin, reply),
                TransactionResult::createFailure,
                callback);
    }

    public void addPartitions(
            String transactionalId,
            ProducerEpoch producer,
            List<PartitionId> partitionIds,
            RequestOrigin origin,
            Consumer<CoordinatorError> callback) {
        submitOperation(
                transactionalId,
                (coordinator, reply) ->
                        coordinator.addParticipants(transactionalId, producer, partitionIds, origin, reply),
                Function.identity(),
                callback);
    }

    public void addGroup(
            String transactionalId,
            ProducerEpoch producer,
            String groupId,
            RequestOrigin origin,
            Consumer<CoordinatorError> callback) {
        PartitionId participant = OffsetsTopic.findPartitionId(router.shards().getImage(), groupId);
        if (participant == null) {
            router.rejectRequest(CoordinatorError.NOT_COORDINATOR, callback);
        } else {
            addPartitions(transactionalId, producer, List.of(participant), origin, callback);
        }
    }

    /**
     * Completes when the decision is committed. The participants get it afterwards.
     *
     * @param raisesEpoch whether the producer gets a new epoch with each decision (KIP-890)
     */
    public void endTransaction(
            String transactionalId,
            ProducerEpoch producer,
            boolean isCommit,
            boolean raisesEpoch,
            RequestOrigin origin,
            Consumer<TransactionResult> callback) {
        submitOperation(
                transactionalId,
                (coordinator, reply) ->
                        coordinator.endTransaction(transactionalId, producer, isCommit, raisesEpoch, origin, reply),
                TransactionResult::createFailure,
                callback);
    }

    /** For the group's coordinator. Completes once the offsets and the group's registration are committed. */
    public void commitOffsets(
            TransactionalCommitRequest request, RequestOrigin origin, Consumer<ItemErrors<PartitionId>> callback) {
        router.routeRequest(
                request.commit().groupId(),
                coordinator -> coordinator.commitTransactionalOffsets(request, origin, callback),
                error -> callback.accept(ItemErrors.createUniform(error)));
    }

    /** A successful result has one entry. */
    public void describeTransaction(String transactionalId, Consumer<TransactionListing> callback) {
        submitRequest(
                transactionalId,
                (coordinator, reply) -> reply.accept(coordinator.describeTransaction(transactionalId)),
                TransactionListing::createFailure,
                callback);
    }

    /**
     * Returns the partitions that this broker leads. A client merges the listings of all brokers, so this returns null
     * while any partition has no coordinator.
     */
    public @Nullable List<PartitionId> findLedPartitions() {
        ClusterImage image = router.shards().getImage();
        TopicInfo topic = image.topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        List<PartitionId> ledPartitions = new ArrayList<>();
        for (int index = 0; topic != null && index < topic.partitions().size(); index++) {
            BrokerInfo leader =
                    image.brokers().get(topic.partitions().get(index).leader());
            if (leader == null || leader.fenced()) {
                return null;
            }
            if (leader.id() == brokerId) {
                ledPartitions.add(new PartitionId(topic.id(), index));
            }
        }
        return ledPartitions;
    }

    /**
     * Lists the IDs of one partition, without their participants.
     *
     * @param tryReserveEntries gets their number before they are copied, on the partition's shard
     */
    public void listTransactions(
            PartitionId partitionId, IntPredicate tryReserveEntries, Consumer<TransactionListing> callback) {
        submitPartitionRequest(
                partitionId,
                (coordinator, reply) -> reply.accept(coordinator.listTransactions(tryReserveEntries)),
                TransactionListing::createFailure,
                callback);
    }

    /** See {@link TransactionHandler}. */
    void handleRequest(PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        router.runOnShard(
                target,
                coordinator -> coordinator.handleTransactionRequest(request, callback),
                _ -> callback.accept(TransactionResponse.RETRY));
    }

    private void repeatLookup(
            List<String> transactionalIds, long retryCount, Consumer<List<CoordinatorLookup>> callback) {
        offsetsTopic.findCoordinators(transactionalIds, lookups -> {
            if (retryCount == 0 || lookups.getFirst() instanceof CoordinatorLookup.Found) {
                callback.accept(lookups);
            } else {
                router.getFirstLoop()
                        .scheduleMs(LOOKUP_INTERVAL_MS, () -> repeatLookup(transactionalIds, retryCount - 1, callback));
            }
        });
    }

    /**
     * Every response ends the operation, also an error for a leadership that is unconfirmed. The client continues after
     * it, so a later write could fence the retry or decide the next transaction.
     */
    private <T> void submitOperation(
            String transactionalId,
            BiFunction<TransactionCoordinator, Consumer<T>, ScheduledTask> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        AtomicReference<ScheduledTask> operation = new AtomicReference<>(() -> {});
        submitRequest(
                transactionalId,
                (coordinator, reply) -> operation.set(request.apply(coordinator, reply)),
                createFailure,
                result -> {
                    Objects.requireNonNull(operation.get()).cancel();
                    callback.accept(result);
                });
    }

    private <T> void submitRequest(
            String transactionalId,
            BiConsumer<TransactionCoordinator, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        submitPartitionRequest(
                OffsetsTopic.findPartitionId(router.shards().getImage(), transactionalId),
                request,
                createFailure,
                callback);
    }

    private <T> void submitPartitionRequest(
            @Nullable PartitionId partitionId,
            BiConsumer<TransactionCoordinator, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        long arrivalNanos = router.getNowNanos();
        router.routeToPartition(
                partitionId,
                coordinator -> coordinator.runAfterLoad(() -> coordinator.<T>respondToRequest(
                        arrivalNanos,
                        (leader, reply) -> request.accept(leader.transactions(), reply),
                        createFailure,
                        callback)),
                error -> callback.accept(createFailure.apply(error)));
    }
}
