package io.runflat.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.common.DirectoryId;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.api.ApiFamily;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.config.LogLevels;
import io.runflat.kafka.group.GroupApis;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.kafka.transaction.TransactionApis;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.NetworkMinority;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.Placements;
import io.runflat.metadata.RemoteStorageState;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicDefaults;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.AppendRequest;
import io.runflat.replication.ClientInput;
import io.runflat.replication.Confirmation;
import io.runflat.replication.Partition;
import io.runflat.replication.PartitionError;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A {@link KafkaServer} on simulated loops with fake replicas. Closing it checks that nothing leaked. */
final class TestBroker implements Shards, ControllerChannel, AutoCloseable {
    static final int BROKER_ID = 1;
    static final int LEADER_EPOCH = 5;
    static final int MAX_REQUEST_BYTES = 20 << 20;
    static final long MEMORY_BYTES = 4 << 20;
    static final long SESSION_MEMORY_BYTES = 1 << 20;
    static final long IDLE_TIMEOUT_MS = 60_000;
    static final int PRODUCER_ID_BLOCK_SIZE = 3;

    final SimulationScheduler scheduler = new SimulationScheduler(1);
    final SimulatedProcess process = scheduler.createProcess("broker");
    final SimulatedEventLoop decompressionLoop = process.createLoop("decompression");
    final List<ControllerRequest<?>> adminRequests = new ArrayList<>();
    final List<RequestOrigin> forwardedOrigins = new ArrayList<>();
    final KafkaServer server;

    /** Returns the response to an admin request, or null for a timeout. */
    Function<ControllerRequest<?>, Object> adminResponder = _ -> null;

    boolean controllerAvailable = true;
    ClientInput clientInput;
    boolean leaseHeld = true;
    long pacingIntervalNanos;
    boolean isolated;
    NetworkMinority minority;

    private final List<FakeShard> shards =
            IntStream.range(0, 3).mapToObj(FakeShard::new).toList();
    private final NavigableMap<Integer, BrokerInfo> brokers = new TreeMap<>();
    private final NavigableMap<TopicId, TopicInfo> topics = new TreeMap<>();
    private final NavigableMap<String, TopicInfo> topicsByName = new TreeMap<>();
    private final Map<PartitionId, FakePartition> partitions = new TreeMap<>();
    private final List<EmbeddedChannel> channels = new ArrayList<>();
    long nextProducerId = AllocateProducerIdsRequest.MIN_PRODUCER_ID;

    final TreeMap<String, MetadataRecord.TopicTombstone> tombstones = new TreeMap<>();
    SecurityImage securityImage = SecurityImage.EMPTY;
    MetadataRecord.ProducerIdBounds producerIdBounds = MetadataRecord.ProducerIdBounds.NONE;

    TestBroker() {
        this(SecurityConfig.DISABLED);
    }

    TestBroker(SecurityConfig security) {
        this(security, 1 << 30);
    }

    TestBroker(SecurityConfig security, long requestHeapBytes, ApiFamily... stubApis) {
        IntStream.rangeClosed(1, 3).forEach(brokerId -> setFenced(brokerId, false));
        KafkaServerConfig config = new KafkaServerConfig(
                BROKER_ID,
                "cluster",
                true,
                TopicDefaults.STANDARD,
                MAX_REQUEST_BYTES,
                IDLE_TIMEOUT_MS,
                MEMORY_BYTES,
                MEMORY_BYTES,
                new TreeMap<>(Map.of("num.partitions", new KafkaServerConfig.BrokerSetting("1", true))),
                security);
        // Without coordinators, a group request that is not rejected fails.
        List<ApiFamily> groupApis = security.authorizationEnabled()
                ? List.of(new GroupApis(null, this), new TransactionApis(null, this))
                : List.of(stubApis);
        server = new KafkaServer(
                config,
                this,
                this,
                List.of(),
                groupApis,
                new KafkaEnvironment(
                        1 << 30,
                        name -> name.contains("decompression") ? decompressionLoop : process.createLoop(name),
                        scheduler.createRandom(),
                        LogLevels.NONE),
                new ClientMemory(pool -> switch (pool) {
                    case PRODUCE_HEAP, FETCH_HEAP, OTHER_HEAP -> requestHeapBytes;
                    case FETCH_SESSIONS -> SESSION_MEMORY_BYTES;
                    default -> MEMORY_BYTES;
                }));
    }

    long getUsedBytes(ClientMemory.Pool pool) {
        return server.getMemory().getBudget(pool).getUsedBytes();
    }

    TestClient connectClient() {
        return connectClient("EXTERNAL");
    }

