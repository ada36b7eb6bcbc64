package io.runflat.groups;

import io.runflat.common.ClusterClock;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.LateCommitFilter.Write;
import io.runflat.groups.assignment.AssignmentWorker;
import io.runflat.groups.listing.GroupLister;
import io.runflat.groups.logstart.LogStartLookup;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.ConsumerGroupDescription;
import io.runflat.groups.model.ConsumerHeartbeat;
import io.runflat.groups.model.CoordinatorLookup;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupMemory;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.GroupPosition;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.JoinRequest;
import io.runflat.groups.model.JoinResult;
import io.runflat.groups.model.ListingRequest;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.SyncRequest;
import io.runflat.groups.model.SyncResult;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.replication.catalog.GroupCatalog;
import io.runflat.replication.transaction.TransactionRouter;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The broker's consumer groups. Thread-safe.
 *
 * <p>Each callback runs exactly once, on a shard's event loop and never inline, except in {@link #findCoordinators}.
 * Requests for one group from one connection take effect in call order, unless one waits for a loading coordinator.
 */
public final class GroupCoordinators {
    private final Shards shards;
    private final OffsetsTopic offsetsTopic;
    private final GroupMemory memory;
    private final GroupLister lister;
    private final LogStartLookup logStarts;
    private final List<ShardCoordinators> coordinatorsByShard = new ArrayList<>();
    private final CoordinatorRouter router;
    private final GroupMemory transactionMemory;
    private final TransactionCoordinators transactions;

    private GroupCoordinators(
            int brokerId, GroupConfig config, Shards shards, Transport transport, OffsetsTopic offsetsTopic) {
        this.shards = shards;
        this.offsetsTopic = offsetsTopic;
        this.memory = GroupMemory.createForGroups(config.memoryBytes());
        this.router = new CoordinatorRouter(shards, coordinatorsByShard);
        this.transactionMemory =
                GroupMemory.createForTransactions(config.transactions().memoryBytes());
        this.transactions = new TransactionCoordinators(brokerId, router, offsetsTopic, transactionMemory);
        this.lister = new GroupLister(brokerId, shards, transport, this::listPartition, config.commitTimeoutMs());
        this.logStarts = new LogStartLookup(brokerId, shards, transport);
    }

    /**
     * Starts to follow the local replicas of the offsets topic. Uses {@code random} only during the call.
     *
     * @param topicDefaults the source of the offsets topic's {@code min.insync.replicas}
     * @param assignorFlowFactory see {@link AssignmentWorker}
     */
    public static GroupCoordinators start(
            int brokerId,
            GroupConfig config,
            TopicDefaults topicDefaults,
            Shards shards,
            TransactionRouter transactionRouter,
            Transport transport,
            ControllerChannel controller,
            ClusterClock clock,
            Supplier<Executor> assignorFlowFactory,
            RandomGenerator random) {
        GroupCoordinators result = new GroupCoordinators(
                brokerId,
                config,
                shards,
                transport,
                new OffsetsTopic(brokerId, config, topicDefaults, shards, controller));
        GroupEnvironment environment = new GroupEnvironment(
                config,
                result.memory,
                result.transactionMemory,
                transactionRouter,
                shards::hasLease,
                clock,
                new AssignmentWorker(
                        assignorFlowFactory, result.router.getFirstLoop().getClock()));
        for (Shard shard : shards.getShards()) {
            ShardCoordinators coordinators =
                    new ShardCoordinators(environment, shard, new SplittableRandom(random.nextLong()));
            result.coordinatorsByShard.add(coordinators);
            shard.getLoop().execute(coordinators::start);
        }
        result.lister.registerService();
        result.logStarts.registerService();
        transactionRouter.setOffsetsTopicHandler(result.transactions::handleRequest);
        return result;
    }

    public TransactionCoordinators getTransactions() {
        return transactions;
    }

    /** The estimated heap that counts against {@code group.memory.bytes}. */
    public long getMemoryBytes() {
        return memory.getUsedBytes();
    }

    /** Returns one lookup per group ID, in order. Creates the offsets topic if it does not exist. */
    public void findCoordinators(List<String> groupIds, Consumer<List<CoordinatorLookup>> callback) {
        offsetsTopic.findCoordinators(groupIds, callback);
    }

