package io.runflat.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.LogPosition;
import io.runflat.common.PartitionId;
import io.runflat.control.protocol.AlterPartitionsRequest;
import io.runflat.control.protocol.AlterPartitionsRequest.Action;
import io.runflat.control.protocol.AlterPartitionsRequest.Admission;
import io.runflat.control.protocol.AlterPartitionsRequest.Proposal;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.ReportPositionsRequest;
import io.runflat.controller.balance.BalancerConfig;
import io.runflat.controller.partition.SubstituteConfig;
import io.runflat.lifecycle.ClusterObserver;
import io.runflat.lifecycle.ControllerClient;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Three production controllers and some {@link TestBroker}s on simulated time. */
final class TestCluster {
    static final String CLUSTER_ID = "test-cluster";
    static final int FIRST_CONTROLLER = 1001;
    static final int SECOND_CONTROLLER = 1002;
    static final Endpoint CLIENT_ENDPOINT = new Endpoint("client", 1);
    static final SortedMap<Integer, Endpoint> VOTERS = new TreeMap<>(Map.of(
            FIRST_CONTROLLER,
            new Endpoint("controller-1", 9093),
            SECOND_CONTROLLER,
            new Endpoint("controller-2", 9093),
            1003,
            new Endpoint("controller-3", 9093)));

    /** The addresses that the running controllers read. */
    final SortedMap<Integer, Endpoint> configuredVoters = new TreeMap<>(VOTERS);

    final SimulationScheduler scheduler = new SimulationScheduler(1);
    final SimulatedNetwork network = new SimulatedNetwork(scheduler);
    final Map<Integer, SimulatedProcess> controllerProcesses = new TreeMap<>();
    final List<String> controllerErrors = new ArrayList<>();
    BalancerConfig balancerConfig = BalancerConfig.DEFAULT;
    boolean isTopicDeletionEnabled = true;
    Long brokerHeapBytes;
    String bootstrapUser;
    long sessionTimeoutMs = ControllerConfig.DEFAULT_SESSION_TIMEOUT_MS;
    long recoveryWaitMs = ControllerConfig.DEFAULT_RECOVERY_WAIT_MS;
    long acceptedLossVersion;
    List<Integer> acceptedLossBrokerIds = List.of();
    long acceptedMetadataVersion;
    List<TestDirectory> extraDirectories = List.of();
    List<Integer> unopenedDirectoryIndexes = List.of();
    Map<String, String> brokerTopicDefaults;
    TestLog log = new TestLog(scheduler);
    private final Map<Integer, Controller> controllers = new TreeMap<>();
    private final Map<Integer, TestBroker> brokers = new TreeMap<>();
    private final EventLoop clientLoop;
    final ControllerClient client;
    private int leaderId;

    /** These endpoints tell the controllers that they support only cluster version 3. */
    final Set<Endpoint> oldEndpoints = new HashSet<>();

    private final SubstituteConfig substituteConfig;
    private final IntFunction<String> rackByBroker;

    /** The brokers have the IDs 1 to {@code brokerCount}, no racks, and get no substitutes. */
    TestCluster(int brokerCount) {
        this(brokerCount, new SubstituteConfig(false, 0, 0), _ -> null, _ -> {});
    }

    TestCluster(
            int brokerCount,
            SubstituteConfig substituteConfig,
            IntFunction<String> rackByBroker,
            Consumer<TestCluster> beforeStart) {
        this.substituteConfig = substituteConfig;
        this.rackByBroker = rackByBroker;
        beforeStart.accept(this);
        restartControllers(log, CLUSTER_ID);
        SimulatedProcess clientProcess = scheduler.createProcess("client");
        clientLoop = clientProcess.createLoop("main");
        client = new ClusterObserver(VOTERS, clientLoop, network.createTransport(clientProcess, CLIENT_ENDPOINT))
                .getClient();
        client.start();
        for (int brokerId = 1; brokerId <= brokerCount; brokerId++) {
            startBroker(brokerId, createDirectory());
        }
        waitUntil(() -> brokers.values().stream().allMatch(broker -> broker.serving.isDone()), 1_000);
        scheduler.runForMs(100);
    }

    void restartControllers(TestLog newLog, String clusterId) {
        controllerProcesses.values().forEach(SimulatedProcess::crash);
        log = newLog;
        VOTERS.forEach((nodeId, endpoint) -> {
            SimulatedProcess process = scheduler.createProcess(endpoint.host());
            EventLoop loop = process.createLoop("main");
            Controller controller = new Controller(
                    new ControllerConfig(
                                    nodeId,
                                    clusterId,
                                    configuredVoters,
                                    sessionTimeoutMs,
                                    recoveryWaitMs,
                                    ControllerConfig.DEFAULT_PLACEMENT_WIDTH,
                                    /* autoLeaderRebalance= */ true,
                                    substituteConfig)
                            .withAcceptedLoss(acceptedLossVersion, acceptedLossBrokerIds)
                            .withTopicDeletion(isTopicDeletionEnabled)
                            .withBalancer(balancerConfig),
                    loop,
                    loop,
                    new OldVersionTransport(network.createTransport(process, endpoint), oldEndpoints),
                    log.createMember(nodeId, loop),
                    scheduler.createRandom(),
                    controllerErrors::add);
            controller.start();
            controllerProcesses.put(nodeId, process);
            controllers.put(nodeId, controller);
        });
        electController(FIRST_CONTROLLER);
    }

    List<TestLog.Entry> electController(int nodeId) {
        leaderId = nodeId;
        return log.electLeader(nodeId);
    }

    Controller getController(int nodeId) {
        return controllers.get(nodeId);
    }

