package io.runflat.controller;

import io.runflat.controller.protocol.ClientMessage;
import org.jspecify.annotations.Nullable;

/**
 * What orders an admin request against the other changes of its resources.
 *
 * @param knownVersion the metadata version that the sender had when it sent the request
 * @param earliestStartMs the lower bound of the monotonic time at which the request reached the forwarding broker, or else this controller
 * @param latestStartMs the upper bound of that time
 * @param connectionId null unless the sender stated the request's age, and so can decode {@code SUPERSEDED}
 */
record RequestStamp(
        long knownVersion,
        long earliestStartMs,
        long latestStartMs,
        @Nullable Long connectionId) {
    static RequestStamp createStamp(ClientMessage.Request request, long nowMs) {
        ClientMessage.RequestAge age = request.age();
        return age == null
                ? new RequestStamp(request.knownVersion(), nowMs, nowMs, null)
                : new RequestStamp(
                        request.knownVersion(),
                        nowMs - Math.max(age.maxMs(), 0),
                        nowMs - Math.max(age.minMs(), 0),
                        age.connectionId());
    }

    boolean hasAge() {
        return connectionId != null;
    }
}
