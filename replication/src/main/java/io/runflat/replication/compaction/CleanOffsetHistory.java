package io.runflat.replication.compaction;

import java.util.ArrayDeque;
import java.util.Deque;

/** Since when a replica has been clean up to which offset, by the monotonic clock. */
final class CleanOffsetHistory {
    /** Bounds the entries, and the passes that remove tombstones, per {@code delete.retention.ms}. */
    private static final int INTERVALS_PER_RETENTION = 4;

    private record Entry(long cleanOffset, long sinceMs) {}

    /** Ascending in both components. */
    private final Deque<Entry> entries = new ArrayDeque<>();

    private long earliestTimeMs;

    void recordCleanOffset(long cleanOffset, long nowMs, long retentionMs) {
        long sinceMs = Math.max(nowMs, earliestTimeMs);
        while (!entries.isEmpty() && entries.getLast().cleanOffset() >= cleanOffset) {
            sinceMs = entries.removeLast().sinceMs();
        }
        long intervalMs = Math.max(1, retentionMs / INTERVALS_PER_RETENTION);
        if (!entries.isEmpty() && entries.getLast().sinceMs() / intervalMs == sinceMs / intervalMs) {
            entries.removeLast();
        }
        entries.addLast(new Entry(cleanOffset, sinceMs));
        long expiredOffset = findExpiredOffset(nowMs, retentionMs);
        entries.removeIf(entry -> entry.cleanOffset() < expiredOffset);
    }

    /** Returns the offset up to which the replica has been clean for more than {@code retentionMs}, or 0. */
    long findExpiredOffset(long nowMs, long retentionMs) {
        return entries.stream()
                .filter(entry -> nowMs - entry.sinceMs() > retentionMs)
                .mapToLong(Entry::cleanOffset)
                .max()
                .orElse(0);
    }

    /** No offset counts as clean before {@code timeMs}. */
    void restartAt(long timeMs) {
        entries.clear();
        earliestTimeMs = timeMs;
    }
}
