package io.runflat.controller.broker;

import io.runflat.common.CodeProbes;
import io.runflat.common.DirectoryHealth;
import io.runflat.common.EventLoop;
import io.runflat.common.PartitionId;
import io.runflat.control.log.MetadataWriter;
import io.runflat.control.protocol.DescribeQuorumRequest;
import io.runflat.control.protocol.DirectoryStatus;
import io.runflat.control.protocol.Heartbeat;
import io.runflat.controller.partition.PartitionControl;
import io.runflat.controller.validation.EpochChecks;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.MetadataState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives each broker's fencing, shutdown state, directory health, impairment and witnesses from its heartbeats. */
public final class BrokerControl {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerControl.class);

    /** Covers a crash whose connection reset went unnoticed, such as one before this term. */
    private static final long PROBE_IDLE_TIME_MS = 500;

    private static final long MAX_START_MS = 1_000;
    private static final long NORMAL_GAP_MS = 300;
    private static final long MAX_TIMEOUT_EXTENSION_MS = 8_500;

    private final long sessionTimeoutMs;
    private final long witnessIntervalMs;
    private final MetadataWriter writer;
    private final MetadataState state;
    private final PartitionControl partitions;
    private final BrokerProber prober;
    private final EventLoop loop;
    private final ImpairmentControl impairments;
    private final SortedMap<Integer, BrokerSession> sessions = new TreeMap<>();
    private long witnessAgeMs;
    private long lastFencingVersion;
    private boolean closed;

    /** Grants every unfenced broker a fresh session. */
    public BrokerControl(
            long sessionTimeoutMs,
            long witnessIntervalMs,
            MetadataWriter writer,
            PartitionControl partitions,
            BrokerProber prober,
            EventLoop loop) {
        this.sessionTimeoutMs = sessionTimeoutMs;
        this.witnessIntervalMs = witnessIntervalMs;
        this.writer = writer;
        this.state = writer.getState();
        this.partitions = partitions;
        this.prober = prober;
        this.loop = loop;
        this.impairments = new ImpairmentControl(state, this::getSession, partitions, this::writeImpairment);
        for (BrokerInfo broker : state.getBrokers()) {
            sessions.put(broker.id(), new BrokerSession(broker.fenced(), writer.getWrittenVersion()));
        }
    }

    public BrokerSession getSession(int brokerId) {
        return Objects.requireNonNull(sessions.get(brokerId), "Broker has no session");
    }

    /** Returns the time since the broker's session started or last expired. */
    public long getLiveMs(int brokerId) {
        return getSession(brokerId).getLiveMs();
    }

    /** See {@link BrokerSession#isUnresponsive}. */
    public boolean isUnresponsive(int brokerId) {
        return getSession(brokerId).isUnresponsive();
    }

    /**
     * Returns whether a lease that is at least {@code minAgeMs} old may still be valid. Fencing does not end a lease.
     */
    public boolean mayHoldLease(int brokerId, long minAgeMs) {
        return Math.max(minAgeMs, getSession(brokerId).getIdleTimeMs()) < sessionTimeoutMs;
    }

    /** See {@link BrokerSession#hasSpareCapacity}. */
    public boolean hasSpareCapacity(int brokerId) {
        return getSession(brokerId).hasSpareCapacity();
    }

    public boolean hasUnresponsiveBroker() {
        return sessions.values().stream().anyMatch(BrokerSession::isUnresponsive);
    }

    /** Returns whether a broker has just registered or resumed its heartbeats, and is about to be unfenced. */
    public boolean hasStartingBroker() {
        return state.getBrokers().stream().anyMatch(broker -> {
            BrokerSession session = getSession(broker.id());
            return broker.fenced()
                    && !broker.shuttingDown()
                    && !session.isExpired()
                    && session.getLiveMs() < MAX_START_MS;
        });
    }

    /** Called after the broker's registration was written. */
    void startSession(int brokerId) {
        prober.cancelProbe(brokerId);
        sessions.put(brokerId, new BrokerSession(false, writer.getWrittenVersion()));
    }

    void removeSession(int brokerId) {
        prober.cancelProbe(brokerId);
        sessions.remove(brokerId);
    }

    /**
     * Returns whether the heartbeat has renewed the session, so that the broker may get a lease. That of a broker with
     * stalled metadata has not: the broker would miss its elections, so its session must expire as if it were
     * unresponsive.
     *
     * @param knownVersion the highest metadata version that the broker has received
     * @param fragmentBytes see {@link Heartbeat#fragmentBytes}
     */
    public boolean handleHeartbeat(Heartbeat.BrokerStatus status, long knownVersion, int fragmentBytes) {
        if (!EpochChecks.isCurrentIncarnation(state, status.brokerId(), status.brokerEpoch())) {
            CodeProbes.recordHit("controller.stale_heartbeat");
            return false;
        }
        BrokerInfo broker = state.getBroker(status.brokerId());
        BrokerSession session = getSession(broker.id());
        session.recordProgress(status, knownVersion, fragmentBytes);
        if (session.isMetadataStalled()) {
            return false;
        }
        session.recordHeartbeat(status);
        prober.cancelProbe(broker.id());
        boolean shuttingDown = broker.shuttingDown() || status.shuttingDown();
        boolean fenced = broker.fenced() && (shuttingDown || !session.hasAppliedRequiredVersion());
        List<BrokerInfo.Directory> directories = broker.directories().stream()
                .map(directory -> updateHealth(directory, status.directories()))
                .toList();
        if (fenced != broker.fenced()
                || shuttingDown != broker.shuttingDown()
                || !directories.equals(broker.directories())) {
            LOG.info(
                    "Broker {} now has fenced={}, shuttingDown={}, directories={}",
                    broker.id(),
                    fenced,
                    shuttingDown,
                    directories);
            writeBroker(broker, directories, fenced, shuttingDown);
            partitions.reconcileBrokers(Set.of(broker.id()));
        }
        return true;
    }

    /** A failure is permanent for the incarnation, even if an older heartbeat arrives later on another connection. */
    private static BrokerInfo.Directory updateHealth(BrokerInfo.Directory directory, List<DirectoryStatus> reports) {
        for (DirectoryStatus report : reports) {
            if (report.id().equals(directory.id()) && directory.health() != DirectoryHealth.FAILED) {
                return new BrokerInfo.Directory(
                        directory.id(), report.health(), directory.witnessSequence(), report.damagedPartitions());
            }
        }
        return directory;
    }

    /** Fences the broker at once if its process has ended. */
    public void probeBroker(int brokerId) {
        BrokerSession session = sessions.get(brokerId);
        if (session != null && !session.hasProcessEnded()) {
            prober.startProbe(state.getRegistration(brokerId), () -> {
                CodeProbes.recordHit("controller.fenced_by_probe");
                session.markProcessEnded();
                // The probes of a failed rack end together.
                loop.execute(this::expireEndedSessions);
            });
        }
    }

    public void advanceTime(long elapsedMs) {
        long expectedVersion = computeExpectedVersion();
        sessions.forEach((brokerId, session) -> {
            session.advanceTime(elapsedMs);
            session.advanceStallTimers(elapsedMs, state.getBroker(brokerId), expectedVersion);
        });
        long timeoutMs = computeSessionTimeoutMs();
        SortedMap<Integer, String> expiryReasons = new TreeMap<>();
        sessions.forEach((brokerId, session) -> {
            long idleTimeMs = session.getIdleTimeMs();
            if (!session.isExpired() && idleTimeMs >= timeoutMs) {
                CodeProbes.recordHit("controller.fenced_by_timeout");
                expiryReasons.put(
                        brokerId,
                        session.isMetadataStalled()
                                ? "it stays at metadata version " + session.getAppliedVersion()
                                        + ", while other brokers have applied version " + expectedVersion
                                : "it sent no heartbeat for " + idleTimeMs + " ms");
            } else if (idleTimeMs >= PROBE_IDLE_TIME_MS && idleTimeMs - elapsedMs < PROBE_IDLE_TIME_MS) {
                probeBroker(brokerId);
            }
        });
        expireSessions(expiryReasons);
        impairments.advanceTime(elapsedMs);
        witnessAgeMs += elapsedMs;
        if (witnessAgeMs >= witnessIntervalMs && !writer.isBatchLarge()) {
            witnessAgeMs = 0;
            persistWitnesses();
        }
    }

    /**
     * Extends the timeout by twice the excess gap of the lower quartile of the live brokers. When three quarters of
     * them are late, the cause is the network or this controller, and fencing would only remove leaders that work.
     */
    private long computeSessionTimeoutMs() {
        long[] gapsMs = sessions.values().stream()
                .filter(session -> !session.isExpired())
                .mapToLong(BrokerSession::getLongestGapMs)
                .sorted()
                .toArray();
        long commonGapMs = gapsMs.length == 0 ? 0 : gapsMs[(gapsMs.length - 1) / 4];
        return sessionTimeoutMs + Math.clamp(2 * (commonGapMs - NORMAL_GAP_MS), 0, MAX_TIMEOUT_EXTENSION_MS);
    }

    /**
     * Returns the metadata version that half of the unfenced brokers have applied. If fewer have applied a change, the
     * cause is the network or this controller.
     */
    private long computeExpectedVersion() {
        long[] versions = state.getBrokers().stream()
                .filter(broker -> !broker.fenced())
                .mapToLong(broker -> getSession(broker.id()).getAppliedVersion())
                .sorted()
                .toArray();
        return versions.length == 0 ? 0 : versions[versions.length / 2];
    }

    private void expireEndedSessions() {
        SortedMap<Integer, String> reasons = new TreeMap<>();
        sessions.forEach((brokerId, session) -> {
            if (!closed && session.hasProcessEnded() && !session.isExpired()) {
                reasons.put(brokerId, "its process has ended");
            }
        });
        expireSessions(reasons);
    }

    /** Fences the brokers in one decision, which changes each partition once and elects none of them. */
    private void expireSessions(SortedMap<Integer, String> reasons) {
        Set<Integer> fencedIds = new TreeSet<>();
        reasons.forEach((brokerId, reason) -> {
            getSession(brokerId).markExpired();
            prober.cancelProbe(brokerId);
            BrokerInfo broker = state.getBroker(brokerId);
            if (!broker.fenced()) {
                LOG.info("Fencing broker {} in epoch {}: {}", brokerId, broker.epoch(), reason);
                writeBroker(broker, broker.directories(), true, broker.shuttingDown());
                fencedIds.add(brokerId);
            }
        });
        if (!fencedIds.isEmpty()) {
            partitions.reconcileFencedBrokers(fencedIds);
            lastFencingVersion = writer.getWrittenVersion();
            fencedIds.forEach(brokerId -> getSession(brokerId).setRequiredVersion(lastFencingVersion));
        }
    }

    /** The metadata version of this term's last fencing, or 0. */
    public long getLastFencingVersion() {
        return lastFencingVersion;
    }

    private void persistWitnesses() {
        for (BrokerInfo broker : state.getBrokers()) {
            if (!getSession(broker.id()).raiseWitnesses(broker.directories()).equals(broker.directories())) {
                writeBroker(broker, broker.directories(), broker.fenced(), broker.shuttingDown());
            }
        }
    }

    private void writeBroker(
            BrokerInfo broker, List<BrokerInfo.Directory> directories, boolean fenced, boolean shuttingDown) {
        writeBroker(broker, directories, fenced, shuttingDown, broker.impairment());
    }

    private void writeImpairment(BrokerInfo broker, @Nullable Impairment impairment) {
        writeBroker(broker, broker.directories(), broker.fenced(), broker.shuttingDown(), impairment);
        partitions.reconcileBrokers(Set.of(broker.id()));
    }

    private void writeBroker(
            BrokerInfo broker,
            List<BrokerInfo.Directory> directories,
            boolean fenced,
            boolean shuttingDown,
            @Nullable Impairment impairment) {
        MetadataRecord.Broker registration = state.getRegistration(broker.id());
        BrokerInfo changed = new BrokerInfo(
                broker.id(),
                broker.epoch(),
                broker.rack(),
                broker.listeners(),
                broker.internalEndpoint(),
                broker.shardCount(),
                getSession(broker.id()).raiseWitnesses(directories),
                fenced,
                shuttingDown,
                impairment);
        writer.writeRecord(new MetadataRecord.Broker(
                changed,
                registration.incarnationId(),
                registration.retiredDirectories(),
                registration.heapBytes(),
                registration.topicDefaults()));
    }

    /**
     * A deletion is answered without the fenced brokers, so they must apply it before clients are sent to them again.
     */
    public void requireWrittenVersionForUnfencing() {
        sessions.values().forEach(session -> session.setRequiredVersion(writer.getWrittenVersion()));
    }

    /** Returns the minimum over the unfenced brokers, or {@link Long#MAX_VALUE} if there is none. */
    public long getLowestAppliedVersion() {
        long lowestVersion = Long.MAX_VALUE;
        for (BrokerInfo broker : state.getBrokers()) {
            if (!broker.fenced()) {
                lowestVersion = Math.min(lowestVersion, getSession(broker.id()).getAppliedVersion());
            }
        }
        return lowestVersion;
    }

    /** See {@link CommitStalls}. */
    public List<PartitionId> findStalledPartitions() {
        return new CommitStalls(state, this::getSession).findStalledPartitions();
    }

    public List<DescribeQuorumRequest.BrokerSession> describeSessions() {
        List<DescribeQuorumRequest.BrokerSession> descriptions = new ArrayList<>();
        sessions.forEach((brokerId, session) -> descriptions.add(new DescribeQuorumRequest.BrokerSession(
                brokerId, state.getBroker(brokerId).fenced(), session.getAppliedVersion(), session.getIdleTimeMs())));
        return descriptions;
    }

    public void close() {
        prober.close();
        closed = true;
    }
}
