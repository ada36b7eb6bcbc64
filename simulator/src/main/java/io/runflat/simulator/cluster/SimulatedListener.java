package io.runflat.simulator.cluster;

import io.runflat.common.EventLoop;
import io.runflat.kafka.KafkaEnvironment;
import io.runflat.kafka.KafkaServer;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.config.LogLevels;
import io.runflat.kafka.group.GroupApis;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.kafka.transaction.TransactionApis;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.metadata.TopicDefaults;
import io.runflat.replication.Shard;
import io.runflat.server.node.BrokerNode;
import io.runflat.transport.Connection;
import io.runflat.transport.ConnectionListener;
import io.runflat.transport.Transport;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The production {@link KafkaServer} of one broker process, listening on the simulated network. */
final class SimulatedListener {
    static final String NAME = "CLIENT";

    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final long IDLE_TIMEOUT_MS = 600_000;
    private static final long HEAP_BYTES = 512 << 20;

    private final SimulatedBroker broker;
    private final BrokerNode node;
    private final KafkaServer server;
    private final List<EventLoop> loops;

    SimulatedListener(SimulatedBroker broker, BrokerNode node, Transport transport) {
        this.broker = broker;
        this.node = node;
        EventLoop workerLoop = broker.createLoop("worker");
        List<? extends Shard> shards = node.getShards().getShards();
        this.loops = Stream.concat(shards.stream().map(Shard::getLoop), Stream.of(workerLoop))
                .toList();
        this.server = new KafkaServer(
                createConfig(),
                node.getShards(),
                node.getControllerChannel(),
                node.getDirectories(),
                List.of(
                        new GroupApis(node.getGroupCoordinators(), node.getShards()),
                        new TransactionApis(node.getGroupCoordinators().getTransactions(), node.getShards())),
                new KafkaEnvironment(
                        HEAP_BYTES,
                        _ -> workerLoop,
                        broker.cluster.getScheduler().createRandom(),
                        LogLevels.NONE));
        node.getLifecycle().getPeerMonitor().setUnresponsivePeerListener(server::triggerMetadataRefresh);
        for (int index = 0; index < broker.cluster.getConfig().maxShardCount(); index++) {
            Shard shard = shards.get(index % shards.size());
            transport.registerService(
                    getServiceName(index), shard.getLoop(), connection -> acceptConnection(connection, shard));
        }
    }

    /** A service has one loop, so there is one for each {@code index} below the run's maximum shard count. */
    static String getServiceName(int index) {
        return "kafka-" + index;
    }

    MetadataListener getMetadataListener() {
        return server.getMetadataListener();
    }

    CompletableFuture<Void> drainConnections() {
        return server.drainConnections();
    }

    void close() {
        server.close();
    }

    private KafkaServerConfig createConfig() {
        return new KafkaServerConfig(
                broker.getNodeId(),
                SimulatedCluster.CLUSTER_ID,
                false,
                TopicDefaults.STANDARD,
                MAX_REQUEST_BYTES,
                IDLE_TIMEOUT_MS,
                broker.cluster.getConfig().clientMemoryBytes(),
                broker.cluster.getConfig().clientMemoryBytes(),
                new TreeMap<>(),
                SecurityConfig.DISABLED);
    }

    /** Like the production listener, closes connections until the broker has its first metadata. */
    private ConnectionListener acceptConnection(Connection connection, Shard shard) {
        SimulatedChannel channel = new SimulatedChannel(
                broker.cluster.allocateConnectionId(), connection, shard.getLoop(), loops, broker.random);
        channel.config().setAllocator(broker.getProcess().getAllocator());
        if (node.getShards().getImage().brokers().isEmpty()) {
            var _ = channel.close();
        } else {
            server.acceptChannel(channel, NAME, shard.getIndex());
        }
        return channel;
    }
}
