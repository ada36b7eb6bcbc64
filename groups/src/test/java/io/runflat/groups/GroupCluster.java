package io.runflat.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.ArrivalInterval;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.Outcome;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.coordinator.CoordinatorError;
import io.runflat.groups.model.CommitRequest;
import io.runflat.groups.model.CommittedOffset;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupDescription;
import io.runflat.groups.model.GroupListing;
import io.runflat.groups.model.GroupOffsets;
import io.runflat.groups.model.ItemErrors;
import io.runflat.groups.model.ListingRequest;
import io.runflat.groups.model.MemberIdentity;
import io.runflat.groups.model.TransactionConfig;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.NetworkMinority;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.Shards;
import io.runflat.testkit.ControllerClocks;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Three simulated brokers that share a {@link FakeLog}. Broker 0 leads at first. */
public final class GroupCluster {
    public static final String GROUP_ID = "billing";
    public static final TopicId ORDERS = new TopicId(1, 1);
    public static final TopicId AUDIT = new TopicId(2, 2);
    static final PartitionId ORDERS_0 = new PartitionId(ORDERS, 0);
    static final PartitionId ORDERS_1 = new PartitionId(ORDERS, 1);
    static final PartitionId AUDIT_0 = new PartitionId(AUDIT, 0);
    static final long RETENTION_MS = 100_000;
    static final long CHECK_INTERVAL_MS = 10_000;
    static final int INITIAL_DELAY_MS = 250;
    static final int MAX_GROUP_SIZE = 3;
    static final int SNAPSHOT_MIN_BYTES = 4_096;
    static final int MAX_TRANSACTION_TIMEOUT_MS = 900_000;
    static final int MEMORY_BYTES = 8 << 20;

    final SimulationScheduler scheduler;
    final FakeLog log;
    final FakeTransactionNetwork router;
    final List<SimulatedProcess> processes = new ArrayList<>();
    final List<CreateTopicsRequest> creationRequests = new ArrayList<>();
    Outcome creationOutcome = Outcome.SUCCESS;
    boolean offsetsTopicExists = true;
    Map<String, String> defaultBrokerSettings = Map.of();
    Map<String, String> groupSettings = Map.of();
    long assignorDelayMs;
    int assignorSliceCount;

    private final SortedMap<String, TopicId> topicIds = new TreeMap<>(Map.of("orders", ORDERS, "audit", AUDIT));
    private final Map<String, TopicCreation> topicCreations = new TreeMap<>();
    private final Map<String, Integer> partitionCounts = new TreeMap<>();
    private final Map<String, FakeLog> topicLogs = new TreeMap<>();
    private final List<GroupCoordinators> brokers = new ArrayList<>();
    private final Map<Integer, ClusterImage> frozenImages = new TreeMap<>();
    private final Set<Integer> fencedIds = new HashSet<>();
    private final Map<Integer, Impairment> impairments = new TreeMap<>();

    private final List<FakeShard> shards = new ArrayList<>();
    private final SimulatedNetwork network;
    private boolean hasOfflinePartition;
    private int topicCreationCount;

    public GroupCluster(long seed) {
        scheduler = new SimulationScheduler(seed);
        log = new FakeLog(scheduler);
        router = new FakeTransactionNetwork(log);
        network = new SimulatedNetwork(scheduler);
        for (int count = 0; count < 3; count++) {
            addBroker();
        }
    }

    /** Starts a broker that has to load the log, and returns its ID. */
    public int addBroker() {
        return addBroker(MEMORY_BYTES);
    }

    int addBroker(int memoryBytes) {
        return addBroker(memoryBytes, new ControllerClocks());
    }

