package io.runflat.simulator.cluster;

import io.runflat.common.Endpoint;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulatedProcess.Termination;
import io.runflat.testkit.SimulationScheduler;
import io.runflat.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The host of one node: what outlives a process, and the process that currently runs on it. */
public abstract class SimulatedMachine {
    private static final Logger LOG = LoggerFactory.getLogger(SimulatedMachine.class);

    final SimulationScheduler scheduler;
    final SimulatedCluster cluster;
    final RandomGenerator random;
    private final List<SimulatedEventLoop> loops = new ArrayList<>();
    private final int nodeId;
    private final Endpoint endpoint;
    private @Nullable SimulatedProcess process;
    private long wallClockOffsetMs;
    private long restartTimeMs;
    private boolean lost;

    SimulatedMachine(SimulatedCluster cluster, String role, int nodeId) {
        this.scheduler = cluster.getScheduler();
        this.cluster = cluster;
        this.random = scheduler.createRandom();
        this.nodeId = nodeId;
        this.endpoint = new Endpoint(role + "-" + nodeId, 9092);
    }

    abstract void startNode(SimulatedProcess newProcess, Transport transport);

    /** Applies the termination to the disks. */
    void onTerminated(Termination termination) {}

    public int getNodeId() {
        return nodeId;
    }

    public Endpoint getEndpoint() {
        return endpoint;
    }

    public boolean isRunning() {
        return process != null && process.isRunning();
    }

    /** The latest process, which may have terminated. */
    public SimulatedProcess getProcess() {
        return Objects.requireNonNull(process);
    }

    /** Ends the process, if any, and keeps the machine down for {@code downtimeMs}. */
    public void terminateProcess(Termination termination, long downtimeMs) {
        LOG.info("{} of {}; restart in {} ms", termination, this, downtimeMs);
        switch (termination) {
            case CRASH -> getProcess().crash();
            case POWER_LOSS -> getProcess().losePower();
        }
        restartTimeMs = scheduler.getNowMs() + downtimeMs;
        onTerminated(termination);
    }

    /** Ends the process, and never starts another. */
    public void stopPermanently() {
        lost = true;
        terminateProcess(Termination.POWER_LOSS, 0);
    }

    public boolean isLost() {
        return lost;
    }

    public void setWallClockOffsetMs(long offsetMs) {
        getProcess().shiftWallClock(offsetMs - wallClockOffsetMs);
        wallClockOffsetMs = offsetMs;
    }

    /** The loops of the latest process, without its I/O loops. */
    public List<SimulatedEventLoop> getLoops() {
        return loops;
    }

    /** Each loop gets its own speed, so that one can fall behind the others. */
    SimulatedEventLoop createLoop(String name) {
        SimulatedEventLoop loop = getProcess().createLoop(name);
        loop.setLatencyNanos(1_000, Randomness.drawLogUniform(random, 5_000, 500_000));
        loops.add(loop);
        return loop;
    }

    void startIfDue() {
        if (!isRunning() && !lost && scheduler.getNowMs() >= restartTimeMs) {
            LOG.info("Starting {}", this);
            SimulatedProcess newProcess = scheduler.createProcess(toString());
            process = newProcess;
            loops.clear();
            newProcess.shiftWallClock(wallClockOffsetMs);
            startNode(newProcess, cluster.getNetwork().createTransport(newProcess, endpoint));
        }
    }

    @Override
    public String toString() {
        return endpoint.host();
    }
}
