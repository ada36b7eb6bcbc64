package io.runflat.replication.admission;

import static io.runflat.replication.protocol.ForwardingMessages.Append.NO_INGRESS_EPOCH;

import io.runflat.replication.AppendOrigin;
import io.runflat.replication.OrderedPartitions;
import io.runflat.replication.protocol.ForwardingMessages.FormerLeader;
import io.runflat.replication.state.ShardContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a broker that leads one partition, or has recently led it, knows of its own clients' batches without a producer
 * ID. It outlives the replica. Times are monotonic.
 *
 * <p>The <em>ingress epoch</em> of a batch is the epoch of this broker's last election before its arrival. A client
 * moves only to later leaders, so its batches are in order if they are stored in the order of their ingress epochs.
 */
final class Ingress {
    private static final long LEADING = Long.MAX_VALUE;

    private final ShardContext shard;
    private final OrderedPartitions.Slots slots;
    private OrderedPartitions.@Nullable Slot slot;
    private int epoch = NO_INGRESS_EPOCH;
    private int previousEpoch = NO_INGRESS_EPOCH;

    /** Above {@link #epoch} after elections with no other leader in between. */
    private int lastLeaderEpoch;

    private long resignationTimeMs = LEADING;

    private @Nullable Runnable resignationTask;

    /** Null from an election until the predecessor has answered. */
    private @Nullable FormerLeaders formerLeaders;

    /** Whether no batch that was sent after the election can have the previous ingress epoch. */
    private boolean isElectionAnnounced;

    /** The broker that was prepared to follow {@link #lastLeaderEpoch}. */
    int preparedSuccessorId;

    /** A flush has covered the input before this time, so a later batch may be stored. */
    private long flushedTimeMs = Long.MIN_VALUE;

    /** After a re-election, input from before this time may belong to either ingress epoch. */
    private long ambiguousUntilMs = Long.MIN_VALUE;

    /** Whether this broker may have won a recent election that no image has shown it. */
    private boolean hasSkippedEpoch;

    private boolean refusesAmbiguousInput;

    /** The last time at which this broker may have been cut off from its clients before the election. */
    private long lastOutageEndMs = Long.MIN_VALUE;

    /** Earlier connections may still deliver a batch that a flush has missed. */
    private long minOpenTimeMs = Long.MIN_VALUE;

    /** The incomplete forwarded batches and their indexes. Their ingress epochs ascend. */
    private @Nullable SequencedMap<IncomingBatch, Long> forwardedBatches;

    private long forwardedCount;

    Ingress(ShardContext shard, OrderedPartitions.Slots slots) {
        this.shard = shard;
        this.slots = slots;
    }

    int getEpoch() {
        return epoch;
    }

    int getLastLeaderEpoch() {
        return lastLeaderEpoch;
    }

    boolean isLeading() {
        return resignationTimeMs == LEADING;
    }

    long getResignationTimeMs() {
        return resignationTimeMs;
    }

    @Nullable
    FormerLeaders findFormerLeaders() {
        return formerLeaders;
    }

    /**
     * Another broker may have led since {@link #getLastLeaderEpoch}. {@link #inheritFormerLeaders} must follow.
     * {@code lastSkipTimeMs} is when an image last skipped a leader epoch.
     */
    void startEpoch(int leaderEpoch, long lastSkipTimeMs) {
        hasSkippedEpoch = lastSkipTimeMs > getNowMs() - FormerLeaders.RETENTION_MS;
        lastOutageEndMs = Math.max(lastOutageEndMs, lastSkipTimeMs);
        previousEpoch = epoch;
        epoch = leaderEpoch;
        formerLeaders = null;
        isElectionAnnounced = false;
        refusesAmbiguousInput = false;
        flushedTimeMs = Math.max(flushedTimeMs, ambiguousUntilMs);
        ambiguousUntilMs = getNowMs();
        releaseSlot();
        continueEpoch(leaderEpoch);
    }

    /** No other broker has led since {@link #getLastLeaderEpoch}. */
    void continueEpoch(int leaderEpoch) {
        lastLeaderEpoch = leaderEpoch;
        resignationTimeMs = LEADING;
        setOwnExpiry(Long.MAX_VALUE);
    }

    void markElectionAnnounced() {
        isElectionAnnounced = true;
    }

    /** Only the first call after {@link #startEpoch} counts. */
    FormerLeaders inheritFormerLeaders(List<FormerLeader> inherited) {
        if (formerLeaders != null) {
            return formerLeaders;
        }
        FormerLeaders leaders = new FormerLeaders(inherited, getNowMs());
        int minEpoch = leaders.getMinEpoch(shard.getBrokerId(), getNowMs());
        boolean mayHaveMissedFlush = previousEpoch == NO_INGRESS_EPOCH
                ? hasSkippedEpoch && leaders.followsLostList(getNowMs())
                : minEpoch > previousEpoch;
        if (mayHaveMissedFlush) {
            minOpenTimeMs = lastOutageEndMs;
        } else if (previousEpoch == NO_INGRESS_EPOCH) {
            ambiguousUntilMs = Long.MIN_VALUE;
        }
        if (previousEpoch == NO_INGRESS_EPOCH || mayHaveMissedFlush || !isElectionAnnounced) {
            minEpoch = epoch;
            // No flush will reach this broker for the epochs in between.
            refusesAmbiguousInput = true;
        }
        leaders.putEntry(shard.getBrokerId(), minEpoch, Long.MAX_VALUE);
        formerLeaders = leaders;
        return leaders;
    }