    int addBroker(int memoryBytes, ControllerClocks controllerClocks) {
        int brokerId = brokers.size();
        processes.add(scheduler.createProcess("broker-" + brokerId));
        EventLoop loop = processes.getLast().createLoop("shard");
        FakeReplica replica = new FakeReplica(brokerId, log, loop);
        log.replicas.add(replica);
        FakeShard shard = new FakeShard(
                loop, replica, () -> Objects.requireNonNullElseGet(frozenImages.get(brokerId), this::createImage));
        shards.add(shard);
        EventLoop assignorLoop = processes.getLast().createLoop("assignor");
        brokers.add(GroupCoordinators.start(
                brokerId,
                createConfig(memoryBytes),
                TopicDefaults.STANDARD,
                shard,
                router.createRouter(brokerId, loop),
                network.createTransport(processes.getLast(), getEndpoint(brokerId)),
                new FakeController(),
                controllerClocks.startClusterClock(processes.getLast()),
                () -> task -> assignorLoop.scheduleMs(assignorDelayMs, () -> {
                    assignorSliceCount++;
                    task.run();
                }),
                scheduler.createRandom()));
        return brokerId;
    }

    public GroupCoordinators getBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    public SimulationScheduler getScheduler() {
        return scheduler;
    }

    public Shards getShards(int brokerId) {
        return shards.get(brokerId);
    }

    GroupCoordinators getLeader() {
        return brokers.get(log.getInfo().leader());
    }

    public void setFenced(int brokerId, boolean fenced) {
        if (fenced) {
            fencedIds.add(brokerId);
        } else {
            fencedIds.remove(brokerId);
        }
    }

    public void demoteBroker(int brokerId) {
        impairments.put(brokerId, Impairment.UNREACHABLE_PEERS);
    }

    /** The broker's lease stays valid, but is not renewed. */
    public void stopLeaseRenewal(int brokerId) {
        shards.get(brokerId).isLeaseRenewed = false;
    }

    public void expireLease(int brokerId) {
        shards.get(brokerId).hasLease = false;
    }

    /** The broker reaches no other node, but is not isolated. */
    public void putIntoMinority(int brokerId) {
        expireLease(brokerId);
        shards.get(brokerId).minority = new NetworkMinority(Set.of(brokerId));
    }

    /** The broker learns of no later election, but its clients still reach it. */
    public void cutOffBroker(int brokerId) {
        expireLease(brokerId);
        freezeImage(brokerId);
        log.replicas.get(brokerId).frozen = true;
    }

    /** Adds a partition without a leader to the offsets topic. Only listings work afterwards. */
    public void addOfflinePartition() {
        hasOfflinePartition = true;
    }

    /** The broker's shards keep the current image. */
    public void freezeImage(int brokerId) {
        frozenImages.put(brokerId, createImage());
    }

    public void pauseBroker(int brokerId, long durationMs) {
        processes.get(brokerId).pause();
        runForMs(durationMs);
        processes.get(brokerId).resume();
    }

    public void closeReplica(int brokerId) {
        log.replicas.get(brokerId).close();
    }

    /** The broker's shards receive images again. */
    public void unfreezeImage(int brokerId) {
        frozenImages.remove(brokerId);
    }

    /** Blocks the messages of one direction. */
    public void blockLink(int sourceId, int destinationId) {
        network.blockLink(getEndpoint(sourceId), getEndpoint(destinationId));
    }

    public void recreateTopic(String name) {
        createTopic(name, /* hasPredecessor= */ true);
    }

    /** Gives the topic a new ID, and the current leader epoch as its first. */
    public void createTopic(String name, boolean hasPredecessor) {
        topicCreationCount++;
        topicCreations.put(name, new TopicCreation(log.getInfo().leaderEpoch(), hasPredecessor));
        topicIds.put(name, TopicId.generate(scheduler.createRandom()));
    }

    TopicId createTopic(String name, int partitionCount) {
        createTopic(name, /* hasPredecessor= */ false);
        partitionCounts.put(name, partitionCount);
        return topicIds.get(name);
    }

    void deleteTopic(String name) {
        topicCreationCount++;
        topicIds.remove(name);
    }

    /** Gives the topic its own leader, whose replica of partition 0 starts at {@code startOffset}. */
    public void createLeaderReplica(String topicName, int leaderId, long startOffset) {
        FakeLog topicLog = new FakeLog(scheduler, leaderId);
        topicLog.startOffset = startOffset;
        topicLogs.put(topicName, topicLog);
        FakeShard shard = shards.get(leaderId);
        shard.dataReplicas.put(
                new PartitionId(Objects.requireNonNull(topicIds.get(topicName)), 0),
                new FakeReplica(leaderId, topicLog, shard.getLoop()));
    }

