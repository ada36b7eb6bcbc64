package io.runflat.kafka.fetch;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Where a session's {@link FetchOperation} waits. Whichever thread takes it becomes its owner. An event sets the signal
 * before it looks for an operation, and an operation parks before it checks the signal, so one sees the other.
 * Thread-safe.
 */
final class OperationParking {
    private final AtomicReference<@Nullable FetchOperation> operation = new AtomicReference<>();
    private volatile boolean signaled;

    /** The owner calls this before it reads the state that events change. */
    void clearSignal() {
        signaled = false;
    }

    /** Returns false if an event has occurred since {@link #clearSignal}, so that the caller remains the owner. */
    boolean tryPark(FetchOperation waiting) {
        operation.set(waiting);
        return !(signaled && operation.compareAndSet(waiting, null));
    }

    /** Returns whether an operation is parked. */
    boolean signalEvent() {
        signaled = true;
        return operation.get() != null;
    }

    /** Returns whether the caller has become the owner of {@code expected}. */
    boolean signalAndTake(FetchOperation expected) {
        return signalEvent() && operation.compareAndSet(expected, null);
    }

    /** Returns null if no operation is parked, or if it has handled every event. */
    @Nullable
    FetchOperation takeSignaledOperation() {
        return signaled ? operation.getAndSet(null) : null;
    }
}
