package io.runflat.replication.remote;

import io.runflat.common.EventLoop;
import io.runflat.control.protocol.AlterTopicConfigsRequest;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.CreateTopicsRequest;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.lifecycle.ControllerChannel;
import io.runflat.metadata.TopicSetting;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a client's request to tier a topic while this broker's store may still get its identity. The controller cannot
 * tell that from a cluster without a store, and would refuse the request permanently. Thread-safe.
 */
record IdentityAwaitingChannel(ControllerChannel controller, BooleanSupplier isIdentityExpected)
        implements ControllerChannel {
    private static final long POLL_INTERVAL_MS = 20;
    private static final String SETTING_NAME = TopicSetting.REMOTE_STORAGE_ENABLE.getName();

    @Override
    public <R> void send(ControllerRequest<R> request, long timeoutMs, EventLoop callbackLoop, Consumer<R> callback) {
        controller.send(request, timeoutMs, callbackLoop, callback);
    }

    @Override
    public <R> void forward(
            ControllerRequest<R> request,
            RequestOrigin origin,
            long timeoutMs,
            EventLoop callbackLoop,
            Consumer<R> callback) {
        if (!isIdentityExpected.getAsBoolean() || !enablesTiering(request)) {
            controller.forward(request, origin, timeoutMs, callbackLoop, callback);
            return;
        }
        long deadlineMs = callbackLoop.getClock().getMonotonicMs() + timeoutMs;
        callbackLoop.execute(() -> callbackLoop.scheduleMs(POLL_INTERVAL_MS, () -> {
            long remainingMs = deadlineMs - callbackLoop.getClock().getMonotonicMs();
            if (remainingMs > 0) {
                forward(request, origin, remainingMs, callbackLoop, callback);
            } else {
                callback.accept(request.createErrorResponse(ControllerError.TIMED_OUT));
            }
        }));
    }

    @Override
    public void requestLease() {
        controller.requestLease();
    }

    private static boolean enablesTiering(ControllerRequest<?> request) {
        return switch (request) {
            case CreateTopicsRequest creation ->
                creation.topics().stream()
                        .anyMatch(topic -> isTrue(topic.settings().get(SETTING_NAME)));
            case AlterTopicConfigsRequest alteration ->
                alteration.topics().stream()
                        .flatMap(topic -> topic.changes().stream())
                        .anyMatch(change -> change.name().equals(SETTING_NAME) && isTrue(change.value()));
            default -> false;
        };
    }

    private static boolean isTrue(@Nullable String value) {
        return value != null && Boolean.parseBoolean(value.strip());
    }
}
