package io.runflat.storage.log;

import static io.runflat.common.Checks.checkState;

import io.runflat.common.ClusterClock;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.SlicedWork;
import io.runflat.common.TopicId;
import io.runflat.storage.LogStore;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.WorkClass;
import io.runflat.storage.io.DelayProbe;
import io.runflat.storage.io.DirectoryIoStatus;
import io.runflat.storage.memory.ShardMemory;
import io.runflat.storage.segment.ProducerPageFiles;
import io.runflat.storage.wal.WalSubmitter;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The logs of one shard and their periodic maintenance. Owned by the shard's event loop, except where noted. */
public final class ShardLogStore implements LogStore {
    private static final int RETENTION_SLICE_LOG_COUNT = 512;
    private static final long RECENT_APPEND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final DirectoryServices services;
    private final StorageConfig config;
    private final EventLoop loop;
    private final ShardMemory memory;
    private final WalSubmitter submitter;
    private final SegmentFlusher flusher;
    private final ColdCache coldCache;
    private final Scrubber scrubber;
    private final AbortSummarizer abortSummarizer;
    private final ShardResources shard;
    private final DamagePublisher damagePublisher = new DamagePublisher();

    private final DirectoryIoStatus status;
    private final DelayProbe delayProbe;
    private final Map<PartitionId, WalBackedLog> logs = new LinkedHashMap<>();

    private final SlicedWork retentionChecks;
    private long lastRetentionMs;
    private boolean areSummariesDue;
    private int recheckIndex;

    private volatile boolean hasLogs;
    private volatile long backlogBytes;
    private volatile long walBacklogBytes;

    public ShardLogStore(DirectoryServices services, EventLoop loop, ShardMemory memory, List<LogState> recoveredLogs) {
        this.services = services;
        this.config = services.context().config();
        this.status = services.context().status();
        this.loop = loop;
        this.memory = memory;
        this.shard = new ShardResources(services, loop, memory);
        this.submitter = shard.submitter;
        this.flusher = new SegmentFlusher(shard, config);
        this.delayProbe = new DelayProbe(services.context().budget(), loop, submitter::getStallNanos);
        this.coldCache = new ColdCache(
                services,
                loop,
                config.memory().getColdCacheBytes() / memory.getBudget().getShardCount());

        this.retentionChecks = new SlicedWork(loop, 1, () -> {});
        this.lastRetentionMs = shard.getTickTimeMs();
        this.backlogBytes = memory.getFlushableBytes();
        this.abortSummarizer =
                new AbortSummarizer(config.memory(), memory.getBudget().getShardCount());
        this.scrubber = new Scrubber(shard, logs.values());
        damagePublisher.publishDamage(
                recoveredLogs.stream().map(state -> addLog(state).core).toList());
    }

    @Override
    public Collection<PartitionLog> getLogs() {
        return List.copyOf(logs.values());
    }

    @Override
    public @Nullable PartitionLog findLog(PartitionId partitionId) {
        return logs.get(partitionId);
    }

    @Override
    public PartitionLog createLog(PartitionId partitionId) {
        checkState(!logs.containsKey(partitionId), "Log already exists: partitionId=%s", partitionId);
        WalBackedLog log =
                addLog(new LogState(partitionId, services.highestLogId().incrementAndGet(), memory));
        log.logCreation();

        return log;
    }

    @Override
    public void deleteLog(PartitionLog log) {
        if (log instanceof WalBackedLog owned && logs.remove(owned.getPartitionId(), owned) && !owned.core.isClosed()) {
            shard.producerExpirer.removeLog(owned.state);
            owned.deleteData();
        }
    }

    @Override
    public void setClusterClock(ClusterClock clock) {
        shard.setClusterClock(clock);
    }

    @Override
    public boolean hasCapacity(int sizeBytes) {
        return !status.isFull() && hasMemoryCapacity(sizeBytes);
    }

