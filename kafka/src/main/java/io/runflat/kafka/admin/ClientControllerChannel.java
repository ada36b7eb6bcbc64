package io.runflat.kafka.admin;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.lifecycle.ControllerChannel;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Limits the controller requests that clients cause, so that capacity remains for the broker's own. Thread-safe. */
public final class ClientControllerChannel implements ControllerChannel {
    private static final int MAX_PENDING_COUNT = 1_000;

    private final ControllerChannel controller;
    private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);

    public ClientControllerChannel(ControllerChannel controller) {
        this.controller = controller;
    }

    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        sendWithPermit(
                request,
                callbackLoop,
                callback,
                onResponse -> controller.send(request, timeoutMs, callbackLoop, onResponse));
    }

    @Override
    public <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        sendWithPermit(
                request,
                callbackLoop,
                callback,
                onResponse -> controller.forward(request, origin, timeoutMs, callbackLoop, onResponse));
    }

    private <R> void sendWithPermit(
            ControllerRequest<R> request, EventLoop callbackLoop, Consumer<R> callback, Consumer<Consumer<R>> sender) {
        if (!permits.tryAcquire()) {
            R rejection = request.createErrorResponse(ControllerError.THROTTLING_QUOTA_EXCEEDED);
            callbackLoop.execute(() -> callback.accept(rejection));
            return;
        }
        sender.accept(response -> {
            permits.release();
            callback.accept(response);
        });
    }
}
