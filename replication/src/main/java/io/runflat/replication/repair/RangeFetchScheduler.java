package io.runflat.replication.repair;

import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.transport.Transport;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the running fetches of one shard, and with them their memory and sockets. Each kind of fetch has its own
 * queue, so none waits for a slower kind.
 */
public final class RangeFetchScheduler {
    private static final int MAX_RUNNING_REPAIRS = 2;
    private static final int MAX_RUNNING_BACKFILLS = 4;
    private static final int MAX_RUNNING_READER_FETCHES = 2;
    private static final int MAX_RUNNING_LOG_START_POLLS = 2;
    private static final int MAX_RUNNING_DEGRADED_FETCHES = 2;

    /** Runs steps in submission order. */
    static final class StepQueue {
        private final EventLoop loop;
        private final int maxRunningCount;
        private final Deque<Runnable> queuedSteps = new ArrayDeque<>();
        private int runningCount;

        /** Shared by the shard's queues. A fetch holds a connection only during its step. */
        final RangeConnectionPool connections;

        StepQueue(EventLoop loop, int maxRunningCount, RangeConnectionPool connections) {
            this.connections = connections;
            this.loop = loop;
            this.maxRunningCount = maxRunningCount;
        }

        /** {@code step} runs in a later task, and must lead to one call of {@link #completeStep}. */
        void submitStep(Runnable step) {
            queuedSteps.add(step);
            startSteps();
        }

        boolean isFull() {
            return runningCount >= maxRunningCount;
        }

        /** Counts a running step in {@code target} instead, even above its limit. */
        void transferStep(StepQueue target) {
            target.runningCount++;
            completeStep();
        }

        void completeStep() {
            runningCount--;
            startSteps();
        }

        private void startSteps() {
            while (runningCount < maxRunningCount && !queuedSteps.isEmpty()) {
                runningCount++;
                loop.execute(queuedSteps.remove());
            }
        }
    }

    final Transport transport;
    final StepQueue repairs;
    final StepQueue backfills;
    final StepQueue throttledBackfills;
    final StepQueue readerFetches;
    final StepQueue logStartPolls;

    /** The fetches of any kind that write to a degraded directory, for which the others must not wait. */
    final StepQueue degradedFetches;

    /** May include replicas that have become complete since the last sample. */
    final Set<RangeFetcher> incompleteReplicas = new LinkedHashSet<>();

    public RangeFetchScheduler(EventLoop loop, Transport transport) {
        this.transport = transport;
        RangeConnectionPool connections = new RangeConnectionPool(loop);
        this.repairs = new StepQueue(loop, MAX_RUNNING_REPAIRS, connections);
        this.backfills = new StepQueue(loop, MAX_RUNNING_BACKFILLS, connections);
        this.throttledBackfills = new StepQueue(loop, MAX_RUNNING_BACKFILLS, connections);
        this.readerFetches = new StepQueue(loop, MAX_RUNNING_READER_FETCHES, connections);
        this.logStartPolls = new StepQueue(loop, MAX_RUNNING_LOG_START_POLLS, connections);
        this.degradedFetches = new StepQueue(loop, MAX_RUNNING_DEGRADED_FETCHES, connections);
    }

    /** Has an entry for each incomplete replica that should backfill. */
    public Map<PartitionId, Long> sampleRemainingBackfillBytes() {
        incompleteReplicas.removeIf(fetcher -> fetcher.getReplica().isComplete());
        Map<PartitionId, Long> remainingBytes = new LinkedHashMap<>();
        for (RangeFetcher fetcher : incompleteReplicas) {
            if (fetcher.getReplica().shouldBackfill()) {
                remainingBytes.put(fetcher.getReplica().getId(), fetcher.getRemainingBackfillBytes());
            }
        }
        return remainingBytes;
    }
}
