package io.runflat.replication.remote;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.replication.leader.Leader;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteRanges;
import io.runflat.storage.WorkClass;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when a leader uploads its stable offsets, one object at a time. Owned by the shard's event loop. */
final class LogUploader {
    private static final long MIN_UPLOAD_BYTES = 16 << 20;
    private static final long MAX_DELAY_MS = 15 * 60_000;
    /** Bounds the burst of reads that the background budget does not limit. */
    private static final long MAX_CREDIT_BYTES = 256 << 20;

    private static final long LEASE_TIMEOUT_MS = 1_000;
    private static final long NOT_WAITING = Long.MAX_VALUE;

    private final ReplicaState replica;
    private final Leader leader;
    private final ShardContext shard;
    private final PartitionLog log;
    private final RemoteRanges remoteRanges;
    private final RemoteLog remoteLog;
    private final CommitTimeBound commitTime;

    private @Nullable RangeUpload upload;
    private long waitingSinceMs = NOT_WAITING;
    /** An incomplete ISR member has skipped no offset at or above this one. */
    private long requiredOffset;

    /** The growth of the log up to {@link #creditedOffset} that no upload has read yet. */
    private long creditBytes;

    private long creditedOffset;
    private long backlogBytes;
    private boolean stopped;

    LogUploader(ReplicaState replica, Leader leader, RemoteLog remoteLog) {
        this.leader = leader;
        this.replica = replica;
        this.shard = replica.getShard();
        this.log = replica.getLog();
        this.remoteRanges = log.getRanges().getRemote();
        this.remoteLog = remoteLog;
        this.commitTime = new CommitTimeBound(shard.getLoop().getClock());
        this.creditedOffset = log.getCommittedOffset();
    }

    void checkBacklog() {
        if (upload != null && upload.isOutdated()) {
            upload.abort();
            upload = null;
        }
        if (upload != null) {
            upload.retryStalledRead();
        }
        long committedOffset = log.getCommittedOffset();
        commitTime.recordCommit(committedOffset, remoteRanges.getClusterTime());
        if (committedOffset > creditedOffset) {
            creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + estimateBytes(creditedOffset, committedOffset));
            creditedOffset = committedOffset;
        }
        startUploadIfDue();
    }

    /** An incomplete ISR member becomes complete with an upload of the offsets that it has skipped. */
    void onPartitionEpochChanged() {
        if (replica.getInfo().incompleteReplicas().isEmpty() || log.getCommittedOffset() <= requiredOffset) {
            return;
        }
        requiredOffset = log.getCommittedOffset();
        commitTime.awaitReading(requiredOffset);
        // Readings have a resolution of 1 ms, and arrive with the leases.
        long timeNanos = shard.getLoop().getClock().getMonotonicNanos() + TimeUnit.MILLISECONDS.toNanos(1);
        shard.getLeaseBarrier().addWaiter(timeNanos, LEASE_TIMEOUT_MS, _ -> {
            if (!stopped) {
                checkBacklog();
            }
        });
    }

    void stop() {
        stopped = true;
        setBacklogBytes(0);
        if (upload != null) {
            upload.abort();
        }
    }

    private void startUploadIfDue() {
        long baseOffset = getBaseOffset();
        setBacklogBytes(estimateBytes(baseOffset, log.getCommittedOffset()));
        long stableOffset = log.getTransactionHistory().getLastStableOffset(log.getCommittedOffset());
        if (baseOffset >= stableOffset) {
            waitingSinceMs = NOT_WAITING;
            return;
        }
        waitingSinceMs = Math.min(waitingSinceMs, shard.getTimeMs());
        // Without a controller there is no reading to wait for. The time of a later object then bounds this one's.
        boolean hasTime = shard.hasLease() && remoteRanges.getClusterTime() != null;
        long endOffset = hasTime ? Math.min(stableOffset, commitTime.getEndOffset()) : stableOffset;
        if (upload != null || baseOffset >= endOffset) {
            return;
        }
        long sizeBytes = estimateBytes(baseOffset, endOffset);
        boolean isDue = isDue(sizeBytes);
        // The early uploads after a broker's failure come all at once, so they yield to live traffic.
        if (isDue || baseOffset < requiredOffset) {
            upload = new RangeUpload(
                    replica,
                    new OffsetRange(baseOffset, endOffset),
                    hasTime ? commitTime.getTimeMs() : ClusterTime.UNKNOWN_MS,
                    isDue && creditBytes > 0 ? WorkClass.NEEDED_UPLOAD : WorkClass.UPLOAD,
                    head -> completeUpload(baseOffset, head));
            upload.start(remoteLog, sizeBytes);
        }
    }

    /** A segment can be evicted only once it is uploaded, so the limits of a segment also apply here. */
    private boolean isDue(long sizeBytes) {
        return sizeBytes >= Math.min(MIN_UPLOAD_BYTES, log.getRanges().getMaxSegmentBytes())
                || shard.getTimeMs() - waitingSinceMs
                        >= Math.min(
                                MAX_DELAY_MS,
                                TieredSegments.getMaxAgeMs(replica.getTopic().config()))
                || !replica.getDirectory().hasSpareSpace()
                || leader.hasFollowerWithoutSpace()
                || replica.hasBrokerWithFullDirectory();
    }

    /** After a failure, the next check tries again. */
    private void completeUpload(long baseOffset, @Nullable RemoteHead head) {
        upload = null;
        if (head == null) {
            return;
        }
        CodeProbes.recordHit("replication.object_uploaded");
        creditBytes = Math.max(0, creditBytes - estimateBytes(baseOffset, head.getEndOffset()));
        replica.adoptRemoteHead(head);
        waitingSinceMs = NOT_WAITING;
        startUploadIfDue();
    }

    private long getBaseOffset() {
        RemoteHead head = log.getRemoteHead();
        return Math.max(log.getStartOffset(), head == null ? 0 : head.getEndOffset());
    }

    private long estimateBytes(long startOffset, long endOffset) {
        return startOffset < endOffset ? log.getRanges().estimateBytes(startOffset, endOffset) : 0;
    }

    private void setBacklogBytes(long sizeBytes) {
        shard.addUploadBacklogBytes(sizeBytes - backlogBytes);
        backlogBytes = sizeBytes;
    }
}
