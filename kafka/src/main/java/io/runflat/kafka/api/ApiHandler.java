package io.runflat.kafka.api;

import org.apache.kafka.common.protocol.ApiMessage;

/** Serves one API. One instance serves all connections, so it is called on many threads. */
@FunctionalInterface
public interface ApiHandler<Q extends ApiMessage> {
    /**
     * Called in arrival order, on the connection's event loop or on a request worker. The handler completes
     * {@code context} exactly once and within a bounded time, because a missing response delays all later ones. An
     * exception closes the connection.
     */
    void handleRequest(Q request, RequestContext context);
}
