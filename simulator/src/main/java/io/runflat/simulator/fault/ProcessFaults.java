package io.runflat.simulator.fault;

import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedMachine;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulatedProcess.Termination;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Crashes, power loss, pauses and clock jumps. */
final class ProcessFaults {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessFaults.class);
    private static final int MAX_CLOCK_OFFSET_MS = 3_600_000;

    /** Beyond the expiration time of producers, which several wrong clocks could shorten. */
    private static final int MAX_SINGLE_CLOCK_OFFSET_MS = 4 * 24 * 3_600_000;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final SimulatedMachine wrongClockMachine;

    ProcessFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.timer = timer;
        this.random = cluster.getScheduler().createRandom();
        this.wrongClockMachine = Randomness.pickElement(random, cluster.getMachines());
    }

    void crashBroker() {
        Randomness.pickElement(random, cluster.getBrokers())
                .terminateProcess(Termination.CRASH, timer.drawDurationMs());
    }

    void crashController() {
        Randomness.pickElement(random, cluster.getControllers())
                .terminateProcess(Termination.CRASH, timer.drawDurationMs());
    }

    void restartBrokerGracefully() {
        Randomness.pickElement(random, cluster.getBrokers()).shutDownGracefully(timer.drawDurationMs());
    }

    /** On a stopped broker, the crash hits the next recovery. */
    void crashDuringIo() {
        SimulatedBroker broker = Randomness.pickElement(random, cluster.getBrokers());
        var faults = Randomness.pickElement(random, broker.getDisks())
                .getFileSystem()
                .getFaults();
        int operationCount = Randomness.drawLogUniform(random, 1, 60) - 1;
        LOG.info("{} will crash after {} file operations", broker, operationCount);
        faults.crashAfterOperations(operationCount);
    }

    void cutPower() {
        List<SimulatedMachine> machines = cluster.getMachines();
        int count = random.nextInt(3) == 0 ? machines.size() : Randomness.drawLogUniform(random, 1, machines.size());
        for (SimulatedMachine machine : Randomness.pickElements(random, machines, count)) {
            machine.terminateProcess(Termination.POWER_LOSS, timer.drawDurationMs());
        }
    }

    void cutAllPower() {
        cluster.getMachines()
                .forEach(machine -> machine.terminateProcess(Termination.POWER_LOSS, timer.drawDurationMs()));
    }

    void pauseProcess() {
        SimulatedProcess process =
                Randomness.pickElement(random, cluster.getMachines()).getProcess();
        LOG.info("Pausing {}", process);
        process.pause();
        timer.scheduleEnd(() -> {
            LOG.info("Resuming {}", process);
            process.resume();
        });
    }

    void stallLoop() {
        SimulatedMachine machine = Randomness.pickElement(random, cluster.getMachines());
        SimulatedEventLoop loop = Randomness.pickElement(random, machine.getLoops());
        LOG.info("Stalling {}", loop);
        loop.setStalled(true);
        timer.scheduleEnd(() -> {
            LOG.info("The stall of {} ends", loop);
            loop.setStalled(false);
        });
    }

    /** Retention by time is promised with one wrong clock, so such a run moves the same machine's clock each time. */
    void jumpClock() {
        SimulatedMachine machine = cluster.getConfig().retentionMs() < 0
                ? Randomness.pickElement(random, cluster.getMachines())
                : wrongClockMachine;
        int maxOffsetMs = cluster.getConfig().retentionMs() < 0 ? MAX_CLOCK_OFFSET_MS : MAX_SINGLE_CLOCK_OFFSET_MS;
        long offsetMs = Randomness.drawLogUniform(random, 1, maxOffsetMs) * (random.nextBoolean() ? 1L : -1L);
        LOG.info("The wall clock of {} is off by {} ms", machine, offsetMs);
        machine.setWallClockOffsetMs(offsetMs);
    }

    /** The stall leaves entries uncommitted, so that the election has something to lose. */
    void failOverController() {
        int stallMs = Randomness.drawLogUniform(random, 1, 1_000);
        int unawareMs = timer.drawDurationMs();
        cluster.getQuorum().stallCommits(stallMs);
        cluster.getScheduler()
                .scheduleMs(random.nextInt(stallMs), () -> cluster.getQuorum().forceElection(unawareMs));
    }
}
