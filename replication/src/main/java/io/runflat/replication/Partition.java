package io.runflat.replication;

import io.netty.buffer.ByteBuf;
import io.runflat.common.BatchSink;
import io.runflat.common.DirectoryId;
import io.runflat.common.PartitionId;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.EpochHistory;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ReadStatus;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The local replica of a partition, as leader or follower. Owned by its shard's event loop. */
public interface Partition {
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
     * Returns whether this replica leads and has recent evidence that it was not replaced: the broker's lease from the
     * controller, or responses from the whole ISR. Without it, the topic may have been deleted and recreated.
     */
    boolean isLeadershipConfirmed();

    /**
     * Returns whether this replica is known to have still led after {@code timeNanos} on the monotonic clock, so that
     * its high watermark covers every earlier commit. If not, it asks its followers, and a call after a round trip may
     * succeed.
     */
    default boolean confirmLeadershipAfter(long timeNanos) {
        return isLeadershipConfirmed();
    }

    /**
     * Invokes {@code callback} exactly once: when {@link #confirmLeadershipAfter} holds on a leader or
     * {@link #isFollowerCurrentAt} on a follower, when the role changes, or after {@code timeoutMs}. It runs inline if
     * the result is known.
     */
    void awaitConfirmation(long timeNanos, long timeoutMs, Consumer<Confirmation> callback);

    /** Returns whether an imminent election may make this replica the leader, so that a request should wait briefly. */
    boolean isLeadershipExpected();

    /**
     * Returns whether this replica leads and its epoch marker is committed. Until then, the high watermark may be lower
     * than one that clients have seen.
     */
    boolean isEpochMarkerCommitted();

    /**
     * Returns whether this replica is in {@code clientRack} and is a complete ISR member with a stream from its leader
     * and a lease from the controller, so that clients may read what it knows to be committed.
     */
    boolean canServeFollowerReads(String clientRack);

    /**
     * If {@link #canServeFollowerReads}, returns whether the high watermark covers every commit before
     * {@code timeNanos}. If that is unknown, it asks the leader, and the caller polls.
     */
    default boolean isFollowerCurrentAt(long timeNanos) {
        return false;
    }

    /**
     * On the leader, returns whether the follower on {@code brokerId} can serve reads. If so, it gets each high
     * watermark at once for the rest of this leader epoch.
     */
    boolean delegateReads(int brokerId);

    /** Returns whether the replica was removed from this broker. A closed replica serves nothing. */
    boolean isClosed();

    /** The first offset that this replica can read. */
    long getLogStartOffset();

    /**
     * The log start that a leader may show to clients, since no election lowers it. It trails
     * {@link #getLogStartOffset} while a deletion is being replicated, and the listeners run when it rises. It is
     * {@link #UNKNOWN_OFFSET} on a follower, and can be until the marker commits.
     */
    default long getCommittedLogStartOffset() {
        return getLogStartOffset();
    }

    /**
     * Records that a client waits for the commit of the log start. The leader then also stores it in the metadata,
     * which needs no disk of a replica.
     */
    default void recordLogStartWait() {}

    /** On a follower, the part of the leader's high watermark that it has learned and received. */
    long getHighWatermark();

    long getLogEndOffset();

    long getSizeBytes();

    /** Returns how many committed offsets this replica is known to lack, after its log end or in absent ranges. */
    long countMissingOffsets();

    EpochHistory getEpochHistory();

    /**
     * Appends one validated batch, in call order, and completes when the high watermark covers it. Overwrites the
     * batch's base offset and leader epoch, and does not use {@code source} after returning. Waits briefly for a
     * handover or for memory. A duplicate from an idempotent producer completes with the original offset.
     */
    void append(ByteBuf source, int index, int length, int timeoutMs, AppendCallback callback);

    /**
     * On a confirmed leader, returns an offset up to the high watermark that covers every commit before the monotonic
     * {@code fromNanos}, and no batch that was passed to {@link #append} after {@code toNanos}. Returns
     * {@link #UNKNOWN_OFFSET} if none is known.
     */
    long findEndOffsetBetween(long fromNanos, long toNanos);

    /** Returns the monotonic time at which this process opened the replica, which follows the creation of its topic. */
    long getOpenTimeNanos();

    /**
     * Reads committed batches, in either role, from the one that contains {@code offset}, which is at least the log
     * start offset. At or above the high watermark it reads nothing. After {@link ReadStatus#PENDING}, the listeners
     * run when a retry is useful. An absent offset is fetched from a peer, and is pending until then.
     */
    ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink);

    /** Returns the first range that ends above {@code offset} and of which no replica has a good copy. */
    @Nullable
    OffsetRange findLostRange(long offset);

    /** See {@link io.runflat.storage.PartitionLog#findBatchByTimestamp}. */
    void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback);

    void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback);

    /**
     * On the leader, raises the log start offset to {@code offset}, which is at most the high watermark. Completes once
     * the new start offset is committed and no other replica serves the records below it.
     */
    void advanceLogStartOffset(long offset, int timeoutMs, Consumer<PartitionError> callback);

    /**
     * Runs {@code listener} after a change of the high watermark, of {@link #isEpochMarkerCommitted}, of the role or
     * the leader epoch, after a pending read, and after closing. It never runs inside a call to this interface, and it
     * runs after the callbacks of the appends that the change completed. It may call any method.
     */
    void addListener(Runnable listener);

    void removeListener(Runnable listener);
}
