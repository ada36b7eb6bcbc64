package io.runflat.replication.shard;

import io.runflat.common.Clock;
import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.lifecycle.MetadataListener;
import io.runflat.metadata.BrokerSetting;
import io.runflat.metadata.ClusterImage;
import io.runflat.metadata.MetadataDelta;
import io.runflat.metadata.NetworkMinority;
import io.runflat.replication.ClientInput;
import io.runflat.replication.Shard;
import io.runflat.replication.Shards;
import io.runflat.replication.compaction.CompactionWorker;
import io.runflat.replication.compaction.ShardCompactor;
import io.runflat.replication.load.LoadReporter;
import io.runflat.replication.state.CatchUpThrottle;
import io.runflat.replication.state.ShardContext;
import io.runflat.replication.status.BackfillProgress;
import io.runflat.replication.status.BackfillTracker;
import io.runflat.replication.status.BrokerStatus;
import io.runflat.replication.status.StatusService;
import io.runflat.replication.transaction.BrokerTransactionRouter;
import io.runflat.replication.transaction.TransactionRequest;
import io.runflat.replication.transaction.TransactionResponse;
import io.runflat.replication.transaction.TransactionRouter;
import io.runflat.storage.DataDirectory;
import io.runflat.storage.RemoteLogStore;
import io.runflat.transport.Transport;
import io.runflat.transport.multiplex.Multiplexer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The entry point of the replication module: one shard for each event loop, all following the metadata. */
public final class ReplicaManager implements Shards, MetadataListener {
    /** Copying this much costs less than a separate segment, a snapshot and two metadata changes. */
    public static final long DEFAULT_MAX_CATCH_UP_BYTES = 4 << 20;

    private final List<ReplicaShard> shards;
    private final BackfillTracker backfillTracker;
    private final List<ShardContext> contexts;
    private final List<CommitStallMonitor> stallMonitors;
    private final BrokerTransactionRouter transactionRouter;
    private volatile ClusterImage image = ClusterImage.EMPTY;

    /** @param maxCatchUpBytes a follower with a larger backlog joins at the high watermark */
    public ReplicaManager(
            int brokerId,
            List<? extends EventLoop> shardLoops,
            List<DataDirectory> directories,
            long maxCatchUpBytes,
            Transport transport,
            ControllerChannel controller,
            CompactionWorker compactionWorker,
            ClusterClock clusterClock) {
        Clock clock = shardLoops.getFirst().getClock();
        CatchUpThrottle leaderThrottle = new CatchUpThrottle(brokerId, clock, BrokerSetting.LEADER_THROTTLED_RATE);
        CatchUpThrottle followerThrottle = new CatchUpThrottle(brokerId, clock, BrokerSetting.FOLLOWER_THROTTLED_RATE);
        this.contexts = shardLoops.stream()
                .map(loop -> new ShardContext(brokerId, loop, leaderThrottle, followerThrottle, maxCatchUpBytes))
                .toList();
        Multiplexer multiplexer = new Multiplexer(brokerId, transport, shardLoops);
        this.transactionRouter = new BrokerTransactionRouter(contexts, transport, this::handleTransactionRequest);
        Map<PartitionId, List<PeerCopy>> verifiedCopies = new ConcurrentHashMap<>();
        this.shards = IntStream.range(0, shardLoops.size())
                .mapToObj(index -> {
                    ShardContext context = contexts.get(index);
                    ShardLogs logs = new ShardLogs(context, index, directories, verifiedCopies);
                    ShardCompactor compactor =
                            new ShardCompactor(index, context.getLoop(), transport, compactionWorker, clusterClock);
                    ReplicaShard shard = new ReplicaShard(
                            index,
                            shardLoops.size(),
                            context,
                            logs,
                            transport,
                            multiplexer,
                            controller,
                            compactor,
                            transactionRouter.getChannel(index));
                    new QuarantineVerifier(context, logs, shard.getPartitions(), transport).startChecks();
                    return shard;
                })
                .toList();
        transactionRouter.registerServices(transport);
        this.stallMonitors = shards.stream()
                .map(shard -> new CommitStallMonitor(contexts.get(shard.getIndex()), shard.getPartitions()))
                .toList();
        stallMonitors.forEach(CommitStallMonitor::startSampling);
        this.backfillTracker = new BackfillTracker(clock, shards.size());
        shards.forEach(shard -> shard.getLoop().execute(() -> shard.startSampling(backfillTracker)));
        transport.registerService(
                BrokerStatus.SERVICE_NAME,
                shardLoops.getFirst(),
                connection -> new StatusService(connection, directories, backfillTracker));
    }

