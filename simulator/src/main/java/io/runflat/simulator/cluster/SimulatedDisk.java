package io.runflat.simulator.cluster;

import io.runflat.common.DirectoryId;
import io.runflat.server.node.BrokerNode;
import io.runflat.storage.DataDirectory;
import io.runflat.testkit.SimulatedEventLoop;
import io.runflat.testkit.SimulatedProcess;
import io.runflat.testkit.file.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The volume of one data directory, and the speed of the I/O loops that use it. */
public final class SimulatedDisk {
    private static final long HEALTHY_LATENCY_NANOS = 2_000_000;

    private final String name;
    private final Path path;
    private final SimulatedFileSystem fileSystem;
    private final List<SimulatedEventLoop> ioLoops = new ArrayList<>();
    private long maxLatencyNanos = HEALTHY_LATENCY_NANOS;
    private boolean stalled;
    private boolean damaged;
    private boolean lost;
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
