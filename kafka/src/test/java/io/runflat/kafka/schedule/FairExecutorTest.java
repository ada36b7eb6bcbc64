package io.runflat.kafka.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairExecutorTest {
    private static final long COST_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ManualLoop loop = new ManualLoop();

    @Test
    void runsTheTasksOfAFlowInOrder() {
        Executor flow = new FairExecutor(List.of(loop, loop), 100, 0).createFlow();
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 5).forEach(index -> flow.execute(() -> order.add(index)));

        loop.runForMs(1);

        assertThat(order).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void cheapFlowPassesManyExpensiveOnesWhichShareTheRestEqually() {
        FairExecutor executor = new FairExecutor(List.of(loop), 100, COST_NANOS);
        List<AtomicInteger> runCounts = Stream.generate(() -> startBackloggedFlow(executor, COST_NANOS))
                .limit(200)
                .toList();
        Executor cheapFlow = executor.createFlow();
        cheapFlow.execute(() -> {});
        loop.runForMs(1_000);

        for (int index = 0; index < 100; index++) {
            AtomicBoolean ran = new AtomicBoolean();
            cheapFlow.execute(() -> {
                loop.nowNanos += COST_NANOS / 50;
                ran.set(true);
            });
            loop.runForMs(2);
            assertThat(ran).isTrue();
        }
        assertThat(runCounts).map(AtomicInteger::get).allMatch(count -> count >= 5 && count <= 7);
    }

    @Test
    void flowThatWasIdlePassesBackloggedFlowsOfCheaperTasks() {
        FairExecutor executor = new FairExecutor(List.of(loop), 100, COST_NANOS / 5);
        IntStream.range(0, 200).forEach(_ -> startBackloggedFlow(executor, COST_NANOS / 20));
        Executor idleFlow = executor.createFlow();
        loop.runForMs(1_000);

        for (int index = 0; index < 100; index++) {
            AtomicBoolean ran = new AtomicBoolean();
            idleFlow.execute(() -> {
                loop.nowNanos += COST_NANOS / 2;
                ran.set(true);
            });
            loop.runForMs(2);
            assertThat(ran).isTrue();
        }
    }

    @Test
    void flowPassesFlowsOfEqualCostWhoseOwnersHaveABacklog() {
        FairExecutor executor = new FairExecutor(List.of(loop), 100, COST_NANOS / 5);
        FlowOwner owner = new FlowOwner(_ -> {});
        owner.setBacklog(true);
        AtomicInteger runCount = new AtomicInteger();
        for (int index = 0; index < 200; index++) {
            Executor flow = executor.createFlow(owner);
            flow.execute(new Runnable() {
                @Override
                public void run() {
                    loop.nowNanos += COST_NANOS / 5;
                    runCount.incrementAndGet();
                    // The queue drains before the next request.
                    loop.execute(() -> flow.execute(this));
                }
            });
        }
        Executor otherFlow = executor.createFlow();
        loop.runForMs(1_000);

        for (int index = 0; index < 100; index++) {
            AtomicBoolean ran = new AtomicBoolean();
            otherFlow.execute(() -> {
                loop.nowNanos += COST_NANOS / 5;
                ran.set(true);
            });
            loop.runForMs(2);
            assertThat(ran).isTrue();
        }
        assertThat(runCount.get()).isGreaterThan(5_000);
    }

    @Test
    void backloggedFlowGetsATurnInEachRoundOfCheaperOnes() {
        FairExecutor executor = new FairExecutor(List.of(loop), 100, COST_NANOS / 5);
        IntStream.range(0, 100).forEach(_ -> startBackloggedFlow(executor, COST_NANOS / 20));
        AtomicInteger runCount = startBackloggedFlow(executor, COST_NANOS / 2);

        loop.runForMs(1_000);

        assertThat(runCount.get()).isGreaterThan(150);
    }

    @Test
    void usesOnlyItsShareOfTheLoop() {
        AtomicInteger runCount = startBackloggedFlow(new FairExecutor(List.of(loop), 25, COST_NANOS), COST_NANOS);

        loop.runForMs(1_000);

        assertThat(runCount.get()).isBetween(250, 260);
    }

    @Test
    void getsHalfOfALoopWhoseOtherTasksAreLong() {
        AtomicInteger runCount = startBackloggedFlow(new FairExecutor(List.of(loop), 100, COST_NANOS), COST_NANOS);
        loop.execute(new Runnable() {
            @Override
            public void run() {
                loop.nowNanos += 8 * COST_NANOS;
                loop.execute(this);
            }
        });

        loop.runForMs(1_000);

        assertThat(runCount.get()).isBetween(480, 510);
    }

    private AtomicInteger startBackloggedFlow(FairExecutor executor, long costNanos) {
        Executor flow = executor.createFlow();
        AtomicInteger runCount = new AtomicInteger();
        flow.execute(new Runnable() {
            @Override
            public void run() {
                loop.nowNanos += costNanos;
                runCount.incrementAndGet();
                flow.execute(this);
            }
        });
        return runCount;
    }

    /** Unlike a simulated loop, its time advances within a task. */
    private static final class ManualLoop implements EventLoop, Clock {
        private record Timer(long timeNanos, Runnable task) {}

        private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::timeNanos));
        long nowNanos;

        void runForMs(long durationMs) {
            long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(durationMs);
            while (!timers.isEmpty() && Math.max(nowNanos, timers.element().timeNanos()) < endNanos) {
                Timer timer = timers.remove();
                nowNanos = Math.max(nowNanos, timer.timeNanos());
                timer.task().run();
            }
            nowNanos = Math.max(nowNanos, endNanos);
        }

        @Override
        public void execute(Runnable task) {
            scheduleNanos(0, task);
        }

        @Override
        public ScheduledTask scheduleNanos(long delayNanos, Runnable task) {
            Timer timer = new Timer(nowNanos + delayNanos, task);
            timers.add(timer);
            return () -> timers.remove(timer);
        }

        @Override
        public Clock getClock() {
            return this;
        }

        @Override
        public long getMonotonicNanos() {
            return nowNanos;
        }

        @Override
        public long getWallClockMs() {
            return 0;
        }
    }
}
