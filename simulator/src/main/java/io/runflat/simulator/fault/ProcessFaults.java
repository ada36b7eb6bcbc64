package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.simulator.cluster.FaultType;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedMachine;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulatedProcess.Termination;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Crashes, power loss, pauses and clock jumps. */
final class ProcessFaults {
    private static final Logger LOG = LoggerFactory.getLogger(ProcessFaults.class);

    /** Beyond the retention of committed offsets and the expiration time of producers. */
    private static final int MAX_CLOCK_OFFSET_MS = 20 * 24 * 3_600_000;

    private static final int MIN_RACK_DOWNTIME_MS = 3_000;

    /** The first substitutes of a failed rack have joined by then. */
    private static final int RACK_SUBSTITUTION_MS = 4_000;

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final RandomGenerator random;

    ProcessFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.timer = timer;
        this.random = cluster.getScheduler().createRandom();
    }

    void crashBroker() {
        Randomness.pickElement(random, cluster.getBrokers())
                .terminateProcess(Termination.CRASH, timer.drawDurationMs());
    }

    /**
     * Without racks, or while any broker is down, it does nothing: the other racks must be able to take substitutes. A
     * second rack may crash after that.
     */
    void crashRack() {
        String rack = Randomness.pickElement(random, cluster.getBrokers()).findRack();
        if (rack != null && cluster.getBrokers().stream().allMatch(SimulatedBroker::isRunning)) {
            crashRack(rack, random.nextInt(MIN_RACK_DOWNTIME_MS, 2 * MIN_RACK_DOWNTIME_MS));
            if (random.nextBoolean()) {
                String secondRack =
                        Randomness.pickElement(random, cluster.getBrokers()).findRack();
                timer.scheduleFault(RACK_SUBSTITUTION_MS, () -> crashRack(secondRack, /* minDowntimeMs= */ 1_000));
            }
        }
    }

    private void crashRack(@Nullable String rack, int minDowntimeMs) {
        cluster.getBrokers().stream()
                .filter(broker -> Objects.equals(rack, broker.findRack()))
                .forEach(broker -> broker.terminateProcess(Termination.CRASH, minDowntimeMs + timer.drawDurationMs()));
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
        cutPower(Randomness.pickElements(random, machines, count));
    }

    void cutAllPower() {
        cutPower(cluster.getMachines());
    }

    /** If the run has clock jumps, machines may boot with another time, which no running process has observed. */
    private void cutPower(List<SimulatedMachine> machines) {
        machines.forEach(machine -> machine.terminateProcess(Termination.POWER_LOSS, timer.drawDurationMs()));
        if (cluster.getConfig().faultTypes().contains(FaultType.CLOCK_JUMP) && random.nextInt(4) != 0) {
            if (machines.size() == cluster.getMachines().size()) {
                CodeProbes.recordHit("fault.clock_jump_in_full_outage");
            }
            jumpClocks(machines);
        }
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

    void jumpClocks() {
        jumpClocks(cluster.getMachines());
    }

    /** Sets all or some clocks of {@code machines} to one new time, as a common time source does. */
    private void jumpClocks(List<SimulatedMachine> machines) {
        int count = random.nextBoolean() ? machines.size() : random.nextInt(1, machines.size() + 1);
        long magnitudeMs = switch (random.nextInt(4)) {
            case 0 -> 0;
            case 1 -> random.nextInt(MAX_CLOCK_OFFSET_MS);
            default -> Randomness.drawLogUniform(random, 1, MAX_CLOCK_OFFSET_MS);
        };
        long offsetMs = random.nextBoolean() ? magnitudeMs : -magnitudeMs;
        for (SimulatedMachine machine : Randomness.pickElements(random, machines, count)) {
            LOG.info("The wall clock of {} is off by {} ms", machine, offsetMs);
            machine.setWallClockOffsetMs(offsetMs);
        }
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
