package io.runflat.kafka.api;

import io.runflat.common.EventLoop;
import java.net.SocketAddress;
import org.apache.kafka.common.protocol.ApiMessage;

/** One request's header, origin and position in the connection's response order. Thread-safe. */
public interface RequestContext {
    short getVersion();

    /** Empty if the client sent none. */
    String getClientId();

    /** Selects the entry of {@code BrokerInfo.listeners} that this client can reach. */
    String getListenerName();

    SocketAddress getRemoteAddress();

    /** Follows the latest ACLs, so a handler that needs consistent answers calls it once. */
    Permissions getPermissions();

    /** The connection's event loop, which belongs to one of the shards. */
    EventLoop getLoop();

    /**
     * Completes the request. Encodes {@code response} in {@link #getVersion} before returning; a non-default value in a
     * field that this version lacks closes the connection, unless the schema marks the field ignorable. The response
     * is dropped if the connection has closed.
     */
    void sendResponse(ApiMessage response);

    /** Completes the request by closing the connection, after the responses to earlier requests. */
    void closeConnection(String reason);
}
