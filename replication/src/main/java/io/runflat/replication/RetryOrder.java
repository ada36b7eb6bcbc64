package io.runflat.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The original order of the rejected batches of one connection and partition, for a client that
 * {@linkplain ClientProfile#reversesRetries reverses its retries}. A checksum identifies a batch, since a false match
 * affects only the order. Times are monotonic. Not thread-safe.
 *
 * <p>Such a client sends a new batch only while it has no retry queued. So a new batch that was sent after the oldest
 * batch's rejection had arrived shows that the client has abandoned that batch.
 */
public final class RetryOrder {
    /** Three times the clients' default limit of requests in flight. */
    public static final int MAX_BATCH_COUNT = 15;

    private static final class Entry {
        final int checksum;
        LongSupplier responseTimeMs;
        boolean hasReturned;
        int overtakeCount;

        Entry(int checksum, LongSupplier responseTimeMs) {
            this.checksum = checksum;
            this.responseTimeMs = responseTimeMs;
        }

        boolean isHeld() {
            return hasReturned && responseTimeMs.getAsLong() == Long.MAX_VALUE;
        }
    }

    private final List<Entry> entries = new ArrayList<>(1);

    public int getBatchCount() {
        return entries.size();
    }

    public List<Integer> listChecksums() {
        return entries.stream().map(entry -> entry.checksum).toList();
    }

    /** Puts the batches that were rejected on another connection first. They count as rejected at {@code timeMs}. */
    void adoptOrder(List<Integer> checksums, long timeMs) {
        for (int checksum : checksums.reversed()) {
            int index = findIndex(checksum);
            entries.addFirst(index < entries.size() ? entries.remove(index) : new Entry(checksum, () -> timeMs));
        }
        entries.subList(Math.min(entries.size(), MAX_BATCH_COUNT), entries.size())
                .clear();
    }

    /** The times are those of the batch's {@link AppendOrigin}. */
    public void recordRejection(int checksum, long arrivalTimeMs, LongSupplier responseTimeMs) {
        int index = findIndex(checksum);
        if (index < entries.size()) {
            entries.get(index).hasReturned = false;
            entries.get(index).responseTimeMs = responseTimeMs;
            return;
        }
        removeAbandoned(arrivalTimeMs);
        if (entries.size() < MAX_BATCH_COUNT) {
            entries.add(new Entry(checksum, responseTimeMs));
        }
    }

    public void recordArrival(int checksum, long arrivalTimeMs, LongSupplier responseTimeMs) {
        int index = findIndex(checksum);
        if (index < entries.size()) {
            entries.get(index).hasReturned = true;
            entries.get(index).responseTimeMs = responseTimeMs;
        } else if (hasHeldPredecessor(checksum)) {
            removeAbandoned(arrivalTimeMs);
        }
    }

    /**
     * Records that a retry was rejected only because an earlier batch had not returned. That suggests abandonment only
     * once the backoffs of the missing batches have ended, which grow with their own attempts.
     */
    public void recordOvertake(int checksum, long arrivalTimeMs) {
        int index = findIndex(checksum);
        if (index < entries.size()
                && entries.subList(0, index).stream()
                        .allMatch(entry -> entry.isHeld()
                                || entry.responseTimeMs.getAsLong()
                                        <= arrivalTimeMs - RejectionHistory.RETRY_TIMEOUT_MS)) {
            entries.get(index).overtakeCount++;
        }
    }

    void recordAcceptance(int checksum) {
        int index = findIndex(checksum);
        if (index < entries.size()) {
            entries.remove(index);
            entries.subList(0, index).removeIf(entry -> !entry.isHeld());
            entries.forEach(entry -> entry.overtakeCount = 0);
        }
    }

    /** The client will not retry this batch, but may still retry earlier ones. */
    void recordPermanentError(int checksum) {
        int index = findIndex(checksum);
        if (index < entries.size()) {
            entries.remove(index);
        }
    }

    public boolean containsBatch(int checksum) {
        return findIndex(checksum) < entries.size();
    }

    /** Returns whether an earlier batch has returned and has no result yet. */
    public boolean hasHeldPredecessor(int checksum) {
        return entries.subList(0, findIndex(checksum)).stream().anyMatch(Entry::isHeld);
    }

    /** Returns whether the client may still retry an earlier batch. */
    public boolean hasMissingPredecessor(int checksum, long arrivalTimeMs) {
        int index = findIndex(checksum);
        return (index < entries.size() || !isOldestAbandoned(arrivalTimeMs))
                && !entries.subList(0, index).stream().allMatch(Entry::isHeld);
    }

    /** Returns the most {@linkplain #recordOvertake overtakes} of one batch since the last acceptance. */
    public int getMaxOvertakeCount() {
        return entries.stream().mapToInt(entry -> entry.overtakeCount).max().orElse(0);
    }

    /** Returns whether each batch's last response was written by {@code timeMs}. */
    public boolean isIdleSince(long timeMs) {
        return entries.stream().allMatch(entry -> entry.responseTimeMs.getAsLong() <= timeMs);
    }

    private void removeAbandoned(long newBatchArrivalTimeMs) {
        if (isOldestAbandoned(newBatchArrivalTimeMs)) {
            entries.removeIf(entry -> !entry.isHeld());
        }
    }

    private boolean isOldestAbandoned(long newBatchArrivalTimeMs) {
        return !entries.isEmpty()
                && entries.getFirst().responseTimeMs.getAsLong()
                        <= newBatchArrivalTimeMs - RejectionHistory.TRANSIT_TIME_MS;
    }

    /** Returns the number of entries for a new batch. */
    private int findIndex(int checksum) {
        int index = 0;
        while (index < entries.size() && entries.get(index).checksum != checksum) {
            index++;
        }
        return index;
    }
}
