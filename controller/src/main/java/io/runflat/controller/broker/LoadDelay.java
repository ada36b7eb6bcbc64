package io.runflat.controller.broker;

import io.runflat.common.PartitionId;
import io.runflat.controller.broker.ClusterHealth.Outlier;
import io.runflat.metadata.Impairment;
import io.runflat.metadata.MetadataState;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recognizes a delay that producers cause on whichever broker leads their partitions. After a demotion it reappears on
 * another broker, where a further demotion would only move it again. If it shows in the probes too, it may be a second
 * fault, so it must have left the demoted broker and followed its partitions, and is accepted for a limited time.
 */
final class LoadDelay {
    /** Covers a handover and the time until the next leader's delay is sustained. */
    private static final long RETENTION_MS = 10_000;

    private static final long MAX_PROBE_EXEMPTION_MS = 120_000;
    private static final int MAX_DELAY_FACTOR = 2;

    private final MetadataState state;

    /** What the last demoted broker led, if its network delayed the probes. */
    private final List<PartitionId> movedPartitionIds = new ArrayList<>();

    /**
     * For each broker to which that delay has moved, {@link #demotionAgeMs} when it last led one of these partitions.
     */
    private final Map<Integer, Long> lastLeadershipMs = new TreeMap<>();

    private int demotedBrokerId;
    private long demotedDelayMs;
    private long demotionAgeMs;

    /** {@link #demotionAgeMs} when a broker last had the probe delay. */
    private long lastProbeDelayMs;

    private long replicationDelayMs;
    private long remainingMs;

    LoadDelay(MetadataState state) {
        this.state = state;
    }

    void advanceTime(long elapsedMs) {
        remainingMs = Math.max(0, remainingMs - elapsedMs);
        demotionAgeMs += elapsedMs;
        if (demotionAgeMs >= Math.min(lastProbeDelayMs + RETENTION_MS, MAX_PROBE_EXEMPTION_MS)) {
            movedPartitionIds.clear();
            lastLeadershipMs.clear();
        }
        lastLeadershipMs.replaceAll((brokerId, timeMs) -> leadsMovedPartition(brokerId) ? demotionAgeMs : timeMs);
    }

    void recordDemotion(Outlier outlier, ClusterHealth health) {
        demotedBrokerId = outlier.brokerId();
        demotedDelayMs = outlier.delayMs();
        demotionAgeMs = 0;
        lastProbeDelayMs = 0;
        lastLeadershipMs.clear();
        movedPartitionIds.clear();
        if (health.hasOnlyReplicationDelay(outlier)) {
            replicationDelayMs = outlier.delayMs();
            remainingMs = RETENTION_MS;
        } else if (outlier.impairment() == Impairment.SLOW_NETWORK) {
            state.getPartitionIndex()
                    .createSelection()
                    .addReplicasOf(List.of(demotedBrokerId))
                    .forEach((partitionId, partition) -> {
                        if (partition.leader() == demotedBrokerId) {
                            movedPartitionIds.add(partitionId);
                        }
                    });
        }
    }

    /** Returns whether the outlier has the delay of the last demotion, which is then retained for longer. */
    boolean matchOutlier(Outlier outlier, ClusterHealth health) {
        boolean matchesProbeDelay = matchProbeDelay(outlier, health);
        boolean matches = remainingMs > 0
                && outlier.delayMs() <= MAX_DELAY_FACTOR * replicationDelayMs
                && health.hasOnlyReplicationDelay(outlier);
        if (matches) {
            remainingMs = RETENTION_MS;
        }
        if (matchesProbeDelay) {
            lastProbeDelayMs = demotionAgeMs;
        }
        return matches || matchesProbeDelay;
    }

    /** A former leader's reports show the delay for some seconds after the leadership has returned. */
    private boolean matchProbeDelay(Outlier outlier, ClusterHealth health) {
        if (outlier.impairment() != Impairment.SLOW_NETWORK || outlier.delayMs() > MAX_DELAY_FACTOR * demotedDelayMs) {
            return false;
        }
        int brokerId = outlier.brokerId();
        if (leadsMovedPartition(brokerId)
                && (brokerId == demotedBrokerId
                        ? !lastLeadershipMs.isEmpty()
                        : health.findOutlier(demotedBrokerId) == null)) {
            lastLeadershipMs.put(brokerId, demotionAgeMs);
        }
        return demotionAgeMs - lastLeadershipMs.getOrDefault(brokerId, -RETENTION_MS) < RETENTION_MS;
    }

    private boolean leadsMovedPartition(int brokerId) {
        return movedPartitionIds.stream().anyMatch(partitionId -> {
            PartitionInfo partition = state.findPartition(partitionId);
            return partition != null && partition.leader() == brokerId;
        });
    }
}
