package io.runflat.kafka.connection;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.common.SocketPollTracker;
import io.runflat.replication.ClientInput;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Tells up to which arrival time the requests of all client connections have reached their partitions. While there are
 * queries, each shard publishes that time periodically. It visits only the connections that have read since they were
 * last idle, so a query costs the same for any number of connections.
 */
public final class InputBarrier implements ClientInput {
    private static final long SCAN_INTERVAL_MS = 10;

    /** Callers repeat their query, or their report of a stall, well within this time. */
    private static final long REPETITION_TIMEOUT_MS = 200;

    /** The input of one connection. Owned by the connection's loop. */
    interface Input {
        InputProgress getProgress();

        /** {@code polledNanos} is {@link SocketPollTracker#getPolledTimeNanos}. */
        InputProgress.State getInputState(long polledNanos);

        /** Returns a time before which no undispatched request has arrived. */
        long getMinSendTimeMs();

        /** Returns the dispatched Produce requests with a batch that has not reached its partition. */
        List<QueuedResponse> listAppendingRequests();

        /** Called while a query waits for this connection. */
        void onInputAwaited();
    }

    private final Clock clock;
    private final List<ShardInputs> shards;
    private volatile long stallEndMs = Long.MIN_VALUE;

    public InputBarrier(List<? extends EventLoop> loops, ArrivalBarrier arrivalBarrier) {
        this.clock = loops.getFirst().getClock();
        this.shards = IntStream.range(0, loops.size())
                .mapToObj(index -> new ShardInputs(loops.get(index), arrivalBarrier.getTracker(index)))
                .toList();
    }

    ShardInputs getInputs(int shardIndex) {
        return shards.get(shardIndex);
    }

    @Override
    public boolean hasDispatchedInput(PartitionId partitionId, long timeMs) {
        long topicBit = InputProgress.getTopicBit(partitionId.topicId());
        long partitionBit = InputProgress.getPartitionBit(partitionId);
        boolean isDispatched = true;
        for (ShardInputs shard : shards) {
            if (shard.publishedTimes.getTimeMs(topicBit, partitionBit) < timeMs) {
                isDispatched = false;
                shard.requestScans(topicBit);
            }
        }
        return isDispatched;
    }

    @Override
    public void recordStalledFlush() {
        stallEndMs = clock.getMonotonicMs() + REPETITION_TIMEOUT_MS;
    }

    /** The connections of one shard. Owned by its loop, except for {@link #requestScans}. */
    final class ShardInputs {
        private final EventLoop loop;
        private final SocketPollTracker polls;
        private final Set<Input> activeInputs = new LinkedHashSet<>();
        private final AtomicBoolean isScanning = new AtomicBoolean();
        private final AtomicLong awaitedTopicMask = new AtomicLong();
        private volatile long scanEndMs;

        /** Never modified after its publication. */
        private volatile DispatchTimes publishedTimes = new DispatchTimes(Long.MIN_VALUE);

        /** Each connection outside {@link #activeInputs} was idle at this time. */
        private long idleTimeMs = Long.MIN_VALUE;

        private ShardInputs(EventLoop loop, SocketPollTracker polls) {
            this.loop = loop;
            this.polls = polls;
        }

        /** Called before the connection takes input, and when it stops reading. */
        void activateInput(Input input) {
            if (activeInputs.add(input)) {
                input.getProgress().recordIdleTime(idleTimeMs);
            }
        }

        void removeInput(Input input) {
            activeInputs.remove(input);
        }

        private void requestScans(long topicBit) {
            scanEndMs = clock.getMonotonicMs() + REPETITION_TIMEOUT_MS;
            if ((awaitedTopicMask.get() & topicBit) == 0) {
                awaitedTopicMask.accumulateAndGet(topicBit, (mask, bit) -> mask | bit);
            }
            if (!isScanning.get() && isScanning.compareAndSet(false, true)) {
                loop.execute(this::scanInputs);
            }
        }

        private void scanInputs() {
            long polledNanos = polls.getPolledTimeNanos();
            long nowMs = clock.getMonotonicMs();
            idleTimeMs = Math.floorDiv(polledNanos, 1_000_000);
            DispatchTimes times = new DispatchTimes(idleTimeMs);
            List<Input> awaitedInputs = new ArrayList<>(0);
            for (var iterator = activeInputs.iterator(); iterator.hasNext(); ) {
                Input input = iterator.next();
                InputProgress progress = input.getProgress();
                boolean isReauthenticating = progress.isReauthenticating(idleTimeMs);
                InputProgress.State state =
                        isReauthenticating ? InputProgress.State.MUTED : input.getInputState(polledNanos);
                long minSendTimeMs = isReauthenticating ? Long.MIN_VALUE : input.getMinSendTimeMs();
                if (progress.updateProgress(
                        state, idleTimeMs, minSendTimeMs, nowMs < stallEndMs, () -> captureAppends(input))) {
                    iterator.remove();
                    continue;
                }
                times.addConnection(progress, state == InputProgress.State.MUTED);
                if ((progress.getTopicMask() & awaitedTopicMask.get()) != 0) {
                    awaitedInputs.add(input);
                }
            }
            publishedTimes = times;
            awaitedInputs.forEach(Input::onInputAwaited);
            if (nowMs < scanEndMs) {
                loop.scheduleMs(SCAN_INTERVAL_MS, this::scanInputs);
            } else {
                awaitedTopicMask.set(0);
                isScanning.set(false);
            }
        }

        private static BooleanSupplier captureAppends(Input input) {
            List<QueuedResponse> requests = input.listAppendingRequests();
            return () -> requests.stream().anyMatch(QueuedResponse::isAppending);
        }
    }
}
