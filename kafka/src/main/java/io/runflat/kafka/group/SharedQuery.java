package io.runflat.kafka.group;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs one instance of an expensive query at a time. The callers that arrive meanwhile share the next run, so each result
 * is computed after its request. Thread-safe.
 */
final class SharedQuery<R> {
    private final Consumer<Consumer<R>> query;
    private List<Consumer<R>> waitingCallbacks = new ArrayList<>();
    private boolean running;

    /** {@code query} invokes its argument once, and never inline. */
    SharedQuery(Consumer<Consumer<R>> query) {
        this.query = query;
    }

    synchronized void requestResult(Consumer<R> callback) {
        waitingCallbacks.add(callback);
        if (!running) {
            startNextRun();
        }
    }

    private synchronized void startNextRun() {
        running = !waitingCallbacks.isEmpty();
        if (running) {
            List<Consumer<R>> callbacks = waitingCallbacks;
            waitingCallbacks = new ArrayList<>();
            query.accept(result -> {
                callbacks.forEach(callback -> callback.accept(result));
                startNextRun();
            });
        }
    }
}
