package io.runflat.replication;

import io.runflat.common.PartitionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * For one client connection, the oldest batch of each partition and producer that was rejected and is still to be
 * retried. It belongs to the connection because a rejection can precede the replica. Owned by the partitions' shard.
 *
 * <p>Clients retry from their oldest unacknowledged batch, and a connection keeps the order. So a batch that returns
 * with no earlier one in between is its producer's oldest. Attempts on different connections prove nothing.
 */
public final class RejectionHistory {
    /** The leader epoch of a rejection by a broker that did not lead. */
    public static final int NO_EPOCH = -1;

    /** How long after a rejection is written that requests which were already in transit may arrive. */
    public static final long TRANSIT_TIME_MS = 50;

    /** A batch that is not retried within this time after its rejection counts as abandoned. */
    public static final long RETRY_TIMEOUT_MS = 2_000;

    /** Far above any client's retry backoff. */
    private static final long EXPIRY_MS = 60_000;

    public static final int MAX_REJECTION_COUNT = 1_024;

    /** Five times the Java producer's default delivery timeout. */
    private static final long ATTEMPT_RETENTION_MS = 600_000;

    /** {@code attemptCount} and {@code firstTimeMs} describe the consecutive rejections in {@code leaderEpoch}. */
    public record Rejection(
            BatchIdentity batch, int leaderEpoch, int attemptCount, long firstTimeMs, LongSupplier responseTimeMs) {
        boolean isOlderThan(long ageMs, AppendOrigin next) {
            return responseTimeMs.getAsLong() <= next.arrivalTimeMs() - ageMs;
        }
    }

    private record Key(PartitionId partitionId, long producerId) {}

    /** In the order of their last attempts. */
    private SequencedMap<Key, Rejection> rejections = new LinkedHashMap<>();

    /** In the order of their last rejections. Each of their batches counts as a rejection. */
    private SequencedMap<PartitionId, RetryOrder> retryOrders = new LinkedHashMap<>();

    private int orderedBatchCount;
    private final IntConsumer countListener;
    private int reportedCount;
    private @Nullable OrderedPartitions orderedPartitions;

    public RejectionHistory() {
        this(_ -> {});
    }

    /** {@code countListener} receives each change of the number of rejections. */
    public RejectionHistory(IntConsumer countListener) {
        this.countListener = countListener;
    }

    /** The other state of the same connection and shard. */
    public OrderedPartitions getOrderedPartitions() {
        if (orderedPartitions == null) {
            orderedPartitions = new OrderedPartitions();
        }
        return orderedPartitions;
    }

    public boolean isEmpty() {
        return reportedCount == 0;
    }

    /** Frees the rejections of batches that the client has long sent elsewhere or abandoned. */
    public void removeExpired(AppendOrigin next) {
        while (!retryOrders.isEmpty()
                && retryOrders.firstEntry().getValue().isIdleSince(next.arrivalTimeMs() - EXPIRY_MS)) {
            removeRetryOrder(retryOrders.firstEntry().getKey());
        }
        removeOlderThan(EXPIRY_MS, next);
        reportCount();
    }

    public @Nullable RetryOrder findRetryOrder(PartitionId partitionId) {
        return retryOrders.isEmpty() ? null : retryOrders.get(partitionId);
    }

    /** Takes ownership of {@code order}, or discards it if the history is full. */
    public void putRetryOrder(PartitionId partitionId, RetryOrder order) {
        removeRetryOrder(partitionId);
        if (orderedBatchCount + order.getBatchCount() <= MAX_REJECTION_COUNT) {
            retryOrders.put(partitionId, order);
            orderedBatchCount += order.getBatchCount();
        }
        reportCount();
    }

    /** {@code checksums} are those of batches that the client sent on another connection, in their original order. */
    public void adoptRetryOrder(PartitionId partitionId, List<Integer> checksums, AppendOrigin origin) {
        if (!checksums.isEmpty()) {
            RetryOrder order = Objects.requireNonNullElseGet(removeRetryOrder(partitionId), RetryOrder::new);
            order.adoptOrder(checksums, origin.arrivalTimeMs());
            putRetryOrder(partitionId, order);
        }
    }

    /** Records a retriable error, unless an earlier batch is still to be retried. */
    public void recordRejection(PartitionId partitionId, BatchIdentity batch, int leaderEpoch, AppendOrigin origin) {
        if (origin.profile().reversesRetries() && !batch.isIdempotent()) {
            RetryOrder order = Objects.requireNonNullElseGet(removeRetryOrder(partitionId), RetryOrder::new);
            order.recordRejection(batch.checksum(), origin.arrivalTimeMs(), origin.responseTimeMs());
            putRetryOrder(partitionId, order);
        }
        Key key = new Key(partitionId, batch.producerId());
        Rejection previous = rejections.get(key);
        if (previous != null && precedes(previous, batch, origin)) {
            return;
        }
        Rejection attempts = findAttempts(partitionId, batch, leaderEpoch);
        rejections.remove(key);
        removeOlderThan(RETRY_TIMEOUT_MS, origin);
        // Evicting a batch that is still retried would let none reach the required attempt count, so a full history
        // records no new batch.
        if (rejections.size() < MAX_REJECTION_COUNT) {
            int attemptCount = attempts == null ? 1 : attempts.attemptCount + 1;
            long firstTimeMs = attempts == null ? origin.arrivalTimeMs() : attempts.firstTimeMs;
            rejections.put(key, new Rejection(batch, leaderEpoch, attemptCount, firstTimeMs, origin.responseTimeMs()));
        }
        reportCount();
    }

