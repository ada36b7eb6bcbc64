package io.runflat.controller;

import io.runflat.common.Clock;
import io.runflat.control.log.CommittedMetadata;
import io.runflat.control.log.MetadataLog;
import io.runflat.control.protocol.Heartbeat;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the {@linkplain CommittedMetadata#getWitnessedVersion witnessed version} on the leader, from the followers'
 * logs and the brokers' disks. Belongs to the controller's loop.
 */
final class WitnessTracker {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessTracker.class);
    private static final long WARNING_INTERVAL_MS = 5_000;

    private record Commit(long index, long version, long timeMs) {}

    private final CommittedMetadata committed;
    private final MetadataLog log;
    private final Clock clock;
    private final Queue<Commit> unwitnessedCommits = new ArrayDeque<>();
    private final Map<Integer, Long> durableVersionsByBroker = new HashMap<>();
    private long warningTimeMs;

    WitnessTracker(CommittedMetadata committed, MetadataLog log, Clock clock) {
        this.committed = committed;
        this.log = log;
        this.clock = clock;
        this.warningTimeMs = clock.getMonotonicMs();
    }

    /** Called on every member after each change of the committed metadata. */
    void addCommit() {
        unwitnessedCommits.add(
                new Commit(committed.getPosition().index(), committed.getVersion(), clock.getMonotonicMs()));
        removeWitnessedCommits();
    }

    /** The leader must have verified that its log contains the stamps of {@code history}. */
    void addBrokerHistory(Heartbeat.BrokerHistory history) {
        if (history.durableVersion() != null) {
            durableVersionsByBroker.put(history.brokerId(), history.durableVersion());
        }
    }

    long getDurableVersion(int brokerId) {
        return durableVersionsByBroker.getOrDefault(brokerId, 0L);
    }

    void clearBrokerHistories() {
        durableVersionsByBroker.clear();
    }

    /** Called on the leader of {@code term}. Returns whether the witnessed version has risen. */
    boolean updateWitnessedVersion(long term) {
        if (unwitnessedCommits.isEmpty()) {
            return false;
        }
        long previousVersion = committed.getWitnessedVersion();
        long redundantIndex = log.getRedundantIndex(term);
        for (Commit commit : unwitnessedCommits) {
            if (commit.index() > redundantIndex) {
                break;
            }
            committed.raiseWitnessedVersion(commit.version());
        }
        committed.countBrokerWitnesses(this::getDurableVersion);
        removeWitnessedCommits();
        logLongWait();
        return committed.getWitnessedVersion() > previousVersion;
    }

    private void removeWitnessedCommits() {
        while (!unwitnessedCommits.isEmpty()
                && unwitnessedCommits.element().version() <= committed.getWitnessedVersion()) {
            unwitnessedCommits.remove();
        }
    }

    private void logLongWait() {
        Commit oldest = unwitnessedCommits.peek();
        long nowMs = clock.getMonotonicMs();
        if (oldest != null && nowMs - Math.max(oldest.timeMs(), warningTimeMs) >= WARNING_INTERVAL_MS) {
            warningTimeMs = nowMs;
            LOG.warn(
                    "Metadata version {} has not taken effect for {} ms: it waits for one more controller, or for the disks of half of the registered brokers. Start them; see docs/operations/controller-quorum.md",
                    oldest.version(),
                    nowMs - oldest.timeMs());
        }
    }
}
