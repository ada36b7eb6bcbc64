package io.runflat.transport;

import io.runflat.common.Endpoint;
import io.runflat.common.EventLoop;
import java.util.function.Function;

/**
 * Connects named services of different nodes through each node's one internal listener. Thread-safe.
 *
 * <p>A connection belongs to the event loop given here; every call and callback happens on that loop.
 */
public interface Transport {
    /** Never invokes {@code listener} inline. Messages sent before the connection is established are queued. */
    Connection connect(Endpoint endpoint, String serviceName, EventLoop loop, ConnectionListener listener);

    /** Invokes {@code acceptor} on {@code loop} for each inbound connection that names {@code serviceName}. */
    void registerService(String serviceName, EventLoop loop, Function<Connection, ConnectionListener> acceptor);
}
