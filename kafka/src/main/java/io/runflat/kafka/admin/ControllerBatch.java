package io.runflat.kafka.admin;

import io.runflat.controller.client.ControllerChannel;
import io.runflat.controller.protocol.ControllerRequest;
import io.runflat.kafka.api.RequestContext;
import io.runflat.kafka.protocol.RequestTimeouts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The elements of an admin request that passed the broker's checks and go to the controller as one request.
 *
 * @param <E> an element of the controller request
 * @param <R> the controller's result for one element
 */
final class ControllerBatch<E, R> {
    private final ControllerChannel controller;
    private final RequestContext context;
    private final int timeoutMs;
    private final List<E> elements = new ArrayList<>();
    private final List<Consumer<R>> resultSinks = new ArrayList<>();

    ControllerBatch(ControllerChannel controller, RequestContext context, int requestedTimeoutMs) {
        this.controller = controller;
        this.context = context;
        this.timeoutMs = RequestTimeouts.limitTimeout(requestedTimeoutMs);
    }

    void addElement(E element, Consumer<R> resultSink) {
        elements.add(element);
        resultSinks.add(resultSink);
    }

    /** Passes each result to its sink and then runs {@code onComplete}, on a request worker unless the batch is empty. */
    <S> void sendRequest(
            Function<List<E>, ControllerRequest<S>> createRequest,
            Function<S, List<R>> getResults,
            Runnable onComplete) {
        if (elements.isEmpty()) {
            onComplete.run();
            return;
        }
        controller.send(
                createRequest.apply(elements),
                timeoutMs,
                context.getLoop(),
                response -> context.runOnWorker(() -> {
                    List<R> results = getResults.apply(response);
                    for (int i = 0; i < results.size(); i++) {
                        resultSinks.get(i).accept(results.get(i));
                    }
                    onComplete.run();
                }));
    }
}
