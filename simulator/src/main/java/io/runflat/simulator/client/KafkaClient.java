package io.runflat.simulator.client;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulationScheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** One client's connections, at most one per broker. Connections stay open after an error response. */
public final class KafkaClient {
    public static final int NO_BROKER = -1;

    private static final int MAX_REQUEST_DELAY_MS = 2_000;

    private final SimulatedCluster cluster;
    private final ClientPolicy policy;
    private final RandomGenerator random;
    private final int requestTimeoutMs;
    private final Map<Integer, KafkaConnection> connections = new TreeMap<>();
    private final Map<Integer, Long> throttleEndTimesMs = new TreeMap<>();
    private final List<Integer> bootstrapBrokerIds;
    private List<Integer> knownBrokerIds;
    private BooleanSupplier delayCondition = () -> false;
    private Runnable readyListener = () -> {};
    private Runnable disconnectListener = () -> {};

    public KafkaClient(SimulatedCluster cluster, ClientPolicy policy) {
        this.cluster = cluster;
        this.policy = policy;
        this.random = cluster.getScheduler().createRandom();
        // A default timeout would keep the client waiting on a paused broker until the faults have ended.
        this.requestTimeoutMs = cluster.getConfig().scenario().hasSingleFaults()
                ? policy.getDefaultProduceTimeoutMs()
                : Randomness.drawLogUniform(random, 300, 3_000);
        this.bootstrapBrokerIds =
                cluster.getBrokers().stream().map(SimulatedBroker::getNodeId).toList();
        this.knownBrokerIds = bootstrapBrokerIds;
    }

    public ClientPolicy getPolicy() {
        return policy;
    }

    public int getRequestTimeoutMs() {
        return requestTimeoutMs;
    }

    /** Returns the ID of the connection. {@code callback} receives null after a timeout or a disconnect. */
    public <R extends ApiMessage> long sendRequest(
            int brokerId, ApiMessage request, Class<R> responseType, Consumer<@Nullable R> callback) {
        return sendRequest(brokerId, request, 0, responseType, callback);
    }

    /** {@code maxWaitMs} is how long the broker may hold the request, and extends the timeout. */
    public <R extends ApiMessage> long sendRequest(
            int brokerId, ApiMessage request, int maxWaitMs, Class<R> responseType, Consumer<@Nullable R> callback) {
        KafkaConnection connection = connections.computeIfAbsent(brokerId, this::openConnection);
        short version = policy.getVersion(ApiKeys.forId(request.apiKey()));
        int timeoutMs = policy.getSocketTimeoutMs(requestTimeoutMs) + maxWaitMs;
        if (connection.isIdle() && delayCondition.getAsBoolean()) {
            CodeProbes.recordHit("client.request_delayed");
            connections.remove(brokerId);
            SimulationScheduler scheduler = cluster.getScheduler();
            scheduler.scheduleMs(0, () -> callback.accept(null));
            scheduler.scheduleMs(Randomness.drawLogUniform(random, 1, MAX_REQUEST_DELAY_MS), () -> {
                if (!connection.isClosed()) {
                    connection.sendRequest(request, version, timeoutMs, _ -> connection.close());
                }
            });
        } else {
            connection.sendRequest(
                    request, version, timeoutMs, response -> callback.accept(responseType.cast(response)));
        }
        return connection.getId();
    }

    /**
     * A request for which {@code condition} holds fails at once, and the client continues on a new connection. The
     * broker receives it later on the old one, which it still takes for open.
     */
    public void setDelayCondition(BooleanSupplier condition) {
        delayCondition = condition;
    }

    /**
     * Returns whether the broker has answered ApiVersions on the open connection and its throttle time has passed, and
     * opens a connection if there is none. The stock producers take no batch from their queues before that.
     */
    public boolean requireReadyConnection(int brokerId) {
        return connections.computeIfAbsent(brokerId, this::openConnection).isReady()
                && cluster.getScheduler().getNowMs() >= throttleEndTimesMs.getOrDefault(brokerId, 0L);
    }

    /** Applies a response's {@code throttle_time_ms}, which outlasts the connection. librdkafka ignores it. */
    public void throttleBroker(int brokerId, int throttleTimeMs) {
        if (throttleTimeMs > 0 && policy != ClientPolicy.LIBRDKAFKA) {
            throttleEndTimesMs.merge(brokerId, cluster.getScheduler().getNowMs() + throttleTimeMs, Math::max);
            cluster.getScheduler().scheduleMs(throttleTimeMs, readyListener);
        }
    }

    public void setReadyListener(Runnable listener) {
        readyListener = listener;
    }

    /** Chooses the broker for a request that any broker can answer. */
    public int chooseBroker() {
        List<Integer> connectedIds = knownBrokerIds.stream()
                .filter(brokerId -> connections.containsKey(brokerId)
                        && connections.get(brokerId).isIdle())
                .toList();
        return Randomness.pickElement(
                random, policy.prefersOpenConnection() && !connectedIds.isEmpty() ? connectedIds : knownBrokerIds);
    }

    public void closeConnections() {
        List.copyOf(connections.values()).forEach(KafkaConnection::close);
    }

    void setKnownBrokerIds(List<Integer> brokerIds) {
        knownBrokerIds = brokerIds;
    }

    void setDisconnectListener(Runnable listener) {
        disconnectListener = listener;
    }

    private KafkaConnection openConnection(int brokerId) {
        KafkaConnection connection =
                new KafkaConnection(cluster, brokerId, closed -> removeConnection(brokerId, closed));
        connection.sendRequest(
                new ApiVersionsRequestData()
                        .setClientSoftwareName(policy.getSoftwareName())
                        .setClientSoftwareVersion("1"),
                policy.getVersion(ApiKeys.API_VERSIONS),
                policy.getSocketTimeoutMs(requestTimeoutMs),
                response -> {
                    if (response != null) {
                        connection.markReady();
                        readyListener.run();
                    }
                });
        return connection;
    }

    private void removeConnection(int brokerId, KafkaConnection connection) {
        connections.remove(brokerId, connection);
        if (!connection.isEstablished()) {
            knownBrokerIds = bootstrapBrokerIds;
        }
        disconnectListener.run();
    }
}
