package io.runflat.kafka.api;

import org.apache.kafka.common.protocol.ApiMessage;

/** Serves one API. One instance serves all connections, so it is called on every shard's event loop. */
@FunctionalInterface
public interface ApiHandler<Q extends ApiMessage> {
    /**
     * Called on the connection's event loop in arrival order, without waiting for earlier responses. The handler
     * completes {@code context} exactly once and within a bounded time, because a missing response delays all later
     * ones. An exception closes the connection.
     */
    void handleRequest(Q request, RequestContext context);
}