    @Override
    public boolean hasMemoryCapacity(int sizeBytes) {
        return !status.isStopped() && memory.getBudget().hasCapacity(sizeBytes);
    }

    @Override
    public boolean hasReserveCapacity(int sizeBytes) {
        return status.getHealth() == DirectoryHealth.HEALTHY
                && !status.isStopped()
                && submitter.getUnsyncedBytes() == 0
                && memory.getBudget().hasReserveCapacity(sizeBytes);
    }

    @Override
    public boolean hasCatchUpCapacity(int sizeBytes) {
        return hasCapacity(sizeBytes) && isBacklogBelow(config.memory().getPinnedLimitBytes() / 2);
    }

    @Override
    public boolean hasProducerCapacity(TopicId topicId) {
        return services.producerQuota().hasCapacity(topicId);
    }

    @Override
    public void requestBudget(WorkClass workClass, long sizeBytes, Runnable onGranted) {
        // This slows a snapshot to the speed at which its pages of producer rows are written.
        ProducerPageFiles pageFiles = services.segmentFiles().getProducerPages();
        services.context()
                .budget()
                .requestBytes(workClass, sizeBytes, () -> pageFiles.runAfterBacklog(() -> loop.execute(onGranted)));
    }

    @Override
    public void setPeerDelaySource(LongSupplier delayNanos) {
        delayProbe.setPeerDelaySource(delayNanos);
    }

    @Override
    public long getUnsyncedBytes() {
        return submitter.getUnsyncedBytes();
    }

    @Override
    public long getScrubPassCount() {
        return scrubber.getPassCount();
    }

    /** The time since the last scrub pass ended, or since this store was opened. Thread-safe. */
    public long getScrubAgeMs() {
        return loop.getClock().getMonotonicMs() - scrubber.getLastPassEndMs();
    }

    /** As of the last tick. Thread-safe. */
    public List<PartitionId> getDamagedPartitions() {
        return damagePublisher.getDamagedPartitions();
    }

    @Override
    public boolean isWalStalled() {
        long stallNanos = submitter.getStallNanos(loop.getClock().getMonotonicNanos());
        return TimeUnit.NANOSECONDS.toMillis(stallNanos) >= config.timing().stallTimeoutMs() / 5;
    }

    /** Thread-safe. */
    public long getWalStallNanos(long nowNanos) {
        return submitter.getStallNanos(nowNanos);
    }

    /** The data that waited for the WAL or for a flush at the last tick. Thread-safe. */
    public long getBacklogBytes() {
        return backlogBytes;
    }

    /** The data that waited for the WAL at the last tick. Thread-safe. */
    public long getWalBacklogBytes() {
        return walBacklogBytes;
    }

    /** Thread-safe. */
    public void startMaintenance() {
        loop.execute(() -> {
            logs.values().forEach(log -> log.ranges.repeatTruncations());
            runTick();
        });
    }

