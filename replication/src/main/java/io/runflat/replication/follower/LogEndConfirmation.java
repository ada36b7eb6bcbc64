package io.runflat.replication.follower;

import io.runflat.common.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * One stream's requests for a confirmed high watermark. One request is open at a time, and serves all earlier reads.
 */
final class LogEndConfirmation {
    /** {@code highWatermark} covers every commit before {@code timeNanos}. */
    private record Confirmation(long timeNanos, long highWatermark) {}

    private @Nullable Confirmation latest;
    private @Nullable Long requestNanos;
    private boolean requestDue;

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

    void recordConfirmation(long highWatermark) {
        if (requestNanos == null) {
            throw new MalformedDataException("Confirmation without a request: highWatermark=" + highWatermark);
        }
        latest = new Confirmation(requestNanos, highWatermark);
        requestNanos = null;
    }
}