    TestDirectory createDirectory() {
        return new TestDirectory(scheduler.createRandom());
    }

    String getRack(int brokerId) {
        return rackByBroker.apply(brokerId);
    }

    TestBroker getBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    TestBroker startBroker(int brokerId, TestDirectory directory) {
        Endpoint endpoint = new Endpoint("broker-" + brokerId, 9092);
        brokers.put(brokerId, new TestBroker(this, brokerId, CLUSTER_ID, endpoint, directory));
        return getBroker(brokerId);
    }

    void crashBroker(int brokerId) {
        getBroker(brokerId).process.crash();
        waitUntil(() -> isFenced(brokerId), 100);
    }

    void restartBroker(int brokerId) {
        restartBroker(brokerId, getBroker(brokerId).directory.createCopy());
    }

    void restartBroker(int brokerId, TestDirectory directory) {
        getBroker(brokerId).process.crash();
        waitUntil(startBroker(brokerId, directory).serving::isDone, 1_000);
    }

    void waitUntil(BooleanSupplier condition, long timeoutMs) {
        scheduler.runUntil(condition, timeoutMs);
    }

    /** Returns the metadata that the leader of the log has committed. */
    ClusterImage getImage() {
        return getController(leaderId).getImage();
    }

    PartitionInfo getPartition(PartitionId partitionId) {
        return getImage().findPartition(partitionId);
    }

    boolean isFenced(int brokerId) {
        return getImage().brokers().get(brokerId).fenced();
    }

    <R> CompletableFuture<R> sendAsync(ControllerRequest<R> request) {
        CompletableFuture<R> response = new CompletableFuture<>();
        client.send(request, 20_000, clientLoop, response::complete);
        return response;
    }

    <R> R send(ControllerRequest<R> request) {
        return scheduler.runUntilComplete(sendAsync(request));
    }

    /** Asserts that {@code request} adds no entry to the log. */
    <R> R sendExpectingNoChange(ControllerRequest<R> request) {
        ClusterImage imageBefore = getImage();
        int entryCount = log.committed.size();
        R response = send(request);
        scheduler.runForMs(20);
        assertThat(log.committed).hasSize(entryCount);
        assertThat(getImage()).isEqualTo(imageBefore);
        return response;
    }

    static CreateTopicsRequest createTopicRequest(String name, Integer... replicas) {
        CreateTopicsRequest.Topic topic =
                new CreateTopicsRequest.Topic(name, -1, -1, List.of(List.of(replicas)), Map.of());
        return new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false);
    }

    /** Creates a topic with one partition, which any ISR member can lead without reporting its position. */
    PartitionId createPartition(String name, Integer... replicas) {
        return createPartition(name, Map.of(), replicas);
    }

    /** For tests of {@code commit.rule=all}, under which an ISR member is elected without replies. */
    PartitionId createAllMembersPartition(String name, Integer... replicas) {
        boolean hasCommitRule = getImage().clusterVersion() >= ClusterVersion.QUORUM_COMMIT;
        return createPartition(name, hasCommitRule ? Map.of("commit.rule", "all") : Map.of(), replicas);
    }

    PartitionId createPartition(String name, Map<String, String> settings, Integer... replicas) {
        var topic = new CreateTopicsRequest.Topic(name, -1, -1, List.of(List.of(replicas)), settings);
        var request = new CreateTopicsRequest(List.of(topic), TopicDefaults.STANDARD, false);
        return new PartitionId(send(request).results().getFirst().topic().topicId(), 0);
    }

    /** Creates the request that the current leader would send now. */
    AlterPartitionsRequest createProposal(PartitionId partitionId, Action action, Integer... isr) {
        return createProposal(partitionId, action, List.of(isr), null);
    }

    AlterPartitionsRequest createProposal(
            PartitionId partitionId, Action action, List<Integer> isr, List<Integer> incompleteReplicas) {
        PartitionInfo partition = getPartition(partitionId);
        List<Admission> admissions = isr.stream()
                .filter(id -> !partition.isr().contains(id))
                .map(id -> new Admission(id, getBroker(id).getEpoch(), getBroker(id).directory.id))
                .toList();
        Proposal proposal = new Proposal(
                partitionId,
                partition.leaderEpoch(),
                partition.partitionEpoch(),
                action,
                isr,
                admissions,
                incompleteReplicas);
        return new AlterPartitionsRequest(
                partition.leader(), getBroker(partition.leader()).getEpoch(), List.of(proposal));
    }

    ControllerError sendProposal(PartitionId partitionId, Action action, Integer... isr) {
        return send(createProposal(partitionId, action, isr)).errors().getFirst();
    }

    void changeIsr(PartitionId partitionId, Integer... isr) {
        assertThat(sendProposal(partitionId, Action.CHANGE_ISR, isr)).isEqualTo(ControllerError.NONE);
    }

    ReportPositionsRequest createReply(PartitionId partitionId, int brokerId, LogPosition position) {
        return createReply(partitionId, brokerId, position, null);
    }

    ReportPositionsRequest createReply(
            PartitionId partitionId, int brokerId, LogPosition position, Long logStartOffset) {
        TestBroker broker = getBroker(brokerId);
        ReportPositionsRequest.Reply reply = new ReportPositionsRequest.Reply(
                partitionId, getPartition(partitionId).leaderEpoch(), broker.directory.id, position, logStartOffset);
        return new ReportPositionsRequest(brokerId, broker.getEpoch(), List.of(reply));
    }

    void reportPosition(PartitionId partitionId, int brokerId, int epoch, long offset) {
        assertThat(send(createReply(partitionId, brokerId, new LogPosition(epoch, offset)))
                        .error())
                .isEqualTo(ControllerError.NONE);
    }
}
