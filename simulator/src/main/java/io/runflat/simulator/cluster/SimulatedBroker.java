package io.runflat.simulator.cluster;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.TransactionConfig;
import io.runflat.kafka.record.BatchFilter;
import io.runflat.lifecycle.BrokerIdentity;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicDefaults;
import io.runflat.replication.Partition;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.server.node.BrokerEnvironment;
import io.runflat.server.node.BrokerNode;
import io.runflat.server.node.BrokerNodeConfig;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.IoLoops;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.remote.RemoteConfig;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.testkit.SimulatedCrashError;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulatedProcess.Termination;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A machine with disks that runs the production {@link BrokerNode} and its Kafka front end. Each start draws a new
 * shard count.
 */
public final class SimulatedBroker extends SimulatedMachine {
    /** Holds about ten keys, so that passes fill it. */
    private static final int KEY_MAP_BYTES = 512;

    private static final Logger LOG = LoggerFactory.getLogger(SimulatedBroker.class);
    private static final long OPEN_TIMEOUT_MS = 15_000;
    private static final int MAX_DOWNTIME_MS = 2_000;
    private static final int MAX_DRAIN_PASS_COUNT = 100;

    /** Two partitions, and a snapshot after every few commits. */
    private static final GroupConfig GROUP_CONFIG = new GroupConfig(
            2,
            3,
            GroupConfig.DEFAULTS.offsetsRetentionMs(),
            5_000,
            1_000,
            4_096,
            250,
            1,
            60_000,
            3_000,
            300,
            10,
            GroupConfig.DEFAULTS.memoryBytes(),
            2_048,
            TransactionConfig.DEFAULTS);

    /** Observes each process that has opened its directories. */
    public interface NodeListener {
        /** Called before the node changes any log. */
        void onNodeOpened(BrokerNode node);

        void onNodeTerminated(BrokerNode node);
    }

    private final List<SimulatedDisk> disks;
    private final List<NodeListener> nodeListeners = new ArrayList<>();
    private UnaryOperator<ControllerChannel> channelDecorator = UnaryOperator.identity();
    private Consumer<Partition> replicaListener = _ -> {};
    private @Nullable BrokerNode node;
    private @Nullable SimulatedListener clientListener;
    private boolean shuttingDown;
    private boolean scrubbed;

    /** From the latest request, so that the final shutdown overrides the restart of one that is in progress. */
    private long shutdownDowntimeMs;

    SimulatedBroker(SimulatedCluster cluster, int brokerId) {
        super(cluster, "broker", brokerId);

        this.disks = IntStream.range(0, cluster.getConfig().directoryCount())
                .mapToObj(index -> new SimulatedDisk(toString(), index, scheduler.createRandom()))
                .toList();
    }

    public void setChannelDecorator(UnaryOperator<ControllerChannel> decorator) {
        channelDecorator = decorator;
    }

    /** {@code listener} receives each replica of each future process. */
    public void setReplicaListener(Consumer<Partition> listener) {
        replicaListener = listener;
    }

    public void addNodeListener(NodeListener listener) {
        nodeListeners.add(listener);
    }

    /** Returns null in a run without racks. */
    public @Nullable String findRack() {
        int rackCount = cluster.getConfig().rackCount();
        return rackCount == 0 ? null : "rack" + getNodeId() % rackCount;
    }

    public List<SimulatedDisk> getDisks() {
        return disks;
    }

    /** Returns null unless the broker is running and has its first metadata, like the other find methods. */
    public @Nullable Shards findShards() {
        BrokerNode serving = findServingNode();
        return serving == null ? null : serving.getShards();
    }

    /** Runs {@code action} on the replica's event loop, unless the broker has no such replica. */
    public void runOnReplica(PartitionId partitionId, Consumer<Partition> action) {
        Shards shards = findShards();
        if (shards != null) {
            Shard shard = shards.getShard(partitionId);
            shard.getLoop().execute(() -> {
                Partition partition = shard.findPartition(partitionId);
                if (partition != null && !partition.isClosed()) {
                    action.accept(partition);
                }
            });
        }
    }

    public @Nullable Partition findPartition(PartitionId partitionId) {
        Shards shards = findShards();
        return shards == null ? null : shards.getShard(partitionId).findPartition(partitionId);
    }

    public @Nullable DataDirectory findDirectory(SimulatedDisk disk) {
        BrokerNode serving = findServingNode();
        return serving == null ? null : disk.findDirectory(serving);
    }

