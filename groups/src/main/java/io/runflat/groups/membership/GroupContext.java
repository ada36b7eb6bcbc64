package io.runflat.groups.membership;

import io.runflat.common.ClusterClock;
import io.runflat.common.EventLoop;
import io.runflat.coordinator.LogWriter;
import io.runflat.groups.assignment.AssignmentWorker;
import io.runflat.groups.log.LogEntry.GroupChange;
import io.runflat.groups.model.GroupConfig;
import io.runflat.groups.model.GroupMemory;
import io.runflat.replication.Shard;
import java.util.random.RandomGenerator;

/** What the groups of one coordinator share. */
public record GroupContext(
        GroupConfig config,
        GroupMemory memory,
        Shard shard,
        AssignmentWorker assignments,
        ClusterClock clock,
        RandomGenerator random,
        LogWriter<GroupChange> writer) {
    public EventLoop loop() {
        return shard.getLoop();
    }
}
