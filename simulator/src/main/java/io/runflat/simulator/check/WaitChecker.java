package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedCluster;

/**
 * Bounds how long a client waits for one partition while the only fault is a slow disk or one cut from the controllers.
 */
public final class WaitChecker {
    private static final long MAX_WAIT_MS = 5_000;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final SimulatedCluster cluster;
    private final Object client;
    private long waitStartMs = NOT_WAITING;

    public WaitChecker(SimulatedCluster cluster, Object client) {
        this.cluster = cluster;
        this.client = client;
    }

    /** Called whenever the client needs a success. The first call after a success starts the wait. */
    public void checkWait() {
        long nowMs = cluster.getScheduler().getNowMs();
        waitStartMs = Math.min(waitStartMs, nowMs);
        Scenario scenario = cluster.getConfig().scenario();
        checkPromise(
                (scenario != Scenario.CONTROLLER_ISOLATION && scenario != Scenario.SLOW_DISK)
                        || nowMs - waitStartMs <= MAX_WAIT_MS,
                "Progress: no success for %d ms in scenario %s: %s",
                MAX_WAIT_MS,
                scenario,
                client);
    }

    public void recordSuccess() {
        waitStartMs = NOT_WAITING;
    }
}
