package io.runflat.controller;

import io.runflat.control.protocol.ControllerError;
import io.runflat.controller.service.ControllerResponder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Postpones requests that would be rejected, or would place their replicas unevenly for good, for a reason that is
 * about to end. Past a limit, they run anyway.
 */
final class DeferredRequests {
    private static final int MAX_REQUEST_COUNT = 1_000;
    private static final long MAX_DELAY_MS = 5_000;

    private record Request(
            BooleanSupplier mustWait, Runnable handler, ControllerResponder responder, long deadlineMs) {}

    private final List<Request> requests = new ArrayList<>();
    private long timeMs;

    /** Runs {@code handler}, which answers {@code responder}, once {@code mustWait} is false. */
    void runOrDefer(BooleanSupplier mustWait, Runnable handler, ControllerResponder responder) {
        if (requests.size() < MAX_REQUEST_COUNT && mustWait.getAsBoolean()) {
            requests.add(new Request(mustWait, handler, responder, timeMs + MAX_DELAY_MS));
        } else {
            handler.run();
        }
    }

    void advanceTime(long elapsedMs) {
        timeMs += elapsedMs;
        requests.removeIf(request -> {
            boolean due = timeMs >= request.deadlineMs() || !request.mustWait().getAsBoolean();
            if (due) {
                request.handler().run();
            }
            return due;
        });
    }

    /** Called when the term ends. These requests wrote nothing, so they are safe to resend. */
    void failAll() {
        requests.forEach(request -> request.responder().sendFailure(ControllerError.NOT_CONTROLLER));
        requests.clear();
    }
}
