package io.runflat.transport;

import io.netty.buffer.ByteBuf;
import io.runflat.common.audit.Caller;

/** An ordered stream of messages in each direction. The peer receives a prefix of what was sent. */
public interface Connection {
    int MAX_MESSAGE_SIZE = 128 * 1024 * 1024;

    /**
     * Returns an empty, growable buffer. Its reader index may be above zero, to leave space for the frame header.
     * Thread-safe.
     */
    ByteBuf allocateMessage(int expectedSize);

    /** Flushes a buffer from {@link #allocateMessage} and takes ownership of it. A closed connection drops it. */
    void send(ByteBuf message);

    /** Like {@link #send}, but may wait for the end of the loop's cycle, so that several messages share one write. */
    default void sendAtCycleEnd(ByteBuf message) {
        send(message);
    }

    /**
     * Like {@link #sendAtCycleEnd}, but may also wait until {@code intervalNanos} after the socket's previous write, so
     * that the messages of several cycles and threads share a packet.
     */
    default void sendPaced(ByteBuf message, long intervalNanos) {
        sendAtCycleEnd(message);
    }

    /** Returns false while the outbound queue is above its limit. {@link #send} still accepts messages. */
    boolean isWritable();

    /** The version that both ends must use for their messages. Valid once the connection is established. */
    int getProtocolVersion();

    /** The highest cluster version that the accepting node supports. Valid once the connection is established. */
    int getAcceptorClusterVersion();

    /** The node or operator that has opened an accepted connection. */
    default Caller getPeer() {
        return new Caller(Caller.ANONYMOUS_PRINCIPAL, null, null);
    }

    /** Idempotent. The local listener gets no further callback. */
    void close();
}
