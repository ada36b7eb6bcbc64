package io.runflat.groups;

import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorConfig;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.CoordinatorRuntime;
import io.runflat.groups.log.GroupEntryFormat;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.log.PendingOffsetStore;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.GroupPosition;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.TransactionalCommitRequest;
import io.runflat.groups.transaction.OffsetParticipant;
import io.runflat.groups.transaction.StableOffsetFetch;
import io.runflat.groups.transaction.TransactionContext;
import io.runflat.groups.transaction.TransactionCoordinator;
import io.runflat.groups.transaction.TransactionStarts;
import io.runflat.groups.transaction.TransactionalCommit;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionResponse;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The groups and transactions of one local replica of the offsets topic. Owned by the shard's event loop. */
final class GroupCoordinator implements CoordinatorRuntime.Service<GroupStore, GroupLeadership> {
    private final GroupConfig config;
    private final GroupEnvironment environment;
    private final Shard shard;
    private final Partition partition;
    private final RandomGenerator random;
    private final GroupMemory.Reservation storeMemory;
    private final CoordinatorRuntime<GroupChange, GroupStore, GroupLeadership> runtime;
    private final GroupMemory.Reservation transactionMemory;
    private final LateCommitFilter lateCommits;
    private final TransactionContext transactions;
    private final TransactionStarts transactionStarts;
    private final LeadershipTimes leadershipTimes;
    private Runnable closeListener = () -> {};

    GroupCoordinator(GroupEnvironment environment, Shard shard, Partition partition, RandomGenerator random) {
        this.config = environment.config();
        this.environment = environment;
        this.shard = shard;
        this.partition = partition;
        this.random = random;
        this.storeMemory = environment.memory().reserveBytes(0);
        this.runtime = new CoordinatorRuntime<>(
                new CoordinatorConfig(config.commitTimeoutMs(), config.snapshotMinBytes()),
                shard,
                environment.hasLease(),
                partition,
                new GroupEntryFormat(),
                this);
        this.lateCommits = new LateCommitFilter(
                shard.getLoop(), runtime.getReplayer(), runtime::checkCoordinator, config.commitTimeoutMs());
        this.transactionMemory = environment.transactionMemory().reserveBytes(0);
        this.transactions = new TransactionContext(
                config,
                environment.transactionMemory(),
                shard,
                partition,
                runtime,
                environment.transactionRouter(),
                environment.clock(),
                random);
        this.leadershipTimes = new LeadershipTimes(partition, shard.getLoop().getClock());
        this.transactionStarts = new TransactionStarts(transactions);
        runtime.getReplayer().addListener(lateCommits);
        runtime.getReplayer().addListener(transactionStarts);
        runtime.getWriter().setChangeListener(lateCommits::recordAppend);
    }

    /** {@code onClosed} runs once the replica is deleted or its directory has failed. */
    void start(Runnable onClosed) {
        closeListener = onClosed;
        partition.addListener(leadershipTimes::observeLeader);
        runtime.start();
    }

    /** See {@link CoordinatorRuntime#respondToRequest}. */
    <T> void respondToRequest(
            long arrivalNanos,
            BiConsumer<GroupLeadership, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        runtime.respondToRequest(arrivalNanos, request, createFailure, callback);
    }

