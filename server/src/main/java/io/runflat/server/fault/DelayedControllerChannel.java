package io.runflat.server.fault;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.lifecycle.ControllerChannel;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Delays requests as a network would: one that is delayed beyond its timeout still reaches the controller. */
record DelayedControllerChannel(ControllerChannel delegate, LongSupplier delayMsSupplier) implements ControllerChannel {
    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        sendAfterDelay(
                request,
                timeoutMs,
                callbackLoop,
                callback,
                (remainingMs, onResponse) -> delegate.send(request, remainingMs, callbackLoop, onResponse));
    }

    @Override
    public <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        sendAfterDelay(
                request,
                timeoutMs,
                callbackLoop,
                callback,
                (remainingMs, onResponse) -> delegate.forward(request, origin, remainingMs, callbackLoop, onResponse));
    }

    @Override
    public void requestLease() {
        delegate.requestLease();
    }

    private <R> void sendAfterDelay(
            ControllerRequest<R> request,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback,
            BiConsumer<Long, Consumer<R>> sender) {
        long delayMs = delayMsSupplier.getAsLong();
        if (delayMs == 0) {
            sender.accept(timeoutMs, callback);
        } else if (delayMs < timeoutMs) {
            callbackLoop.scheduleMs(delayMs, () -> sender.accept(timeoutMs - delayMs, callback));
        } else {
            callbackLoop.scheduleMs(
                    timeoutMs, () -> callback.accept(request.createErrorResponse(ControllerError.TIMED_OUT)));
            callbackLoop.scheduleMs(delayMs, () -> sender.accept(timeoutMs, _ -> {}));
        }
    }
}
