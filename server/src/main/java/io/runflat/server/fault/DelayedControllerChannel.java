package io.runflat.server.fault;

import io.runflat.common.EventLoop;
import io.runflat.controller.client.ControllerChannel;
import io.runflat.controller.protocol.ControllerError;
import io.runflat.controller.protocol.ControllerRequest;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Delays requests as a network would: one that is delayed beyond its timeout still reaches the controller. */
record DelayedControllerChannel(ControllerChannel delegate, LongSupplier delayMsSupplier) implements ControllerChannel {
    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        long delayMs = delayMsSupplier.getAsLong();
        if (delayMs == 0) {
            delegate.send(request, timeoutMs, callbackLoop, callback);
        } else if (delayMs < timeoutMs) {
            callbackLoop.scheduleMs(delayMs, () -> delegate.send(request, timeoutMs - delayMs, callbackLoop, callback));
        } else {
            callbackLoop.scheduleMs(
                    timeoutMs, () -> callback.accept(request.createErrorResponse(ControllerError.TIMED_OUT)));
            callbackLoop.scheduleMs(delayMs, () -> delegate.send(request, timeoutMs, callbackLoop, _ -> {}));
        }
    }
}
