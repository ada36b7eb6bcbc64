package io.runflat.replication.state;

import io.runflat.common.Clock;
import io.runflat.common.TokenBucket;
import io.runflat.metadata.BrokerOverrides;
import io.runflat.metadata.BrokerSetting;

/**
 * An operator's rate for one direction of a broker's throttled catch-up and backfill. All shards share it. Thread-safe.
 *
 * <p>A replica is throttled if {@code follower.replication.throttled.replicas} names it or
 * {@code leader.replication.throttled.replicas} names its leader. Both rates then apply, after a first burst of about 1
 * MiB per connection.
 */
public final class CatchUpThrottle {
    private static final double BURST_SECONDS = 0.1;

    private final int brokerId;
    private final Clock clock;
    private final BrokerSetting rateSetting;
    private final TokenBucket bucket;

    public CatchUpThrottle(int brokerId, Clock clock, BrokerSetting rateSetting) {
        this.brokerId = brokerId;
        this.clock = clock;
        this.rateSetting = rateSetting;
        this.bucket = new TokenBucket(1, 0, clock.getMonotonicNanos());
    }

    /** Returns whether credit for {@code byteCount} bytes may be granted now, and if so charges for it. */
    public boolean tryAcquire(BrokerOverrides overrides, long byteCount) {
        double bytesPerSecond = (double) Math.min(
                overrides.getRate(brokerId, rateSetting),
                overrides.getRate(brokerId, BrokerSetting.REASSIGNMENT_THROTTLED_RATE));
        long nowNanos = clock.getMonotonicNanos();
        bucket.setRate((double) bytesPerSecond, BURST_SECONDS * (double) bytesPerSecond, nowNanos);
        return bucket.tryConsumeTokens((double) byteCount, nowNanos);
    }

    /** Charges for a transfer whose size was not known in advance. */
    public void chargeBytes(long byteCount) {
        bucket.consumeTokens((double) byteCount, clock.getMonotonicNanos());
    }
}
