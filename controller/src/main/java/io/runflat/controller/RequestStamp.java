package io.runflat.controller;

import io.runflat.common.audit.Caller;
import io.runflat.control.log.AdminChange;
import io.runflat.control.protocol.ClientMessage;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sender's statements about an admin request.
 *
 * @param knownVersion the metadata version up to which the sender has compared the request with other changes
 * @param latestArrivalMs an upper bound of the monotonic time at which the request reached the forwarding broker, or
 *     else this controller
 * @param isOvertaken whether a broker of release 0.3.0 has applied a later change, whose resources it does not know
 * @param caller the client for which a broker forwards the request
 */
record RequestStamp(
        long knownVersion,
        long connectionId,
        long latestArrivalMs,
        boolean isOvertaken,
        @Nullable Caller caller) {
    static RequestStamp createStamp(ClientMessage.Request request, long nowMs) {
        ClientMessage.RequestAge age = request.age();
        return age == null
                ? new RequestStamp(
                        request.knownVersion(), AdminChange.UNKNOWN_CONNECTION_ID, nowMs, false, request.caller())
                : new RequestStamp(
                        request.knownVersion(),
                        age.connectionId(),
                        nowMs - Math.max(age.minMs(), 0),
                        age.laterChangeTerm() != null,
                        request.caller());
    }

    AdminChange createChange(Collection<Long> resourceIds, long nowMs) {
        // Both readings of the clock are rounded down, so their difference can be 1 ms too high.
        int ageMs = Math.clamp(nowMs - latestArrivalMs - 1, 0, Integer.MAX_VALUE);
        return new AdminChange(connectionId, ageMs, List.copyOf(resourceIds));
    }
}
