package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.ClusterClock;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.common.file.FileHandle;
import io.runflat.common.file.ForwardingFileSystem;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.ReportLoadRequest;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.LoadReport;
import io.runflat.metadata.NetworkMinority;
import io.runflat.replication.catalog.CatalogExporter;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.replication.load.LoadReporter;
import io.runflat.replication.shard.ReplicaManager;
import io.runflat.replication.transaction.TransactionRouter;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.IoLoops;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.directory.DataDirectories;
import io.runflat.storage.remote.RemoteConfig;
import io.runflat.storage.remote.RemoteStorage;
import io.runflat.storage.remote.StoreClient;
import io.runflat.testkit.ControllerClocks;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.testkit.file.SimulatedFileSystem;
import io.runflat.testkit.network.SimulatedNetwork;
import io.runflat.testkit.store.SimulatedObjectStore;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A broker's storage and replication on a simulated disk and network. */
final class TestBroker {
    static final int MAX_PRODUCER_COUNT = 20;
    static final int BATCH_SIZE = 200;
    static final long NO_CONNECTION = -1;
    private static final long HEARTBEAT_INTERVAL_MS = 50;
    private static final long LEASE_MS = 1_000;

    final int id;
    int appendTimeoutMs = 30_000;
    final Endpoint endpoint;
    final SimulatedFileSystem fileSystem;
    final Set<Path> readOnlyFiles = new HashSet<>();
    SimulatedProcess process;
    DataDirectory directory;
    boolean hasSecondDirectory;
    DataDirectory secondDirectory;
    List<BrokerInfo.Directory> otherReportedDirectories = List.of();
    Map<Path, Long> maxUsableBytesByPath = Map.of();
    long epoch;
    boolean fenced;
    String rack;

    /** Whether heartbeats renew the lease, which retention and compaction need. */
    boolean renewsLease;

    /** The default stands for a controller that has recorded every write. */
    long witnessSequence = Long.MAX_VALUE - 1;

    Impairment impairment;
    /** Applies from the next start. */
    long maxCatchUpBytes = ReplicaManager.DEFAULT_MAX_CATCH_UP_BYTES;

    /** Applies from the next start. */
    int keyMapBytes = 1 << 20;

    boolean clientsReverseRetries;
    boolean clientsHaveUniqueSequences;
    boolean clientsKeepTimestamps;
    boolean clientsInferAcknowledgments;
    ForwardingPolicy otherClientsForwarding = ForwardingPolicy.NEVER;
    boolean clientsHaveOtherPartitions;
    boolean otherPartitionsCommit = true;
    boolean batchesViolateTopicRules;

    /** For how long the next batches have waited unread in their socket. */
    long readDelayMs;

    TransactionalClient transactionalClient;
    ByteBuf forbiddenBatch;

    /** Whether the response to the last append counts as written only once all earlier appends have completed. */
    boolean writesResponsesInOrder;

    private int incompleteAppendCount;
    private AppendResult lastResult;
    List<PartitionId> reportedDamage;
    DirectoryHealth reportedHealth = DirectoryHealth.HEALTHY;

    private final SimulationScheduler scheduler;
    private final SimulatedNetwork network;
    /** Applies from the next start. */
    StorageConfig storageConfig = StorageConfig.createTiny()
            .withScrub(new StorageConfig.Scrub(1 << 20, 5_000))
            .withMaxProducerCount(MAX_PRODUCER_COUNT);

    private final ControllerChannel controller;
    private final Map<Long, RejectionHistory> connections = new HashMap<>();
    private final Map<Long, ClientActivity> clients = new HashMap<>();
    private PartitionId partitionId;
    private SimulatedEventLoop walLoop;
    private final List<SimulatedEventLoop> readLoops = new ArrayList<>();
    private SimulatedEventLoop shardLoop;
    SimulatedEventLoop compactionLoop;
    private ReplicaManager manager;
    private SimulatedObjectStore objectStore;
    private RemoteStorage remote;

