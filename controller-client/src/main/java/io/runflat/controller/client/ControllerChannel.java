package io.runflat.controller.client;

import io.runflat.common.EventLoop;
import io.runflat.controller.protocol.ControllerRequest;
import java.util.function.Consumer;

/** Sends requests to whichever controller is active. Thread-safe. */
public interface ControllerChannel {
    /**
     * Invokes {@code callback} exactly once on {@code callbackLoop}, with {@code TIMED_OUT} after {@code timeoutMs} or
     * when the connection was lost. It resends only a request that is known not to have been applied, so any other error
     * means that this call changed nothing.
     */
    <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback);
}
