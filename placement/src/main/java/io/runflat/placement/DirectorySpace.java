package io.runflat.placement;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.LoadReport;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The space of one data directory once the running and the planned copies are complete. */
final class DirectorySpace {
    /** Above this share of its capacity, a directory gives replicas away. */
    static final double HIGH_USE = 0.85;
    /** It does so down to this share, and gets no optional move beyond it. */
    static final double TARGET_USE = 0.75;

    /** Stands for unlimited space, without overflowing a sum. */
    private static final long MAX_BYTES = 1L << 60;

    /** A replica that is being copied into the directory, or will be. */
    record IncomingCopy(PlannedPartition partition, long storedBytes) {
        long getRemainingBytes() {
            return Math.max(0, partition.load.storedBytes() - storedBytes);
        }
    }

    final int brokerId;
    final DirectoryId id;
    final DirectoryHealth health;
    /** As reported. Unlimited without a report. */
    final long spareBytes;

    final int highUseReportCount;
    final List<IncomingCopy> incomingCopies = new ArrayList<>();
    /** Without the space of other files, so that a shared volume does not look full. */
    private final long capacityBytes;

    int replicaCount;
    /** Not reserved by any copy. */
    long freeBytes;
    /** Of the replicas that leave. It is not free until their moves complete. */
    long leavingBytes;
    /** The part of {@link #leavingBytes} that waits for no copy. */
    long cancelledBytes;

    DirectorySpace(int brokerId, BrokerInfo.Directory directory, LoadTracker.@Nullable BrokerSpace space) {
        this.brokerId = brokerId;
        this.id = directory.id();
        this.health = directory.health();
        LoadReport.Directory report = space == null
                ? null
                : space.directories().stream()
                        .filter(reported -> reported.id().equals(directory.id()))
                        .findFirst()
                        .orElse(null);
        this.spareBytes = report == null ? MAX_BYTES : Math.min(MAX_BYTES, report.spareBytes());
        this.capacityBytes = spareBytes + (report == null ? 0 : report.storedBytes());
        this.freeBytes = spareBytes;
        this.highUseReportCount =
                space == null ? 0 : space.highUseReportCounts().getOrDefault(id, 0);
    }

    static boolean hasHighUse(LoadReport.Directory report) {
        return report.spareBytes() < 0
                || report.storedBytes() > HIGH_USE * ((double) report.storedBytes() + report.spareBytes());
    }

    boolean isWritable() {
        return health == DirectoryHealth.HEALTHY || health == DirectoryHealth.DEGRADED;
    }

    /** An optional move also leaves the directory within {@link #TARGET_USE}. */
    boolean canStore(long sizeBytes, boolean isOptional) {
        return sizeBytes <= freeBytes && !(isOptional && exceedsUse(TARGET_USE, sizeBytes));
    }

    boolean exceedsUse(double maxUse, long addedBytes) {
        return freeBytes + leavingBytes - addedBytes < Math.max(0, (1 - maxUse) * capacityBytes);
    }

    /** Counts neither the incoming nor the leaving replicas. */
    boolean exceedsReportedUse(double maxUse) {
        return spareBytes < Math.max(0, (1 - maxUse) * capacityBytes);
    }

    /** Returns how much more must leave before a copy of {@code sizeBytes} fits. */
    long getMissingBytes(long sizeBytes) {
        return sizeBytes - freeBytes - leavingBytes;
    }

    /** Reserves the space for a copy that a later plan starts, preferably from the replicas that leave. */
    void reserveLater(long sizeBytes) {
        long leavingShareBytes = Math.min(sizeBytes, leavingBytes);
        leavingBytes -= leavingShareBytes;
        freeBytes -= sizeBytes - leavingShareBytes;
    }
}