    static final class AppendResult {
        PartitionError error;
        long baseOffset;
        long logAppendTimeMs = -1;

        boolean isDone() {
            return error != null;
        }
    }

    TestBroker(
            int id,
            SimulationScheduler scheduler,
            SimulatedNetwork network,
            ControllerChannel controller,
            PartitionId partitionId) {
        this.id = id;
        this.scheduler = scheduler;
        this.network = network;
        this.controller = controller;
        this.partitionId = partitionId;
        this.endpoint = new Endpoint("broker" + id, 9093);
        this.fileSystem = new SimulatedFileSystem(scheduler.createRandom());
    }

    void start() {
        epoch++;
        connections.clear();
        clients.clear();
        readLoops.clear();
        process = scheduler.createProcess("broker" + id);
        shardLoop = process.createLoop("shard");
        walLoop = process.createIoLoop("wal");
        directory = openDirectory("/data", walLoop);
        ClusterClock clusterClock = new ControllerClocks().startClusterClock(process);
        directory.getLogStore(0).setClusterClock(clusterClock);
        scheduler.runUntilComplete(directory.start(1));
        if (hasSecondDirectory) {
            secondDirectory = openDirectory("/data2", process.createIoLoop("wal2"));
            scheduler.runUntilComplete(secondDirectory.start(1));
        }
        compactionLoop = process.createIoLoop("compaction");
        manager = new ReplicaManager(
                id,
                List.of(shardLoop),
                hasSecondDirectory ? List.of(directory, secondDirectory) : List.of(directory),
                maxCatchUpBytes,
                network.createTransport(process, endpoint),
                controller,
                new CompactionWorker(compactionLoop, new TestRecordFilter(), keyMapBytes, id),
                clusterClock);
        if (objectStore != null) {
            connectObjectStore(objectStore);
        }
        shardLoop.schedulePeriodic(HEARTBEAT_INTERVAL_MS, () -> {
            if (renewsLease) {
                grantLease(LEASE_MS);
            }
        });
    }

    /** Also applies to later starts. */
    void connectObjectStore(SimulatedObjectStore store) {
        objectStore = store;
        remote = new RemoteStorage(
                store.createClient(process),
                RemoteConfig.SMALL,
                process.createLoop("remote"),
                process.getAllocator(),
                process,
                scheduler.createRandom());
        remote.getClient().setCluster("cluster", 1, 1L);
        scheduler.runUntilComplete(remote.getClient().putMarker(StoreClient.formatIdentityKey(1)));
        manager.setRemoteStores(remote::createShard);
    }

    /** Lasts until the next crash. The broker coordinates no group. */
    void startCatalogExporter() {
        SimulatedEventLoop loop = process.createLoop("catalog");
        loop.execute(new CatalogExporter(id, remote, loop, manager, (_, callback) -> callback.accept(null))::start);
    }

    long getDamagedObjectCount() {
        return remote.getClient().getDamageCount();
    }

    long getUploadBacklogBytes() {
        return manager.getUploadBacklogBytes();
    }

    private DataDirectory openDirectory(String path, SimulatedEventLoop directoryWalLoop) {
        SimulatedEventLoop backgroundLoop = process.createIoLoop("background");
        readLoops.add(process.createIoLoop("read"));
        IoLoops ioLoops = new IoLoops(directoryWalLoop, backgroundLoop, List.of(readLoops.getLast()));
        return scheduler.runUntilComplete(DataDirectories.open(
                Path.of(path),
                storageConfig,
                new ForwardingFileSystem(fileSystem) {
                    @Override
                    public FileHandle openFile(Path file, OpenMode mode) throws IOException {
                        if (readOnlyFiles.contains(file) && !mode.isReadOnly()) {
                            throw new AccessDeniedException(file.toString());
                        }
                        return super.openFile(file, mode);
                    }

                    @Override
                    public long getUsableBytes(Path file) throws IOException {
                        return Math.min(
                                super.getUsableBytes(file), maxUsableBytesByPath.getOrDefault(file, Long.MAX_VALUE));
                    }
                },
                List.of(shardLoop),
                ioLoops,
                scheduler.createRandom(),
                process.getAllocator()));
    }