    /** Causes a commit. Completes when all of this shard's earlier operations are durable. Thread-safe. */
    public CompletableFuture<Void> syncWal() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        loop.execute(() -> {
            damagePublisher.persistChanges();
            submitter.submitBarrier(() -> durable.complete(null));
        });
        return durable;
    }

    /** Thread-safe. */
    public void collectImages(ImageCollector.ImageSink sink) {
        loop.execute(() -> new ImageCollector(shard, flusher, sink).collectImages(logs.values()));
    }

    /** Frees all memory. Requires that no I/O thread uses it. Thread-safe. */
    public CompletableFuture<Void> closeStore() {
        CompletableFuture<Void> closed = new CompletableFuture<>();
        loop.execute(() -> {
            logs.values().forEach(WalBackedLog::closeLog);
            memory.releaseAllChunks();
            closed.complete(null);
        });
        return closed;
    }

    /** Thread-safe. */
    public EventLoop getLoop() {
        return shard.loop;
    }

    /** Thread-safe. */
    public boolean hasLogs() {
        return hasLogs;
    }

    /** Does nothing unless the log is open. Thread-safe. */
    void runOnLog(PartitionId partitionId, Consumer<WalBackedLog> action) {
        shard.loop.execute(() -> {
            WalBackedLog log = logs.get(partitionId);
            if (log != null && !log.core.isClosed() && !status.isStopped()) {
                action.accept(log);
            }
        });
    }

    private WalBackedLog addLog(LogState state) {
        JournaledLog core = new JournaledLog(shard, state, damagePublisher::recordChange);
        WalBackedLog log = new WalBackedLog(core, flusher, coldCache, scrubber::expediteLog);
        logs.put(state.partitionId, log);
        hasLogs = true;
        return log;
    }

    /** Counts all pinned memory, unless none of this shard's waits for the disk: then waiting would release nothing. */
    private boolean isBacklogBelow(long limitBytes) {
        return memory.getBudget().getPinnedBytes() < limitBytes
                || (submitter.getUnsyncedBytes() == 0 && memory.getFlushableBytes() == 0);
    }

    private void runTick() {
        if (status.isStopped()) {
            delayProbe.setAppending(false);
            return;
        }
        loop.scheduleMs(config.timing().tickMs(), this::runTick);
        shard.updateTickTime();
        walBacklogBytes = submitter.getUnsyncedBytes();
        backlogBytes = Math.max(submitter.getUnsyncedBytes(), memory.getFlushableBytes());
        memory.setLogCount(logs.size());
        hasLogs = !logs.isEmpty();
        memory.evictExcess();
        coldCache.expireWindows(shard.getTickTimeMs());
        delayProbe.setAppending(submitter.hasAppendedWithin(RECENT_APPEND_NANOS));
        flusher.flushLargestLogs(logs.values().stream().map(log -> log.core));
        scrubber.runTick();
        recheckDamagedLog();
        damagePublisher.persistChanges();
        if (shard.getTickTimeMs() - lastRetentionMs >= config.timing().retentionCheckMs()) {
            lastRetentionMs = shard.getTickTimeMs();
            applyRetention();
            shard.producerExpirer.publishCount(this::iterateStates);
            areSummariesDue = true;
        }
        areSummariesDue = areSummariesDue && abortSummarizer.summarizeEntries(logs.values());
        shard.producerExpirer.expireIfDue(this::iterateStates, shard.getTickTimeMs());
    }

    private void applyRetention(List<WalBackedLog> slice) {
        for (WalBackedLog log : slice) {
            if (!log.core.isClosed() && !status.isStopped()) {
                log.retention.checkRetention();
                flusher.flushIfOld(log.core, shard.getTickTimeMs());
            }
        }
    }

    private void applyRetention() {
        if (retentionChecks.isIdle()) {
            List<WalBackedLog> allLogs = List.copyOf(logs.values());
            for (int start = 0; start < allLogs.size(); start += RETENTION_SLICE_LOG_COUNT) {
                List<WalBackedLog> slice =
                        allLogs.subList(start, Math.min(allLogs.size(), start + RETENTION_SLICE_LOG_COUNT));
                retentionChecks.addStep(() -> applyRetention(slice));
            }
            retentionChecks.startSteps();
        }
        long walStallMs = TimeUnit.NANOSECONDS.toMillis(
                submitter.getStallNanos(loop.getClock().getMonotonicNanos()));
        if (status.isFull() && walStallMs >= config.timing().stallTimeoutMs()) {
            shard.deleteSegmentsBeforeDurable();
        }
    }

    /** One log per tick, which bounds the reads. */
    private void recheckDamagedLog() {
        List<PartitionId> damaged = damagePublisher.getDamagedPartitions();
        if (!damaged.isEmpty()) {
            recheckIndex = (recheckIndex + 1) % damaged.size();
            WalBackedLog log = logs.get(damaged.get(recheckIndex));
            if (log != null) {
                log.damage.recheckNextRange();
            }
        }
    }

    private Iterator<LogState> iterateStates() {
        return logs.values().stream().map(log -> log.state).iterator();
    }
}