    /**
     * Completes when the join phase ends, which may take the group's rebalance timeout.
     *
     * @param onApplied runs once the request has taken effect, even if it still waits, and not after a rejection
     */
    public void joinGroup(
            JoinRequest request, RequestOrigin origin, Runnable onApplied, Consumer<JoinResult> callback) {
        Function<CoordinatorError, JoinResult> createFailure =
                createJoinFailure(request.member().memberId());
        submitMemberWrite(
                Write.createMemberChange(
                        request.groupId(),
                        MemberResources.createJoin(request),
                        origin,
                        /* requiresOpenConnection= */ true),
                /* waitsForLoad= */ false,
                createSessionRequest(request.groupId(), request.member(), createFailure, (groups, reply) -> {
                    groups.joinGroup(request, reply);
                    onApplied.run();
                }),
                createFailure,
                callback);
    }

    /** Completes once the leader's assignment is committed. See {@link #joinGroup} for {@code onApplied}. */
    public void syncGroup(SyncRequest request, Runnable onApplied, Consumer<SyncResult> callback) {
        long arrivalNanos = router.getNowNanos();
        BiConsumer<GroupLeadership, Consumer<SyncResult>> sync = createSessionRequest(
                request.groupId(), request.member(), SyncResult::createFailure, (groups, reply) -> {
                    groups.syncGroup(request, reply);
                    onApplied.run();
                });
        routeMemberRequest(
                request.groupId(),
                /* waitsForLoad= */ false,
                coordinator -> coordinator.respondToRequest(arrivalNanos, sync, SyncResult::createFailure, callback),
                error -> callback.accept(SyncResult.createFailure(error)));
    }

    /** Waits briefly for a coordinator that is loading, because clients do not retry that error here. */
    public void sendHeartbeat(
            String groupId, MemberIdentity member, int generation, Consumer<CoordinatorError> callback) {
        long arrivalNanos = router.getNowNanos();
        BiConsumer<GroupLeadership, Consumer<CoordinatorError>> heartbeat = createSessionRequest(
                groupId,
                member,
                Function.identity(),
                (groups, reply) -> reply.accept(groups.processHeartbeat(groupId, member, generation)));
        routeMemberRequest(
                groupId,
                /* waitsForLoad= */ true,
                coordinator -> coordinator.respondToRequest(arrivalNanos, heartbeat, Function.identity(), callback),
                callback);
    }

    /** Completes once the member's state is committed. A leave waits like {@link #leaveGroup}. */
    public void sendConsumerHeartbeat(
            ConsumerHeartbeat request, RequestOrigin origin, Consumer<ConsumerHeartbeat.Result> callback) {
        submitMemberWrite(
                Write.createMemberChange(
                        request.groupId(),
                        MemberResources.createHeartbeat(request),
                        origin,
                        /* requiresOpenConnection= */ request.epoch() == ConsumerHeartbeat.JOIN_EPOCH),
                /* waitsForLoad= */ request.epoch() < 0,
                createSessionRequest(
                        request.groupId(),
                        request.member(),
                        ConsumerHeartbeat.Result::createFailure,
                        (groups, reply) -> groups.processConsumerHeartbeat(request, reply)),
                ConsumerHeartbeat.Result::createFailure,
                callback);
    }

    public void describeConsumerGroup(String groupId, Consumer<ConsumerGroupDescription> callback) {
        submitRequest(
                groupId,
                (leader, reply) -> reply.accept(leader.groups().describeConsumerGroup(groupId)),
                ConsumerGroupDescription::createFailure,
                callback);
    }

    /** Waits briefly for a coordinator that is loading, because clients do not repeat a leave. */
    public void leaveGroup(
            String groupId,
            List<MemberIdentity> members,
            RequestOrigin origin,
            Consumer<ItemErrors<MemberIdentity>> callback) {
        submitMemberWrite(
                Write.createMemberChange(
                        groupId,
                        MemberResources.createLeave(groupId, members),
                        origin,
                        /* requiresOpenConnection= */ false),
                /* waitsForLoad= */ true,
                (leader, reply) -> reply.accept(leader.groups().leaveGroup(groupId, members)),
                ItemErrors::createUniform,
                callback);
    }

