package io.runflat.transport;

import io.netty.buffer.ByteBuf;

/** Receives the events of one {@link Connection} on its event loop. */
public interface ConnectionListener {
    enum CloseCause {
        /** Nothing listens at the endpoint: evidence that the process is not running. */
        REFUSED,
        /** The peer closed or reset the connection, or rejected the service name. */
        RESET,
        /** The endpoint did not answer, or a message was malformed. */
        FAILED
    }

    /** The peer accepted an outbound connection. */
    default void onConnected() {}

    /**
     * {@code message} is valid only during the call unless retained. Throwing
     * {@link io.runflat.common.MalformedDataException} closes this connection with {@link CloseCause#FAILED}.
     */
    void onMessage(ByteBuf message);

    /**
     * More bytes of an incomplete message have arrived. A idle time timeout must count them, since a message can be
     * large.
     */
    default void onPartialMessage() {}

    /** {@link Connection#isWritable} changed to true. */
    default void onWritable() {}

    /** The last callback. */
    void onClosed(CloseCause cause);
}
