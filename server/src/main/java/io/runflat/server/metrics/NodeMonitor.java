package io.runflat.server.metrics;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.runflat.common.Clock;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.RecordStage;
import io.runflat.common.StageLatencies;
import io.runflat.control.log.MetadataLog;
import io.runflat.controller.Controller;
import io.runflat.kafka.KafkaServer;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.config.Role;
import io.runflat.server.node.BrokerNode;
import io.runflat.server.overview.OverviewCollector;
import io.runflat.server.overview.PageFile;
import io.runflat.transport.Transport;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.SocketListener;
import io.runflat.transport.netty.ThreadEventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's metrics and probes. Exists only if {@code metrics.listener} is set. Thread-safe. */
public final class NodeMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMonitor.class);

    private final NodeConfig config;
    private final Endpoint endpoint;
    private final MetricsCollector collector = new MetricsCollector(ThreadEventLoop.start("metrics-collector"));
    private final List<EventLoopMonitor> loopMonitors = new CopyOnWriteArrayList<>();
    private volatile Supplier<Optional<String>> roleReadinessProblem = Optional::empty;
    private volatile @Nullable OverviewCollector overview;
    private volatile boolean hasStarted;
    private volatile boolean isShuttingDown;

    public NodeMonitor(NodeConfig config, Endpoint endpoint) {
        this.config = config;
        this.endpoint = endpoint;
        collector.addSource(this::collectNodeMetrics);
        collector.addSource(new EventCounters(config.getRole()));
    }

    /** @throws IOException if the port cannot be bound */
    public void bindListener() throws IOException {
        NettyEventLoop loop = NettyEventLoop.start("metrics-http");
        boolean isBroker = config.getRole() == Role.BROKER;
        HttpEndpoint http = new HttpEndpoint(
                loop,
                collector::collectText,
                this::findLivenessProblem,
                this::findReadinessProblem,
                isBroker ? PageFile.loadFiles() : Map.of(),
                this::collectOverview);
        SocketListener.bind(endpoint, loop, List.of(loop), ByteBufAllocator.DEFAULT, http::acceptChannel);
        LOG.info("Serving {}/metrics, /live and /ready at http://{}", isBroker ? "the overview page, " : "", endpoint);
    }

    public void markStarted() {
        hasStarted = true;
        // Loads the classes of a scrape now, because their jars may be on a disk that stalls later.
        var _ = collector.collectText();
    }

    public void markShuttingDown() {
        isShuttingDown = true;
    }

    public void addEventLoop(String name, EventLoop loop) {
        EventLoopMonitor monitor = EventLoopMonitor.start(name, loop);
        loopMonitors.add(monitor);
        collector.addSource(monitor);
    }

    public void addRecordStages(List<NettyEventLoop> shardLoops) {
        StageLatencies latencies = new StageLatencies();
        shardLoops.forEach(loop -> loop.setStageLatencies(latencies));
        collector.addSource(scrape -> {
            for (RecordStage stage : RecordStage.values()) {
                scrape.addHistogram(Metric.STAGE_DURATION_SECONDS, latencies.getHistogram(stage), stage);
            }
        });
    }

    public void addAllocator(String poolName, ByteBufAllocator allocator) {
        if (allocator instanceof ByteBufAllocatorMetricProvider provider) {
            collector.addSource(scrape ->
                    scrape.addValue(Metric.OFF_HEAP_BYTES, provider.metric().usedDirectMemory(), poolName));
        }
    }

    public void addBroker(BrokerNode node, KafkaServer kafkaServer, Transport transport) {
        overview = new OverviewCollector(config, node.getLifecycle(), transport);
        BrokerMetrics metrics = new BrokerMetrics(config, node, kafkaServer);
        roleReadinessProblem = metrics::findReadinessProblem;
        collector.addSource(metrics);
        collector.addSource(new TrafficMetrics(config, node, kafkaServer));
        collector.addSource(
                new PartitionMetrics(node.getShards(), node.getGroupCoordinators(), config.getMaxMetricSeriesCount()));
    }

    public void addController(Controller controller, EventLoop loop) {
        ControllerMetrics metrics = new ControllerMetrics(controller, loop);
        roleReadinessProblem = metrics::findReadinessProblem;
        collector.addSource(metrics);
    }

    public void addDisk(MeteredFileSystem disk) {
        collector.addSource(disk);
    }

    public MetadataLog decorateLog(MetadataLog log) {
        MeteredMetadataLog metered = new MeteredMetadataLog(log, Clock.SYSTEM);
        collector.addSource(metered);
        return metered;
    }

    /** Empty until a broker has joined the cluster. */
    private Optional<CompletableFuture<byte[]>> collectOverview() {
        return Optional.ofNullable(hasStarted ? overview : null).map(OverviewCollector::collectJson);
    }

    private Optional<String> findLivenessProblem() {
        return loopMonitors.stream()
                .flatMap(monitor -> monitor.findLivenessProblem().stream())
                .findFirst();
    }

    private Optional<String> findReadinessProblem() {
        if (isShuttingDown) {
            return Optional.of("the node is shutting down");
        }
        if (!hasStarted) {
            return Optional.of("the node is recovering its data or waiting for the controllers");
        }
        return findLivenessProblem().or(roleReadinessProblem);
    }

    private void collectNodeMetrics(Scrape scrape) {
        scrape.addValue(Metric.NODE_INFO, 1, config.getRole(), config.getNodeId(), config.getClusterId());
        scrape.addFlag(Metric.READY, findReadinessProblem().isEmpty());
        config.getSecurity()
                .getTlsContexts()
                .forEach((listenerName, context) -> scrape.addValue(
                        Metric.CERTIFICATE_EXPIRY_TIMESTAMP_SECONDS,
                        context.getCertificate().getNotAfter().toInstant().getEpochSecond(),
                        listenerName));
    }
}
