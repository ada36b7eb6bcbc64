package io.runflat.controller;

import io.runflat.common.Clock;
import io.runflat.control.log.MetadataHistory;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.log.VersionStamp;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.metadata.BrokerInfo;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compares the metadata that brokers report with a leader's log. Belongs to the controller's loop. */
final class BrokerHistories {
    /** A broker that is connected reports every 200 ms. */
    private static final long REPORT_EXPIRY_MS = 3_000;

    /** {@code firstReceiveTimeNanos} is the arrival of the first consecutive report with these {@code stamps}. */
    private record Report(List<VersionStamp> stamps, long receiveTimeMs, long firstReceiveTimeNanos) {}

    private final Clock clock;
    private final Map<Integer, Report> reportsByBroker = new TreeMap<>();
    private long highestVersion;

    BrokerHistories(Clock clock) {
        this.clock = clock;
    }

    /**
     * Returns whether the sender of {@code heartbeat} has applied an entry that is not in the log of {@code writer}.
     */
    static boolean hasMissingEntries(Heartbeat heartbeat, MetadataWriter writer) {
        return heartbeat.knownVersion() > writer.getAppendedVersion()
                || (heartbeat.history() != null
                        && !heartbeat.history().stamps().stream().allMatch(writer::containsStamp));
    }

    /**
     * Returns whether the sender of {@code heartbeat} has a version that {@code history} cannot verify, and that its
     * operator has not accepted. A broker of release 0.3.0 has no such setting, and is accepted by its version alone.
     */
    static boolean needsAcceptance(Heartbeat heartbeat, MetadataHistory history) {
        Heartbeat.BrokerHistory reported = heartbeat.history();
        Long acceptedVersion = reported == null ? null : reported.acceptedVersion();
        return reported != null
                && acceptedVersion != null
                && reported.stamps().stream()
                        .anyMatch(stamp -> stamp.version() > acceptedVersion && !history.canVerify(stamp));
    }

    long getHighestVersion() {
        return highestVersion;
    }

    void addHeartbeat(Heartbeat heartbeat) {
        highestVersion = Math.max(highestVersion, heartbeat.knownVersion());
        Heartbeat.BrokerHistory history = heartbeat.history();
        if (history != null) {
            long firstReceiveTimeNanos = clock.getMonotonicNanos() - getAgeNanos(history);
            reportsByBroker.put(
                    history.brokerId(), new Report(history.stamps(), clock.getMonotonicMs(), firstReceiveTimeNanos));
        }
    }

    /** Returns for how long the broker has been reporting the stamps of {@code history}, or 0 if they are new. */
    long getAgeNanos(Heartbeat.BrokerHistory history) {
        Report report = reportsByBroker.get(history.brokerId());
        return report == null || !report.stamps().equals(history.stamps())
                ? 0
                : clock.getMonotonicNanos() - report.firstReceiveTimeNanos();
    }

    /**
     * Returns why the leader must not decide, or null. It must not while a broker that it regards as unfenced reports
     * an entry that it lacks: it would give that broker's partitions to replicas that may be behind.
     */
    @Nullable
    String findStopReason(MetadataWriter writer) {
        long nowMs = clock.getMonotonicMs();
        reportsByBroker.values().removeIf(report -> nowMs - report.receiveTimeMs() >= REPORT_EXPIRY_MS);
        for (Map.Entry<Integer, Report> entry : reportsByBroker.entrySet()) {
            BrokerInfo broker = writer.getState().findBroker(entry.getKey());
            for (VersionStamp stamp : entry.getValue().stamps()) {
                if (broker != null && !broker.fenced() && !writer.containsStamp(stamp)) {
                    return "broker " + broker.id() + " has metadata version " + stamp.version();
                }
            }
        }
        return null;
    }
}
