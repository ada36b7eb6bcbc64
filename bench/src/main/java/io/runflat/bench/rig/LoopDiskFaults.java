package io.runflat.bench.rig;

import io.runflat.bench.fault.DiskFaults;
import io.runflat.bench.fault.FaultKind;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Disk faults that the kernel applies, so they are the same for any broker implementation. Needs root. */
final class LoopDiskFaults implements DiskFaults {
    static final String THROTTLE_CONTROLLER = "blkio";

    private static final String WRITE_LIMIT = "blkio.throttle.write_bps_device";
    private static final String READ_LIMIT = "blkio.throttle.read_bps_device";

    /** At this rate, one block takes several minutes. */
    private static final long STALLED_BYTES_PER_SECOND = 10;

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
            limitRate(nodeId, WRITE_LIMIT, 0);
            limitRate(nodeId, READ_LIMIT, 0);
        }
        getDisk(nodeId).disableFaults();
    }

    @Override
    public boolean supportsFault(FaultKind kind) {
        return (kind != FaultKind.THROTTLE && kind != FaultKind.STALL_ALL)
                || ControlGroup.findOwnGroup(THROTTLE_CONTROLLER).isPresent();
    }

    @Override
    public void beginFault(FaultKind kind, int nodeId, long bytesPerSecond) {
        LoopDisk disk = getDisk(nodeId);
        switch (kind) {
            case STALL -> disk.freezeWrites();
            case STALL_ALL -> {
                disk.freezeWrites();
                limitRate(nodeId, READ_LIMIT, STALLED_BYTES_PER_SECOND);
            }
            case THROTTLE -> limitRate(nodeId, WRITE_LIMIT, bytesPerSecond);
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
            case STALL_ALL -> {
                limitRate(nodeId, READ_LIMIT, 0);
                disk.thawWrites();
            }
            case THROTTLE -> limitRate(nodeId, WRITE_LIMIT, 0);
            case IO_ERROR, POWER_LOSS -> disk.remountDisk();
            case FULL -> disk.releaseSpace();
            default -> {}
        }
    }

    /** A limit of 0 removes the rule. */
    private void limitRate(int nodeId, String setting, long bytesPerSecond) {
        Objects.requireNonNull(throttleGroups.get(nodeId))
                .writeSetting(setting, getDisk(nodeId).readDeviceNumber() + " " + bytesPerSecond);
    }
}
