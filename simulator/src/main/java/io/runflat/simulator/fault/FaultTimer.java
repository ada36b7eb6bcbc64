package io.runflat.simulator.fault;

import io.runflat.simulator.cluster.Randomness;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/** Ends each fault after a random duration, and at the latest when the fault phase ends. */
final class FaultTimer {
    private static final int MIN_DURATION_MS = 10;
    private static final int MAX_DURATION_MS = 6_000;

    private final SimulationScheduler scheduler;
    private final RandomGenerator random;
    private final List<Runnable> pendingEnds = new ArrayList<>();

    FaultTimer(SimulationScheduler scheduler) {
        this.scheduler = scheduler;
        this.random = scheduler.createRandom();
    }

    /** Half of the faults are short, and half are long enough to exceed the product's timeouts. */
    int drawDurationMs() {
        return random.nextBoolean()
                ? Randomness.drawLogUniform(random, MIN_DURATION_MS, MAX_DURATION_MS)
                : random.nextInt(MIN_DURATION_MS, MAX_DURATION_MS / 2);
    }

    void scheduleEnd(Runnable end) {
        pendingEnds.add(end);
        scheduler.scheduleMs(drawDurationMs(), () -> {
            if (pendingEnds.remove(end)) {
                end.run();
            }
        });
    }

    /** Runs {@code fault} after {@code delayMs}, unless the fault phase has ended. */
    void scheduleFault(long delayMs, Runnable fault) {
        AtomicBoolean hasEnded = new AtomicBoolean();
        pendingEnds.add(() -> hasEnded.set(true));
        scheduler.scheduleMs(delayMs, () -> {
            if (!hasEnded.get()) {
                fault.run();
            }
        });
    }

    void runAtEndOfFaults(Runnable end) {
        pendingEnds.add(end);
    }

    void endAllFaults() {
        while (!pendingEnds.isEmpty()) {
            pendingEnds.removeFirst().run();
        }
    }
}
