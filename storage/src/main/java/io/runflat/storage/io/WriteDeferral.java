package io.runflat.storage.io;

import io.runflat.common.Clock;
import io.runflat.common.CodeProbes;
import io.runflat.common.FlappingBackoff;
import io.runflat.storage.DeferralLevel;
import io.runflat.storage.StorageConfig;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the lowest {@link DeferralLevel} at which the disk keeps up. Flushes then write references to small batches,
 * and the {@link io.runflat.storage.segment.SegmentSorter} copies them later. No state affects durability. Thread-safe.
 *
 * <p>A deferring disk is below its cap, so only a probe shows whether it can carry the next lower level.
 */
public final class WriteDeferral {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteDeferral.class);

    /** The consecutive overloaded windows that raise the level. One ends a probe. */
    private static final int OVERLOADED_WINDOW_COUNT = 2;

    private static final double WAL_RATE_TIME_CONSTANT_SECONDS = 2;

    /** A probe starts early once the WAL's rate is below this share of its highest value at the current level. */
    private static final double PROBE_RATE_SHARE = 0.6;

    private static final int PROBE_DURATIONS_PER_INTERVAL = 3;
    private static final int MAX_BACKOFF_FACTOR = 8;

    private final Clock clock;
    private final StorageConfig.Deferral config;
    private final DirectoryIoStatus status;
    private final OverloadDetector detector;
    private final FlappingBackoff backoff;
    private final RateMeter walRate;

    /** Exceeds {@link #flushLevel} during a probe, so a failed probe leaves no backlog that must be copied. */
    private volatile DeferralLevel walLevel = DeferralLevel.NONE;

    private volatile DeferralLevel flushLevel = DeferralLevel.NONE;
    private volatile boolean skipsZeroFill;
    private boolean hasZeroFilled;
    private long stateEndMs;
    private double highestWalRate;

    WriteDeferral(Clock clock, StorageConfig config, DirectoryIoStatus status, BackgroundBudget budget) {
        this.clock = clock;
        this.config = config.sharing().deferral();
        this.status = status;
        this.detector = new OverloadDetector(clock, config.memory(), budget);
        this.backoff = new FlappingBackoff(MAX_BACKOFF_FACTOR, this.config.probeIntervalMs());
        this.walRate = new RateMeter(WAL_RATE_TIME_CONSTANT_SECONDS, clock.getMonotonicNanos());
    }

    /** The logs whose small batches the WAL must store so that a segment can refer to them. */
    public DeferralLevel getWalLevel() {
        return walLevel;
    }

    /** The logs whose flushes refer to small batches. */
    public DeferralLevel getFlushLevel() {
        return flushLevel;
    }

    /** Returns whether any log is deferred, or a probe is running. */
    public boolean isActive() {
        return walLevel != DeferralLevel.NONE;
    }

    /** Returns whether new WAL files must be sparse, which is the first reaction to an overload. */
    public boolean skipsZeroFill() {
        return skipsZeroFill;
    }

    public synchronized void recordZeroFill() {
        hasZeroFilled = true;
    }

    /** {@code latencyNanos} includes the delay that the WAL's rate limit adds. */
    public synchronized void recordCommit(int sizeBytes, long latencyNanos) {
        walRate.addAmount(sizeBytes, clock.getMonotonicNanos());
        detector.recordCommit(sizeBytes, latencyNanos);
    }

    /** Called periodically. */
    public synchronized void updateState(WriteBacklog backlog) {
        long nowMs = clock.getMonotonicMs();
        double rate = walRate.getRate(clock.getMonotonicNanos());
        highestWalRate = Math.max(highestWalRate, rate);
        int overloadedCount = detector.countOverloadedWindows(backlog);
        boolean isProbing = flushLevel != walLevel;
        if (!config.isEnabled() || !status.hasSpareSpace()) {
            // References enlarge the reserve, which would fill the directory.
            setLevel(DeferralLevel.NONE);
        } else if (overloadedCount > 0 && hasZeroFilled && !skipsZeroFill) {
            CodeProbes.recordHit("storage.zero_fill_skipped");
            skipsZeroFill = true;
            detector.ignoreWalBytes(0);
        } else if (overloadedCount >= (isProbing ? 1 : OVERLOADED_WINDOW_COUNT)
                || backlog.walFraction() >= config.forcedWalFraction()) {
            raiseLevel(nowMs);
            // The batches in memory are still copied, so the new level has its effect only after their flush.
            detector.ignoreWalBytes(2 * backlog.flushBytes());
        } else if (detector.isDrained(backlog)) {
            // With a backlog, a lower WAL rate or a probe without evidence may be an effect of the overload.
            lowerLevelIfDue(nowMs, rate);
        }
    }

    private void lowerLevelIfDue(long nowMs, double rate) {
        boolean isProbing = flushLevel != walLevel;
        if (isProbing && nowMs >= stateEndMs) {
            setLevel(flushLevel);
            stateEndMs = nowMs + config.probeIntervalMs();
        } else if (isActive() && !isProbing && (nowMs >= stateEndMs || rate < PROBE_RATE_SHARE * highestWalRate)) {
            CodeProbes.recordHit("storage.deferral_probe");
            LOGGER.debug("Probing the write bandwidth: level={}, walBytesPerSecond={}", walLevel, (long) rate);
            flushLevel = DeferralLevel.values()[walLevel.ordinal() - 1];
            stateEndMs = nowMs + config.probeIntervalMs() / PROBE_DURATIONS_PER_INTERVAL;
            backoff.recordRecovery(nowMs);
            detector.ignoreWalBytes(0);
        }
    }

    private void raiseLevel(long nowMs) {
        if (flushLevel != DeferralLevel.ALL) {
            CodeProbes.recordHit(isActive() ? "storage.deferral_raised" : "storage.deferral_started");
            backoff.recordFailure(nowMs);
            setLevel(DeferralLevel.values()[flushLevel.ordinal() + 1]);
        }
        stateEndMs = nowMs + backoff.scalePeriodMs(config.probeIntervalMs());
        highestWalRate = 0;
    }

    private void setLevel(DeferralLevel level) {
        if (level.compareTo(walLevel) > 0) {
            LOGGER.warn(
                    "Data directory {} lacks the bandwidth to write small batches twice, and defers the second write: level={}. Their replay is slow until they are sorted; use a faster volume if this persists",
                    status.getPath(),
                    level);
        } else if (level != walLevel) {
            LOGGER.info("Data directory {} defers fewer writes: level={}", status.getPath(), level);
        }
        walLevel = level;
        flushLevel = level;
    }
}