    /**
     * Records a batch that failed its checksum. It may precede any batch of the partition, whatever its header says.
     */
    public void recordCorruptBatch(PartitionId partitionId, BatchIdentity batch, AppendOrigin origin) {
        rejections
                .entrySet()
                .removeIf(entry -> entry.getKey().partitionId.equals(partitionId)
                        && entry.getValue().batch.isIdempotent());
        reportCount();
        if (!batch.isIdempotent()) {
            recordRejection(partitionId, batch, NO_EPOCH, origin);
        }
    }

    /** Records that the batch was appended or is a duplicate. */
    public void recordAcceptance(PartitionId partitionId, BatchIdentity batch) {
        removeOrderedBatch(partitionId, batch, RetryOrder::recordAcceptance);
        if (!rejections.isEmpty()) {
            rejections.remove(new Key(partitionId, batch.producerId()));
        }
        reportCount();
    }

    /** Records an error after which the client does not retry the batch. */
    public void recordPermanentError(PartitionId partitionId, BatchIdentity batch) {
        removeOrderedBatch(partitionId, batch, RetryOrder::recordPermanentError);
        reportCount();
    }

    private void removeOrderedBatch(PartitionId partitionId, BatchIdentity batch, ObjIntConsumer<RetryOrder> removal) {
        RetryOrder order = batch.isIdempotent() ? null : findRetryOrder(partitionId);
        if (order != null && order.containsBatch(batch.checksum())) {
            removeRetryOrder(partitionId);
            removal.accept(order, batch.checksum());
            if (order.getBatchCount() > 0) {
                putRetryOrder(partitionId, order);
            }
        }
    }

    /**
     * Returns whether a batch without a producer ID would overtake the retry of a rejected one. That ends with the
     * retry, or with the first request that the client can have sent after it saw the rejection.
     */
    public boolean overtakesRetry(PartitionId partitionId, BatchIdentity batch, AppendOrigin origin) {
        if (batch.isIdempotent() || rejections.isEmpty()) {
            return false;
        }
        Rejection rejection = rejections.get(new Key(partitionId, batch.producerId()));
        return rejection != null && precedes(rejection, batch, origin);
    }

    /** Returns whether any batch of the producer is still to be retried. */
    public boolean containsRejection(PartitionId partitionId, long producerId) {
        return !rejections.isEmpty() && rejections.containsKey(new Key(partitionId, producerId));
    }

    /**
     * Returns the rejections of this batch in {@code leaderEpoch} with no earlier batch in between, or null if none.
     */
    public @Nullable Rejection findAttempts(PartitionId partitionId, BatchIdentity batch, int leaderEpoch) {
        Rejection rejection = rejections.get(new Key(partitionId, batch.producerId()));
        return rejection != null
                        && rejection.leaderEpoch == leaderEpoch
                        && rejection.batch.compareSequence(batch.producerEpoch(), batch.baseSequence()) == 0
                ? rejection
                : null;
    }

    /** A producer's progress depends on its attempt count, so that outlasts any backoff while there is space. */
    private void removeOlderThan(long ageMs, AppendOrigin next) {
        while (!rejections.isEmpty()) {
            Rejection oldest = rejections.firstEntry().getValue();
            boolean countsAttempts = oldest.batch.isIdempotent() && oldest.leaderEpoch != NO_EPOCH;
            long retentionMs = rejections.size() < MAX_REJECTION_COUNT ? ATTEMPT_RETENTION_MS : EXPIRY_MS;
            if (!oldest.isOlderThan(countsAttempts ? retentionMs : ageMs, next)) {
                return;
            }
            rejections.pollFirstEntry();
        }
    }

    private @Nullable RetryOrder removeRetryOrder(PartitionId partitionId) {
        RetryOrder order = retryOrders.remove(partitionId);
        if (order != null) {
            orderedBatchCount -= order.getBatchCount();
        }
        return order;
    }

    private void reportCount() {
        int rejectionCount = rejections.size() + orderedBatchCount;
        if (rejectionCount != reportedCount) {
            countListener.accept(rejectionCount - reportedCount);
            reportedCount = rejectionCount;
            if (rejectionCount == 0) {
                // A table keeps its capacity.
                retryOrders = new LinkedHashMap<>();
                rejections = new LinkedHashMap<>();
            }
        }
    }

    private static boolean precedes(Rejection rejection, BatchIdentity batch, AppendOrigin origin) {
        return batch.isIdempotent()
                ? rejection.batch.producerEpoch() == batch.producerEpoch()
                        && rejection.batch.compareSequence(batch.producerEpoch(), batch.baseSequence()) < 0
                        && !rejection.isOlderThan(RETRY_TIMEOUT_MS, origin)
                : !rejection.batch.equals(batch) && !rejection.isOlderThan(TRANSIT_TIME_MS, origin);
    }
}