    /** Completes once the accepted offsets are committed, which they are atomically. */
    public void commitOffsets(CommitRequest request, RequestOrigin origin, Consumer<ItemErrors<PartitionId>> callback) {
        submitWrite(
                Write.createCommit(request, origin),
                (leader, reply) -> leader.offsets()
                        .commitOffsets(
                                request,
                                leader.groups()
                                        .getSilenceTracker()
                                        .recordRequest(
                                                request.groupId(),
                                                request.member().memberId(),
                                                ItemErrors::createUniform,
                                                reply)),
                ItemErrors::createUniform,
                callback);
    }

    /** Returns only committed offsets, and reflects every write that was acknowledged before this call. */
    public void fetchOffsets(String groupId, Consumer<GroupOffsets> callback) {
        fetchOffsets(groupId, _ -> false, callback);
    }

    private void fetchOffsets(String groupId, Predicate<PartitionId> requiresStable, Consumer<GroupOffsets> callback) {
        router.routeRequest(
                groupId,
                coordinator -> coordinator.fetchOffsets(groupId, requiresStable, callback),
                error -> callback.accept(GroupOffsets.createFailure(error)));
    }

    /**
     * Like {@link #fetchOffsets}, but replaces each requested position in a deleted topic with the log start of its
     * successor. It fails retriably if a partition's leader returns no committed log start, because a consumer can skip
     * records from any other offset.
     *
     * @param requiresStable whether to wait briefly for pending offsets, and to report those that remain
     */
    public void fetchValidatedOffsets(
            String groupId,
            Predicate<PartitionId> isRequested,
            boolean requiresStable,
            Consumer<GroupOffsets> callback) {
        fetchOffsets(groupId, requiresStable ? isRequested : _ -> false, offsets -> {
            List<PartitionId> partitionIds =
                    offsets.predecessorPartitions().stream().filter(isRequested).toList();
            if (partitionIds.isEmpty()) {
                callback.accept(offsets);
            } else {
                logStarts.findStartOffsets(partitionIds, startOffsets -> {
                    boolean isComplete = partitionIds.stream()
                            .allMatch(id -> startOffsets.containsKey(id)
                                    || shards.getImage().findPartition(id) == null);
                    callback.accept(
                            isComplete
                                    ? offsets.replaceOffsets(startOffsets, this::findFirstLeaderEpoch)
                                    : GroupOffsets.createFailure(CoordinatorError.COORDINATOR_LOAD_IN_PROGRESS));
                });
            }
        });
    }

    /**
     * Returns -1 for a deleted topic. A member that reads no record commits this epoch, which identifies the topic
     * after another recreation. Its validation detects no truncation, because OffsetForLeaderEpoch returns no offset
     * below the log start.
     */
    private int findFirstLeaderEpoch(PartitionId partitionId) {
        TopicInfo topic = shards.getImage().topics().get(partitionId.topicId());
        TopicCreation creation = topic == null ? null : topic.creation();
        return creation == null ? -1 : creation.leaderEpoch();
    }

    public void deleteOffsets(
            String groupId,
            List<PartitionId> partitions,
            RequestOrigin origin,
            Consumer<ItemErrors<PartitionId>> callback) {
        if (groupId.isEmpty()) {
            router.rejectRequest(
                    CoordinatorError.INVALID_GROUP_ID, error -> callback.accept(ItemErrors.createUniform(error)));
            return;
        }
        submitWrite(
                Write.createDeletion(groupId, OffsetResources.createOffsetDeletion(groupId, partitions), origin),
                (leader, reply) -> leader.offsets().deleteOffsets(groupId, partitions, reply),
                ItemErrors::createUniform,
                callback);
    }

    public void describeGroup(String groupId, Consumer<GroupDescription> callback) {
        submitRequest(
                groupId,
                (leader, reply) -> reply.accept(leader.groups().describeGroup(groupId)),
                GroupDescription::createFailure,
                callback);
    }