    void crash() {
        process.crash();
        fileSystem.crashProcess();
    }

    /** Leaves 90% of the reserve, so the directory is full although writes succeed. */
    void reduceFreeSpaceToReserve() {
        setFreeSpace(90);
    }

    void setFreeSpace(int percentOfReserve) {
        Path path = directory.getPath();
        long usedBytes = fileSystem.getTotalBytes(path) - fileSystem.getUsableBytes(path);
        fileSystem.setCapacityBytes(usedBytes + storageConfig.segments().reservedDiskBytes() * percentOfReserve / 100);
    }

    void setDiskStalled(boolean stalled) {
        walLoop.setStalled(stalled);
    }

    void setReadsStalled(boolean stalled) {
        readLoops.forEach(loop -> loop.setStalled(stalled));
    }

    void setShardStalled(boolean stalled) {
        shardLoop.setStalled(stalled);
    }

    BrokerInfo createInfo() {
        List<BrokerInfo.Directory> directories = new ArrayList<>(otherReportedDirectories);
        directories.addFirst(
                new BrokerInfo.Directory(directory.getId(), reportedHealth, witnessSequence, reportedDamage));
        return new BrokerInfo(id, epoch, rack, Map.of(), endpoint, 1, directories, fenced, false, impairment);
    }

    void applyImage(ClusterImage image) {
        manager.applyImage(image, () -> {});
    }

