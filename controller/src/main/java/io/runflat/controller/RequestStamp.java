package io.runflat.controller;

import io.runflat.control.protocol.ClientMessage;
import io.runflat.control.protocol.RequestOrigin;
import org.jspecify.annotations.Nullable;

/**
 * What orders an admin request against the other changes of its resources.
 *
 * @param knownVersion the metadata version that the sender had when it sent the request
 * @param earliestStartMs the lower bound of the monotonic time at which the request reached the forwarding broker, or
 *     else this controller
 * @param latestStartMs the upper bound of that time
 * @param age null unless the sender stated it, and so can decode {@code SUPERSEDED}
 */
record RequestStamp(
        long knownVersion, long earliestStartMs, long latestStartMs, ClientMessage.@Nullable RequestAge age) {
    /** Covers rounding, the drift of clocks and the resolution of a broker's arrival times. */
    private static final long MAX_TIME_ERROR_MS = 50;

    static RequestStamp createStamp(ClientMessage.Request request, long nowMs) {
        ClientMessage.RequestAge age = request.age();
        return age == null
                ? new RequestStamp(request.knownVersion(), nowMs, nowMs, null)
                : new RequestStamp(
                        request.knownVersion(),
                        nowMs - Math.max(age.maxMs(), 0),
                        nowMs - Math.max(age.minMs(), 0),
                        age);
    }

    /**
     * Is false within one connection. {@link #earliestStartMs} is too late by the time in transit, so this uses the
     * sender's bound.
     */
    boolean isCertainlyNewerThan(RequestStamp other) {
        Long sendTimeMs = age == null ? null : age.sendTimeMs();
        return age != null
                && sendTimeMs != null
                && other.age != null
                && age.connectionId() != other.age.connectionId()
                && sendTimeMs - age.maxMs() > other.latestStartMs + MAX_TIME_ERROR_MS;
    }

    boolean mayHaveTimedOutBefore(long timeMs) {
        return timeMs > earliestStartMs + RequestOrigin.MAX_REORDERING_MS;
    }

    boolean wasOvertakenBeforeTerm(long term) {
        Long laterChangeTerm = age == null ? null : age.laterChangeTerm();
        return laterChangeTerm != null && laterChangeTerm < term;
    }

    @Nullable
    Long getConnectionId() {
        return age == null ? null : age.connectionId();
    }

    boolean hasAge() {
        return age != null;
    }
}
