package io.runflat.replication.state;

import io.runflat.replication.Confirmation;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Holds callbacks until a condition is known to have held after their start times. Its owner calls
 * {@link #scheduleCheck} for each event that can prove the condition, and the shard does so for each lease renewal.
 * Owned by the shard's event loop.
 */
public final class ReadBarrier {
    /** {@code deadlineMs} is in the shard's time. */
    private record Waiter(long timeNanos, long sequence, long deadlineMs, Consumer<Confirmation> callback)
            implements Comparable<Waiter> {
        @Override
        public int compareTo(Waiter other) {
            return timeNanos != other.timeNanos
                    ? Long.signum(timeNanos - other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final ShardContext shard;
    private final LongPredicate confirmAfter;
    private final Ticker.Task timeoutTask;
    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(1);
    private long nextSequence;
    private boolean checkScheduled;

    /**
     * @param confirmAfter returns whether the condition held after a monotonic time, and otherwise requests the proof.
     *     If it accepts a time, it accepts every earlier one
     */
    public ReadBarrier(ShardContext shard, LongPredicate confirmAfter) {
        this.shard = shard;
        this.confirmAfter = confirmAfter;
        this.timeoutTask = shard.getTicker().createTask(this::completeExpiredWaiters);
    }

    /** Invokes {@code callback} exactly once, and inline if the condition is known to have held after the time. */
    public void addWaiter(long timeNanos, long timeoutMs, Consumer<Confirmation> callback) {
        if (confirmAfter.test(timeNanos)) {
            callback.accept(Confirmation.CONFIRMED);
            return;
        }
        waiters.add(new Waiter(timeNanos, nextSequence++, shard.getTimeMs() + timeoutMs, callback));
        shard.addWaitingBarrier(this);
        timeoutTask.activate();
    }

    /** Evaluates the condition after the current event, so that no callback runs inside a change of the replica. */
    public void scheduleCheck() {
        if (!checkScheduled && !waiters.isEmpty()) {
            checkScheduled = true;
            shard.scheduleBarrierCheck(this);
        }
    }

    /** Completes the current waiters with {@link Confirmation#ROLE_CHANGED}, after the current event. */
    public void failWaiters() {
        if (!waiters.isEmpty()) {
            List<Waiter> failed = removeWaiters(Long.MAX_VALUE);
            shard.getLoop().execute(() -> completeWaiters(failed, Confirmation.ROLE_CHANGED));
        }
    }

    void completeConfirmedWaiters() {
        checkScheduled = false;
        while (!waiters.isEmpty() && confirmAfter.test(waiters.element().timeNanos())) {
            waiters.remove().callback().accept(Confirmation.CONFIRMED);
        }
        if (waiters.isEmpty()) {
            shard.removeWaitingBarrier(this);
        }
    }

    /** Also repeats the request for proof, which a stream that has opened since then has not received. */
    private boolean completeExpiredWaiters() {
        completeConfirmedWaiters();
        if (!waiters.isEmpty()) {
            completeWaiters(removeWaiters(shard.getTimeMs()), Confirmation.TIMED_OUT);
        }
        return !waiters.isEmpty();
    }

    private List<Waiter> removeWaiters(long maxDeadlineMs) {
        List<Waiter> removed = new ArrayList<>();
        waiters.removeIf(waiter -> waiter.deadlineMs() <= maxDeadlineMs && removed.add(waiter));
        removed.sort(null);
        if (waiters.isEmpty()) {
            shard.removeWaitingBarrier(this);
        }
        return removed;
    }

    private static void completeWaiters(List<Waiter> completed, Confirmation result) {
        completed.forEach(waiter -> waiter.callback().accept(result));
    }
}
