package io.runflat.controller.broker;

import io.runflat.common.DirectoryHealth;
import io.runflat.common.DirectoryId;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.HealthReport;
import io.runflat.control.protocol.Heartbeat;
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
    private static final long UNRESPONSIVE_IDLE_TIME_MS = 300;

    /** The default {@code request.timeout.ms} of the Java producer. */
    private static final long CLIENT_REQUEST_TIMEOUT_MS = 30_000;

    /** With the session timeout that follows, this outlasts the replacement of a half-open connection. */
    private static final long RECEIVE_STALL_TIMEOUT_MS = 2_000;

    /** A large change can occupy the shards of a busy broker for seconds. */
    private static final long APPLY_STALL_TIMEOUT_MS = 10_000;

    private static final long WAL_STALL_TIMEOUT_MS = 2_000;
    private static final int MAX_SPARE_CPU_PERCENT = 70;

    private final Map<DirectoryId, ProgressTimer> durableSequences = new HashMap<>();
    private final ProgressTimer receivedVersion = new ProgressTimer();
    private final ProgressTimer appliedVersion = new ProgressTimer();
    /** Whether the broker was already fenced when this controller became active, and has been unresponsive since. */
    private boolean absent;

    private final UnreachableHistory unreachableHistory = new UnreachableHistory();
    private @Nullable HealthReport healthReport;
    private int maxFragmentBytes;
    private boolean expired;
    private boolean processEnded;
    private long idleTimeMs;
    private long peakGapMs;
    private long liveMs;
    private long requiredVersion;

    BrokerSession(boolean expired, long requiredVersion) {
        this.expired = expired;
        this.absent = expired;
        this.requiredVersion = requiredVersion;
    }

    void recordProgress(Heartbeat.BrokerStatus status, long knownVersion, int fragmentBytes) {
        if (knownVersion > receivedVersion.getValue()) {
            maxFragmentBytes = 0;
        }
        receivedVersion.recordValue(knownVersion);
        // A large entry takes long to arrive. A transfer that starts again makes no progress until it gets further.
        if (fragmentBytes > maxFragmentBytes) {
            maxFragmentBytes = fragmentBytes;
            receivedVersion.resetStall();
        }
        appliedVersion.recordValue(status.appliedVersion());
        for (DirectoryStatus directory : status.directories()) {
            getDurableSequence(directory.id()).recordValue(directory.durableSequence());
        }
    }

    void recordHeartbeat(Heartbeat.BrokerStatus status) {
        peakGapMs = Math.max(expired ? 0 : idleTimeMs, (long) (peakGapMs * PEAK_GAP_DECAY));
        idleTimeMs = 0;
        expired = false;
        absent = false;
        healthReport = status.health();
        processEnded = false;
    }

    void advanceTime(long elapsedMs) {
        idleTimeMs += elapsedMs;
        liveMs = expired ? 0 : liveMs + elapsedMs;
    }

    /**
     * A stall counts only while heartbeats arrive, so a pause of the broker is none. A degraded directory writes WAL
     * frames as probes, so its sequence number rises even without appends.
     *
     * @param expectedVersion the metadata version that other brokers have applied
     */
    void advanceStallTimers(long elapsedMs, BrokerInfo broker, long expectedVersion) {
        long observedMs = idleTimeMs < UNRESPONSIVE_IDLE_TIME_MS ? elapsedMs : 0;
        receivedVersion.advanceTime(observedMs, !broker.fenced() && receivedVersion.getValue() < expectedVersion);
        appliedVersion.advanceTime(observedMs, !broker.fenced() && appliedVersion.getValue() < expectedVersion);
        for (BrokerInfo.Directory directory : broker.directories()) {
            getDurableSequence(directory.id()).advanceTime(observedMs, directory.health() == DirectoryHealth.DEGRADED);
        }
    }

    /** Returns whether the broker does not receive, or does not apply, the metadata that other brokers have applied. */
    boolean isMetadataStalled() {
        return receivedVersion.getStallMs() >= RECEIVE_STALL_TIMEOUT_MS
                || appliedVersion.getStallMs() >= APPLY_STALL_TIMEOUT_MS;
    }

    boolean isWalStalled(DirectoryId directoryId) {
        ProgressTimer sequence = durableSequences.get(directoryId);
        return sequence != null && sequence.getStallMs() >= WAL_STALL_TIMEOUT_MS;
    }

    private ProgressTimer getDurableSequence(DirectoryId directoryId) {
        return durableSequences.computeIfAbsent(directoryId, _ -> new ProgressTimer());
    }

    @Nullable
    HealthReport getHealthReport() {
        return healthReport;
    }

    /** Returns whether the broker has reported that its cores can take more work. */
    boolean hasSpareCapacity() {
        return healthReport != null && healthReport.loopUsagePercent() < MAX_SPARE_CPU_PERCENT;
    }

    UnreachableHistory getUnreachableHistory() {
        return unreachableHistory;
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

    /** Returns whether a probe was rejected or reset, or was answered by another process. */
    boolean hasProcessEnded() {
        return processEnded;
    }

    /**
     * Returns whether the broker is unresponsive although its sockets may be open, so that clients may still wait for
     * it.
     */
    boolean isUnresponsive() {
        return !absent
                && !processEnded
                && idleTimeMs >= UNRESPONSIVE_IDLE_TIME_MS
                && idleTimeMs < CLIENT_REQUEST_TIMEOUT_MS;
    }

    long getIdleTimeMs() {
        return idleTimeMs;
    }

    /** The longest recent time without a heartbeat, the current one included. */
    long getLongestGapMs() {
        return Math.max(idleTimeMs, peakGapMs);
    }

    /** The time since the session was created or was last expired. */
    long getLiveMs() {
        return liveMs;
    }

    public long getAppliedVersion() {
        return appliedVersion.getValue();
    }

    /** Sets the version that the broker must apply before it is unfenced. */
    void setRequiredVersion(long version) {
        requiredVersion = version;
    }

    boolean hasAppliedRequiredVersion() {
        return appliedVersion.getValue() >= requiredVersion;
    }

    /** Returns {@code directories} with each witness raised to the highest reported sequence number. */
    List<BrokerInfo.Directory> raiseWitnesses(List<BrokerInfo.Directory> directories) {
        return directories.stream()
                .map(directory -> new BrokerInfo.Directory(
                        directory.id(),
                        directory.health(),
                        Math.max(
                                directory.witnessSequence(),
                                getDurableSequence(directory.id()).getValue()),
                        directory.damagedPartitions()))
                .toList();
    }
}
