package io.runflat.replication.remote;

import io.runflat.common.CodeProbes;
import io.runflat.metadata.DeletedPrefixes;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteLog.Verdict;
import io.runflat.storage.RemoteLogStore;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a leader's objects whose records the metadata has deleted, by the rules of {@code spec/tiering.pml}. No rule
 * depends on a time or on a manifest, so a deposed leader's deletion is safe however late the store applies it. Owned
 * by the shard's event loop, for one leader epoch.
 */
final class ObjectCollector {
    /** The log start is stored once the expired offsets are this part of the retained ones, or after a period. */
    private static final int EXPIRED_OFFSET_DIVISOR = 8;

    private static final int LOG_START_STORES_PER_SWEEP_INTERVAL = 4;

    /** @param hasOneHistory whether every replica has durably truncated its log to this leader's */
    private record Pass(DeletedPrefixes prefixes, long deletedEndOffset, boolean hasOneHistory, long timeMs) {}

    private final ReplicaState replica;
    private final ShardContext shard;
    private final PartitionLog log;
    private final Leader leader;
    private final RemoteLog remoteLog;
    private final RemoteLogStore.CollectionTimes times;
    private final int leaderEpoch;

    private long logStartStoreTimeMs;
    private @Nullable Pass completedPass;

    /** Waits for the deletion delay, so that the other replicas' reads of its objects end. */
    private @Nullable Pass plannedPass;

    private boolean isRunning;
    private boolean isStopped;

    ObjectCollector(ReplicaState replica, Leader leader, RemoteLog remoteLog) {
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.leader = leader;
        this.remoteLog = remoteLog;
        this.times = Objects.requireNonNull(shard.findRemoteStore()).getCollectionTimes();
        this.leaderEpoch = replica.getInfo().leaderEpoch();
        this.logStartStoreTimeMs = shard.getTimeMs();
    }

    void stop() {
        isStopped = true;
    }

    void checkGarbage() {
        if (isRunning || isPaused()) {
            return;
        }
        long nowMs = shard.getTimeMs();
        long deletedEndOffset = replica.findDeletedEndOffset();
        if (isLogStartDue(deletedEndOffset, nowMs - logStartStoreTimeMs)) {
            logStartStoreTimeMs = nowMs;
            leader.storeLogStart();
        }
        if (plannedPass == null && isPassDue(nowMs)) {
            plannedPass = new Pass(
                    replica.getInfo().deletedPrefixes(), deletedEndOffset, leader.haveAllReplicasJoined(), nowMs);
        }
        Pass pass = plannedPass;
        if (pass != null && nowMs - pass.timeMs() >= times.deletionDelayMs()) {
            isRunning = true;
            remoteLog.sweepObjects(key -> judgeObject(pass, key), hasSucceeded -> {
                isRunning = false;
                plannedPass = null;
                completedPass = hasSucceeded && !isPaused() ? pass : null;
            });
        }
    }

    /** Lost metadata may have had other deleted prefixes and epochs, which the model does not cover. */
    private boolean isPaused() {
        return isStopped || shard.getImage().overrides().retainsUnassignedLogs(shard.getBrokerId());
    }

    private boolean isLogStartDue(long deletedEndOffset, long elapsedMs) {
        long expiredCount = log.getStartOffset() - deletedEndOffset;
        long retainedCount = log.getCommittedOffset() - log.getStartOffset();
        return expiredCount > 0
                && elapsedMs
                        >= (expiredCount >= retainedCount / EXPIRED_OFFSET_DIVISOR
                                ? times.deletionDelayMs()
                                : times.sweepIntervalMs() / LOG_START_STORES_PER_SWEEP_INTERVAL);
    }

    /** The periodic pass finds the objects of PUTs that the store has applied late. */
    private boolean isPassDue(long nowMs) {
        DeletedPrefixes prefixes = replica.getInfo().deletedPrefixes();
        return !prefixes.positions().isEmpty()
                && (completedPass == null
                        || !completedPass.prefixes().equals(prefixes)
                        || (!completedPass.hasOneHistory() && leader.haveAllReplicasJoined())
                        || nowMs - completedPass.timeMs() >= times.sweepIntervalMs());
    }

    private Verdict judgeObject(Pass pass, ObjectKey key) {
        if (isPaused() || pass.prefixes().positions().stream().allMatch(prefix -> prefix.offset() < key.endOffset())) {
            return Verdict.STOP;
        }
        if (pass.prefixes().findEndOffsetInLastEpoch(key.getEndPosition()) == key.endOffset()) {
            CodeProbes.recordHit("replication.object_collected");
            return Verdict.DELETE;
        }
        // Another history's object: a replica that has not rolled back may need it, and so may a later forced leader.
        if (key.endOffset() <= pass.deletedEndOffset()
                && key.uploaderEpoch() <= leaderEpoch
                && leader.haveAllReplicasJoined()) {
            CodeProbes.recordHit("replication.discarded_object_collected");
            return Verdict.DELETE;
        }
        return Verdict.KEEP;
    }
}
