package io.runflat.kafka;

import io.netty.channel.embedded.EmbeddedChannel;
import io.runflat.groups.GroupCluster;
import io.runflat.kafka.config.KafkaServerConfig;
import io.runflat.kafka.config.LogLevels;
import io.runflat.kafka.group.GroupApis;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.kafka.transaction.TransactionApis;
import io.runflat.metadata.TopicDefaults;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import java.util.List;
import java.util.TreeMap;

/** Serves client connections with the coordinator of a {@link GroupCluster}'s first broker. */
final class GroupServer implements AutoCloseable {
    static final int MEMORY_BYTES = 1 << 20;

    final GroupCluster cluster = new GroupCluster(1);
    final ClientMemory memory = new ClientMemory(pool -> pool == Pool.OTHER_HEAP ? 64 << 20 : MEMORY_BYTES);

    private final SimulatedProcess workers = cluster.getScheduler().createProcess("workers");
    final SimulatedEventLoop patternLoop = workers.createLoop("pattern");

    /** Only serves as the controller. */
    private final TestBroker controller = new TestBroker();

    private final KafkaServer server = new KafkaServer(
            new KafkaServerConfig(
                    0,
                    "cluster",
                    false,
                    TopicDefaults.STANDARD,
                    20 << 20,
                    600_000,
                    MEMORY_BYTES,
                    MEMORY_BYTES,
                    new TreeMap<>(),
                    SecurityConfig.DISABLED),
            cluster.getShards(0),
            controller,
            List.of(),
            List.of(
                    new GroupApis(cluster.getBroker(0), cluster.getShards(0)),
                    new TransactionApis(cluster.getBroker(0).getTransactions(), cluster.getShards(0))),
            new KafkaEnvironment(
                    1 << 30,
                    name -> name.startsWith("pattern") ? patternLoop : workers.createLoop(name),
                    cluster.getScheduler().createRandom(),
                    LogLevels.NONE),
            memory);

    TestClient connectClient() {
        EmbeddedChannel channel = new EmbeddedChannel();
        server.acceptChannel(channel, "CLIENT", 0);
        return new TestClient(channel, cluster.getScheduler());
    }

    @Override
    public void close() {
        server.close();
        controller.close();
    }
}
