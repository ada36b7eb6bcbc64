package io.runflat.groups;

import io.runflat.coordinator.CoordinatorConfig;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.coordinator.CoordinatorRuntime;
import io.runflat.groups.log.GroupEntryFormat;
import io.runflat.groups.log.GroupStore;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.log.LogEntry.StoredOffset;
import io.runflat.groups.log.StoredGroup;
import io.runflat.groups.membership.GroupContext;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.GroupPosition;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The groups of one local replica of the offsets topic. Owned by the shard's event loop. */
final class GroupCoordinator implements CoordinatorRuntime.Service<GroupStore, GroupLeadership> {
    private final GroupConfig config;
    private final GroupEnvironment environment;
    private final Shard shard;
    private final RandomGenerator random;
    private final GroupMemory.Reservation storeMemory;
    private final CoordinatorRuntime<GroupChange, GroupStore, GroupLeadership> runtime;
    private final LateCommitFilter lateCommits;
    private Runnable closeListener = () -> {};

    GroupCoordinator(GroupEnvironment environment, Shard shard, Partition partition, RandomGenerator random) {
        this.config = environment.config();
        this.environment = environment;
        this.shard = shard;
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
        runtime.getReplayer().setListener(lateCommits);
        runtime.getWriter().setChangeListener(lateCommits::recordAppend);
    }

    /** {@code onClosed} runs once the replica is deleted or its directory has failed. */
    void start(Runnable onClosed) {
        closeListener = onClosed;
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

    void fetchOffsets(String groupId, Consumer<GroupOffsets> callback) {
        runtime.readStore(
                store -> callback.accept(store.getOffsets(groupId)),
                error -> callback.accept(GroupOffsets.createFailure(error)));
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
                environment.assignorLoop(),
                environment.clock(),
                random,
                runtime.getWriter());
        LiveGroups groups = new LiveGroups(context, runtime.getReplayer());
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
                shard.getLoop()
                        .schedulePeriodic(
                                config.retentionCheckIntervalMs(),
                                () -> runtime.runAsLeader(
                                        leader -> leader.offsets().expireOffsets(), _ -> {})));
    }

    @Override
    public void onStoreResized(long heapBytes) {
        storeMemory.setBytes(heapBytes);
    }

    @Override
    public void onClosed() {
        storeMemory.releaseBytes();
        closeListener.run();
    }
}
