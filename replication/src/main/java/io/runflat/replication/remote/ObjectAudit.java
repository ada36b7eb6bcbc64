package io.runflat.replication.remote;

import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Lists a leader's objects once per sweep interval, so that a missing one is reported before a consumer needs it. Owned
 * by the shard's event loop, for one leader epoch.
 */
final class ObjectAudit {
    private static final int RETRIES_PER_INTERVAL = 100;

    private final ShardContext shard;
    private final PartitionLog log;
    private final RemoteLog remoteLog;
    private final long intervalMs;

    private long nextTimeMs;

    /** The listed keys cover the offsets from the log start to this one. */
    private long coveredOffset;

    private boolean isStopped;

    ObjectAudit(ReplicaState replica, RemoteLog remoteLog) {
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.remoteLog = remoteLog;
        this.intervalMs = Objects.requireNonNull(shard.findRemoteStore())
                .getCollectionTimes()
                .sweepIntervalMs();
        // A leadership may be shorter than the interval.
        long seed = Objects.hash(replica.getId(), replica.getInfo().leaderEpoch());
        this.nextTimeMs = shard.getTimeMs() + new SplittableRandom(seed).nextLong(intervalMs);
    }

    void stop() {
        isStopped = true;
    }

    void checkObjects() {
        RemoteHead head = log.getRemoteHead();
        if (head == null || shard.getTimeMs() < nextTimeMs) {
            return;
        }
        nextTimeMs = Long.MAX_VALUE;
        coveredOffset = log.getStartOffset();
        remoteLog.sweepObjects(this::recordKey, hasSucceeded -> {
            nextTimeMs = shard.getTimeMs() + (hasSucceeded ? intervalMs : intervalMs / RETRIES_PER_INTERVAL);
            if (hasSucceeded
                    && !isStopped
                    && log.getStartOffset() <= coveredOffset
                    && coveredOffset < head.getEndOffset()) {
                remoteLog.reportMissingObject(coveredOffset);
            }
        });
    }

    private RemoteLog.Verdict recordKey(ObjectKey key) {
        if (key.baseOffset() <= coveredOffset) {
            coveredOffset = Math.max(coveredOffset, key.endOffset());
        }
        return isStopped ? RemoteLog.Verdict.STOP : RemoteLog.Verdict.KEEP;
    }
}