    /** Thread-safe. */
    public BackfillProgress getBackfillProgress() {
        return backfillTracker.getProgress();
    }

    /** Precedes the first image. {@code storeFactory} creates the store of the shard that runs on the given loop. */
    public void setRemoteStores(Function<EventLoop, RemoteLogStore> storeFactory) {
        contexts.forEach(context -> context.setRemoteStore(storeFactory.apply(context.getLoop())));
    }

    /** The committed bytes of this broker's tiered leaders that are in no object. Thread-safe. */
    public long getUploadBacklogBytes() {
        return contexts.stream().mapToLong(ShardContext::getUploadBacklogBytes).sum();
    }

    private void handleTransactionRequest(
            PartitionId target, TransactionRequest request, Consumer<TransactionResponse> callback) {
        shards.get(target.getShardIndex(shards.size())).handleTransactionRequest(target, request, callback);
    }

    public TransactionRouter getTransactionRouter() {
        return transactionRouter;
    }

    public List<? extends LoadReporter.Source> getLoadSources() {
        return shards;
    }

    /** See {@link CommitStallMonitor}. Thread-safe. */
    public List<PartitionId> getStalledPartitions() {
        return stallMonitors.stream()
                .flatMap(monitor -> monitor.getStalledPartitions().stream())
                .limit(CommitStallMonitor.MAX_REPORTED_COUNT)
                .toList();
    }

    @Override
    public void applyImage(ClusterImage newImage, Runnable onApplied) {
        MetadataDelta delta = MetadataDelta.compareImages(image, newImage);
        // The extra count delays onApplied until the image is published.
        AtomicInteger remainingCount = new AtomicInteger(shards.size() + 1);
        Runnable countDown = () -> {
            if (remainingCount.decrementAndGet() == 0) {
                onApplied.run();
            }
        };
        for (ReplicaShard shard : shards) {
            shard.getLoop().execute(() -> {
                shard.applyImage(newImage, delta);
                transactionRouter.getChannel(shard.getIndex()).onImageApplied();
                countDown.run();
            });
        }
        // Published after the tasks are queued, so whoever sees the image submits work behind them.
        image = newImage;
        countDown.run();
    }

    @Override
    public void renewLease(long expiryNanos, long durationNanos) {
        shards.forEach(shard -> shard.renewLease(expiryNanos, durationNanos));
    }

    public void setIsolated(boolean isolated) {
        contexts.forEach(context -> context.setIsolated(isolated));
    }

    public void setMinority(@Nullable NetworkMinority minority) {
        contexts.forEach(context -> context.setMinority(minority));
    }

    @Override
    public @Nullable NetworkMinority getMinority() {
        return contexts.getFirst().getMinority();
    }

    @Override
    public void setClientInput(ClientInput input) {
        shards.forEach(shard -> shard.setClientInput(input));
    }

    @Override
    public boolean isIsolated() {
        return contexts.getFirst().isIsolated();
    }

    @Override
    public boolean hasLease() {
        return contexts.getFirst().hasLease();
    }

    @Override
    public boolean hasLeaseFromAfter(long timeNanos) {
        return contexts.getFirst().hasLeaseFromAfter(timeNanos);
    }

    /** Ends every read lease permanently. Thread-safe. */
    public void stopReads() {
        shards.forEach(ReplicaShard::stopReads);
    }

    @Override
    public List<? extends Shard> getShards() {
        return shards;
    }

    @Override
    public ClusterImage getImage() {
        return image;
    }
}
