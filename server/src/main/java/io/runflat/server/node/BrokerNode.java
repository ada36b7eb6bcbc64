package io.runflat.server.node;

import io.runflat.common.Checks;
import io.runflat.groups.GroupCoordinators;
import io.runflat.kafka.schedule.FairExecutor;
import io.runflat.lifecycle.BrokerLifecycle;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.replication.Shards;
import io.runflat.replication.catalog.CatalogExporter;
import io.runflat.replication.catalog.DeletionExportingChannel;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.replication.load.LoadReporter;
import io.runflat.replication.remote.RemoteStoreManager;
import io.runflat.replication.shard.ReplicaManager;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.remote.RemoteStorage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A broker without its Kafka front end: storage, replication, groups and the broker session. Thread-safe. */
public final class BrokerNode {
    public static final long HANDOVER_TIMEOUT_MS = 10_000;

    private final List<DataDirectory> directories;
    private final BrokerLifecycle lifecycle;
    private final ControllerChannel clientChannel;
    private final ReplicaManager replicaManager;
    private final CompactionWorker compactionWorker;
    private final GroupCoordinators groupCoordinators;
    private final List<MetadataListener> metadataListeners = new ArrayList<>();
    private final @Nullable RemoteStorage remoteStorage;

    private BrokerNode(
            BrokerNodeConfig config,
            BrokerEnvironment environment,
            List<DataDirectory> directories,
            SplittableRandom random) {
        this.directories = directories;
        compactionWorker = environment.compactionWorker();
        lifecycle = new BrokerLifecycle(
                config.identity(),
                config.controllers(),
                environment.controlLoop(),
                environment.transport(),
                directories,
                listUnopenedIndexes(environment.disks(), directories),
                random.split(),
                environment.fatalErrorHandler());
        ControllerChannel controllerChannel = environment.channelDecorator().apply(lifecycle.getChannel());
        replicaManager = new ReplicaManager(
                config.identity().brokerId(),
                environment.shardLoops(),
                directories,
                config.maxCatchUpBytes(),
                lifecycle.getPeerMonitor().createMonitoredTransport(),
                controllerChannel,
                compactionWorker,
                lifecycle.getClusterClock());
        remoteStorage = environment.remoteStorage();
        ControllerChannel storeChannel = controllerChannel;
        if (remoteStorage != null) {
            replicaManager.setRemoteStores(remoteStorage::createShard);
            RemoteStoreManager storeManager = new RemoteStoreManager(
                    config.identity().brokerId(),
                    config.identity().clusterId(),
                    remoteStorage,
                    environment.controlLoop(),
                    controllerChannel);
            metadataListeners.add(storeManager);
            storeChannel = storeManager.createClientChannel();
        }
        metadataListeners.add(replicaManager);
        metadataListeners.add(new LoadReporter(
                config.identity().brokerId(),
                environment.controlLoop(),
                replicaManager.getLoadSources(),
                directories,
                controllerChannel));
        groupCoordinators = GroupCoordinators.start(
                config.identity().brokerId(),
                config.groups(),
                config.topicDefaults(),
                replicaManager,
                replicaManager.getTransactionRouter(),
                environment.transport(),
                controllerChannel,
                lifecycle.getClusterClock(),
                new FairExecutor(
                                List.of(environment.assignorLoop()),
                                /* maxBusyPercent= */ 100,
                                /* initialCostNanos= */ 0)::createFlow,
                random);
        if (remoteStorage != null) {
            CatalogExporter exporter = new CatalogExporter(
                    config.identity().brokerId(),
                    remoteStorage,
                    environment.controlLoop(),
                    replicaManager,
                    groupCoordinators::captureOffsets);
            exporter.start();
            storeChannel = new DeletionExportingChannel(storeChannel, replicaManager, exporter);
        }
        clientChannel = storeChannel;
        lifecycle.getPeerMonitor().setIsolationListener(replicaManager::setIsolated);
        lifecycle.getPeerMonitor().setMinorityListener(replicaManager::setMinority);
        lifecycle.getPeerMonitor().setStalledPartitionSupplier(replicaManager::getStalledPartitions);
        for (DataDirectory directory : directories) {
            for (int index = 0; index < environment.shardLoops().size(); index++) {
                directory.getLogStore(index).setClusterClock(lifecycle.getClusterClock());
            }
        }
    }

    private static List<Integer> listUnopenedIndexes(
            List<BrokerEnvironment.Disk> disks, List<DataDirectory> directories) {
        List<Path> openPaths = directories.stream().map(DataDirectory::getPath).toList();
        return IntStream.range(0, disks.size())
                .filter(index -> !openPaths.contains(disks.get(index).path()))
                .boxed()
                .toList();
    }

    /** Recovers the data directories in parallel. Fails with an {@link IOException} only if none of them opens. */
    public static CompletableFuture<BrokerNode> open(BrokerNodeConfig config, BrokerEnvironment environment) {
        int shardCount = config.identity().shardCount();
        int loopCount = environment.shardLoops().size();
        Checks.checkState(
                shardCount == loopCount,
                "shardCount differs from the loop count: shardCount=%s, loopCount=%s",
                shardCount,
                loopCount);
        SplittableRandom random = new SplittableRandom(environment.random().nextLong());
        return DirectoryOpener.openDirectories(environment, random.split())
                .thenApplyAsync(
                        directories -> new BrokerNode(config, environment, directories, random),
                        environment.controlLoop());
    }

    /** Registers with the controller, retrying without limit. Completes when the broker is serving. */
    public CompletableFuture<Void> start(MetadataListener frontEnd) {
        metadataListeners.add(frontEnd);
        return lifecycle.start(List.copyOf(metadataListeners));
    }

    public @Nullable RemoteStorage findRemoteStorage() {
        return remoteStorage;
    }

    public long getUploadBacklogBytes() {
        return replicaManager.getUploadBacklogBytes();
    }

    public CompactionWorker.Statistics getCompactionStatistics() {
        return compactionWorker.getStatistics();
    }

    public BackfillProgress getBackfillProgress() {
        return replicaManager.getBackfillProgress();
    }

    /** Moves the leaderships to other brokers. Completes after clients have had time to receive leader hints. */
    public CompletableFuture<Void> handOverLeadership() {
        return lifecycle.shutDown(HANDOVER_TIMEOUT_MS);
    }

    /** Ends the broker session and writes what is pending. Does not complete while a disk is stalled. */
    public CompletableFuture<Void> close() {
        // Once the session is closed, the controller assumes that this process has ended, and waits for none of its
        // leases.
        replicaManager.stopReads();
        lifecycle.close();
        return CompletableFuture.allOf(directories.stream()
                .map(directory -> directory.shortenReplay().thenCompose(_ -> directory.close()))
                .toArray(CompletableFuture[]::new));
    }

    public List<DataDirectory> getDirectories() {
        return directories;
    }

    public BrokerLifecycle getLifecycle() {
        return lifecycle;
    }

    public ControllerChannel getControllerChannel() {
        return clientChannel;
    }

    public Shards getShards() {
        return replicaManager;
    }

    public GroupCoordinators getGroupCoordinators() {
        return groupCoordinators;
    }
}
