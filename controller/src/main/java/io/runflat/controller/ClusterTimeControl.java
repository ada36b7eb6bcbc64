package io.runflat.controller;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.ScheduledTask;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataWriter;
import io.runflat.metadata.ClusterVersion;
import io.runflat.metadata.MetadataRecord;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Advances the {@link ClusterTime} by the monotonic clock while one controller is active, and stores it periodically.
 */
final class ClusterTimeControl {
    /** This controller continued the time from {@code timeMs}, and stored that in {@code version}. */
    private record Start(long timeMs, long monotonicNanos, long version) {}

    private final EventLoop loop;
    private final RandomGenerator random;
    private final CommittedMetadata committed;
    private final MetadataWriter writer;
    private final ScheduledTask storeTask;
    private @Nullable Start start;
    private long lastStoredVersion;

    ClusterTimeControl(
            long intervalMs,
            EventLoop loop,
            RandomGenerator random,
            CommittedMetadata committed,
            MetadataWriter writer) {
        this.loop = loop;
        this.random = random;
        this.committed = committed;
        this.writer = writer;
        this.lastStoredVersion = writer.getWrittenVersion();
        this.storeTask = loop.schedulePeriodic(intervalMs, this::storeTime);
    }

    /** Writes nothing while the formation or its previous record is uncommitted, as without a quorum. */
    private void storeTime() {
        if (writer.getState().getClusterVersion() < ClusterVersion.CLUSTER_TIME
                || committed.getVersion() < lastStoredVersion) {
            return;
        }
        long acceptedLossVersion = committed.getHistory().acceptedLossVersion();
        long timeMs = start == null ? findStartTimeMs(acceptedLossVersion) : getTimeMs(start);
        writer.writeRecord(new MetadataRecord.RunningTime(timeMs, acceptedLossVersion));
        lastStoredVersion = writer.getWrittenVersion();
        if (start == null) {
            start = new Start(timeMs, loop.getClock().getMonotonicNanos(), lastStoredVersion);
        }
    }

    /** After an accepted loss, brokers may hold write times of a history whose time was lower or higher. */
    private long findStartTimeMs(long acceptedLossVersion) {
        MetadataRecord.RunningTime stored = writer.getState().findRunningTime();
        if (stored != null && stored.acceptedLossVersion() == acceptedLossVersion) {
            return stored.timeMs();
        }
        CodeProbes.recordHit("controller.new_timeline");
        return ClusterTime.createOriginMs(random, stored == null ? ClusterTime.UNKNOWN_MS : stored.timeMs());
    }

    /**
     * Returns the reading for a heartbeat that was sent at {@code requestTimeNanos}, or null until this controller's
     * first record has committed. A broker applies that record before it uses the reading, so no other history of the
     * metadata admits that broker without an accepted loss.
     */
    @Nullable
    ClusterTime createReading(long requestTimeNanos) {
        // Not earlier: a leader that the brokers are about to reject as outdated adds nothing to its log.
        if (start == null) {
            storeTime();
        }
        MetadataRecord.RunningTime stored = committed.getState().findRunningTime();
        if (start == null || stored == null || committed.getVersion() < start.version()) {
            return null;
        }
        // This clock and that of the broker are each rounded down by up to 1 ms.
        return new ClusterTime(stored.timeMs(), getTimeMs(start) + 2, Math.floorDiv(requestTimeNanos, 1_000_000));
    }

    private long getTimeMs(Start from) {
        return from.timeMs()
                + TimeUnit.NANOSECONDS.toMillis(loop.getClock().getMonotonicNanos() - from.monotonicNanos());
    }

    void close() {
        storeTask.cancel();
    }
}
