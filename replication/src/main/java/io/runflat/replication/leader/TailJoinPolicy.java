package io.runflat.replication.leader;

import io.runflat.common.DirectoryHealth;
import io.runflat.metadata.BrokerInfo;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.state.ReplicaState;
import io.runflat.replication.state.ShardContext;
import io.runflat.storage.PartitionLog;

/**
 * Decides when a follower skips to the high watermark instead of catching up. A skip lets it count for commits at once,
 * and leaves it an absent range to backfill. It never passes the high watermark, because the follower would then count
 * as a durable copy of records that it does not hold.
 */
final class TailJoinPolicy {
    /** Bounds the time until a follower can be admitted, however many partitions share its catch-up connection. */
    private static final long CATCH_UP_TIMEOUT_MS = 1_000;

    private TailJoinPolicy() {}

    /** {@code nextOffset} is the follower's log end once it has processed all that was sent. */
    static boolean shouldSkip(ReplicaState replica, ReplicaProgress follower, long nextOffset) {
        if (!canSkip(replica, follower, nextOffset)) {
            return false;
        }
        PartitionLog log = replica.getLog();
        return hasTimedOut(replica.getShard(), follower)
                || !follower.hasAppendSpace
                || !replica.getInfo().shouldBackfill(follower.brokerId)
                || requiresSkip(replica, follower, nextOffset)
                || log.getRanges().estimateBytes(nextOffset, log.getCommittedOffset())
                        > replica.getShard().getMaxCatchUpBytes();
    }

    /** Returns whether only a skip can take {@code follower} from {@code nextOffset} to the high watermark. */
    static boolean requiresSkip(ReplicaState replica, ReplicaProgress follower, long nextOffset) {
        PartitionLog log = replica.getLog();
        return hasSkippableRange(replica, nextOffset)
                && (hasFullDirectory(replica.getShard(), follower)
                        || hasAbsentRangeAbove(log, nextOffset)
                        || log.getRanges().findRemoteRange(Math.max(nextOffset, log.getStartOffset())) != null
                        || hasLostTransactions(log, nextOffset)
                        || nextOffset < log.getRanges().getCompactedEndOffset());
    }

    /** Only a snapshot can tell a follower which transactions have started or ended in a lost range. */
    static boolean hasLostTransactions(PartitionLog log, long nextOffset) {
        return log.getDamage().findLostRange(nextOffset) != null
                && log.getTransactionHistory().mayHaveBatchFrom(nextOffset);
    }

    /** The part of {@link #shouldSkip} that takes constant time. */
    static boolean isSkipOverdue(ReplicaState replica, ReplicaProgress follower, long nextOffset) {
        return hasTimedOut(replica.getShard(), follower) && canSkip(replica, follower, nextOffset);
    }

    /** An ISR member would count as a complete copy of the offsets that it skips. */
    private static boolean canSkip(ReplicaState replica, ReplicaProgress follower, long nextOffset) {
        return !follower.isMember() && hasSkippableRange(replica, nextOffset);
    }

    /** Followers of the offsets topic build the groups' state from every record. */
    private static boolean hasSkippableRange(ReplicaState replica, long nextOffset) {
        return nextOffset < replica.getLog().getCommittedOffset()
                && !replica.getTopic().name().equals(TopicInfo.OFFSETS_TOPIC_NAME);
    }

    /** Such a follower rejects committed batches, but can store the skip and the epoch marker. */
    private static boolean hasFullDirectory(ShardContext shard, ReplicaProgress follower) {
        BrokerInfo broker = shard.findBroker(follower.brokerId);
        return broker != null
                && follower.subscription != null
                && broker.getDirectoryHealth(follower.subscription.directoryId()) == DirectoryHealth.FULL;
    }

    private static boolean hasTimedOut(ShardContext shard, ReplicaProgress follower) {
        return shard.getTimeMs() - follower.catchUpStartMs > CATCH_UP_TIMEOUT_MS;
    }

    private static boolean hasAbsentRangeAbove(PartitionLog log, long offset) {
        return !log.getRanges().isComplete()
                && log.getRanges().listAbsentRanges().getLast().range().endOffset() > offset;
    }
}
