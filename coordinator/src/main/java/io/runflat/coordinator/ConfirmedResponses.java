package io.runflat.coordinator;

import io.runflat.common.EventLoop;
import io.runflat.replication.Partition;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps a coordinator that was replaced without noticing from answering or holding requests. Owned by the shard's event
 * loop.
 *
 * <p>A response from memory waits for evidence of leadership from after the request's arrival. A later answer follows a
 * committed write, or is that of a join, whose sync needs one. Such a request fails when the leadership is in doubt.
 */
final class ConfirmedResponses {
    private static final long CHECK_INTERVAL_MS = 100;

    private final Partition partition;
    private final EventLoop loop;
    private final LeadershipBarrier barrier;
    private final Set<Reply<?>> heldReplies = new LinkedHashSet<>();
    private boolean checkScheduled;

    ConfirmedResponses(Partition partition, EventLoop loop, LeadershipBarrier barrier) {
        this.partition = partition;
        this.loop = loop;
        this.barrier = barrier;
    }

    /**
     * Runs {@code request} inline, so that requests take effect in order, and passes one response to {@code callback}.
     */
    <T> void runRequest(
            long arrivalNanos,
            Consumer<Consumer<T>> request,
            Function<CoordinatorError, T> createFailure,
            Consumer<T> callback) {
        Reply<T> reply = new Reply<>(arrivalNanos, createFailure, callback);
        request.accept(reply::acceptResult);
        if (!reply.hasResult) {
            reply.isHeld = true;
            heldReplies.add(reply);
            scheduleCheck();
        }
    }

    private void scheduleCheck() {
        if (!checkScheduled && !heldReplies.isEmpty()) {
            checkScheduled = true;
            loop.scheduleMs(CHECK_INTERVAL_MS, () -> {
                checkScheduled = false;
                if (!partition.isLeadershipConfirmed()) {
                    List.copyOf(heldReplies).forEach(Reply::failHeldRequest);
                }
                scheduleCheck();
            });
        }
    }

    private final class Reply<T> {
        private final long arrivalNanos;
        private final Function<CoordinatorError, T> createFailure;
        private final Consumer<T> callback;
        private boolean hasResult;
        private boolean isHeld;

        Reply(long arrivalNanos, Function<CoordinatorError, T> createFailure, Consumer<T> callback) {
            this.arrivalNanos = arrivalNanos;
            this.createFailure = createFailure;
            this.callback = callback;
        }

        void acceptResult(T result) {
            hasResult = true;
            if (!isHeld) {
                barrier.awaitLeadership(
                        arrivalNanos,
                        error -> callback.accept(error == CoordinatorError.NONE ? result : createFailure.apply(error)));
            } else if (heldReplies.remove(this)) {
                callback.accept(result);
            }
        }

        /** The group keeps the request, as it does for a client that has disconnected. */
        void failHeldRequest() {
            acceptResult(createFailure.apply(CoordinatorError.NOT_COORDINATOR));
        }
    }
}
