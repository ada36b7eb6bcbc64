package io.runflat.simulator.fault;

import io.runflat.common.DirectoryHealth;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.SimulatedProcess.Termination;
import io.runflat.testkit.file.SimulatedDiskFaults;
import io.runflat.testkit.file.SimulatedDiskFaults.Operation;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Disk faults that destroy no synced data, so any number of disks may have them at once. */
final class StorageFaults {
    private static final Logger LOG = LoggerFactory.getLogger(StorageFaults.class);

    private final SimulatedCluster cluster;
    private final FaultTimer timer;
    private final RandomGenerator random;

    StorageFaults(SimulatedCluster cluster, FaultTimer timer) {
        this.cluster = cluster;
        this.timer = timer;
        this.random = cluster.getScheduler().createRandom();
    }

    void stallDisk() {
        SimulatedDisk disk = pickDisk();
        LOG.info("Stalling {}", disk);
        disk.setStalled(true);
        timer.scheduleEnd(() -> {
            LOG.info("The stall of {} ends", disk);
            disk.setStalled(false);
        });
    }

    void slowDownDisk() {
        SimulatedDisk disk = pickDisk();
        int latencyMs = Randomness.drawLogUniform(random, 10, 500);
        LOG.info("Slowing {} by up to {} ms", disk, latencyMs);
        disk.setExtraLatencyMs(latencyMs);
        timer.scheduleEnd(() -> disk.setExtraLatencyMs(0));
    }

    /**
     * Stalls or throttles one disk until the faults end. A broker that started meanwhile may have given up that
     * directory, and an operator then restarts it. A process that had opened the directory must recover by itself.
     */
    void impairDiskUntilEnd() {
        SimulatedBroker broker = Randomness.pickElement(random, cluster.getBrokers());
        SimulatedDisk disk = Randomness.pickElement(random, broker.getDisks());
        SimulatedProcess openedProcess = broker.findDirectory(disk) == null ? null : broker.getProcess();
        boolean isStalled = random.nextBoolean();
        LOG.info("{} {} until the faults end", isStalled ? "Stalling" : "Throttling", disk);
        disk.setStalled(isStalled);
        disk.setExtraLatencyMs(isStalled ? 0 : Randomness.drawLogUniform(random, 300, 3_000));
        timer.runAtEndOfFaults(() -> {
            disk.setStalled(false);
            disk.setExtraLatencyMs(0);
            DataDirectory directory = broker.findDirectory(disk);
            boolean hasStartedMeanwhile =
                    broker.isRunning() && !broker.getProcess().equals(openedProcess);
            if (hasStartedMeanwhile && (directory == null || directory.getHealth() == DirectoryHealth.FAILED)) {
                broker.terminateProcess(Termination.CRASH, 0);
            }
        });
    }

    /** Keeps durable positions behind received ones for the whole fault phase, without making a directory degraded. */
    void varyDiskSpeeds() {
        for (SimulatedBroker broker : cluster.getBrokers()) {
            for (SimulatedDisk disk : broker.getDisks()) {
                int latencyMs = Randomness.drawLogUniform(random, 1, 150);
                LOG.info("Slowing {} by up to {} ms", disk, latencyMs);
                disk.setExtraLatencyMs(latencyMs);
                timer.runAtEndOfFaults(() -> disk.setExtraLatencyMs(0));
            }
        }
    }

    void fillDisk() {
        SimulatedDisk disk = pickDisk();
        LOG.info("Filling {}", disk);
        disk.getFileSystem().setFull(true);
        timer.scheduleEnd(() -> {
            LOG.info("{} has free space", disk);
            disk.getFileSystem().setFull(false);
        });
    }

    void injectIoErrors() {
        failOperations(Randomness.pickElements(random, List.of(Operation.values()), random.nextInt(1, 4)));
    }

    void failSyncs() {
        failOperations(List.of(Operation.SYNC));
    }

    /** A failed directory stays failed until the process restarts, which an operator does after repairing the disk. */
    private void failOperations(List<Operation> operations) {
        SimulatedBroker broker = Randomness.pickElement(random, cluster.getBrokers());
        SimulatedDisk disk = Randomness.pickElement(random, broker.getDisks());
        SimulatedDiskFaults faults = disk.getFileSystem().getFaults();
        double probability = random.nextBoolean() ? 1 : 0.1;
        LOG.info("Failing {} on {} with probability {}", operations, disk, probability);
        faults.failOperations((operation, path) -> {
            boolean hasFailed = operations.contains(operation) && random.nextDouble() < probability;
            if (operation == Operation.READ) {
                disk.recordRead(path, hasFailed);
            }
            return hasFailed;
        });
        timer.scheduleEnd(() -> {
            faults.failOperations((_, _) -> false);
            if (broker.hasSeenIoError()) {
                broker.terminateProcess(Termination.CRASH, 0);
            }
        });
    }

    private SimulatedDisk pickDisk() {
        return Randomness.pickElement(
                random, Randomness.pickElement(random, cluster.getBrokers()).getDisks());
    }
}
