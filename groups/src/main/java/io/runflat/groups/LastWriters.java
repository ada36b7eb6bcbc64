package io.runflat.groups;

import io.runflat.common.PartitionId;
import io.runflat.groups.model.CommitPeriod;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The connection that last committed each recently written offset. A null {@code partitionId} stands for the last
 * deletion in the group. Not thread-safe.
 */
final class LastWriters {
    private static final int MAX_KEY_COUNT = 4_096;

    /** A write of {@code connection} that was stamped at a cluster time from {@code startMs} to {@code endMs}. */
    record Writer(CommitPeriod connection, long startMs, long endMs) {
        /**
         * Takes the cluster times before and after the stamp. A clock reading between them can move that time in either
         * direction.
         */
        static Writer createBetween(CommitPeriod connection, long beforeMs, long afterMs, long elapsedMs) {
            return new Writer(
                    connection, Math.min(beforeMs, afterMs - elapsedMs), Math.max(afterMs, beforeMs + elapsedMs));
        }
    }

    /** The hash code bounds the size of an entry. A collision matters only between writes with the same timestamp. */
    private record Key(int groupIdHashCode, @Nullable PartitionId partitionId) {}

    private final LinkedHashMap<Key, Writer> writers = new LinkedHashMap<>();

    void recordWriter(String groupId, @Nullable PartitionId partitionId, Writer writer) {
        writers.putLast(new Key(groupId.hashCode(), partitionId), writer);
        if (writers.size() > MAX_KEY_COUNT) {
            writers.pollFirstEntry();
        }
    }

    /**
     * Returns whether {@code timeMs} is in the period of {@code connection}, and no other connection is known to have
     * written then.
     */
    @SuppressWarnings("ReferenceEquality")
    boolean isOwnWrite(String groupId, @Nullable PartitionId partitionId, CommitPeriod connection, long timeMs) {
        if (!connection.containsTime(timeMs)) {
            return false;
        }
        Writer writer = writers.get(new Key(groupId.hashCode(), partitionId));
        return writer == null
                || writer.connection() == connection
                || timeMs < writer.startMs()
                || timeMs > writer.endMs();
    }
}
