package io.runflat.simulator.check;

import static io.runflat.simulator.check.SimulationViolations.checkPromise;

import io.runflat.simulator.cluster.Scenario;
import io.runflat.simulator.cluster.SimulatedCluster;

/** Bounds how long a client waits for one partition while a broker is cut off from the controllers only. */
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
        checkPromise(
                cluster.getConfig().scenario() != Scenario.CONTROLLER_ISOLATION || nowMs - waitStartMs <= MAX_WAIT_MS,
                "Progress: no success for %d ms while only the controllers are unreachable: %s",
                MAX_WAIT_MS,
                client);
    }

    public void recordSuccess() {
        waitStartMs = NOT_WAITING;
    }
}
