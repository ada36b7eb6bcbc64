package io.runflat.controller.broker;

import io.runflat.common.DirectoryId;
import io.runflat.controller.protocol.DirectoryStatus;
import io.runflat.controller.protocol.HealthReport;
import io.runflat.controller.protocol.Heartbeat;
import io.runflat.metadata.BrokerInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the active controller has received from one incarnation of a broker. Not in the log. */
public final class BrokerSession {
    /** Halves the remembered gap in about 14 heartbeats. */
    private static final double PEAK_GAP_DECAY = 0.95;

    /** One and a half heartbeat intervals. */
    private static final long UNRESPONSIVE_SILENCE_MS = 300;

    /** The default {@code request.timeout.ms} of the Java producer. */
    private static final long CLIENT_REQUEST_TIMEOUT_MS = 30_000;

    private final Map<DirectoryId, Long> durableSequences = new HashMap<>();
    /** Whether the broker was already fenced when this controller became active, and has been silent since. */
    private boolean absent;

    private final ImpairmentHistory impairmentHistory = new ImpairmentHistory();
    private @Nullable HealthReport healthReport;
    private boolean expired;
    private boolean processEnded;
    private long silenceMs;
    private long peakGapMs;
    private long liveMs;
    private long appliedVersion;
    private long requiredVersion;

    BrokerSession(boolean expired, long requiredVersion) {
        this.expired = expired;
        this.absent = expired;
        this.requiredVersion = requiredVersion;
    }

    void recordHeartbeat(Heartbeat.BrokerStatus status) {
        peakGapMs = Math.max(expired ? 0 : silenceMs, (long) (peakGapMs * PEAK_GAP_DECAY));
        silenceMs = 0;
        expired = false;
        absent = false;
        healthReport = status.health();
        processEnded = false;
        appliedVersion = Math.max(appliedVersion, status.appliedVersion());
        for (DirectoryStatus directory : status.directories()) {
            durableSequences.merge(directory.id(), directory.durableSequence(), Math::max);
        }
    }

    void advanceTime(long elapsedMs) {
        silenceMs += elapsedMs;
        liveMs = expired ? 0 : liveMs + elapsedMs;
    }

    @Nullable
    HealthReport getHealthReport() {
        return healthReport;
    }

    ImpairmentHistory getImpairmentHistory() {
        return impairmentHistory;
    }

    void markExpired() {
        expired = true;
    }

    public boolean isExpired() {
        return expired;
    }

    void markProcessEnded() {
        processEnded = true;
    }

    /** Returns whether a probe was refused or reset, or was answered by another process. */
    boolean hasProcessEnded() {
        return processEnded;
    }

    /** Returns whether the broker is silent although its sockets may be open, so that clients may still wait for it. */
    boolean isUnresponsive() {
        return !absent
                && !processEnded
                && silenceMs >= UNRESPONSIVE_SILENCE_MS
                && silenceMs < CLIENT_REQUEST_TIMEOUT_MS;
    }

    long getSilenceMs() {
        return silenceMs;
    }

    /** The longest recent time without a heartbeat, the current one included. */
    long getLongestGapMs() {
        return Math.max(silenceMs, peakGapMs);
    }

    /** The time since the session was created or was last expired. */
    long getLiveMs() {
        return liveMs;
    }

    public long getAppliedVersion() {
        return appliedVersion;
    }

    /** Sets the version that the broker must apply before it is unfenced. */
    void setRequiredVersion(long version) {
        requiredVersion = version;
    }

    boolean hasAppliedRequiredVersion() {
        return appliedVersion >= requiredVersion;
    }

    /** Returns {@code directories} with each witness raised to the highest reported sequence number. */
    List<BrokerInfo.Directory> raiseWitnesses(List<BrokerInfo.Directory> directories) {
        return directories.stream()
                .map(directory -> new BrokerInfo.Directory(
                        directory.id(),
                        directory.health(),
                        Math.max(directory.witnessSequence(), durableSequences.getOrDefault(directory.id(), 0L)),
                        directory.damagedPartitions()))
                .toList();
    }
}