    /** Like {@link #respondToRequest}, once {@link LateCommitFilter} has admitted {@code write}. */
    <T> void respondToWrite(
            LateCommitFilter.Write write,
            BiConsumer<GroupLeadership, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        lateCommits.submitWrite(
                write,
                () -> respondToRequest(
                        shard.getLoop().getClock().getMonotonicNanos(), request, createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }

    /** See {@link CoordinatorRuntime#runAfterLoad}. */
    void runAfterLoad(Runnable task) {
        runtime.runAfterLoad(task);
    }

    /** Waits briefly for the pending offsets of the partitions that match {@code requiresStable}. */
    void fetchOffsets(String groupId, Predicate<PartitionId> requiresStable, Consumer<GroupOffsets> callback) {
        runtime.readStore(
                _ -> StableOffsetFetch.fetchOffsets(transactions, groupId, requiresStable, callback),
                error -> callback.accept(GroupOffsets.createFailure(error)));
    }

    void commitTransactionalOffsets(
            TransactionalCommitRequest request, RequestOrigin origin, Consumer<ItemErrors<PartitionId>> callback) {
        CommitRequest commit = request.commit();
        // The member is validated in the task of the write, so that a later owner's fetch finds the offsets pending.
        TransactionalCommit.OffsetWriter writer = (number, onWritten) -> respondToWrite(
                LateCommitFilter.Write.createTransactionalCommit(request, origin),
                (leader, reply) -> leader.offsets()
                        .commitPendingOffsets(
                                commit, new PendingOffsetStore.Transaction(request.producer(), number), reply),
                ItemErrors::createUniform,
                onWritten);
        runtime.runAfterLoad(() -> runtime.runAsLeader(
                _ -> TransactionalCommit.startCommit(
                        transactions,
                        Objects.requireNonNull(
                                OffsetsTopic.findPartitionId(shard.getImage(), request.transactionalId())),
                        request,
                        writer,
                        callback),
                error -> callback.accept(ItemErrors.createUniform(error))));
    }

    void handleTransactionRequest(TransactionRequest request, Consumer<TransactionResponse> callback) {
        runtime.runAfterLoad(() -> runtime.runAsLeader(
                leader -> {
                    switch (request) {
                        case TransactionRequest.RegisterParticipant registration ->
                            leader.transactions().registerParticipant(registration, callback);
                        case TransactionRequest.QueryTransaction query ->
                            leader.transactions().queryTransaction(query, callback);
                        case TransactionRequest.ApplyDecision decision ->
                            leader.participant().applyDecision(decision, callback);
                    }
                },
                _ -> callback.accept(TransactionResponse.RETRY)));
    }

    /** Appends committed offsets to {@code positions}, up to the size {@code maxCount}, if this replica coordinates. */
    void collectPositions(List<GroupPosition> positions, int maxCount) {
        if (!runtime.hasLeadership()) {
            return;
        }
        for (StoredGroup group : runtime.getReplayer().getStore().getGroups()) {
            for (StoredOffset offset : group.getOffsets()) {
                if (positions.size() >= maxCount) {
                    return;
                }
                long position = Boolean.TRUE.equals(offset.value().isFromPredecessor())
                        ? 0
                        : offset.value().offset();
                positions.add(new GroupPosition(group.getId(), offset.partitionId(), position));
            }
        }
    }

    /** {@code callback} receives null unless this replica coordinates. */
    void captureOffsets(Consumer<GroupCatalog.@Nullable Snapshot> callback) {
        runtime.readStore(
                store -> callback.accept(OffsetExport.captureOffsets(store, partition)), _ -> callback.accept(null));
    }

    @Override
    public GroupStore createStore() {
        return new GroupStore();
    }

    @Override
    public GroupLeadership startLeadership() {
        GroupContext context = new GroupContext(
                config,
                environment.memory(),
                shard,
                environment.assignments(),
                environment.clock(),
                random,
                runtime.getWriter());
        LiveGroups groups = new LiveGroups(context, runtime.getReplayer(), leadershipTimes.getPreviousDurationMs());
        return new GroupLeadership(
                groups,
                new OffsetManager(
                        config,
                        environment.memory(),
                        shard,
                        environment.clock(),
                        runtime.getReplayer(),
                        runtime.getWriter(),
                        groups),
                new TransactionCoordinator(transactions, transactionStarts),
                new OffsetParticipant(transactions),
                shard.getLoop()
                        .schedulePeriodic(
                                config.retentionCheckIntervalMs(),
                                () -> runtime.runAsLeader(
                                        leader -> {
                                            leader.offsets().expireOffsets();
                                            leader.transactions().expireProducers();
                                        },
                                        _ -> {})));
    }

    @Override
    public void onStoreResized(GroupStore store, boolean isComplete) {
        storeMemory.setLoadedBytes(store.getHeapBytes(), isComplete);
        transactionMemory.setLoadedBytes(store.getTransactions().getHeapBytes(), isComplete);
    }

    @Override
    public boolean isMemoryExceeded() {
        return storeMemory.contributesToExcess() || transactionMemory.contributesToExcess();
    }

    @Override
    public void onClosed() {
        storeMemory.releaseBytes();
        transactionMemory.releaseBytes();
        closeListener.run();
    }
}
