package io.runflat.transport;

import io.netty.buffer.ByteBuf;

/** The messages of a service that sends one response of type {@code R} for each request of type {@code Q}. */
public interface RpcProtocol<Q, R> {
    long IN_ORDER = -1;

    void writeRequest(Q request, ByteBuf message);

    /**
     * The result may refer to {@code message}.
     *
     * @param oldestRequest the request that {@code message} responds to, if the service responds in order
     * @throws io.runflat.common.MalformedDataException which closes the connection
     */
    R readResponse(ByteBuf message, Q oldestRequest);

    /** Returns the result of a request without a response. The service may have executed it. */
    R createFailure(Q request, String reason);

    /** A service that responds out of order gives each open request its own ID, which is not negative. */
    default long getRequestId(Q request) {
        return IN_ORDER;
    }

    /** Returns the {@link #getRequestId ID} of the request that {@code response} is for. */
    default long getResponseId(R response) {
        return IN_ORDER;
    }
}
