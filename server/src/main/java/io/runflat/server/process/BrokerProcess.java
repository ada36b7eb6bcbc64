package io.runflat.server.process;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.runflat.common.Clock;
import io.runflat.common.Endpoint;
import io.runflat.common.file.FileSystem;
import io.runflat.kafka.KafkaEnvironment;
import io.runflat.kafka.KafkaServer;
import io.runflat.kafka.connection.RequestMetrics;
import io.runflat.kafka.group.GroupApis;
import io.runflat.kafka.record.BatchFilter;
import io.runflat.kafka.security.ConnectionCounter;
import io.runflat.kafka.transaction.TransactionApis;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.objectstore.BlockingObjectStore;
import io.runflat.objectstore.PooledObjectStore;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.server.config.NodeConfig;
import io.runflat.server.metrics.ActivityReporter;
import io.runflat.server.metrics.MeteredFileSystem;
import io.runflat.server.node.BrokerEnvironment;
import io.runflat.server.node.BrokerNode;
import io.runflat.server.node.BrokerNodeConfig;
import io.runflat.storage.IoLoops;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.memory.PageAllocator;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.transport.netty.FatalErrors;
import io.runflat.transport.netty.NettyEventLoop;
import io.runflat.transport.netty.ThreadEventLoop;
import io.runflat.transport.netty.UnidentifiedConnections;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A broker with its event loops, listeners and Kafka front end. */
final class BrokerProcess extends NodeProcess {
    private static final int MAX_KEY_MAP_BYTES = 1 << 30;
    private static final long HANDOVER_TIMEOUT_MS = BrokerNode.HANDOVER_TIMEOUT_MS + 2_000;
    private static final long CLOSE_TIMEOUT_MS = 5_000;
    private static final long VOLUME_QUERY_TIMEOUT_MS = 15_000;

    private final BrokerNodeConfig nodeConfig;
    private final NettyEventLoop controlLoop = startMonitoredLoop("control");
    private final List<NettyEventLoop> shardLoops;
    private final ByteBufAllocator logAllocator;
    private volatile @Nullable Components components;

    private record Components(BrokerNode node, KafkaServer kafkaServer) {}

    BrokerProcess(NodeConfig config, HostAccess host, Consumer<String> fatalErrorHandler) {
        super(config, host, fatalErrorHandler);
        nodeConfig = config.createBrokerNodeConfig();
        StorageConfig.Memory memory = config.createStorageConfig(0).memory();
        int directoryCount = config.getDirectories().size();
        logAllocator = PageAllocator.createAllocator(
                memory.budgetBytes() / 16 * directoryCount,
                (memory.budgetBytes() - memory.getColdCacheBytes()) * directoryCount,
                ThreadEventLoop.start("log-memory"));
        List<String> shardNames = IntStream.range(0, nodeConfig.identity().shardCount())
                .mapToObj(index -> "shard-" + index)
                .toList();
        shardLoops = NettyEventLoop.startShards(
                shardNames, Clock.SYSTEM.getCoreCount(), host.socketFamily(), FatalErrors::haltProcess);
        monitor.ifPresent(metrics -> IntStream.range(0, shardLoops.size())
                .forEach(index -> metrics.addEventLoop(shardNames.get(index), shardLoops.get(index))));
    }

    @Override
    void startNode() throws IOException {
        List<MeteredFileSystem> fileSystems =
                config.getDirectories().stream().map(this::createFileSystem).toList();
        BrokerNode node = openNode(fileSystems);
        KafkaServer kafkaServer = new KafkaServer(
                config.createKafkaServerConfig(),
                node.getShards(),
                node.getControllerChannel(),
                node.getDirectories(),
                List.of(
                        new GroupApis(node.getGroupCoordinators(), node.getShards()),
                        new TransactionApis(node.getGroupCoordinators().getTransactions(), node.getShards())),
                new KafkaEnvironment(
                        Runtime.getRuntime().maxMemory(),
                        ThreadEventLoop::start,
                        new SecureRandom(),
                        host.logLevels()));
        node.getLifecycle().getPeerMonitor().setUnresponsivePeerListener(kafkaServer::triggerMetadataRefresh);
        RequestMetrics requests = kafkaServer.getMetrics();
        node.getLifecycle()
                .getPeerMonitor()
                .setClientBytesSupplier(() -> requests.getProducedBytes() + requests.getFetchedBytes());
        node.getLifecycle().getPeerMonitor().setShardCpuSupplier(shardLoops.getFirst()::getMeanGroupCpuNanos);
        new ActivityReporter(node, kafkaServer, fileSystems).registerService(transport, controlLoop);
        Components started = new Components(node, kafkaServer);
        monitor.ifPresent(metrics -> {
            metrics.addAllocator("log", logAllocator);
            metrics.addRecordStages(shardLoops);
            metrics.addBroker(node, kafkaServer, transport);
        });
        ConnectionCounter connections =
                new ConnectionCounter(config.getSecurity().getClientConfig().limits(), Clock.SYSTEM);
        // Binding precedes registration, so a duplicate process fails before it can replace the running one.
        for (Map.Entry<String, Endpoint> listener :
                config.getListeners().bound().entrySet()) {
            String name = listener.getKey();
            Consumer<Channel> clientInitializer = channel -> acceptClient(started, channel, name);
            if (name.equals(config.getListeners().internalName())) {
                // The limits apply once a channel turns out to be a client's, so that clients cannot exclude
                // replication. As in Kafka, it stays open to operators if clients have a listener of their own.
                Consumer<Channel> limitedInitializer = connections.limitInitializer(
                        clientInitializer, config.getListeners().bound().size() > 1);
                listenerBinder.bindListener(
                        name,
                        listener.getValue(),
                        controlLoop,
                        shardLoops,
                        new UnidentifiedConnections(config.getMaxUnidentifiedConnectionCount())::limitInitializer,
                        channel -> transport.acceptChannel(channel, limitedInitializer));
            } else {
                listenerBinder.bindListener(
                        name,
                        listener.getValue(),
                        controlLoop,
                        shardLoops,
                        connections::limitInitializer,
                        clientInitializer);
            }
        }
        components = started;
        node.start(addLimitUpdates(kafkaServer.getMetadataListener(), connections))
                .join();
    }

