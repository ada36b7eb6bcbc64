package io.runflat.controller;

import io.runflat.controller.protocol.ClientMessage;

/**
 * What orders an admin request against the other changes of its resources.
 *
 * @param knownVersion the metadata version that the sender had when it sent the request
 * @param startTimeMs the monotonic time at which the request reached the forwarding broker, or else this controller
 * @param hasAge whether the sender stated the request's age, and so can decode {@code SUPERSEDED}
 */
record RequestStamp(long knownVersion, long startTimeMs, boolean hasAge) {
    static RequestStamp createStamp(ClientMessage.Request request, long nowMs) {
        Integer ageMs = request.ageMs();
        return new RequestStamp(
                request.knownVersion(), nowMs - (ageMs == null ? 0 : Math.max(ageMs, 0)), ageMs != null);
    }
}
