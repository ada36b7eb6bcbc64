package io.runflat.server.metrics;

import io.runflat.common.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Blocking queries of event loops. After one loop has timed out, it waits for no other. Not thread-safe. */
final class LoopQueries {
    private static final long TIMEOUT_MS = 1_000;

    private boolean hasTimedOut;

    <T> Optional<T> queryLoop(EventLoop loop, Supplier<T> query) {
        if (hasTimedOut) {
            return Optional.empty();
        }
        Optional<T> result = CompletableFuture.supplyAsync(() -> Optional.of(query.get()), loop)
                .completeOnTimeout(Optional.empty(), TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
        hasTimedOut = result.isEmpty();
        return result;
    }

    boolean hasTimedOut() {
        return hasTimedOut;
    }
}
