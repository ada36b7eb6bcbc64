package io.runflat.bench.rig;

import io.runflat.bench.fault.DiskFaults;
import io.runflat.bench.fault.FaultKind;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Disk faults that the kernel applies, so they are the same for any broker implementation. Needs root. */
final class LoopDiskFaults implements DiskFaults {
    static final String THROTTLE_CONTROLLER = "blkio";

    private final Map<Integer, LoopDisk> disks = new ConcurrentHashMap<>();
    private final Map<Integer, ControlGroup> throttleGroups = new ConcurrentHashMap<>();

    void addDisk(int nodeId, LoopDisk disk) {
        disks.put(nodeId, disk);
    }

    void addThrottleGroup(int nodeId, ControlGroup group) {
        throttleGroups.put(nodeId, group);
    }

    LoopDisk getDisk(int nodeId) {
        return Objects.requireNonNull(disks.get(nodeId));
    }

    /** Lets a node that waits for its disk exit. */
    void releaseDisk(int nodeId) {
        if (throttleGroups.containsKey(nodeId)) {
            limitWrites(nodeId, 0);
        }
        getDisk(nodeId).disableFaults();
    }

    @Override
    public boolean supportsFault(FaultKind kind) {
        return kind == FaultKind.THROTTLE
                ? ControlGroup.findOwnGroup(THROTTLE_CONTROLLER).isPresent()
                : kind != FaultKind.STALL_ALL;
    }

    @Override
    public void beginFault(FaultKind kind, int nodeId, long bytesPerSecond) {
        LoopDisk disk = getDisk(nodeId);
        switch (kind) {
            case STALL -> disk.freezeWrites();
            case THROTTLE -> limitWrites(nodeId, bytesPerSecond);
            case IO_ERROR, POWER_LOSS -> disk.shutDownFileSystem();
            case FULL -> disk.fillDisk();
            case COLD_CACHE -> disk.evictPageCache();
            default -> throw new IllegalArgumentException(kind + " is not a fault of a loop disk");
        }
    }

    @Override
    public void endFault(FaultKind kind, int nodeId) {
        LoopDisk disk = getDisk(nodeId);
        switch (kind) {
            case STALL -> disk.thawWrites();
            case THROTTLE -> limitWrites(nodeId, 0);
            case IO_ERROR, POWER_LOSS -> disk.remountDisk();
            case FULL -> disk.releaseSpace();
            default -> {}
        }
    }

    /** A limit of 0 removes the rule. */
    private void limitWrites(int nodeId, long bytesPerSecond) {
        Objects.requireNonNull(throttleGroups.get(nodeId))
                .writeSetting(
                        "blkio.throttle.write_bps_device", getDisk(nodeId).readDeviceNumber() + " " + bytesPerSecond);
    }
}
