package io.runflat.storage.directory;

import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.FlappingBackoff;
import io.runflat.storage.StorageConfig;
import io.runflat.storage.io.DirectoryContext;
import io.runflat.storage.io.IoTask;
import io.runflat.storage.io.MonitoredLoop;
import io.runflat.storage.io.WriteBacklog;
import io.runflat.storage.log.DirectoryServices;
import io.runflat.storage.log.ShardLogStore;
import io.runflat.storage.memory.MemoryBudget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the age of unfinished I/O and from the backlog whether a directory is degraded. Runs on the first
 * shard's loop, which never waits for the disk.
 */
final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);

    /** While degraded, I/O that is older than this fraction of the stall timeout restarts the healthy period. */
    private static final int PROBE_TIMEOUT_DIVISOR = 5;

    /** While a directory is degraded, its partitions have one copy less and its backlog grows. */
    private static final int MAX_BACKOFF_FACTOR = 3;

    private static final int FLAPPING_WINDOW_HEALTHY_PERIODS = 6;

    private final DirectoryServices services;
    private final DirectoryContext context;
    private final StorageConfig config;
    private final EventLoop loop;
    private final List<ShardLogStore> stores;
    private final MemoryBudget budget;
    private final List<MonitoredLoop> readLoops;
    private final BandwidthProbe bandwidthProbe;
    private final FlappingBackoff backoff;
    private final AtomicBoolean maintenancePending = new AtomicBoolean();
    private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
    private long lastTickMs;
    private long observedSinceMs;
    private long lastSlowMs;
    private long lastSequence;
    private long recoveredBacklogBytes;
    private boolean degraded;

    HealthMonitor(DirectoryServices services, EventLoop loop, List<ShardLogStore> stores, MemoryBudget budget) {
        this.services = services;
        this.context = services.context();
        this.config = context.config();
        this.loop = loop;
        this.stores = stores;
        this.budget = budget;
        this.readLoops = services.segmentReader().getLoops();
        this.bandwidthProbe = new BandwidthProbe(context);
        this.backoff = new FlappingBackoff(
                MAX_BACKOFF_FACTOR,
                FLAPPING_WINDOW_HEALTHY_PERIODS * config.timing().healthyPeriodMs());
        this.recoveredBacklogBytes = getBacklogBytes();
        this.lastTickMs = context.clock().getMonotonicMs();
        this.observedSinceMs = lastTickMs;
    }

    /** Each tick also runs {@code maintenance} on the background loop, which makes it a probe of that loop. */
    void startMonitoring(IoTask maintenance) {
        loop.execute(() -> runTick(maintenance));
    }

    MemoryBudget getMemoryBudget() {
        return budget;
    }

    long getPinnedBytes() {
        return budget.getPinnedBytes();
    }

    private void runTick(IoTask maintenance) {
        if (context.status().isStopped()) {
            return;
        }
        loop.scheduleMs(config.timing().tickMs(), () -> runTick(maintenance));
        updateHealth();
        updateWritePressure();
        writeProbeIfUseful();
        if (maintenancePending.compareAndSet(false, true)) {
            context.background().submitTask(0, () -> {
                maintenancePending.set(false);
                maintenance.run();
            });
        }
    }

    private void updateHealth() {
        long nowMs = context.clock().getMonotonicMs();
        long timeoutMs = config.timing().stallTimeoutMs();
        if (nowMs - lastTickMs > config.timing().tickMs() + timeoutMs / 2
                || context.status().isFull()) {
            // Time in which the process was paused or the disk was full does not count as a stall.
            observedSinceMs = nowMs;
        }
        long stallMs = Math.min(getStallMs(), nowMs - observedSinceMs);
        bandwidthProbe.recordTick(
                nowMs - lastTickMs, !degraded && stallMs < config.timing().tickMs());
        lastTickMs = nowMs;
        long backlogBytes = getBacklogBytes();
        // Replay leaves a backlog too, which does not count until it has been written.
        recoveredBacklogBytes = Math.min(
                recoveredBacklogBytes,
                Math.max(0, backlogBytes - config.memory().getFlushTargetBytes()));
        boolean backlogged = !context.status().isFull()
                && backlogBytes - recoveredBacklogBytes > config.memory().getDegradedBacklogBytes();
        if (backlogged || stallMs >= (degraded ? timeoutMs / PROBE_TIMEOUT_DIVISOR : timeoutMs)) {
            if (!degraded) {
                enterDegradedState(nowMs, stallMs, backlogBytes);
            }
            lastSlowMs = nowMs;
        } else if (degraded
                && nowMs - lastSlowMs >= backoff.scalePeriodMs(config.timing().healthyPeriodMs())
                && bandwidthProbe.confirmBandwidth()) {
            degraded = false;
            backoff.recordRecovery(nowMs);
            context.status().setDegraded(false);
            LOGGER.info("Data directory {} is healthy again", context.path());
        }
    }

    private void enterDegradedState(long nowMs, long stallMs, long backlogBytes) {
        backoff.recordFailure(nowMs);
        degraded = true;
        context.status().setDegraded(true);
        CodeProbes.recordHit("storage.directory_degraded");
        LOGGER.warn(
                "Data directory {} is degraded: the oldest I/O has waited {} ms and the backlog is {} bytes. Other replicas store its new records; check the disk if it does not recover",
                context.path(),
                stallMs,
                backlogBytes);
    }

    /**
     * Pacing ends when 50% of the pinned limit or 80% of the WAL is in use. Memory that waits for the WAL does not
     * count, because faster flushes would only slow the WAL.
     */
    private void updateWritePressure() {
        long walBacklogBytes =
                stores.stream().mapToLong(ShardLogStore::getWalBacklogBytes).sum();
        double pinnedFraction = (double) (budget.getPinnedBytes() - walBacklogBytes)
                / config.memory().getPinnedLimitBytes();
        double walFraction = services.walFiles().getLiveFraction();
        context.scheduler().setWritePressure(Math.max((pinnedFraction - 0.25) / 0.25, (walFraction - 0.5) / 0.3));
        // Uncommitted data does not count: it may be waiting for a catch-up, which a lower budget would slow.
        if (degraded
                || walFraction >= 0.8
                || getBacklogBytes() > config.memory().getPinnedLimitBytes() / 5 * 2) {
            context.budget().recordWriteBacklog();
        }
        // The backlog of a replay says nothing about the disk.
        WriteBacklog backlog = new WriteBacklog(
                walBacklogBytes,
                getBacklogBytes() - recoveredBacklogBytes,
                walFraction,
                context.background().getLoop().getStallNanos(context.clock().getMonotonicNanos()));
        context.deferral().updateState(backlog);
        context.scheduler().setFlushShare(context.deferral().getFlushLevel().getFlushShare());
    }

    private void writeProbeIfUseful() {
        long sequence = services.walWriter().getCursor().sequence();
        boolean idle = sequence == lastSequence;
        lastSequence = sequence;
        if (probe.isDone() && (degraded || (idle && services.walWriter().needsAnotherFrame()))) {
            probe = stores.getFirst().syncWal();
        }
    }

    private long getStallMs() {
        long nowNanos = context.clock().getMonotonicNanos();
        long stallNanos = context.background().getLoop().getStallNanos(nowNanos);
        for (ShardLogStore store : stores) {
            stallNanos = Math.max(stallNanos, store.getWalStallNanos(nowNanos));
        }
        for (MonitoredLoop readLoop : readLoops) {
            stallNanos = Math.max(stallNanos, readLoop.getStallNanos(nowNanos));
        }
        return TimeUnit.NANOSECONDS.toMillis(stallNanos);
    }

    private long getBacklogBytes() {
        return stores.stream().mapToLong(ShardLogStore::getBacklogBytes).sum();
    }
}
