package io.runflat.server.training;

import io.runflat.kafka.config.LogLevels;
import io.runflat.kafka.training.TrainingClient;
import io.runflat.server.config.Machine;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.config.PropertiesFile;
import io.runflat.server.process.HostAccess;
import io.runflat.server.process.NodeProcess;
import io.runflat.transport.netty.SocketFamily;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs a controller, four brokers and clients in this JVM, through a handover, substitutes, a restart, a tail join, the
 * return of leadership and a failover. It opens no port: the nodes use socket files. Their threads end with the
 * process.
 */
public final class TrainingRun {
    private static final int BROKER_COUNT = 4;
    private static final int CONTROLLER_ID = 1001;
    private static final long NODE_MEMORY_BYTES = 512L << 20;
    private static final long MAX_VOLUME_BYTES = 512L << 20;
    private static final Duration MIN_PHASE_LENGTH = Duration.ofMillis(500);
    private static final Duration RETURN_PHASE_LENGTH = Duration.ofMillis(2_500);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private static final String COMMON_SETTINGS = """
            cluster.id=training
            controller.quorum.voters=1001@127.0.0.1:1001
            listener.security.protocol.map=CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT
            num.partitions=48
            offsets.topic.num.partitions=8
            group.initial.rebalance.delay.ms=0
            """;

    private final Path directory;
    private final SocketFamily.UnixDomain sockets;
    private final Consumer<String> fatalErrorHandler;

    /** {@code directory} must be empty, and accessible only to this user. */
    public TrainingRun(Path directory, Consumer<String> fatalErrorHandler) {
        this.directory = directory;
        this.sockets = new SocketFamily.UnixDomain(directory);
        this.fatalErrorHandler = fatalErrorHandler;
    }

    /** Returns only if the clients made progress in every phase, so the caller needs a timeout. */
    public void runPhases() throws IOException, InterruptedException {
        startNode(CONTROLLER_ID, "process.roles=controller\nlisteners=CONTROLLER://127.0.0.1:" + CONTROLLER_ID);
        startBroker(1, 1);
        startBroker(2, 2);
        NodeProcess crashingBroker = startBroker(3, 3);
        NodeProcess restartedBroker = startBroker(BROKER_COUNT, BROKER_COUNT);
        List<TrainingClient> clients = TrainingClient.createClients(sockets::getAddress, /* bootstrapPort= */ 1);
        clients.forEach(
                client -> Thread.ofPlatform().daemon().name("training-client").start(client::runRounds));
        waitForProgress(clients, MIN_PHASE_LENGTH);
        restartedBroker.shutDown();
        waitForProgress(clients, MIN_PHASE_LENGTH);
        // A node's listeners close only with its process, so the successor needs other socket files.
        startBroker(BROKER_COUNT, BROKER_COUNT + 1);
        waitForProgress(clients, RETURN_PHASE_LENGTH);
        crashingBroker.stopWithoutHandover();
        waitForProgress(clients, MIN_PHASE_LENGTH);
    }

    private NodeProcess startBroker(int brokerId, int clientPort) throws IOException {
        return startNode(brokerId, """
                process.roles=broker
                listeners=CLIENT://127.0.0.1:%d,INTERNAL://127.0.0.1:%d
                inter.broker.listener.name=INTERNAL
                """.formatted(clientPort, 100 + clientPort));
    }

    private NodeProcess startNode(int nodeId, String settings) throws IOException {
        Path configFile = Files.writeString(
                directory.resolve(nodeId + ".properties"),
                "%snode.id=%d\nlog.dirs=%s\n%s"
                        .formatted(COMMON_SETTINGS, nodeId, directory.resolve("data-" + nodeId), settings));
        Machine machine =
                new Machine(2, NODE_MEMORY_BYTES, Machine.detectMachine().maxOpenFileCount());
        NodeConfig config = NodeConfig.parseEntries(PropertiesFile.readEntries(configFile, _ -> {}), machine, _ -> {});
        NodeProcess process = NodeProcess.create(
                configFile, config, new HostAccess(sockets, MAX_VOLUME_BYTES, LogLevels.NONE), fatalErrorHandler);
        process.start();
        return process;
    }

    /** Waits until every client has completed a round, and then for {@code length}. */
    private static void waitForProgress(List<TrainingClient> clients, Duration length) throws InterruptedException {
        for (TrainingClient client : clients) {
            long initialCount = client.getRoundCount();
            while (client.getRoundCount() == initialCount) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
        Thread.sleep(length);
    }
}
