package io.runflat.kafka.admin;

import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.ControllerRequest;
import io.runflat.control.protocol.RequestOrigin;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.RequestTimeouts;
import io.runflat.lifecycle.ControllerChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The elements of an admin request that passed the broker's checks. They go to the controller in consecutive requests
 * of bounded weight, so that none occupies the controller's loop or its connection for long.
 *
 * @param <E> an element of the controller request
 * @param <R> the controller's result for one element
 */
public final class ControllerBatch<E, R> {
    /** One unit of weight is an element, a partition that it affects, or this many characters of its settings. */
    static final int CHARACTERS_PER_WEIGHT = 256;

    private static final long MAX_REQUEST_WEIGHT = 2_000;

    private record Element<E, R>(E value, long weight, Consumer<R> resultSink) {}

    private final ControllerChannel controller;
    private final RequestContext context;
    private final RequestOrigin origin;
    private final long deadlineMs;
    private final ArrayDeque<Element<E, R>> elements = new ArrayDeque<>();

    /** For an API without a timeout field. */
    ControllerBatch(ControllerChannel controller, RequestContext context) {
        this(controller, context, /* requestedTimeoutMs= */ 0);
    }

    public ControllerBatch(ControllerChannel controller, RequestContext context, int requestedTimeoutMs) {
        this.controller = controller;
        this.context = context;
        this.origin = context.getOrigin();
        this.deadlineMs = RequestTimeouts.computeDeadlineMs(
                requestedTimeoutMs,
                Math.floorDiv(origin.readTimeNanos(), 1_000_000),
                context.getLoop().getClock().getMonotonicMs());
    }

    public void addElement(E element, Consumer<R> resultSink) {
        addElement(element, 0, resultSink);
    }

    void addElement(E element, long extraWeight, Consumer<R> resultSink) {
        elements.add(new Element<>(element, 1 + Math.max(extraWeight, 0), resultSink));
    }

    /**
     * Passes each result to its sink and then runs {@code onComplete}, on a request worker unless the batch is empty.
     */
    public <S> void sendRequest(
            Function<List<E>, ControllerRequest<S>> createRequest,
            Function<S, List<R>> getResults,
            Runnable onComplete) {
        if (elements.isEmpty()) {
            onComplete.run();
            return;
        }
        List<Element<E, R>> part = new ArrayList<>();
        for (long weight = 0;
                weight < MAX_REQUEST_WEIGHT && !elements.isEmpty();
                weight += part.getLast().weight()) {
            part.add(elements.remove());
        }
        ControllerRequest<S> request =
                createRequest.apply(part.stream().map(Element::value).toList());
        Consumer<S> callback = response -> context.runOnWorker(() -> {
            List<R> results = getResults.apply(response);
            for (int i = 0; i < results.size(); i++) {
                part.get(i).resultSink().accept(results.get(i));
            }
            sendRequest(createRequest, getResults, onComplete);
        });
        long timeoutMs = deadlineMs - context.getLoop().getClock().getMonotonicMs();
        if (timeoutMs > 0) {
            controller.forward(request, origin, timeoutMs, context.getLoop(), callback);
        } else {
            callback.accept(request.createErrorResponse(ControllerError.TIMED_OUT));
        }
    }
}
