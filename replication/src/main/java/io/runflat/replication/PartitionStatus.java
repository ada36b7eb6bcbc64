package io.runflat.replication;

import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.TimestampQuery;

/** A replica's identity, role and offsets. */
public interface PartitionStatus {
    int ANY_EPOCH = -1;
    long UNKNOWN_OFFSET = -1;

    PartitionId getId();

    DirectoryId getDirectoryId();

    TopicInfo getTopic();

    /** The source of leader hints. */
    PartitionInfo getInfo();

    /**
     * Returns {@link PartitionError#NONE} if this replica leads in {@code leaderEpoch}, which may be
     * {@link #ANY_EPOCH}.
     */
    PartitionError checkLeader(int leaderEpoch);

    /**
     * Returns whether an imminent election may make this replica the leader, so that a request should wait. That ends
     * within about a second, also if the election does not.
     */
    boolean isLeadershipExpected();

    /**
     * Returns whether this replica leads and its epoch marker is committed. Until then, the high watermark may be lower
     * than one that clients have seen.
     */
    boolean isEpochMarkerCommitted();

    /** Returns whether the replica was removed from this broker. A closed replica serves nothing. */
    boolean isClosed();

    /** The first offset that this replica can read. */
    long getLogStartOffset();

    /** The offset from which this replica needs no object store. */
    default long getLocalStartOffset() {
        return getLogStartOffset();
    }

    /** Returns false if the lookup of {@code query} does not wait for the object store. */
    default boolean mayNeedRemoteStore(TimestampQuery query) {
        return false;
    }

    /** The end of the uploaded offsets, or 0. */
    default long getRemoteEndOffset() {
        return 0;
    }

    /** On a follower, the part of the leader's high watermark that it has learned and received. */
    long getHighWatermark();

    long getLogEndOffset();

    long getSizeBytes();

    /** Returns how many committed offsets this replica is known to lack, after its log end or in absent ranges. */
    long countMissingOffsets();

    EpochHistory getEpochHistory();

    /** Returns the monotonic time at which this process opened the replica, which follows the creation of its topic. */
    long getOpenTimeNanos();

    /**
     * Runs {@code listener} after a change of the high watermark, of {@link #isEpochMarkerCommitted}, of the role or
     * the leader epoch, after a pending read, and after closing. It never runs inside a call to this interface, and it
     * runs after the callbacks of the appends that the change completed. It may call any method.
     */
    void addListener(Runnable listener);

    void removeListener(Runnable listener);
}
