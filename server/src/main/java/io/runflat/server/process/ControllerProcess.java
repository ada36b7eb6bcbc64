package io.runflat.server.process;

import io.runflat.common.Endpoint;
import io.runflat.controller.ControllerConfig;
import io.runflat.controller.raft.QuorumConfig;
import io.runflat.controller.raft.RatisMetadataLog;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.node.ControllerNode;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.ThreadEventLoop;
import io.runflat.transport.netty.UnidentifiedConnections;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** A controller with one port, which serves Raft and the brokers. */
final class ControllerProcess extends NodeProcess {
    private static final long CLOSE_TIMEOUT_MS = 5_000;

    /** Raft has its own loop, so that its heartbeats do not queue behind a large metadata change. */
    private final NettyEventLoop raftLoop = startMonitoredLoop("raft-network");

    private final RatisMetadataLog log;
    private final ControllerNode node;
    private final VoterReloader voterReloader;

    ControllerProcess(Path configFile, NodeConfig config, HostAccess host, Consumer<String> fatalErrorHandler) {
        super(config, host, fatalErrorHandler);
        NettyEventLoop controllerLoop = startMonitoredLoop("controller");
        ControllerConfig controllerConfig = config.createControllerConfig()
                .withHeapBytes(Runtime.getRuntime().maxMemory());
        voterReloader = new VoterReloader(configFile, controllerConfig.voters());
        Path directory = config.getDirectories().getFirst();
        log = new RatisMetadataLog(
                new QuorumConfig(
                        config.getClusterId(),
                        config.getNodeId(),
                        controllerConfig.voters(),
                        directory,
                        controllerConfig.acceptedLossVersion() > 0,
                        voterReloader::getConfiguredIds),
                transport,
                createFileSystem(directory),
                controllerLoop,
                raftLoop,
                error -> fatalErrorHandler.accept(Objects.requireNonNullElse(error.getMessage(), error.toString())));
        // Clients must not be able to predict the formation ID, from which the decoy salts of SCRAM are derived.
        node = new ControllerNode(
                controllerConfig,
                controllerLoop,
                ThreadEventLoop.start("balance-planner"),
                transport,
                monitor.map(metrics -> metrics.decorateLog(log)).orElse(log),
                new SecureRandom(),
                fatalErrorHandler);
        monitor.ifPresent(metrics -> metrics.addController(node.getController(), controllerLoop));
    }

    @Override
    void startNode() throws IOException {
        for (Map.Entry<String, Endpoint> listener :
                config.getListeners().bound().entrySet()) {
            listenerBinder.bindListener(
                    listener.getKey(),
                    listener.getValue(),
                    raftLoop,
                    List.of(raftLoop),
                    new UnidentifiedConnections(config.getMaxUnidentifiedConnectionCount())::limitInitializer,
                    transport::acceptChannel);
        }
        voterReloader.start();
        node.start().join();
    }

    @Override
    void stopNode() {
        voterReloader.close();
        node.close();
        waitForShutdownStep("close the metadata log", log.getTerminationFuture(), CLOSE_TIMEOUT_MS);
    }
}