    /** Deletes an empty group with its offsets. */
    public void deleteGroup(String groupId, RequestOrigin origin, Consumer<CoordinatorError> callback) {
        submitWrite(
                Write.createDeletion(groupId, OffsetResources.createGroupDeletion(groupId), origin),
                (leader, reply) -> leader.groups().deleteGroup(groupId, reply),
                Function.identity(),
                callback);
    }

    /**
     * Returns this broker's part of a listing of all groups. Fails unless every offsets partition has a reachable
     * coordinator.
     */
    public void listGroups(ListingRequest request, Consumer<GroupListing> callback) {
        lister.listGroups(request, callback);
    }

    /**
     * Returns up to {@code maxCount} committed offsets of the groups that {@code shard} coordinates. For monitoring
     * only, because a replaced coordinator may return outdated ones. Call on that shard's loop.
     */
    public List<GroupPosition> listPositions(Shard shard, int maxCount) {
        return coordinatorsByShard.get(shard.getIndex()).listPositions(maxCount);
    }

    /** See {@link GroupCatalog.Source#captureOffsets}. */
    public void captureOffsets(PartitionId partitionId, Consumer<GroupCatalog.@Nullable Snapshot> callback) {
        router.routeToPartition(
                partitionId, coordinator -> coordinator.captureOffsets(callback), _ -> callback.accept(null));
    }

    private void listPartition(PartitionId partitionId, boolean includeGroups, Consumer<GroupListing> callback) {
        submitPartitionRequest(
                partitionId,
                (leader, reply) -> reply.accept(new GroupListing(
                        CoordinatorError.NONE, includeGroups ? leader.groups().listGroups() : List.of())),
                GroupListing::createFailure,
                callback);
    }

    /** A held join must not retain its request, whose heap is no longer charged. */
    private static Function<CoordinatorError, JoinResult> createJoinFailure(String memberId) {
        return error -> JoinResult.createFailure(error, memberId);
    }

    /** The empty group ID may hold offsets, which old clients commit by default, but no members. */
    private void routeMemberRequest(
            String groupId,
            boolean waitsForLoad,
            Consumer<GroupCoordinator> request,
            Consumer<CoordinatorError> onRejected) {
        if (groupId.isEmpty()) {
            router.rejectRequest(CoordinatorError.INVALID_GROUP_ID, onRejected);
        } else {
            router.routeRequest(
                    groupId,
                    waitsForLoad ? coordinator -> coordinator.runAfterLoad(() -> request.accept(coordinator)) : request,
                    onRejected);
        }
    }

    private <T> void submitMemberWrite(
            Write write,
            boolean waitsForLoad,
            BiConsumer<GroupLeadership, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        routeMemberRequest(
                write.groupId(),
                waitsForLoad,
                coordinator -> coordinator.respondToWrite(write, request, createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }

    /** Returns {@code request} as one that ends the silence of {@code member}. */
    private static <T> BiConsumer<GroupLeadership, Consumer<T>> createSessionRequest(
            String groupId,
            MemberIdentity member,
            Function<CoordinatorError, T> createFailure,
            BiConsumer<LiveGroups, Consumer<T>> request) {
        return (leader, reply) -> request.accept(
                leader.groups(),
                leader.groups().getSilenceTracker().recordRequest(groupId, member.memberId(), createFailure, reply));
    }

    private <T> void submitRequest(
            String groupId,
            BiConsumer<GroupLeadership, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        submitPartitionRequest(
                OffsetsTopic.findPartitionId(shards.getImage(), groupId), request, createFailure, callback);
    }

    private <T> void submitPartitionRequest(
            @Nullable PartitionId partitionId,
            BiConsumer<GroupLeadership, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        long arrivalNanos = router.getNowNanos();
        router.routeToPartition(
                partitionId,
                coordinator -> coordinator.respondToRequest(arrivalNanos, request, createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }

    private <T> void submitWrite(
            Write write,
            BiConsumer<GroupLeadership, Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        router.routeRequest(
                write.groupId(),
                coordinator -> coordinator.respondToWrite(write, request, createFailure, callback),
                error -> callback.accept(createFailure.apply(error)));
    }
}
