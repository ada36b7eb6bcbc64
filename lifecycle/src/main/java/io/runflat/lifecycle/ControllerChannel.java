package io.runflat.lifecycle;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.RequestOrigin;
import java.util.function.Consumer;

/** Sends requests to whichever controller is active. Thread-safe. */
public interface ControllerChannel {
    /**
     * Invokes {@code callback} exactly once on {@code callbackLoop}, with {@code TIMED_OUT} after {@code timeoutMs} or
     * when the connection was lost. It resends only a request that is known not to have been applied, so any other
     * error means that this call changed nothing.
     */
    <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback);

    /**
     * Like {@link #send}, for a change that a client has requested. A decision that this broker has missed may have
     * superseded the change, so it fails with {@code NOT_CONTROLLER} instead of being sent or resent once the client
     * has disconnected, if the broker was fenced after it read the request, or if another connection has changed one of
     * its resources since its arrival.
     */
    default <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        send(request, timeoutMs, callbackLoop, callback);
    }

    /** Sends a heartbeat ahead of the periodic one, at a bounded rate, so that the next lease arrives sooner. */
    default void requestLease() {}
}
