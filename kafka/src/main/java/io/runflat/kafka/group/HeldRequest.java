package io.runflat.kafka.group;

import io.runflat.kafka.api.RequestContext;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that may wait for a whole rebalance. The member outlives its connection, but must not retain it.
 * Thread-safe.
 */
final class HeldRequest {
    private final AtomicReference<@Nullable RequestContext> pendingContext;

    private HeldRequest(RequestContext context) {
        this.pendingContext = new AtomicReference<>(context);
    }

    static HeldRequest holdRequest(RequestContext context) {
        HeldRequest request = new HeldRequest(context);
        context.setCloseListener(
                () -> request.completeRequest(closed -> closed.closeConnection("the connection has closed")));
        return request;
    }

    /** Runs {@code completion} unless the request is complete. */
    void completeRequest(Consumer<RequestContext> completion) {
        RequestContext context = pendingContext.getAndSet(null);
        if (context != null) {
            completion.accept(context);
        }
    }
}
