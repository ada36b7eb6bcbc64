package io.runflat.control.ordering;

import io.runflat.control.log.AdminChange;
import io.runflat.control.protocol.RequestOrigin;
import java.util.Collection;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * When each resource was last changed, and the conflict rule that follows from it. The time of a change is a local
 * monotonic time at or after the send of its request. Memory is bounded: an evicted change counts for all resources.
 * Not thread-safe.
 */
public final class ChangeHistory {
    public enum Decision {
        APPLY,

        /** Decide again once {@link RequestOrigin#confirmClient} returns true, or the connection has closed. */
        AWAIT_CONFIRMATION,

        /** The request could overwrite a change that was sent after its client's timeout. */
        REJECT
    }

    /** The latest change, and the time of the latest change by any other connection. */
    private record LatestChange(long connectionId, long timeNanos, long foreignTimeNanos) {
        static final LatestChange NONE =
                new LatestChange(AdminChange.UNKNOWN_CONNECTION_ID, Long.MIN_VALUE, Long.MIN_VALUE);

        long getForeignTimeNanos(long ownConnectionId) {
            return ownConnectionId == connectionId ? foreignTimeNanos : timeNanos;
        }

        LatestChange addChange(long newConnectionId, long newTimeNanos) {
            if (newTimeNanos >= timeNanos) {
                return new LatestChange(newConnectionId, newTimeNanos, getForeignTimeNanos(newConnectionId));
            }
            return newConnectionId == connectionId
                    ? this
                    : new LatestChange(connectionId, timeNanos, Math.max(foreignTimeNanos, newTimeNanos));
        }
    }

    private Long2ObjectHashMap<LatestChange> currentGeneration = new Long2ObjectHashMap<>();
    private Long2ObjectHashMap<LatestChange> previousGeneration = new Long2ObjectHashMap<>();

    // Each summarizes the changes up to the end of one generation.
    private LatestChange currentSummary = LatestChange.NONE;
    private LatestChange previousSummary = LatestChange.NONE;
    private LatestChange evictedSummary = LatestChange.NONE;

    private LatestChange changeOfAllResources = LatestChange.NONE;

    /** Keeps at least the last {@code capacity} resources, and at most twice as many. */
    public void recordChange(Collection<Long> resourceIds, long connectionId, long timeNanos, long capacity) {
        // Resources with the same history share one instance.
        LatestChange lastInput = null;
        LatestChange lastResult = null;
        for (long resourceId : resourceIds) {
            LatestChange latest = getLatestChange(resourceId);
            if (lastResult == null || !latest.equals(lastInput)) {
                lastInput = latest;
                lastResult = latest.addChange(connectionId, timeNanos);
                currentSummary = currentSummary.addChange(connectionId, timeNanos);
            }
            currentGeneration.put(resourceId, lastResult);
            if (currentGeneration.size() > capacity) {
                evictPreviousGeneration();
            }
        }
    }

    /** For a change whose resources are unknown. */
    public void recordChangeOfAllResources(long connectionId, long timeNanos) {
        changeOfAllResources = changeOfAllResources.addChange(connectionId, timeNanos);
    }

    /** Returns {@link Long#MIN_VALUE} if no change of exactly this resource is retained. */
    public long getChangeTimeNanos(long resourceId) {
        return getLatestChange(resourceId).timeNanos();
    }

    /** Like {@link #getChangeTimeNanos}, but only for a latest change that {@code connectionId} has made. */
    public long getOwnChangeTimeNanos(long resourceId, long connectionId) {
        LatestChange latest = getLatestChange(resourceId);
        return latest.connectionId() == connectionId ? latest.timeNanos() : Long.MIN_VALUE;
    }

    /**
     * Compares a request with the changes that other connections have made to {@code resourceIds}.
     *
     * <p>A change after the request's arrival rejects it, because a client can time out and stay connected. An earlier
     * change can have overtaken the request in the network, so the request then needs a client that still waits.
     */
    public Decision decideRequest(RequestOrigin origin, Collection<Long> resourceIds, long nowNanos) {
        long changeNanos = getForeignTimeNanos(resourceIds, origin.connectionId());
        if (changeNanos > origin.getConcurrencyEndNanos()) {
            return Decision.REJECT;
        }
        if (changeNanos <= origin.minSendTimeNanos()) {
            return Decision.APPLY;
        }
        // A client that has closed may have received none of the responses that shortened the idle time.
        if (!origin.isConnected().getAsBoolean()) {
            return Decision.REJECT;
        }
        return changeNanos <= origin.getIdleStartNanos() || origin.confirmClient(nowNanos)
                ? Decision.APPLY
                : Decision.AWAIT_CONFIRMATION;
    }

    /**
     * Returns whether another connection has changed one of {@code resourceIds} since the request may have been sent.
     */
    public boolean mayBeOvertaken(RequestOrigin origin, Collection<Long> resourceIds) {
        return getForeignTimeNanos(resourceIds, origin.connectionId())
                > Math.max(origin.minSendTimeNanos(), origin.getIdleStartNanos());
    }

    private long getForeignTimeNanos(Collection<Long> resourceIds, long connectionId) {
        if (resourceIds.isEmpty()) {
            return Long.MIN_VALUE;
        }
        long timeNanos = Math.max(
                evictedSummary.getForeignTimeNanos(connectionId),
                changeOfAllResources.getForeignTimeNanos(connectionId));
        for (long resourceId : resourceIds) {
            timeNanos = Math.max(timeNanos, getLatestChange(resourceId).getForeignTimeNanos(connectionId));
        }
        return timeNanos;
    }

    private LatestChange getLatestChange(long resourceId) {
        LatestChange latest = currentGeneration.get(resourceId);
        return latest != null ? latest : previousGeneration.getOrDefault(resourceId, LatestChange.NONE);
    }

    private void evictPreviousGeneration() {
        evictedSummary = previousSummary;
        previousSummary = currentSummary;
        previousGeneration = currentGeneration;
        currentGeneration = new Long2ObjectHashMap<>();
    }
}