    /** Overrides the committed log start of the replica from {@link #createLeaderReplica}. */
    public void setCommittedLogStartOffset(String topicName, long offset) {
        Objects.requireNonNull(topicLogs.get(topicName)).maxCommittedStartOffset = offset;
    }

    /** Raises the leader epoch of every partition, since they share the state of the offsets partition. */
    public void raiseLeaderEpochTo(int leaderEpoch) {
        while (log.getInfo().leaderEpoch() < leaderEpoch) {
            moveCoordinator(log.getInfo().leader());
        }
    }

    /** Elects a leader whose marker does not commit. */
    public void suspendCoordinator(int brokerId) {
        log.suspendCommits();
        log.electLeader(brokerId, 0);
    }

    public void suspendCommits() {
        log.suspendCommits();
    }

    public void resumeCommits() {
        log.resumeCommits();
    }

    /** The batches of the offsets topic, in order. */
    public List<ByteBuffer> getBatches() {
        return log.batches.stream().map(batch -> batch.nioBuffer()).toList();
    }

    public void moveCoordinator(int brokerId) {
        log.electLeader(brokerId, 0);
        runForMs(10);
    }

    public void runForMs(long durationMs) {
        scheduler.runForMs(durationMs);
    }

    /** Fails if the callback runs twice. */
    public static <T> CompletableFuture<T> startCall(Consumer<Consumer<T>> call) {
        CompletableFuture<T> future = new CompletableFuture<>();
        call.accept(result ->
                assertThat(future.complete(result)).as("first callback").isTrue());
        return future;
    }

    public <T> T awaitResult(CompletableFuture<T> future) {
        return scheduler.runUntilComplete(future);
    }

    <T> T runCall(Consumer<Consumer<T>> call) {
        return awaitResult(startCall(call));
    }

    CompletableFuture<ItemErrors<PartitionId>> startCommit(CommitRequest request) {
        return startCall(callback -> getLeader().commitOffsets(request, createOrigin(), callback));
    }

    /** All commits come from one connection that stays open. */
    RequestOrigin createOrigin() {
        return createOrigin(1);
    }

    /** A request of a connection that the current coordinator accepts now. */
    RequestOrigin createOrigin(long connectionId) {
        return createRequestOrigin(log.getInfo().leader(), connectionId);
    }

    /** Each broker's monotonic clock has its own origin. */
    RequestOrigin createRequestOrigin(int brokerId, long connectionId) {
        long nowNanos = processes.get(brokerId).getMonotonicNanos();
        return new RequestOrigin(
                nowNanos, ArrivalInterval.createExact(nowNanos), 0, nowNanos, connectionId, () -> true, () -> true);
    }

    /** Commits as a client that is not a member. */
    CompletableFuture<ItemErrors<PartitionId>> startCommit(PartitionId partitionId, long offset) {
        return startCommit(createCommit(MemberIdentity.NONE, -1, partitionId, offset));
    }

    CoordinatorError commitOffset(PartitionId partitionId, long offset) {
        return awaitResult(startCommit(partitionId, offset)).getError(partitionId);
    }

    static CommitRequest createCommit(MemberIdentity member, int generation, PartitionId partitionId, long offset) {
        return new CommitRequest(
                GROUP_ID,
                member,
                generation,
                -1,
                new TreeMap<>(Map.of(partitionId, new CommittedOffset(offset, -1, ""))));
    }

    GroupOffsets fetchFromBroker(int brokerId) {
        return runCall(callback -> getBroker(brokerId).fetchOffsets(GROUP_ID, callback));
    }

    /** Fails unless the leader returns the offsets. */
    public Map<PartitionId, Long> fetchOffsets() {
        GroupOffsets result = fetchFromBroker(log.getInfo().leader());
        assertThat(result.error()).isEqualTo(CoordinatorError.NONE);
        Map<PartitionId, Long> offsets = new TreeMap<>();
        result.offsets().forEach((partitionId, offset) -> offsets.put(partitionId, offset.offset()));
        return offsets;
    }

