package io.runflat.control.protocol;

import io.netty.buffer.ByteBuf;
import io.runflat.common.codec.MessageCodec;
import io.runflat.transport.Connection;

/** The transport services between controllers and brokers. */
public final class ControllerServices {
    /** On every controller: answers each {@link Heartbeat} with a {@link ControllerStatus}, and announces changes. */
    public static final String HEARTBEATS = "controller-heartbeats";

    /** On every controller: receives {@link ClientMessage}s and sends {@link ControllerMessage}s. */
    public static final String REQUESTS = "controller-requests";

    /** On every broker: answers any message with the incarnation ID, as a {@code long}. */
    public static final String PROBES = "broker-probes";

    /** On every broker: answers each {@link PeerProbe}. */
    public static final String PEER_PROBES = "peer-probes";

    private static final int EXPECTED_MESSAGE_SIZE = 128;

    private ControllerServices() {}

    /** Returns whether a broker's connection to {@code serviceName} goes to a controller. */
    public static boolean isServedByControllers(String serviceName) {
        return serviceName.equals(HEARTBEATS) || serviceName.equals(REQUESTS);
    }

    public static <T> void sendMessage(Connection connection, MessageCodec<T> codec, T message) {
        ByteBuf buffer = connection.allocateMessage(EXPECTED_MESSAGE_SIZE);
        codec.encode(message, buffer);
        connection.send(buffer);
    }

    /** Every response to a request has the class of its error response. */
    @SuppressWarnings("unchecked")
    public static <R> MessageCodec<R> getResponseCodec(ControllerRequest<R> request) {
        return MessageCodec.create((Class<R>)
                request.createErrorResponse(ControllerError.TIMED_OUT).getClass());
    }
}
