package io.runflat.replication.remote;

import io.runflat.common.ClusterTime;
import io.runflat.common.CodeProbes;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.LogConfig;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.PartitionLog;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteRanges;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the objects of a leader's manifest that exceed the topic's retention limits. The log finds the expired segments
 * itself, also while the store is unavailable. Owned by the shard's event loop.
 */
final class RemoteRetention {
    private final ReplicaState replica;
    private final PartitionLog log;
    private final RemoteRanges remoteRanges;
    private final RemoteLog remoteLog;

    private boolean searching;
    private boolean stopped;

    RemoteRetention(ReplicaState replica, RemoteLog remoteLog) {
        this.replica = replica;
        this.log = replica.getLog();
        this.remoteRanges = log.getRanges().getRemote();
        this.remoteLog = remoteLog;
    }

    void stop() {
        stopped = true;
    }

    void checkRetention() {
        RemoteHead head = log.getRemoteHead();
        TopicConfig config = replica.getTopic().config();
        long startOffset = log.getStartOffset();
        if (searching
                || head == null
                || head.getEndOffset() <= startOffset
                || (config.retentionMs() == LogConfig.UNLIMITED && config.retentionBytes() == LogConfig.UNLIMITED)) {
            return;
        }
        ClusterTime time = remoteRanges.getClusterTime();
        Predicate<ManifestEntry> isExpired = createAgeLimit(config, time).or(createSizeLimit(config, head));
        searching = true;
        remoteLog.findExpiredOffset(
                head, startOffset, isExpired, endOffset -> completeSearch(config, startOffset, endOffset));
    }

    private void completeSearch(TopicConfig config, long startOffset, long endOffset) {
        searching = false;
        if (!stopped
                && endOffset > startOffset
                && config.equals(replica.getTopic().config())) {
            CodeProbes.recordHit("replication.objects_expired");
            remoteRanges.reportExpiry(endOffset);
        }
    }

    private static Predicate<ManifestEntry> createAgeLimit(TopicConfig config, @Nullable ClusterTime time) {
        return entry -> time != null
                && config.retentionMs() != LogConfig.UNLIMITED
                && time.getMinAgeMs(entry.commitTimeMs()) > config.retentionMs();
    }

    /** Local bytes count only above the head. The total of a head that a rollback has lowered is too high. */
    private Predicate<ManifestEntry> createSizeLimit(TopicConfig config, RemoteHead head) {
        if (config.retentionBytes() == LogConfig.UNLIMITED || head.entry().isTruncated()) {
            return _ -> false;
        }
        long totalBytes = head.entry().totalBytes() + remoteRanges.measureLocalBytes(head.getEndOffset());
        return entry -> totalBytes - entry.totalBytes() >= config.retentionBytes();
    }
}
