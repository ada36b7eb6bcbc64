package io.runflat.replication.follower;

import io.runflat.common.LogPosition;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.state.ReplicaState;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LogOutline;
import io.runflat.storage.PartitionLog;

/**
 * Decides on a log that has missed a forced election and starts above the winner's, which normally adopts that start.
 */
final class HigherStartPolicy {
    private HigherStartPolicy() {}

    /**
     * Returns whether the follower must move its log to the quarantine and copy the leader's. It keeps a log that may
     * supply an absent range of the leader. A diverged log is decided at the subscription that follows its rollback.
     */
    static boolean shouldReplaceLog(ReplicaState replica, LogOutline leaderLog) {
        PartitionLog log = replica.getLog();
        LogPosition leaderEnd = leaderLog.findEndBefore(log.getEndEpoch() + 1);
        return leaderLog.startOffset() < log.getStartOffset()
                && leaderEnd.epoch() == log.getEndEpoch()
                && Math.min(leaderEnd.offset(), leaderLog.contiguousEndOffset()) >= log.getEndOffset()
                && !mayAdoptStart(replica, leaderLog);
    }

    /**
     * The election may have discarded the snapshot on which a trim of the offsets topic depends. Without a marker ID,
     * the leader may have other records at the deleted offsets.
     */
    private static boolean mayAdoptStart(ReplicaState replica, LogOutline leaderLog) {
        PartitionLog log = replica.getLog();
        long markerId = log.findEpochMarkerId(log.getEndEpoch());
        return !replica.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME)
                && markerId != EpochMarker.UNKNOWN_ID
                && leaderLog.markers().stream()
                        .anyMatch(marker -> marker.epoch() == log.getEndEpoch() && marker.id() == markerId);
    }
}
