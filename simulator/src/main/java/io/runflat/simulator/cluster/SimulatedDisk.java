package io.runflat.simulator.cluster;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.server.node.BrokerNode;
import io.runflat.storage.DataDirectory;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.file.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The volume of one data directory, and the speed of the I/O loops that use it. */
public final class SimulatedDisk {
    private static final long HEALTHY_LATENCY_NANOS = 2_000_000;

    private final String name;
    private final Path path;
    private final SimulatedFileSystem fileSystem;
    private final List<SimulatedEventLoop> ioLoops = new ArrayList<>();
    private final Set<String> badBlockPaths = new HashSet<>();
    private long maxLatencyNanos = HEALTHY_LATENCY_NANOS;
    private boolean stalled;
    private boolean damaged;
    private boolean lost;
    private long errorCountAtStart;
    private String lastFailedReadPath = "";
    private int failedReadCount;
    private DirectoryId detectablyOldId = DirectoryId.NONE;

    SimulatedDisk(String machineName, int index, RandomGenerator random) {
        this.path = Path.of("/data-" + index);
        this.name = machineName + ":" + path;
        this.fileSystem = new SimulatedFileSystem(random);
    }

    public Path getPath() {
        return path;
    }

    public SimulatedFileSystem getFileSystem() {
        return fileSystem;
    }

    /** Returns whether a fault has ever destroyed synced data on this disk. */
    public boolean isDamaged() {
        return damaged;
    }

    public void markDamaged() {
        damaged = true;
    }

    void recordProcessStart() {
        errorCountAtStart = fileSystem.getFaults().getErrorCount();
    }

    /** Returns whether an operation of the latest process has failed. */
    boolean hasSeenIoError() {
        return fileSystem.getFaults().getErrorCount() > errorCountAtStart;
    }

    /**
     * A block that fails two consecutive reads counts as corrupt if the next read, of another file, succeeds. It stays
     * so until it is read again, also after a restart.
     */
    public void recordRead(String filePath, boolean hasFailed) {
        if (!hasFailed && failedReadCount >= 2 && !filePath.equals(lastFailedReadPath)) {
            badBlockPaths.add(lastFailedReadPath);
        }
        failedReadCount = !hasFailed ? 0 : filePath.equals(lastFailedReadPath) ? failedReadCount + 1 : 1;
        lastFailedReadPath = hasFailed ? filePath : "";
    }

    boolean mayHaveBadBlock() {
        return !badBlockPaths.isEmpty();
    }

    /** A shared file has batches of any partition. */
    boolean mayHaveBadBlock(PartitionId partitionId) {
        return badBlockPaths.stream().anyMatch(file -> file.endsWith(".data") || file.contains(partitionId + "_"));
    }

    /** Only after the last fault, whose end would clear the errors. */
    public void failPermanently() {
        lost = true;
        fileSystem.getFaults().failOperations((_, _) -> true);
    }

    public boolean isLost() {
        return lost;
    }

    /** The directory ID of the copy that was restored last if it was below its witness, otherwise {@code NONE}. */
    public DirectoryId getDetectablyOldId() {
        return detectablyOldId;
    }

    public void setDetectablyOldId(DirectoryId directoryId) {
        detectablyOldId = directoryId;
    }

    /** Returns null if {@code node} could not open this disk. */
    public @Nullable DataDirectory findDirectory(BrokerNode node) {
        return node.getDirectories().stream()
                .filter(directory -> directory.getPath().equals(path))
                .findFirst()
                .orElse(null);
    }

    public void setStalled(boolean value) {
        stalled = value;
        ioLoops.forEach(this::configureLoop);
    }

    public void setExtraLatencyMs(long latencyMs) {
        maxLatencyNanos = HEALTHY_LATENCY_NANOS + latencyMs * 1_000_000;
        ioLoops.forEach(this::configureLoop);
    }

    SimulatedEventLoop createIoLoop(SimulatedProcess process, String loopName) {
        SimulatedEventLoop loop = process.createIoLoop(loopName);
        configureLoop(loop);
        ioLoops.add(loop);
        process.addTerminationListener(_ -> ioLoops.remove(loop));
        return loop;
    }

    private void configureLoop(SimulatedEventLoop loop) {
        loop.setLatencyNanos(maxLatencyNanos / 20, maxLatencyNanos);
        loop.setStalled(stalled);
    }

    @Override
    public String toString() {
        return name;
    }
}