    TestClient connectClient(String listenerName) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.config().setAllocator(process.getAllocator());
        server.acceptChannel(channel, listenerName, 0);
        channels.add(channel);
        return new TestClient(channel, scheduler);
    }

    void setFenced(int brokerId, boolean fenced) {
        Endpoint internal = new Endpoint("internal" + brokerId, 9093);
        Map<String, Endpoint> listeners =
                Map.of("INTERNAL", internal, "EXTERNAL", new Endpoint("external" + brokerId, 9092));
        brokers.put(brokerId, new BrokerInfo(brokerId, 1, null, listeners, internal, 3, List.of(), fenced, false));
    }

    TopicInfo createTopic(String name, int partitionCount) {
        return createTopic(name, partitionCount, Map.of());
    }

    TopicInfo createTopic(String name, int partitionCount, Map<String, String> settings) {
        return createTopic(name, partitionCount, TopicConfig.create(settings, Map.of()));
    }

    TopicInfo createTopic(String name, int partitionCount, TopicConfig config) {
        TopicInfo topic = new TopicInfo(
                TopicId.generate(scheduler.createRandom()),
                name,
                config,
                new ArrayList<>(Collections.nCopies(partitionCount, createPartitionInfo(BROKER_ID, LEADER_EPOCH))));
        topics.put(topic.id(), topic);
        topicsByName.put(name, topic);
        for (int index = 0; index < partitionCount; index++) {
            PartitionId id = new PartitionId(topic.id(), index);
            partitions.put(id, new FakePartition(id, getShard(id)));
        }
        return topic;
    }

    void setCreation(TopicInfo topic, TopicCreation creation) {
        TopicInfo changed = new TopicInfo(topic.id(), topic.name(), topic.config(), topic.partitions(), creation);
        topics.put(topic.id(), changed);
        topicsByName.put(topic.name(), changed);
    }

    void deleteTopic(TopicInfo topic) {
        topics.remove(topic.id());
        topicsByName.remove(topic.name());
        for (int index = 0; index < topic.partitions().size(); index++) {
            getPartition(topic, index).closed = true;
            getPartition(topic, index).notifyListeners();
        }
    }

    void setLeader(TopicInfo topic, int index, int leader, int leaderEpoch) {
        topic.partitions().set(index, createPartitionInfo(leader, leaderEpoch));
        getPartition(topic, index).notifyListeners();
    }

    FakePartition getPartition(TopicInfo topic, int index) {
        return partitions.get(new PartitionId(topic.id(), index));
    }

    @Override
    public List<? extends Shard> getShards() {
        return shards;
    }

    @Override
    public void setClientInput(ClientInput input) {
        clientInput = input;
    }

    @Override
    public NetworkMinority getMinority() {
        return minority;
    }

    @Override
    public boolean isIsolated() {
        return isolated;
    }

    @Override
    public boolean hasLease() {
        return leaseHeld;
    }

    @Override
    public ClusterImage getImage() {
        return new ClusterImage(
                1,
                1,
                brokers,
                topics,
                topicsByName,
                securityImage,
                BrokerOverrides.EMPTY,
                tombstones,
                ClusterVersion.LATEST,
                RemoteStorageState.EMPTY,
                Placements.EMPTY,
                producerIdBounds,
                null);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        Object response;
        if (request instanceof AllocateProducerIdsRequest) {
            response = controllerAvailable
                    ? new AllocateProducerIdsRequest.Response(
                            ControllerError.NONE, nextProducerId, PRODUCER_ID_BLOCK_SIZE)
                    : null;
            nextProducerId += 100;
        } else {
            adminRequests.add(request);
            response = adminResponder.apply(request);
        }
        R result = response == null ? request.createErrorResponse(ControllerError.TIMED_OUT) : (R) response;
        callbackLoop.scheduleMs(response == null ? timeoutMs : 1, () -> callback.accept(result));
    }

    @Override
    public <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        forwardedOrigins.add(origin);
        send(request, timeoutMs, callbackLoop, callback);
    }

    @Override
    public void close() {
        server.close();
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        partitions.values().forEach(FakePartition::commitBatches);
        scheduler.runForMs(100);
        assertThat(process.getAllocatedBytes()).as("allocated bytes").isZero();
        for (ClientMemory.Pool pool : EnumSet.complementOf(EnumSet.of(ClientMemory.Pool.METADATA_CACHE))) {
            assertThat(getUsedBytes(pool)).as("memory pool %s", pool).isZero();
        }
        assertThat(partitions.values()).allMatch(partition -> partition.listeners.isEmpty(), "has no listeners");
    }

    private static PartitionInfo createPartitionInfo(int leader, int leaderEpoch) {
        List<Integer> replicas = List.of(1, 2, 3);
        List<DirectoryId> directories = Collections.nCopies(3, DirectoryId.NONE);
        return new PartitionInfo(
                replicas, directories, List.of(), replicas, leader, leaderEpoch, 0, 2, 2, -1, false, -1, List.of());
    }

    private final class FakeShard implements Shard {
        private final int index;
        private final EventLoop loop;

        FakeShard(int index) {
            this.index = index;
            this.loop = process.createLoop("shard-" + index);
        }

        @Override
        public int getIndex() {
            return index;
        }

        @Override
        public EventLoop getLoop() {
            return loop;
        }

        @Override
        public ClusterImage getImage() {
            return TestBroker.this.getImage();
        }

        @Override
        public long getPacingIntervalNanos() {
            return pacingIntervalNanos;
        }

        @Override
        public void awaitLease(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
            if (leaseHeld) {
                callback.accept(Confirmation.CONFIRMED);
            } else {
                loop.scheduleMs(
                        timeoutMs, () -> callback.accept(leaseHeld ? Confirmation.CONFIRMED : Confirmation.TIMED_OUT));
            }
        }

        @Override
        public Partition findPartition(PartitionId partitionId) {
            if (partitionId.getShardIndex(shards.size()) != index) {
                throw new AssertionError(partitionId + " does not belong to shard " + index);
            }
            FakePartition partition = partitions.get(partitionId);
            return partition == null || partition.closed ? null : partition;
        }

        @Override
        public Collection<? extends Partition> getPartitions() {
            throw new UnsupportedOperationException();
        }

        @Override
        public void redirectAppend(PartitionId partitionId, AppendRequest request, AppendCallback callback) {
            callback.failAppend(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }

        @Override
        public void addReplicaListener(Consumer<Partition> listener) {
            throw new UnsupportedOperationException();
        }
    }
}