    /** Returns the partition's logs in all open directories. A directory that was absent can hold an older copy. */
    public List<PartitionLog> getLogs(PartitionId partitionId) {
        return disks.stream()
                .map(disk -> findLog(disk, partitionId))
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable PartitionLog findLog(SimulatedDisk disk, PartitionId partitionId) {
        Shards shards = findShards();
        DataDirectory directory = findDirectory(disk);
        return shards == null || directory == null
                ? null
                : directory.getLogStore(shards.getShard(partitionId).getIndex()).findLog(partitionId);
    }

    /** Returns whether an injected fault of a disk with that partition permits a read of committed data to fail. */
    public boolean mayFailReads(PartitionId partitionId) {
        return shuttingDown
                || disks.stream()
                        .filter(disk -> findLog(disk, partitionId) != null)
                        .anyMatch(disk -> disk.hasSeenIoError()
                                || (!scrubbed && (disk.isDamaged() || disk.mayHaveBadBlock(partitionId))));
    }

    /** A replica that has missed a deletion may also find its objects collected. */
    public boolean mayFailRemoteRead(Partition partition, long offset) {
        SimulatedTier tier = cluster.findTier();
        PartitionInfo info = cluster.getCommittedImage().findPartition(partition.getId());
        return tier != null
                && offset < partition.getLocalStartOffset()
                && (tier.hasFaultSince(scheduler.getNowMs())
                        || info == null
                        || !info.replicas().contains(getNodeId())
                        || !partition.getDirectoryId().equals(info.getDirectoryId(getNodeId()))
                        || offset < info.deletedPrefixes().findEndOffset(partition.getEpochHistory()::findEpochEnd));
    }

    public boolean hasUnscrubbedDamage() {
        return !scrubbed && disks.stream().anyMatch(disk -> disk.isDamaged() || disk.mayHaveBadBlock());
    }

    /** Only after the last fault. */
    public void markScrubbed() {
        scrubbed = true;
    }

    /** Returns whether a disk has failed an operation of the latest process. */
    public boolean hasSeenIoError() {
        return disks.stream().anyMatch(SimulatedDisk::hasSeenIoError);
    }

    public boolean isShuttingDown() {
        return shuttingDown;
    }

    /** Does what SIGTERM does. */
    public void shutDownGracefully(long downtimeMs) {
        shutdownDowntimeMs = downtimeMs;
        BrokerNode stopping = node;
        if (stopping == null || shuttingDown || getProcess().isPaused()) {
            return;
        }
        LOG.info("Shutting down {}", this);
        shuttingDown = true;
        CompletableFuture<Void> stopped = stopping.handOverLeadership()
                .thenCompose(_ -> Objects.requireNonNull(clientListener).drainConnections())
                .thenCompose(_ -> {
                    Objects.requireNonNull(clientListener).close();
                    return stopping.close();
                });
        handleCompletion(stopped, _ -> exitAfterQueuedTasks(MAX_DRAIN_PASS_COUNT));
    }

    /** Tasks that are queued on shards and workers may still hold buffers, and may pass them to each other. */
    private void exitAfterQueuedTasks(int remainingPassCount) {
        CompletableFuture<Void> pass = CompletableFuture.completedFuture(null);
        for (EventLoop loop : getLoops()) {
            pass = pass.thenRunAsync(() -> {}, loop);
        }
        handleCompletion(pass, _ -> {
            if (getProcess().getAllocatedBytes() != 0 && remainingPassCount > 1) {
                exitAfterQueuedTasks(remainingPassCount - 1);
            } else {
                checkResourcesReleased();
                terminateProcess(Termination.CRASH, shutdownDowntimeMs);
            }
        });
    }

    @Nullable
    BrokerNode findServingNode() {
        return node == null || node.getShards().getImage().brokers().isEmpty() ? null : node;
    }

    @Override
    void startNode(SimulatedProcess process, Transport transport) {
        disks.forEach(SimulatedDisk::recordProcessStart);
        shuttingDown = false;
        process.setCrashHandler(this::completeCrashDuringIo);
        List<EventLoop> shardLoops = IntStream.range(
                        0, random.nextInt(cluster.getConfig().maxShardCount()) + 1)
                .<EventLoop>mapToObj(index -> createLoop("shard-" + index))
                .toList();
        BrokerIdentity identity = new BrokerIdentity(
                getNodeId(),
                SimulatedCluster.CLUSTER_ID,
                findRack(),
                Map.of(SimulatedListener.NAME, getEndpoint()),
                getEndpoint(),
                shardLoops.size());
        BrokerEnvironment environment = new BrokerEnvironment(
                createLoop("control"),
                shardLoops,
                new CompactionWorker(createLoop("compaction"), new BatchFilter(), KEY_MAP_BYTES, getNodeId()),
                createLoop("group-assignor"),
                disks.stream().map(disk -> attachDisk(process, disk)).toList(),
                createRemoteStorage(process),
                transport,
                scheduler.createRandom(),
                process.getAllocator(),
                channelDecorator,
                reason -> handleFailure(process, new IllegalStateException(reason)));
        BrokerNodeConfig config = new BrokerNodeConfig(
                identity,
                cluster.getControllerEndpoints(),
                GROUP_CONFIG,
                TopicDefaults.STANDARD,
                cluster.getConfig().maxCatchUpBytes());
        long startMs = scheduler.getNowMs();
        handleCompletion(BrokerNode.open(config, environment), opened -> {
            checkDirectoriesOpened(opened, scheduler.getNowMs() - startMs);
            registerNode(opened, transport);
        });
    }

    /** Its buffers are not the process's, because a request may outlive the shutdown. */
    private @Nullable RemoteStorage createRemoteStorage(SimulatedProcess process) {
        SimulatedTier tier = cluster.findTier();
        return tier == null
                ? null
                : new RemoteStorage(
                        tier.getStore().createClient(process),
                        RemoteConfig.SMALL,
                        createLoop("remote"),
                        new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true),
                        process,
                        scheduler.createRandom());
    }