    /** Returns what a {@link LoadReporter} sends now. */
    LoadReport takeLoadReport() {
        CompletableFuture<LoadReport> report = new CompletableFuture<>();
        ControllerChannel channel = new ControllerChannel() {
            @Override
            public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop loop, Consumer<R> callback) {
                report.complete(((ReportLoadRequest) request).report());
            }
        };
        var reporter = new LoadReporter(id, shardLoop, manager.getLoadSources(), List.of(directory), channel);
        execute(() -> reporter.applyImage(manager.getImage(), () -> {}));
        return scheduler.runUntilComplete(report);
    }

    void setMinority(NetworkMinority minority) {
        manager.setMinority(minority);
    }

    void setIsolated(boolean isolated) {
        manager.setIsolated(isolated);
    }

    List<PartitionId> getStalledPartitions() {
        return manager.getStalledPartitions();
    }

    void setClientInput(ClientInput input) {
        manager.setClientInput(input);
    }

    boolean hasLeaseFromAfter(long timeNanos) {
        return manager.hasLeaseFromAfter(timeNanos);
    }

    TransactionRouter getTransactionRouter() {
        return manager.getTransactionRouter();
    }

    void stopReads() {
        manager.stopReads();
    }

    void grantLease(long durationMs) {
        long durationNanos = TimeUnit.MILLISECONDS.toNanos(durationMs);
        manager.renewLease(process.getMonotonicNanos() + durationNanos, durationNanos);
    }

    /** Directs the other methods to another partition of the topic. Call while no task is queued. */
    void selectPartition(int index) {
        partitionId = new PartitionId(partitionId.topicId(), index);
    }

    void selectTopic(TopicId topicId) {
        partitionId = new PartitionId(topicId, 0);
    }

    Partition getPartition() {
        return manager.getShard(partitionId).findPartition(partitionId);
    }

    long getPacingIntervalNanos() {
        return manager.getShard(partitionId).getPacingIntervalNanos();
    }

    Partition getPartition(int index) {
        PartitionId otherId = new PartitionId(partitionId.topicId(), index);
        return manager.getShard(otherId).findPartition(otherId);
    }

    PartitionLog getLog() {
        return directory.getLogStore(0).findLog(partitionId);
    }

    AppendResult append(long value) {
        return append(value, RecordBatches.NO_PRODUCER_ID, -1, -1, NO_CONNECTION);
    }

    AppendResult appendFromClient(long value, long connectionId) {
        return append(value, RecordBatches.NO_PRODUCER_ID, -1, -1, connectionId);
    }

    AppendResult append(long value, long producerId, int producerEpoch, int sequence) {
        return append(value, producerId, producerEpoch, sequence, 1);
    }

    /** Appends a batch of one record whose payload starts with {@code value}. */
    AppendResult append(long value, long producerId, int producerEpoch, int sequence, long connectionId) {
        return appendBatch(createBatch(value, producerId, producerEpoch, sequence), connectionId);
    }

    ByteBuf createBatch(long value, long producerId, int producerEpoch, int sequence) {
        ByteBuf batch = Unpooled.buffer(BATCH_SIZE);
        batch.writeLong(0).writeInt(BATCH_SIZE - 12).writeInt(-1).writeByte(RecordBatches.MAGIC);
        batch.writeZero(26)
                .writeLong(producerId)
                .writeShort(producerEpoch)
                .writeInt(sequence)
                .writeInt(1);
        // Random bytes keep the segments near the size of their batches.
        byte[] filling = new byte[batch.writableBytes() - Long.BYTES];
        new SplittableRandom(value).nextBytes(filling);
        batch.writeLong(value).writeBytes(filling);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, process.getWallClockMs());
        return batch;
    }

    /** Extends a batch of {@link #createBatch} with {@code filling}. */
    ByteBuf extendBatch(ByteBuf batch, byte[] filling) {
        batch.writeBytes(filling).setInt(Long.BYTES, batch.writerIndex() - Long.BYTES - Integer.BYTES);
        RecordBatches.setAttributesAndMaxTimestamp(batch, 0, (short) 0, process.getWallClockMs());
        return batch;
    }

    /** Appends the first batch of an idempotent producer, and ignores the result. */
    void appendLargeBatch(int partitionIndex, int sizeBytes) {
        ByteBuf batch = extendBatch(createBatch(2, 42, 0, 0), new byte[sizeBytes - BATCH_SIZE]);
        Partition partition = getPartition(partitionIndex);
        execute(() -> partition.append(batch, 0, sizeBytes, 30_000, (_, _, _) -> {}));
    }

    AppendResult appendBatch(ByteBuf batch, long connectionId) {
        return submitBatch(
                batch, connectionId, (request, callback) -> getPartition().append(request, callback));
    }

    /** Like {@link #appendBatch}, for a broker without a replica. */
    AppendResult redirectBatch(ByteBuf batch, long connectionId) {
        return submitBatch(
                batch,
                connectionId,
                (request, callback) ->
                        manager.getShards().getFirst().redirectAppend(TestCluster.PARTITION_ID, request, callback));
    }

    private AppendResult submitBatch(
            ByteBuf batch, long connectionId, BiConsumer<AppendRequest, AppendCallback> submitter) {
        AppendResult result = new AppendResult();
        long[] responseTimeMs = {Long.MAX_VALUE};
        incompleteAppendCount++;
        lastResult = result;
        LongSupplier getResponseTimeMs =
                () -> writesResponsesInOrder && result == lastResult && incompleteAppendCount > 0
                        ? Long.MAX_VALUE
                        : responseTimeMs[0];
        execute(() -> {
            AppendOrigin origin = connectionId == NO_CONNECTION ? null : createOrigin(connectionId, getResponseTimeMs);
            AppendRequest request = new AppendRequest(origin, appendTimeoutMs)
                    .setBatch(batch, 0, RecordBatches.getSize(batch, 0))
                    .setTransactionalClient(transactionalClient)
                    .setViolatesTopicRules(batchesViolateTopicRules || batch.equals(forbiddenBatch));
            submitter.accept(request, (error, baseOffset, logAppendTimeMs) -> {
                responseTimeMs[0] = shardLoop.getClock().getMonotonicMs();
                incompleteAppendCount--;
                result.error = error;
                result.baseOffset = baseOffset;
                result.logAppendTimeMs = logAppendTimeMs;
            });
        });
        return result;
    }

    private AppendOrigin createOrigin(long connectionId, LongSupplier responseTimeMs) {
        if (clientsHaveOtherPartitions && otherPartitionsCommit) {
            getClient(connectionId).recordCommit(Long.MAX_VALUE);
        }
        ClientProfile profile = new ClientProfile(
                clientsReverseRetries ? ForwardingPolicy.ALWAYS : otherClientsForwarding,
                clientsReverseRetries,
                clientsHaveUniqueSequences,
                clientsKeepTimestamps,
                clientsHaveOtherPartitions,
                clientsInferAcknowledgments);
        BatchSupport support = new BatchSupport() {
            @Override
            public boolean haveSameRecords(ByteBuf first, ByteBuf second) {
                return first.getLong(RecordBatches.HEADER_SIZE) == second.getLong(RecordBatches.HEADER_SIZE);
            }
        };
        return new AppendOrigin(
                connections.computeIfAbsent(connectionId, _ -> new RejectionHistory()),
                getClient(connectionId),
                profile,
                support,
                shardLoop.getClock().getMonotonicMs(),
                30_000,
                manager.getImage().version(),
                responseTimeMs,
                shardLoop.getClock().getMonotonicMs() - readDelayMs);
    }

    ClientActivity getClient(long connectionId) {
        return clients.computeIfAbsent(connectionId, _ -> {
            ClientActivity client = new ClientActivity();
            client.setOpenTimeMs(process.getMonotonicMs());
            return client;
        });
    }

    void execute(Runnable task) {
        shardLoop.execute(task);
    }

    /** Returns the values from the log start to the high watermark, retrying cold and corrupt reads. */
    List<Long> readCommitted() {
        return readRange(getPartition().getLogStartOffset(), Long.MAX_VALUE);
    }

    List<Long> readRange(long startOffset, long endOffset) {
        List<Long> values = new ArrayList<>();
        long deadlineMs = scheduler.getNowMs() + 10_000;
        while (startOffset + values.size() < Math.min(endOffset, getPartition().getHighWatermark())) {
            if (scheduler.getNowMs() > deadlineMs) {
                throw new AssertionError(
                        "Read of broker " + id + " stopped at offset " + (startOffset + values.size()));
            }
            ReadStatus status = getPartition()
                    .read(startOffset + values.size(), 1 << 20, true, (source, index, length, _) -> {
                        for (int batch = index; batch < index + length; batch += BATCH_SIZE) {
                            values.add(source.getLong(batch + RecordBatches.HEADER_SIZE));
                        }
                    });
            scheduler.runForMs(status == ReadStatus.OK ? 0 : 5);
        }
        return values.subList(0, (int) Math.min(values.size(), endOffset - startOffset));
    }

    /** Returns the values of the committed batches that are not gaps. */
    List<Long> readRecords() {
        return readRecords((source, index) -> source.getLong(index + RecordBatches.HEADER_SIZE));
    }

    List<Long> readRecords(BiFunction<ByteBuf, Integer, Long> decodeBatch) {
        List<Long> records = new ArrayList<>();
        long[] nextOffset = {getPartition().getLogStartOffset()};
        long deadlineMs = scheduler.getNowMs() + 10_000;
        while (nextOffset[0] < getPartition().getHighWatermark()) {
            assertThat(scheduler.getNowMs()).isLessThan(deadlineMs);
            getPartition().read(nextOffset[0], 1 << 20, true, (source, startIndex, length, endOffset) -> {
                for (int index = startIndex;
                        index < startIndex + length;
                        index += RecordBatches.getSize(source, index)) {
                    if (!RecordBatches.isGap(source, index)) {
                        records.add(decodeBatch.apply(source, index));
                    }
                }
                nextOffset[0] = endOffset;
            });
            scheduler.runForMs(1);
        }
        return records;
    }
}
