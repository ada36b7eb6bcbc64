package io.runflat.groups;

import io.runflat.common.Clock;
import io.runflat.metadata.PartitionInfo;
import io.runflat.replication.Partition;

/**
 * Measures the time between the elections of an offsets topic partition, in any role. Owned by the shard's event loop.
 */
final class LeadershipTimes {
    private final Partition partition;
    private final Clock clock;
    private int leaderEpoch;
    private boolean hasSeenElection;
    private long electionTimeMs;
    private long previousDurationMs = Long.MAX_VALUE;

    LeadershipTimes(Partition partition, Clock clock) {
        this.partition = partition;
        this.clock = clock;
        this.leaderEpoch = partition.getInfo().leaderEpoch();
    }

    void observeLeader() {
        PartitionInfo info = partition.getInfo();
        if (info.leader() != PartitionInfo.NO_BROKER && info.leaderEpoch() != leaderEpoch) {
            long nowMs = clock.getMonotonicMs();
            previousDurationMs = hasSeenElection ? nowMs - electionTimeMs : Long.MAX_VALUE;
            leaderEpoch = info.leaderEpoch();
            hasSeenElection = true;
            electionTimeMs = nowMs;
        }
    }

    /** Returns the time between the last two elections, or {@link Long#MAX_VALUE} if this replica has seen fewer. */
    long getPreviousDurationMs() {
        observeLeader();
        return previousDurationMs;
    }
}
