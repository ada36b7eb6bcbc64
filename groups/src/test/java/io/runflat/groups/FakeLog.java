package io.runflat.groups;

import io.netty.buffer.ByteBuf;
import io.runflat.common.RecordBatches;
import io.runflat.common.TopicId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicConfig;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.AppendCallback;
import io.runflat.replication.PartitionError;
import io.runflat.testkit.SimulationScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An offsets topic of one partition whose commits, failures and elections the test controls. */
final class FakeLog {
    /** Indexed by offset. */
    final List<ByteBuf> batches = new ArrayList<>();

    final List<FakeReplica> replicas = new ArrayList<>();
    long startOffset;
    long maxCommittedStartOffset = Long.MAX_VALUE;
    long highWatermark;
    boolean epochMarkerCommitted = true;

    /** Unless {@link PartitionError#NONE}, appends fail with this and write nothing. */
    PartitionError appendError = PartitionError.NONE;

    PartitionError trimError = PartitionError.NONE;

    private final SimulationScheduler scheduler;
    private final NavigableMap<Long, AppendCallback> pendingAppends = new TreeMap<>();
    private boolean commitsSuspended;
    private int leader;
    private int leaderEpoch;
    private int forcedElectionEpoch = -1;

    FakeLog(SimulationScheduler scheduler) {
        this(scheduler, 0);
    }

    FakeLog(SimulationScheduler scheduler, int leaderId) {
        this.leader = leaderId;
        this.scheduler = scheduler;
    }

    PartitionInfo getInfo() {
        return new PartitionInfo(
                List.of(0, 1, 2),
                List.of(),
                List.of(),
                List.of(),
                leader,
                leaderEpoch,
                leaderEpoch,
                2,
                2,
                -1,
                false,
                forcedElectionEpoch,
                List.of());
    }

    TopicInfo getTopic() {
        return new TopicInfo(new TopicId(9, 9), TopicInfo.OFFSETS_TOPIC_NAME, TopicConfig.DEFAULT, List.of(getInfo()));
    }

    void appendBatch(ByteBuf batch, AppendCallback callback) {
        if (appendError != PartitionError.NONE) {
            callback.failAppend(appendError);
            return;
        }
        RecordBatches.setPosition(batch, 0, leaderEpoch, batches.size());
        pendingAppends.put((long) batches.size(), callback);
        batches.add(batch);
        scheduleCommit();
    }

    PartitionError trimLog(int brokerId, long offset) {
        if (trimError == PartitionError.NONE && brokerId == leader) {
            startOffset = Math.max(startOffset, offset);
            updateReplicas();
        }
        return brokerId == leader ? trimError : PartitionError.NOT_LEADER_OR_FOLLOWER;
    }

    void suspendCommits() {
        commitsSuspended = true;
    }

    void resumeCommits() {
        commitsSuspended = false;
        scheduleCommit();
    }

    void commitAll() {
        highWatermark = batches.size();
        epochMarkerCommitted = true;
        updateReplicas();
        completeAppends(PartitionError.NONE);
    }

    /** The batches stay in the log. */
    void completeAppends(PartitionError error) {
        while (!pendingAppends.isEmpty()) {
            var append = pendingAppends.pollFirstEntry();
            append.getValue()
                    .onAppendComplete(
                            error, error == PartitionError.NONE ? append.getKey() : -1, AppendCallback.NO_TIMESTAMP);
        }
    }

    /** The new leader has the first {@code retainedCount} uncommitted batches. */
    void electLeader(int brokerId, int retainedCount) {
        leader = brokerId;
        leaderEpoch++;
        epochMarkerCommitted = false;
        batches.subList((int) Math.min(batches.size(), highWatermark + retainedCount), batches.size())
                .clear();
        updateReplicas();
        completeAppends(PartitionError.NOT_LEADER_OR_FOLLOWER);
        scheduleCommit();
    }

    /** Loses the batches from {@code endOffset} on, even if they are committed. */
    void forceElection(int brokerId, long endOffset) {
        highWatermark = endOffset;
        forcedElectionEpoch = leaderEpoch + 1;
        electLeader(brokerId, 0);
    }

    void updateReplicas() {
        replicas.forEach(FakeReplica::copyLogState);
    }

    private void scheduleCommit() {
        scheduler.scheduleMs(1, () -> {
            if (!commitsSuspended) {
                commitAll();
            }
        });
    }
}
