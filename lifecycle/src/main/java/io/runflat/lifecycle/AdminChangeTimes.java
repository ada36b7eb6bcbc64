package io.runflat.lifecycle;

import io.runflat.control.log.CommittedMetadata;
import org.jspecify.annotations.Nullable;

/** When a broker applied admin changes, by term. A controller knows the order of requests only within its own term. */
final class AdminChangeTimes {
    /** The last change, and the time of the last one from another connection. */
    private record LastChange(long connectionId, long timeNanos, long foreignTimeNanos) {
        long getForeignTimeNanos(long ownConnectionId) {
            return ownConnectionId == connectionId ? foreignTimeNanos : timeNanos;
        }

        LastChange addChange(long newConnectionId, long nowNanos) {
            return new LastChange(newConnectionId, nowNanos, getForeignTimeNanos(newConnectionId));
        }
    }

    private long latestTerm;
    private LastChange inAnyTerm = new LastChange(CommittedMetadata.ANY_CONNECTION_ID, Long.MIN_VALUE, Long.MIN_VALUE);
    private LastChange inEarlierTerms = inAnyTerm;

    void recordChange(long term, long connectionId, long nowNanos) {
        if (term > latestTerm) {
            inEarlierTerms = inAnyTerm;
            latestTerm = term;
        } else if (term < latestTerm) {
            inEarlierTerms = inEarlierTerms.addChange(connectionId, nowNanos);
        }
        inAnyTerm = inAnyTerm.addChange(connectionId, nowNanos);
    }

    /**
     * Returns a term in or before which a change of another connection was applied after {@code timeNanos}, or null. It
     * precedes the latest term if possible.
     */
    @Nullable
    Long findTermOfChangeAfter(long connectionId, long timeNanos) {
        if (inEarlierTerms.getForeignTimeNanos(connectionId) > timeNanos) {
            return latestTerm - 1;
        }
        return inAnyTerm.getForeignTimeNanos(connectionId) > timeNanos ? latestTerm : null;
    }
}
