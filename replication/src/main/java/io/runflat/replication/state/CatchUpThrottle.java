package io.runflat.replication.state;

import io.runflat.common.Clock;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;

/**
 * A token bucket for one direction of a broker's throttled sessions. All shards share it, so it is thread-safe. The
 * balance is in bytes, so a new rate also applies to the deficit of the previous one.
 */
public final class CatchUpThrottle {
    private static final double BURST_SECONDS = 0.1;
    private static final double NANOS_PER_SECOND = 1e9;

    private final int brokerId;
    private final Clock clock;
    private final BrokerSetting rateSetting;
    private double balanceBytes;
    private long lastRefillNanos;

    public CatchUpThrottle(int brokerId, Clock clock, BrokerSetting rateSetting) {
        this.brokerId = brokerId;
        this.clock = clock;
        this.rateSetting = rateSetting;
    }

    /** Returns whether credit for {@code byteCount} bytes may be granted now, and if so charges for it. */
    public synchronized boolean tryAcquire(BrokerOverrides overrides, long byteCount) {
        long bytesPerSecond = Math.min(
                overrides.getRate(brokerId, rateSetting),
                overrides.getRate(brokerId, BrokerSetting.REASSIGNMENT_THROTTLED_RATE));
        long nowNanos = clock.getMonotonicNanos();
        double elapsedSeconds = Math.abs(nowNanos - lastRefillNanos) / NANOS_PER_SECOND;
        lastRefillNanos = nowNanos;
        balanceBytes = Math.min(balanceBytes + elapsedSeconds * bytesPerSecond, BURST_SECONDS * bytesPerSecond);
        if (balanceBytes < 0) {
            return false;
        }
        balanceBytes -= byteCount;
        return true;
    }
}
