package io.runflat.replication.follower;

import io.runflat.common.MalformedDataException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One stream's requests for a confirmed high watermark. One request is open at a time, and serves all earlier reads.
 * The response follows all data that the leader has sent, so its round trip shows how far the follower lags.
 */
final class LogEndConfirmation {
    private static final long SLOW_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** One pause of either process must not move the consumers. */
    private static final int MIN_SLOW_COUNT = 3;

    /** The count starts again after this long without a slow round trip. Below the leader's redirect interval. */
    private static final long SLOW_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** {@code highWatermark} covers every commit before {@code timeNanos}. */
    private record Confirmation(long timeNanos, long highWatermark) {}

    private @Nullable Confirmation latest;
    private @Nullable Long requestNanos;
    private boolean requestDue;
    private int slowCount;
    private long lastSlowNanos;

    /** Returns an offset that covers every commit before {@code timeNanos}, or null if none is known. */
    @Nullable
    Long findHighWatermark(long timeNanos) {
        return latest != null && latest.timeNanos() - timeNanos >= 0 ? latest.highWatermark() : null;
    }

    void addRequest() {
        requestDue = true;
    }

    boolean hasRequest() {
        return requestDue || requestNanos != null;
    }

    /** Returns whether the message that is written at {@code nowNanos} must carry a request. */
    boolean takeRequest(long nowNanos) {
        if (!requestDue) {
            return false;
        }
        requestDue = false;
        requestNanos = nowNanos;
        return true;
    }

    void recordConfirmation(long highWatermark, long nowNanos) {
        if (requestNanos == null) {
            throw new MalformedDataException("Confirmation without a request: highWatermark=" + highWatermark);
        }
        latest = new Confirmation(requestNanos, highWatermark);
        if (nowNanos - requestNanos >= SLOW_ROUND_TRIP_NANOS) {
            slowCount = nowNanos - lastSlowNanos < SLOW_PERIOD_NANOS ? Math.min(slowCount + 1, MIN_SLOW_COUNT) : 1;
            lastSlowNanos = nowNanos;
        } else if (nowNanos - lastSlowNanos >= SLOW_PERIOD_NANOS) {
            slowCount = 0;
        }
        requestNanos = null;
    }

    /** Saves a clock call before {@link #isSlowAt}. */
    boolean hasSlowRoundTrips() {
        return slowCount == MIN_SLOW_COUNT;
    }

    boolean isSlowAt(long nowNanos) {
        return hasSlowRoundTrips() && nowNanos - lastSlowNanos < SLOW_PERIOD_NANOS;
    }
}