    /** A broker also continues without a directory whose recovery has a bug, which replication would then hide. */
    private void checkDirectoriesOpened(BrokerNode opened, long durationMs) {
        for (SimulatedDisk disk : disks) {
            if (disk.findDirectory(opened) == null && !disk.hasSeenIoError() && durationMs < OPEN_TIMEOUT_MS) {
                throw new AssertionError("P6: " + disk + " did not open, without an I/O error or a timeout");
            }
        }
    }

    @Override
    void onTerminated(Termination termination) {
        BrokerNode terminated = node;
        node = null;
        if (terminated != null) {
            nodeListeners.forEach(listener -> listener.onNodeTerminated(terminated));
        }
        for (SimulatedDisk disk : disks) {
            switch (termination) {
                case CRASH -> disk.getFileSystem().crashProcess();
                case POWER_LOSS -> disk.getFileSystem().losePower();
            }
        }
    }

    private void registerNode(BrokerNode opened, Transport transport) {
        node = opened;
        clientListener = new SimulatedListener(this, opened, transport);
        nodeListeners.forEach(listener -> listener.onNodeOpened(opened));
        for (Shard shard : opened.getShards().getShards()) {
            shard.getLoop().execute(() -> shard.addReplicaListener(replicaListener));
        }
        handleCompletion(opened.start(clientListener.getMetadataListener()), _ -> LOG.info("{} is serving", this));
    }

    private BrokerEnvironment.Disk attachDisk(SimulatedProcess process, SimulatedDisk disk) {
        String prefix = disk.getPath().getFileName() + "-";
        IoLoops loops = new IoLoops(
                disk.createIoLoop(process, prefix + "wal"),
                disk.createIoLoop(process, prefix + "background"),
                List.of(disk.createIoLoop(process, prefix + "read-0"), disk.createIoLoop(process, prefix + "read-1")),
                disk.createIoLoop(process, prefix + "sync"));
        return new BrokerEnvironment.Disk(disk.getPath(), cluster.getConfig().storage(), disk.getFileSystem(), loops);
    }

    /** Continues outside of the future, which would swallow a violation, and only while the same process runs. */
    @SuppressWarnings("FutureReturnValueIgnored")
    private <T> void handleCompletion(CompletableFuture<T> future, Consumer<T> onSuccess) {
        SimulatedProcess process = getProcess();
        future.whenComplete((value, failure) -> scheduler.scheduleNanos(0, () -> {
            if (failure != null) {
                handleFailure(process, failure);
            } else if (process.isRunning()) {
                onSuccess.accept(value);
            }
        }));
    }

    /** A broker may exit only because of an I/O error. */
    private void handleFailure(SimulatedProcess process, Throwable failure) {
        if (!process.isRunning()) {
            return;
        }
        if (failure.getCause() instanceof SimulatedCrashError) {
            completeCrashDuringIo();
        } else if (hasSeenIoError()) {
            CodeProbes.recordHit("simulator.broker_exit");
            LOG.info("{} exits: {}", this, failure.toString());
            terminateProcess(Termination.CRASH, drawDowntimeMs());
        } else {
            throw new AssertionError("Progress: " + this + " exited without an I/O error: " + failure, failure);
        }
    }

    private void checkResourcesReleased() {
        int handleCount = disks.stream()
                .mapToInt(disk -> disk.getFileSystem().getOpenHandleCount())
                .sum();
        long byteCount = getProcess().getAllocatedBytes();
        if (byteCount != 0 || handleCount != 0) {
            throw new AssertionError("Leak: " + this + " stopped with " + byteCount + " bytes of buffers and "
                    + handleCount + " open files");
        }
    }

    private void completeCrashDuringIo() {
        CodeProbes.recordHit("simulator.crash_during_io");
        terminateProcess(random.nextBoolean() ? Termination.CRASH : Termination.POWER_LOSS, drawDowntimeMs());
    }

    private long drawDowntimeMs() {
        return Randomness.drawLogUniform(random, 10, MAX_DOWNTIME_MS);
    }
}