    GroupDescription describeGroup() {
        return runCall(callback -> getLeader().describeGroup(GROUP_ID, callback));
    }

    /** Lists on a new connection. */
    GroupListing listGroups(int brokerId) {
        ListingRequest request = new ListingRequest(
                ListingRequest.Scope.LED_PARTITIONS, new Object(), 0, createRequestOrigin(brokerId, 1));
        return runCall(callback -> getBroker(brokerId).listGroups(request, callback));
    }

    CoordinatorError deleteGroup() {
        return runCall(callback -> getLeader().deleteGroup(GROUP_ID, createOrigin(), callback));
    }

    private static Endpoint getEndpoint(int brokerId) {
        return new Endpoint("broker-" + brokerId, 9092);
    }

    private static GroupConfig createConfig(int memoryBytes) {
        return new GroupConfig(
                1,
                3,
                RETENTION_MS,
                CHECK_INTERVAL_MS,
                5_000,
                4_096,
                INITIAL_DELAY_MS,
                6_000,
                60_000,
                45_000,
                1_000,
                MAX_GROUP_SIZE,
                memoryBytes,
                SNAPSHOT_MIN_BYTES,
                new TransactionConfig(MAX_TRANSACTION_TIMEOUT_MS, RETENTION_MS, memoryBytes));
    }

    private TopicInfo createOffsetsTopic() {
        TopicInfo topic = log.getTopic();
        if (!hasOfflinePartition) {
            return topic;
        }
        List<Integer> replicas = List.of(0, 1, 2);
        PartitionInfo offline = new PartitionInfo(
                replicas,
                Collections.nCopies(3, DirectoryId.NONE),
                List.of(),
                replicas,
                PartitionInfo.NO_BROKER,
                0,
                0,
                2,
                2,
                -1,
                false,
                -1,
                List.of());
        return new TopicInfo(topic.id(), topic.name(), TopicConfig.DEFAULT, List.of(log.getInfo(), offline));
    }

    private ClusterImage createImage() {
        SortedMap<String, TopicInfo> topicsByName = new TreeMap<>();
        topicIds.forEach((name, id) -> topicsByName.put(
                name,
                new TopicInfo(
                        id,
                        name,
                        TopicConfig.DEFAULT,
                        Collections.nCopies(
                                partitionCounts.getOrDefault(name, 2),
                                topicLogs.getOrDefault(name, log).getInfo()),
                        topicCreations.get(name))));
        if (offsetsTopicExists) {
            topicsByName.put(TopicInfo.OFFSETS_TOPIC_NAME, createOffsetsTopic());
        }
        SortedMap<TopicId, TopicInfo> topics = new TreeMap<>();
        topicsByName.values().forEach(topic -> topics.put(topic.id(), topic));
        SortedMap<Integer, BrokerInfo> brokerInfos = new TreeMap<>();
        for (int id = 0; id < brokers.size(); id++) {
            Endpoint endpoint = getEndpoint(id);
            brokerInfos.put(
                    id,
                    new BrokerInfo(
                            id,
                            1,
                            null,
                            Map.of("CLIENT", endpoint),
                            endpoint,
                            1,
                            List.of(),
                            fencedIds.contains(id),
                            false,
                            impairments.get(id)));
        }
        BrokerOverrides overrides = new BrokerOverrides(
                new TreeMap<>(Map.of(BrokerOverrides.CLUSTER_DEFAULT, defaultBrokerSettings)),
                new TreeMap<>(Map.of(GROUP_ID, groupSettings)));
        return new ClusterImage(
                1, topicCreationCount, brokerInfos, topics, topicsByName, SecurityImage.EMPTY, overrides);
    }

    private final class FakeController implements ControllerChannel {
        @Override
        @SuppressWarnings("unchecked")
        public <R> void send(
                ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
            creationRequests.add((CreateTopicsRequest) request);
            callbackLoop.scheduleMs(10, () -> {
                offsetsTopicExists = creationOutcome.isSuccess();
                callback.accept((R) new CreateTopicsRequest.Response(
                        List.of(new CreateTopicsRequest.Result(creationOutcome, null))));
            });
        }
    }
}
