package io.runflat.simulator.cluster;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.metadata.ClusterImage;
import io.runflat.server.node.BrokerNode;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.network.SimulatedNetwork;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All machines of one run, their network, and the committed metadata as no single node knows it. */
public final class SimulatedCluster {
    static final String CLUSTER_ID = "simulation";

    private static final Logger LOG = LoggerFactory.getLogger(SimulatedCluster.class);
    private static final int CONTROLLER_COUNT = 3;
    private static final int FIRST_CONTROLLER_ID = 101;
    private static final long RESTART_CHECK_INTERVAL_MS = 10;

    private final SimulationScheduler scheduler;
    private final SimulationConfig config;
    private final RandomGenerator random;
    private final SimulatedNetwork network;
    private final SimulatedQuorum quorum;
    private final @Nullable SimulatedTier tier;
    private final EventLoop clientLoop;
    private final Transport clientTransport;
    private final List<SimulatedBroker> brokers;
    private final List<SimulatedController> controllers;
    private final List<SimulatedMachine> machines;
    private CommittedMetadata committedMetadata = new CommittedMetadata();
    private ClusterImage committedImage = ClusterImage.EMPTY;
    private final List<Consumer<ClusterImage>> imageListeners = new ArrayList<>();
    private long lastConnectionId;
    private long topicChangeIndex;
    private long acceptedLossVersion;
    private int maxDelaySpikeMs;

    public SimulatedCluster(SimulationScheduler scheduler, SimulationConfig config, boolean isTiered) {
        this.scheduler = scheduler;
        this.tier = isTiered ? new SimulatedTier(scheduler) : null;
        this.config = config;
        this.random = scheduler.createRandom();
        this.network = new SimulatedNetwork(scheduler);
        network.setDelayNanos(20_000, config.maxNetworkDelayMicros() * 1_000L);
        network.setWritabilityLimit(config.writabilityLimit());
        this.quorum = new SimulatedQuorum(scheduler, network, CONTROLLER_COUNT, this::applyEntry);
        SimulatedProcess clientProcess = scheduler.createProcess("client");
        this.clientLoop = clientProcess.createLoop("main");
        this.clientTransport = network.createTransport(clientProcess, new Endpoint("client", 1));
        this.brokers = IntStream.rangeClosed(1, config.brokerCount())
                .mapToObj(brokerId -> new SimulatedBroker(this, brokerId))
                .toList();
        this.controllers = IntStream.range(0, CONTROLLER_COUNT)
                .mapToObj(index -> new SimulatedController(this, FIRST_CONTROLLER_ID + index))
                .toList();
        this.machines = Stream.<SimulatedMachine>concat(brokers.stream(), controllers.stream())
                .toList();
    }

    /** Starts all machines, and from then on each one whose downtime has passed. */
    public void startStoppedMachines() {
        machines.forEach(SimulatedMachine::startIfDue);
        scheduler.scheduleMs(RESTART_CHECK_INTERVAL_MS, this::startStoppedMachines);
    }

    /** Connects to a random shard. Network partitions do not affect clients, so they keep reaching deposed leaders. */
    public void setDelaySpikes(double probability, int maxDelayMs) {
        maxDelaySpikeMs = maxDelayMs;
        network.setDelaySpikes(probability, maxDelayMs * 1_000_000L);
    }

    public int getMaxDelaySpikeMs() {
        return maxDelaySpikeMs;
    }

    public Connection connectClient(int brokerId, ConnectionListener listener) {
        String serviceName = SimulatedListener.getServiceName(random.nextInt(config.maxShardCount()));
        return clientTransport.connect(getBroker(brokerId).getEndpoint(), serviceName, clientLoop, listener);
    }

    /** The callback never runs if no broker is serving or the chosen one dies. */
    public <R> void sendThroughAnyBroker(ControllerRequest<R> request, long timeoutMs, Consumer<R> callback) {
        List<BrokerNode> nodes = brokers.stream()
                .map(SimulatedBroker::findServingNode)
                .filter(Objects::nonNull)
                .toList();
        if (!nodes.isEmpty()) {
            Randomness.pickElement(random, nodes)
                    .getLifecycle()
                    .getChannel()
                    .send(request, timeoutMs, clientLoop, callback);
        }
    }

    /** {@code listener} receives each image at the instant at which it commits. */
    public void addImageListener(Consumer<ClusterImage> listener) {
        imageListeners.add(listener);
    }

    /**
     * Discards committed metadata, but neither the formation nor a creation or deletion of a topic. No node may run.
     * The next image is that of the acceptance.
     */
    public void loseMetadata() {
        acceptedLossVersion = committedMetadata.getVersion();
        committedMetadata = new CommittedMetadata();
        quorum.discardSuffix(topicChangeIndex, committedMetadata::applyEntry);
        LOG.info("Metadata versions after {} are lost, up to {}", committedMetadata.getVersion(), acceptedLossVersion);
    }

    public long getAcceptedLossVersion() {
        return acceptedLossVersion;
    }

    public ClusterImage getCommittedImage() {
        return committedImage;
    }

    /** Returns whether {@code brokerId} was a whole ISR of a deleted topic whose name is still reserved. */
    public boolean isNameReservedFor(int brokerId) {
        return committedMetadata.getState().getTombstones().stream()
                .anyMatch(tombstone -> tombstone.isrs().contains(List.of(brokerId)));
    }

    public SimulationScheduler getScheduler() {
        return scheduler;
    }

    public long allocateConnectionId() {
        return ++lastConnectionId;
    }

    public SimulationConfig getConfig() {
        return config;
    }

    /** Returns null in a run without an object store. */
    public @Nullable SimulatedTier findTier() {
        return tier;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedQuorum getQuorum() {
        return quorum;
    }

    public SimulatedBroker getBroker(int brokerId) {
        return brokers.get(brokerId - 1);
    }

    public List<SimulatedBroker> getBrokers() {
        return brokers;
    }

    public List<SimulatedController> getControllers() {
        return controllers;
    }

    public List<SimulatedMachine> getMachines() {
        return machines;
    }

    SortedMap<Integer, Endpoint> getControllerEndpoints() {
        SortedMap<Integer, Endpoint> endpoints = new TreeMap<>();
        controllers.forEach(controller -> endpoints.put(controller.getNodeId(), controller.getEndpoint()));
        return endpoints;
    }

    private void applyEntry(MetadataLog.Position position, byte[] entry) {
        committedMetadata.applyEntry(position, entry);
        ClusterImage previous = committedImage;
        committedImage = committedMetadata.createImage();
        if (previous.version() == 0
                || !committedImage.topics().keySet().equals(previous.topics().keySet())) {
            topicChangeIndex = position.index();
        }
        imageListeners.forEach(listener -> listener.accept(committedImage));
    }
}
