package io.runflat.server.process;

import io.netty.buffer.ByteBufAllocator;
import io.runflat.common.Clock;
import io.runflat.common.file.FileSystem;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.fault.FaultInjector;
import io.runflat.server.metrics.MeteredFileSystem;
import io.runflat.server.metrics.NodeMonitor;
import io.runflat.storage.file.LocalFileSystem;
import io.runflat.transport.netty.FatalErrors;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.NettyTransport;
import io.runflat.transport.netty.ThreadEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node, which is the only one of its JVM except in a training run. Its threads are daemons and end with the process,
 * which is safe at any moment.
 */
public abstract sealed class NodeProcess permits BrokerProcess, ControllerProcess {
    private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

    final NodeConfig config;
    final HostAccess host;
    final Consumer<String> fatalErrorHandler;
    /** The adaptive allocator. The pooled one takes an arena lock for every buffer above 32 KiB. */
    final ByteBufAllocator networkAllocator = ByteBufAllocator.DEFAULT;

    final NettyTransport transport;
    final ListenerBinder listenerBinder;
    final Optional<NodeMonitor> monitor;
    private final Optional<FaultInjector> faultInjector;

    NodeProcess(NodeConfig config, HostAccess host, Consumer<String> fatalErrorHandler) {
        this.config = config;
        this.host = host;
        this.fatalErrorHandler = fatalErrorHandler;
        transport = new NettyTransport(
                config.getClusterId(), networkAllocator, config.getSecurity().createInternalSecurity());
        listenerBinder = new ListenerBinder(config.getSecurity(), networkAllocator);
        monitor = config.findMetricsEndpoint().map(endpoint -> new NodeMonitor(config, endpoint));
        monitor.ifPresent(metrics -> metrics.addAllocator("network", networkAllocator));
        faultInjector = config.findFaultControlFile()
                .map(file -> FaultInjector.start(file, ThreadEventLoop.start("fault-injection")));
    }

    /** {@code fatalErrorHandler} receives, on any thread, the reason why the process must exit. */
    public static NodeProcess create(
            Path configFile, NodeConfig config, HostAccess host, Consumer<String> fatalErrorHandler) {
        return switch (config.getRole()) {
            case BROKER -> new BrokerProcess(config, host, fatalErrorHandler);
            case CONTROLLER -> new ControllerProcess(configFile, config, host, fatalErrorHandler);
        };
    }

    /**
     * Blocks until the node is serving, which needs a quorum of controllers.
     *
     * @throws IOException if a listener cannot be bound or no data directory opens
     */
    public final void start() throws IOException {
        // First, so that the probes answer during recovery.
        if (monitor.isPresent()) {
            monitor.get().bindListener();
        }
        startNode();
        monitor.ifPresent(NodeMonitor::markStarted);
        ProcessFiles.startMaintenance(ThreadEventLoop.start("program-files"));
    }

    /** Blocks for a bounded time, after which the process should exit. May run while {@link #start} blocks. */
    public final void shutDown() {
        monitor.ifPresent(NodeMonitor::markShuttingDown);
        drainNode();
        stopNode();
    }

    /** Like {@link #shutDown}, but the other nodes see a crash. For a training run, which cannot end one process. */
    public final void stopWithoutHandover() {
        stopNode();
    }

    abstract void startNode() throws IOException;

    void drainNode() {}

    abstract void stopNode();

    final NettyEventLoop startMonitoredLoop(String threadName) {
        NettyEventLoop loop = NettyEventLoop.start(threadName, host.socketFamily(), FatalErrors::haltProcess);
        monitor.ifPresent(metrics -> metrics.addEventLoop(threadName, loop));
        return loop;
    }

    final MeteredFileSystem createFileSystem(Path dataDirectory) {
        FileSystem local = new LocalFileSystem();
        FileSystem faulty = faultInjector
                .map(injector -> injector.decorateFileSystem(local, dataDirectory))
                .orElse(local);
        // A broker without a metrics listener also reports its disks, for the overview page of another.
        MeteredFileSystem metered = new MeteredFileSystem(faulty, dataDirectory, Clock.SYSTEM);
        metered.startSpacePolling(
                ThreadEventLoop.start("disk-" + config.getDirectories().indexOf(dataDirectory) + "-space"));
        monitor.ifPresent(metrics -> metrics.addDisk(metered));
        return metered;
    }

    final ControllerChannel decorateChannel(ControllerChannel channel) {
        return faultInjector.map(injector -> injector.decorateChannel(channel)).orElse(channel);
    }

    /** A failed or stalled step must not prevent the exit. */
    static void waitForShutdownStep(String description, CompletableFuture<?> step, long timeoutMs) {
        try {
            step.copy().orTimeout(timeoutMs, TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            LOG.warn(
                    "Could not {} within {} ms; exiting anyway, which is as safe as a crash: {}",
                    description,
                    timeoutMs,
                    String.valueOf(e.getCause()));
        }
    }
}
