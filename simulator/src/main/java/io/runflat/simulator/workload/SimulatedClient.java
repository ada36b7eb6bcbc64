package io.runflat.simulator.workload;

import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.testkit.SimulationScheduler;
import java.util.random.RandomGenerator;

/** A client that acts at random intervals until it has shown that the cluster makes progress after the faults. */
public abstract class SimulatedClient {
    final SimulatedCluster cluster;
    final SimulationScheduler scheduler;
    final RandomGenerator random;
    private final long meanIntervalNanos;
    private boolean finishing;

    SimulatedClient(SimulatedCluster cluster, long meanIntervalMs) {
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.random = scheduler.createRandom();
        this.meanIntervalNanos = meanIntervalMs * 1_000_000;
    }

    abstract void runStep();

    /**
     * Returns whether the client has nothing left to do. For most, an operation after {@link #beginFinishing}
     * succeeded.
     */
    public abstract boolean isFinished();

    public final void scheduleNextStep() {
        scheduler.scheduleNanos(random.nextLong(2 * meanIntervalNanos), () -> {
            if (!isFinished()) {
                runStep();
            }
            scheduleNextStep();
        });
    }

    public final void beginFinishing() {
        finishing = true;
    }

    final boolean isFinishing() {
        return finishing;
    }
}
