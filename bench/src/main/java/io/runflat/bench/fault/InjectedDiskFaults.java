package io.runflat.bench.fault;

import io.runflat.local.cluster.LocalCluster;
import java.util.Map;

/** Disk faults that a Runflat node applies to itself, as its fault control file says. Needs no root. */
public record InjectedDiskFaults(LocalCluster cluster) implements DiskFaults {
    private static final Map<FaultKind, String> DISK_STATES = Map.of(
            FaultKind.STALL, "stall-writes",
            FaultKind.STALL_ALL, "stall-all",
            FaultKind.IO_ERROR, "io-error",
            FaultKind.FULL, "full");

    @Override
    public boolean supportsFault(FaultKind kind) {
        return kind == FaultKind.THROTTLE || DISK_STATES.containsKey(kind);
    }

    @Override
    public void beginFault(FaultKind kind, int nodeId, long bytesPerSecond) {
        String state = DISK_STATES.get(kind);
        cluster.writeFaults(
                nodeId,
                state != null ? Map.of("disk", state) : Map.of("disk.bytes.per.second", Long.toString(bytesPerSecond)));
    }

    @Override
    public void endFault(FaultKind kind, int nodeId) {
        cluster.clearFaults(nodeId);
    }
}
