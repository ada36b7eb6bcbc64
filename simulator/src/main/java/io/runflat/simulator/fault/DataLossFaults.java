package io.runflat.simulator.fault;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.simulator.check.ConvergenceChecker;
import io.runflat.simulator.check.CorruptProducerPages;
import io.runflat.simulator.check.ScrubChecker;
import io.runflat.simulator.cluster.Randomness;
import io.runflat.simulator.cluster.SimulatedBroker;
import io.runflat.simulator.cluster.SimulatedCluster;
import io.runflat.simulator.cluster.SimulatedDisk;
import io.runflat.storage.DataDirectory;
import io.runflat.testkit.SimulatedProcess.Termination;
import io.runflat.testkit.file.DiskSnapshot;
import io.runflat.testkit.file.SimulatedFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults that destroy synced data. The promises cover one lost copy, so they hit one broker until the cluster is fully
 * replicated again. Bit rot in a segment or index also needs a complete scrub and repair. In other files it stays
 * latent until a restart or a flush, so after it the target never changes.
 */
final class DataLossFaults {
    private static final Logger LOG = LoggerFactory.getLogger(DataLossFaults.class);

    /** {@code sequence} is the durable WAL sequence that the broker knew when the copy was taken. */
    private record DiskCopy(
            SimulatedBroker broker,
            SimulatedDisk disk,
            DiskSnapshot snapshot,
            DirectoryId directoryId,
            long sequence) {}

    private final SimulatedCluster cluster;
    private final ConvergenceChecker convergence;
    private final CorruptProducerPages corruptPages;
    private final FaultTimer timer;
    private final RandomGenerator random;
    private final List<DiskCopy> copies = new ArrayList<>();
    private @Nullable SimulatedBroker damagedBroker;
    private boolean hasLatentCorruption;
    private boolean hasCorruptedSegments;
    private @Nullable ScrubChecker pendingScrub;

    DataLossFaults(
            SimulatedCluster cluster,
            ConvergenceChecker convergence,
            CorruptProducerPages corruptPages,
            FaultTimer timer) {
        this.cluster = cluster;
        this.convergence = convergence;
        this.corruptPages = corruptPages;
        this.timer = timer;
        this.random = cluster.getScheduler().createRandom();
    }

    void copyDisk() {
        SimulatedBroker broker = Randomness.pickElement(random, cluster.getBrokers());
        SimulatedDisk disk = Randomness.pickElement(random, broker.getDisks());
        DataDirectory directory = broker.findDirectory(disk);
        if (directory != null) {
            DiskSnapshot snapshot = disk.getFileSystem().takeSnapshot();
            copies.add(new DiskCopy(broker, disk, snapshot, directory.getId(), directory.getDurableSequence()));
        }
    }

    void wipeDisks() {
        SimulatedBroker broker = pickTarget();
        stopTarget(broker);
        int count = random.nextInt(broker.getDisks().size()) + 1;
        for (SimulatedDisk disk : Randomness.pickElements(random, broker.getDisks(), count)) {
            LOG.info("Wiping {}", disk);
            disk.markDamaged();
            disk.getFileSystem().wipeDisk();
        }
    }

    void restoreOldDisk() {
        SimulatedBroker broker = pickTarget();
        List<DiskCopy> candidates = copies.stream()
                .filter(copy -> copy.broker().equals(broker))
                .filter(copy -> cluster.getConfig().toleratesUndetectedLoss() || isBelowWitness(copy))
                .toList();
        if (!candidates.isEmpty()) {
            DiskCopy copy = Randomness.pickElement(random, candidates);
            stopTarget(broker);
            LOG.info("Restoring {} to directory {} at sequence {}", copy.disk(), copy.directoryId(), copy.sequence());
            copy.disk().markDamaged();
            if (hasCorruptedSegments) {
                startScrubCheck(broker);
            }
            copy.disk().setDetectablyOldId(isBelowWitness(copy) ? copy.directoryId() : DirectoryId.NONE);
            copy.disk().getFileSystem().restoreSnapshot(copy.snapshot());
        }
    }

    /** Corruption of the last WAL frame looks like a torn write, so it may go undetected. */
    void corruptFile() {
        SimulatedBroker broker = pickTarget();
        SimulatedDisk disk = Randomness.pickElement(random, broker.getDisks());
        SimulatedFileSystem fileSystem = disk.getFileSystem();
        boolean hitsAnyFile = cluster.getConfig().toleratesUndetectedLoss() && random.nextBoolean();
        List<Path> files = fileSystem.listFiles().stream()
                .filter(file -> hitsAnyFile || isSegmentOrIndex(file))
                .toList();
        if (files.isEmpty()) {
            return;
        }
        damagedBroker = broker;
        disk.markDamaged();
        Path file = Randomness.pickElement(random, files);
        hasLatentCorruption |= !isSegmentOrIndex(file);
        hasCorruptedSegments = true;
        startScrubCheck(broker);
        try {
            if (file.toString().endsWith(".producers")) {
                corruptPages.recordCorruption(broker, disk, file);
            }
            int size = (int) fileSystem.getFileSize(file);
            for (int count = random.nextInt(1, 9); count > 0 && size > 0; count--) {
                int position =
                        random.nextBoolean() ? random.nextInt(size) : Randomness.drawLogUniform(random, 1, size) - 1;
                LOG.info("Corrupting byte {} of {} on {}", position, file, broker);
                fileSystem.corruptByte(file, position);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static boolean isSegmentOrIndex(Path file) {
        return file.toString().endsWith(".log") || file.toString().endsWith(".index");
    }

    private void startScrubCheck(SimulatedBroker broker) {
        pendingScrub = new ScrubChecker(broker);
        // Records the current pass counts.
        boolean _ = pendingScrub.isScrubbedAndRepaired();
    }

    /** One frame may have been durable before the broker knew it. */
    private boolean isBelowWitness(DiskCopy copy) {
        BrokerInfo broker =
                cluster.getCommittedImage().brokers().get(copy.broker().getNodeId());
        return broker != null
                && broker.directories().stream()
                        .anyMatch(directory -> directory.id().equals(copy.directoryId())
                                && directory.witnessSequence() > copy.sequence() + 1);
    }

    private SimulatedBroker pickTarget() {
        if (pendingScrub != null && pendingScrub.isScrubbedAndRepaired()) {
            CodeProbes.recordHit("fault.bit_rot_scrubbed");
            pendingScrub = null;
        }
        if (!hasLatentCorruption
                && pendingScrub == null
                && convergence.findMetadataProblems().isEmpty()) {
            damagedBroker = null;
        }
        return damagedBroker != null ? damagedBroker : Randomness.pickElement(random, cluster.getBrokers());
    }

    private void stopTarget(SimulatedBroker broker) {
        damagedBroker = broker;
        broker.terminateProcess(
                random.nextBoolean() ? Termination.CRASH : Termination.POWER_LOSS, timer.drawDurationMs());
    }
}