    /** A change of the connection limits thus applies before the controller acknowledges it. */
    private MetadataListener addLimitUpdates(MetadataListener frontEnd, ConnectionCounter connections) {
        AtomicReference<BrokerOverrides> applied = new AtomicReference<>(BrokerOverrides.EMPTY);
        return (image, onApplied) -> {
            BrokerOverrides overrides = image.overrides();
            if (!overrides.valuesByBroker().equals(applied.getAndSet(overrides).valuesByBroker())) {
                connections.applyOverrides(overrides, config.getNodeId(), config.getMaxSupportedConnectionCount());
            }
            frontEnd.applyImage(image, onApplied);
        };
    }

    @Override
    void drainNode() {
        Components started = components;
        if (started != null) {
            waitForShutdownStep("hand over leadership", started.node().handOverLeadership(), HANDOVER_TIMEOUT_MS);
            waitForShutdownStep(
                    "drain the client connections", started.kafkaServer().drainConnections(), CLOSE_TIMEOUT_MS);
        }
    }

    @Override
    void stopNode() {
        Components started = components;
        if (started != null) {
            started.kafkaServer().close();
            waitForShutdownStep("close the data directories", started.node().close(), CLOSE_TIMEOUT_MS);
        }
    }

    private BrokerNode openNode(List<MeteredFileSystem> fileSystems) throws IOException {
        BrokerEnvironment environment = new BrokerEnvironment(
                controlLoop,
                List.copyOf(shardLoops),
                new CompactionWorker(
                        ThreadEventLoop.start("compaction"),
                        new BatchFilter(),
                        (int) Math.min(MAX_KEY_MAP_BYTES, Runtime.getRuntime().maxMemory() / 16),
                        new SecureRandom().nextLong()),
                ThreadEventLoop.start("group-assignor"),
                IntStream.range(0, config.getDirectories().size())
                        .mapToObj(index -> createDisk(index, fileSystems.get(index)))
                        .toList(),
                config.findObjectStore().map(this::createRemoteStorage).orElse(null),
                transport,
                new SplittableRandom(),
                logAllocator,
                this::decorateChannel,
                fatalErrorHandler);
        try {
            return BrokerNode.open(nodeConfig, environment).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof IOException cause) {
                throw cause;
            }
            throw e;
        }
    }

    /** Two leaders must not draw equal object IDs, so their source is secure. */
    private RemoteStorage createRemoteStorage(BlockingObjectStore store) {
        return new RemoteStorage(
                new PooledObjectStore(store),
                config.createRemoteConfig(),
                PooledObjectStore.createThreadPool("remote-codec-", Math.ceilDiv(shardLoops.size(), 2)),
                ByteBufAllocator.DEFAULT,
                Clock.SYSTEM,
                new SecureRandom());
    }

    private BrokerEnvironment.Disk createDisk(int index, FileSystem fileSystem) {
        Path path = config.getDirectories().get(index);
        String prefix = "disk-" + index + "-";
        IoLoops loops = new IoLoops(
                ThreadEventLoop.start(prefix + "wal"),
                ThreadEventLoop.start(prefix + "background"),
                List.of(ThreadEventLoop.start(prefix + "read-0"), ThreadEventLoop.start(prefix + "read-1")),
                ThreadEventLoop.start(prefix + "sync"));
        // A hung mount must not block this thread. The volume then gets the sizes of the smallest one.
        long volumeBytes = CompletableFuture.supplyAsync(() -> getVolumeBytes(path), loops.backgroundLoop())
                .completeOnTimeout(0L, VOLUME_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        return new BrokerEnvironment.Disk(
                path, config.createStorageConfig(Math.min(volumeBytes, host.maxVolumeBytes())), fileSystem, loops);
    }

    /** Before its first metadata the broker would report an empty cluster, so clients must try another one. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private void acceptClient(Components started, Channel channel, String listenerName) {
        if (started.node().getShards().getImage().brokers().isEmpty()) {
            channel.close();
            return;
        }
        int shardIndex = 0;
        while (!shardLoops.get(shardIndex).getNettyLoop().equals(channel.eventLoop())) {
            shardIndex++;
        }
        started.kafkaServer().acceptChannel(channel, listenerName, shardIndex);
    }

    /** {@code directory} may not exist yet. */
    private static long getVolumeBytes(Path directory) {
        File ancestor = directory.toFile();
        while (!ancestor.exists() && ancestor.getParentFile() != null) {
            ancestor = ancestor.getParentFile();
        }
        return ancestor.getTotalSpace();
    }
}
