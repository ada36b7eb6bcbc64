package io.runflat.kafka.schedule;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.TokenBucket;
import java.util.ArrayDeque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Shares event loops between flows, each of which runs its own tasks in order, one at a time. Thread-safe.
 *
 * <p>Flows run in the order of their deadlines. A deadline is the time of queuing plus the length of two rounds in
 * which every waiting flow costs as much as this flow's previous task. So a flow of cheap tasks passes any number of
 * expensive flows, and an expensive flow still runs once its deadline is the earliest. The length also grows while a
 * flow's queue does not drain, so a flow that is never idle yields to those that are, however cheap its tasks.
 */
public final class FairExecutor {
    /** After this long, a loop polls its sockets and runs its other tasks. */
    private static final long SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    /** The limit for a slice that compensates for a long turn of the loop. */
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** After an idle period, tasks run without a pause for about this long. */
    private static final double BURST_NANOS = 5e6;

    private static final long MAX_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Tasks below this cost count as equal, so that none of them waits for many rounds of cheaper ones. */
    private static final long MIN_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

    private static final int MAX_BACKLOG_FACTOR = 16;

    private final Clock clock;
    private final int maxBusyPercent;
    private final long initialCostNanos;
    private final ArrayDeque<Runner> idleRunners = new ArrayDeque<>();
    private final PriorityQueue<Flow> waitingFlows = new PriorityQueue<>();
    private long nextSequence;

    /**
     * @param maxBusyPercent the share of each loop's time that the tasks may use
     * @param initialCostNanos the cost that is assumed for the first task of a flow
     */
    public FairExecutor(List<? extends EventLoop> loops, int maxBusyPercent, long initialCostNanos) {
        this.clock = loops.getFirst().getClock();
        this.maxBusyPercent = maxBusyPercent;
        this.initialCostNanos = initialCostNanos;
        loops.forEach(loop -> idleRunners.add(new Runner(loop)));
    }

    /** The result never runs a task inline. An idle flow needs no cleanup. */
    public Executor createFlow() {
        return createFlow(new FlowOwner(_ -> {}));
    }

    public Executor createFlow(FlowOwner owner) {
        return new Flow(owner);
    }

    private synchronized @Nullable Runner addTask(Flow flow, Runnable task) {
        flow.tasks.add(task);
        if (flow.tasks.size() > 1) {
            return null;
        }
        enqueueFlow(flow, clock.getMonotonicNanos());
        return idleRunners.poll();
    }

    private void enqueueFlow(Flow flow, long nowNanos) {
        // A difference between deadlines is a wait in real time, so the backlog must not multiply differences in cost.
        int backlogFactor = flow.owner.hasBacklog() ? MAX_BACKLOG_FACTOR : flow.backlogFactor;
        long costNanos = Math.max(MIN_COST_NANOS * backlogFactor, flow.costNanos);
        flow.deadlineNanos = nowNanos + 2 * costNanos * (waitingFlows.size() + 1);
        flow.sequence = nextSequence++;
        waitingFlows.add(flow);
    }

    private final class Flow implements Executor, Comparable<Flow> {
        /** The first task stays here while it runs. */
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>(1);

        private final FlowOwner owner;
        private long costNanos = initialCostNanos;
        /** One more than the tasks that have run since the queue was last empty. */
        private int backlogFactor = 1;

        private long deadlineNanos;
        private long sequence;

        Flow(FlowOwner owner) {
            this.owner = owner;
        }

        @Override
        public void execute(Runnable task) {
            Runner runner = addTask(this, task);
            if (runner != null) {
                runner.start();
            }
        }

        @Override
        public int compareTo(Flow other) {
            return deadlineNanos == other.deadlineNanos
                    ? Long.compare(sequence, other.sequence)
                    : Long.signum(deadlineNanos - other.deadlineNanos);
        }
    }

    /** Runs flows on one loop. It is either idle or has exactly one task on that loop. */
    private final class Runner implements Runnable {
        private final EventLoop loop;

        /** In nanoseconds. Null if the tasks may use all of the loop's time. */
        private final @Nullable TokenBucket busyTime;

        private long queuedNanos;

        Runner(EventLoop loop) {
            this.loop = loop;
            this.busyTime = maxBusyPercent == 100
                    ? null
                    : new TokenBucket(maxBusyPercent * 1e7, BURST_NANOS, clock.getMonotonicNanos());
        }

        void start() {
            queuedNanos = clock.getMonotonicNanos();
            long pauseNanos = getPauseNanos();
            if (pauseNanos > 0) {
                loop.scheduleNanos(pauseNanos, this);
            } else {
                loop.execute(this);
            }
        }

        @Override
        public void run() {
            long sliceStartNanos = clock.getMonotonicNanos();
            long sliceNanos = chooseSliceNanos(sliceStartNanos - queuedNanos);
            long nowNanos = sliceStartNanos;

            while (true) {
                Flow flow;
                Runnable task;
                synchronized (FairExecutor.this) {
                    if (waitingFlows.isEmpty()) {
                        idleRunners.addFirst(this);
                        return;
                    }
                    if (nowNanos - sliceStartNanos >= sliceNanos) {
                        break;
                    }
                    flow = waitingFlows.remove();
                    task = flow.tasks.element();
                }
                long startNanos = nowNanos;
                task.run();
                nowNanos = clock.getMonotonicNanos();
                finishTask(flow, nowNanos - startNanos, nowNanos);
            }
            queuedNanos = nowNanos;
            // Unlike execute, a timer runs only after the loop has polled its sockets.
            loop.scheduleNanos(getPauseNanos(), this);
        }

        /**
         * Replication has no limit per turn of the loop, so with a fixed slice it would starve the clients of a busy
         * broker.
         */
        private long chooseSliceNanos(long waitNanos) {
            return busyTime == null ? Math.clamp(waitNanos, SLICE_NANOS, MAX_SLICE_NANOS) : SLICE_NANOS;
        }

        private long getPauseNanos() {
            return busyTime == null ? 0 : busyTime.getWaitNanos(clock.getMonotonicNanos());
        }

        private void finishTask(Flow flow, long costNanos, long nowNanos) {
            // The limit keeps a pause of the process from counting as the task's cost.
            long chargedNanos = Math.min(costNanos, MAX_COST_NANOS);
            flow.owner.recordCost(chargedNanos);
            if (busyTime != null) {
                busyTime.consumeTokens((double) chargedNanos, nowNanos);
            }
            synchronized (FairExecutor.this) {
                // A single slow task, such as one that a garbage collection interrupted, at most doubles the estimate.
                flow.costNanos = Math.min(chargedNanos, 2 * flow.costNanos + 1_000);
                flow.tasks.remove();
                flow.backlogFactor = flow.tasks.isEmpty() ? 1 : Math.min(MAX_BACKLOG_FACTOR, flow.backlogFactor + 1);
                if (!flow.tasks.isEmpty()) {
                    enqueueFlow(flow, nowNanos);
                }
            }
        }
    }
}
