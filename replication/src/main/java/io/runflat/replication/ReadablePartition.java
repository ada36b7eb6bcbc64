package io.runflat.replication;

import io.runflat.common.BatchSink;
import io.runflat.common.ReadRequester;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.ProducerSummary;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.TransactionHistory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A replica's committed records, and the proof that they are current. */
public interface ReadablePartition extends PartitionStatus {
    ReadBounds getReadBounds();

    /** Lists the producers with sequences, uncommitted batches included. */
    List<ProducerSummary> listProducers();

    /** Valid until the end of the current task. */
    TransactionHistory getTransactionHistory();

    /**
     * Valid until the end of the current task. {@code offset} is one that {@link #read} accepts, and the lookup's
     * status means the same as that of a read.
     */
    AbortLookup lookUpAborts(long offset, ReadRequester requester);

    /**
     * Returns the offset, at most the high watermark, below which every transaction has a committed outcome. Clients
     * get {@link ReadBounds#lastStableOffset}, since this one can be outdated or below the log start.
     */
    default long getStableOffset() {
        return getTransactionHistory().getLastStableOffset(getHighWatermark());
    }

    /**
     * The log start that a leader may show to clients, since no election lowers it. It trails
     * {@link #getLogStartOffset} while a deletion is being replicated, and the listeners run when it rises. It is
     * {@link #UNKNOWN_OFFSET} on a follower, and can be until the marker commits.
     */
    long getCommittedLogStartOffset();

    /**
     * Records that a client waits for the commit of the log start. The leader then also stores it in the metadata,
     * which needs no disk of a replica.
     */
    void recordLogStartWait();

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
    boolean confirmLeadershipAfter(long timeNanos);

    /**
     * Invokes {@code callback} exactly once: when {@link #confirmLeadershipAfter} holds, when the role changes, or
     * after {@code timeoutMs}. It runs inline if the result is known.
     */
    void awaitConfirmation(long timeNanos, long timeoutMs, Consumer<Confirmation> callback);

    /**
     * Returns whether the high watermark is known to cover every commit before {@code timeNanos}, in either role. If
     * not, it requests the proof. A leader whose followers have responded shortly before that time needs no round trip.
     */
    boolean confirmHighWatermarkAt(long timeNanos);

    /** Like {@link #awaitConfirmation}, for {@link #confirmHighWatermarkAt}. */
    void awaitHighWatermarkAt(long timeNanos, long timeoutMs, Consumer<Confirmation> callback);

    /**
     * Returns whether this replica is in {@code clientRack} and is a complete ISR member with a stream from its leader
     * and a lease from the controller, so that clients may read what it knows to be committed.
     */
    boolean canServeFollowerReads(String clientRack);

    /**
     * On the leader, returns whether the follower on {@code brokerId} can serve reads. If so, it gets each high
     * watermark at once for the rest of this leader epoch.
     */
    boolean delegateReads(int brokerId);

    /**
     * Reads committed batches, in either role, from the one that contains {@code offset}, which is at least the log
     * start offset. At or above the high watermark it reads nothing. After {@link ReadStatus#PENDING}, the listeners
     * run when a retry is useful. An absent offset is fetched from a peer, and is pending until then.
     */
    ReadStatus read(long offset, int maxBytes, boolean allowOversizedBatch, BatchSink sink);

    /** Returns the first range that ends above {@code offset} and of which no replica has a good copy. */
    @Nullable
    OffsetRange findLostRange(long offset);

    /** See {@link io.runflat.storage.BatchReader#findBatchByTimestamp}. */
    void findBatchByTimestamp(long timestampMs, long fromOffset, Consumer<BatchLookup> callback);

    void findBatchWithMaxTimestamp(long fromOffset, Consumer<BatchLookup> callback);
}
