package io.runflat.controller.client;

import org.jspecify.annotations.Nullable;

/** When a broker applied admin changes, by term. A controller knows the order of requests only within its own term. */
final class AdminChangeTimes {
    private long latestTerm;
    private long latestTermTimeNanos = Long.MIN_VALUE;
    private long earlierTermsTimeNanos = Long.MIN_VALUE;

    void recordChange(long term, long nowNanos) {
        if (term < latestTerm) {
            earlierTermsTimeNanos = nowNanos;
            return;
        }
        if (term > latestTerm) {
            earlierTermsTimeNanos = Math.max(earlierTermsTimeNanos, latestTermTimeNanos);
            latestTerm = term;
        }
        latestTermTimeNanos = nowNanos;
    }

    /** Returns a term in or before which a change was applied after {@code timeNanos}, or null. It precedes the latest term if possible. */
    @Nullable
    Long findTermOfChangeAfter(long timeNanos) {
        if (earlierTermsTimeNanos > timeNanos) {
            return latestTerm - 1;
        }
        return latestTermTimeNanos > timeNanos ? latestTerm : null;
    }
}
