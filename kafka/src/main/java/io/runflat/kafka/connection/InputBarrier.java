package io.runflat.kafka.connection;

import io.runflat.common.EventLoop;
import io.runflat.replication.ClientActivity;
import io.runflat.replication.ClientInput;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Waits until the requests in the sockets and queues of all client connections have reached their partitions. */
public final class InputBarrier implements ClientInput {
    private static final long POLL_INTERVAL_MS = 5;

    /** The input of one connection. Owned by the connection's loop. */
    interface Input {
        /**
         * Returns whether a request that arrived before {@code timeNanos} may still be dispatched; see
         * {@link ClientInput}.
         */
        boolean hasUndispatchedRequest(long timeNanos, Set<ClientActivity> producers);

        /** Returns the dispatched Produce requests with a batch that has not reached its partition. */
        List<QueuedResponse> listAppendingRequests();
    }

    private final List<? extends EventLoop> loops;
    private final ArrivalBarrier arrivalBarrier;

    /** Each set is owned by its shard's loop. */
    private final List<Set<Input>> inputsByShard = new ArrayList<>();

    public InputBarrier(List<? extends EventLoop> loops, ArrivalBarrier arrivalBarrier) {
        this.loops = loops;
        this.arrivalBarrier = arrivalBarrier;
        loops.forEach(_ -> inputsByShard.add(new LinkedHashSet<>()));
    }

    /** The inputs of the shard's open connections, which add and remove themselves. */
    Set<Input> getInputs(int shardIndex) {
        return inputsByShard.get(shardIndex);
    }

    @Override
    public void runAfterInput(Set<ClientActivity> producers, Runnable action) {
        long timeNanos = loops.getFirst().getClock().getMonotonicNanos();
        AtomicInteger remainingCount = new AtomicInteger(loops.size());
        for (int index = 0; index < loops.size(); index++) {
            loops.get(index).execute(new ShardWait(index, timeNanos, producers, () -> {
                if (remainingCount.decrementAndGet() == 0) {
                    action.run();
                }
            }));
        }
    }

    private final class ShardWait implements Runnable {
        private final int shardIndex;
        private final long timeNanos;
        private final Set<ClientActivity> producers;
        private final Runnable onComplete;
        private final List<QueuedResponse> appendingRequests = new ArrayList<>();

        /** Null until the loop has polled its sockets. */
        private @Nullable List<Input> pendingInputs;

        ShardWait(int shardIndex, long timeNanos, Set<ClientActivity> producers, Runnable onComplete) {
            this.shardIndex = shardIndex;
            this.timeNanos = timeNanos;
            this.producers = producers;
            this.onComplete = onComplete;
        }

        @Override
        public void run() {
            EventLoop loop = loops.get(shardIndex);
            long waitMs = TimeUnit.NANOSECONDS.toMillis(loop.getClock().getMonotonicNanos() - timeNanos);
            if (isComplete() || waitMs >= TIMEOUT_MS) {
                onComplete.run();
            } else {
                loop.scheduleMs(POLL_INTERVAL_MS, this);
            }
        }

        private boolean isComplete() {
            if (pendingInputs == null) {
                if (arrivalBarrier.getTracker(shardIndex).getPolledTimeNanos() - timeNanos < 0) {
                    return false;
                }
                pendingInputs = new ArrayList<>(getInputs(shardIndex));
            }
            pendingInputs.removeIf(input -> {
                if (input.hasUndispatchedRequest(timeNanos, producers)) {
                    return false;
                }
                appendingRequests.addAll(input.listAppendingRequests());
                return true;
            });
            appendingRequests.removeIf(request -> !request.isAppending());
            return pendingInputs.isEmpty() && appendingRequests.isEmpty();
        }
    }
}
