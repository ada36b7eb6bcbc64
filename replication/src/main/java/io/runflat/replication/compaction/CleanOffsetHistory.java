package io.runflat.replication.compaction;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Since when a replica has been clean up to which offset, by the monotonic clock and by the WAL sequence of its
 * directory.
 */
final class CleanOffsetHistory {
    static final long NOT_DURABLE = Long.MAX_VALUE;

    /** Bounds the entries, and the passes that remove tombstones, per {@code delete.retention.ms}. */
    private static final int INTERVALS_PER_RETENTION = 4;

    private record Entry(long cleanOffset, long sinceMs, long sequence) {}

    /** Ascending in offset and time. */
    private final Deque<Entry> entries = new ArrayDeque<>();

    private long earliestTimeMs;

    /** {@code durableSequence} is a WAL sequence number at which the disk has this state, or {@link #NOT_DURABLE}. */
    void recordCleanOffset(long cleanOffset, long durableSequence, long nowMs, long retentionMs) {
        long sinceMs = Math.max(nowMs, earliestTimeMs);
        long sequence = durableSequence;
        while (!entries.isEmpty() && entries.getLast().cleanOffset() >= cleanOffset) {
            Entry previous = entries.removeLast();
            sinceMs = previous.sinceMs();
            sequence = Math.min(sequence, previous.sequence());
        }
        long intervalMs = Math.max(1, retentionMs / INTERVALS_PER_RETENTION);
        if (!entries.isEmpty() && entries.getLast().sinceMs() / intervalMs == sinceMs / intervalMs) {
            entries.removeLast();
        }
        entries.addLast(new Entry(cleanOffset, sinceMs, sequence));
    }

    /**
     * Returns the offset up to which the replica has been clean for more than {@code retentionMs}, or 0, and drops the
     * entries below it. A state above {@code witnessSequence} does not count, since an unrecognized rollback of the
     * disk could undo it.
     */
    long updateExpiredOffset(long witnessSequence, long nowMs, long retentionMs) {
        long expiredOffset = entries.stream()
                .filter(entry -> nowMs - entry.sinceMs() > retentionMs)
                .filter(entry -> entry.sequence() <= witnessSequence)
                .mapToLong(Entry::cleanOffset)
                .max()
                .orElse(0);
        entries.removeIf(entry -> entry.cleanOffset() < expiredOffset);
        return expiredOffset;
    }

    /** No offset counts as clean before {@code timeMs}. */
    void restartAt(long timeMs) {
        entries.clear();
        earliestTimeMs = timeMs;
    }
}