    void onResigned() {
        inheritFormerLeaders(FormerLeaders.createLostList());
        resignationTimeMs = getNowMs();
        setOwnExpiry(resignationTimeMs + FormerLeaders.RETENTION_MS);
        recordOutageEnd();
        if (resignationTask != null) {
            shard.getLoop().execute(resignationTask);
            resignationTask = null;
        }
    }

    /** {@code task} runs once after the next resignation, and replaces an earlier one. */
    void runAfterResignation(Runnable task) {
        resignationTask = task;
    }

    void recordOutageEnd() {
        lastOutageEndMs = getNowMs();
    }

    void releaseSlot() {
        if (slot != null) {
            slots.releaseSlot(slot);
            slot = null;
        }
    }

    /** Assigns the ingress epoch, unless the batch has one. */
    void assignEpoch(IncomingBatch batch) {
        if (batch.ingress == null) {
            AppendOrigin origin = Objects.requireNonNull(batch.origin);
            batch.ingress = this;
            batch.ingressEpoch = epoch;
            batch.hasMissedFlush = origin.minArrivalTimeMs() < flushedTimeMs;
        }
    }

    /** Like {@link #assignEpoch}. No flush could recall a forwarded batch, so ambiguous input counts as missed. */
    void prepareForwarding(IncomingBatch batch) {
        assignEpoch(batch);
        batch.hasMissedFlush |= batch.ingressEpoch == epoch && (isAmbiguous(batch) || hasOldConnection(batch));
    }

    /** A batch of {@code flushEpoch} will be stored without waiting for the remaining input from before the time. */
    void recordFlush(int flushEpoch, long timeMs) {
        if (epoch < flushEpoch) {
            flushedTimeMs = Math.max(flushedTimeMs, timeMs);
        } else {
            refusesAmbiguousInput = true;
        }
    }

    /** As the leader, refuses all that the broker has received before this ingress epoch. It may be this broker. */
    void fenceBroker(int brokerId) {
        Objects.requireNonNull(formerLeaders).fenceBroker(brokerId, epoch);
        refusesAmbiguousInput |= brokerId == shard.getBrokerId();
    }

    /** Returns whether a later batch of the same client may be stored, or be about to be. */
    boolean mayBeOvertaken(IncomingBatch batch) {
        return batch.hasMissedFlush
                || (batch.ingressEpoch == epoch
                        && ((refusesAmbiguousInput && isAmbiguous(batch)) || hasOldConnection(batch)));
    }

    boolean hasOldConnection(IncomingBatch batch) {
        return Objects.requireNonNull(batch.origin).client().getOpenTimeMs() < minOpenTimeMs;
    }

    /** Returns whether the batch's connection has passed the barrier in the batch's ingress epoch. */
    boolean isOrdered(IncomingBatch batch) {
        return batch.isOrdered
                || (slot != null
                        && batch.ingressEpoch == epoch
                        && getOrderedPartitions(batch).containsSlot(slot));
    }

    /** After an ambiguous batch, the client may still visit other leaders before it returns. */
    void markOrdered(IncomingBatch batch) {
        batch.isOrdered = true;
        if (batch.ingressEpoch == epoch && !isAmbiguous(batch) && !hasExpired()) {
            if (slot == null) {
                slot = slots.allocateSlot();
            }
            getOrderedPartitions(batch).addSlot(slot, slots);
        }
    }

    boolean hasExpired() {
        return getNowMs() - FormerLeaders.RETENTION_MS >= resignationTimeMs;
    }

    void addForwardedBatch(IncomingBatch batch) {
        if (forwardedBatches == null) {
            forwardedBatches = new LinkedHashMap<>();
        }
        forwardedBatches.put(batch, forwardedCount++);
    }

    void removeForwardedBatch(IncomingBatch batch) {
        if (forwardedBatches != null && forwardedBatches.remove(batch) != null && forwardedBatches.isEmpty()) {
            forwardedBatches = null;
        }
    }

    long getForwardedCount() {
        return forwardedCount;
    }

    /** Returns whether one of the first {@code batchCount} forwarded batches is incomplete and below the epoch. */
    boolean isForwardingBelow(int flushEpoch, long batchCount) {
        Map.Entry<IncomingBatch, Long> oldest = forwardedBatches == null ? null : forwardedBatches.firstEntry();
        return oldest != null && oldest.getKey().ingressEpoch < flushEpoch && oldest.getValue() < batchCount;
    }

    private boolean isAmbiguous(IncomingBatch batch) {
        return Objects.requireNonNull(batch.origin).minArrivalTimeMs() < ambiguousUntilMs;
    }

    private void setOwnExpiry(long expiryTimeMs) {
        if (formerLeaders != null) {
            int brokerId = shard.getBrokerId();
            formerLeaders.putEntry(
                    brokerId, Math.min(epoch, formerLeaders.getMinEpoch(brokerId, getNowMs())), expiryTimeMs);
        }
    }

    private static OrderedPartitions getOrderedPartitions(IncomingBatch batch) {
        return Objects.requireNonNull(batch.getConnection()).getOrderedPartitions();
    }

    private long getNowMs() {
        return shard.getLoop().getClock().getMonotonicMs();
    }
}
