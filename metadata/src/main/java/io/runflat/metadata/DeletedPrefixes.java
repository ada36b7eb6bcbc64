package io.runflat.metadata;

import io.runflat.common.LogPosition;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The deleted records of a partition, in any log that a forced election can choose.
 *
 * <p>The leader epochs from one forced election to the next form a <em>branch</em>, whose leaders continue each other's
 * logs. The first leader of a branch continues its own log, which may be of any earlier branch.
 *
 * @param positions each deletes the records below its offset in the log of the leader of its epoch, and no other record
 *     at those offsets. Only a forced election leaves more than one
 * @param forks one for each forced election, in ascending order of epoch
 */
public record DeletedPrefixes(List<LogPosition> positions, List<Fork> forks) {
    public static final DeletedPrefixes EMPTY = new DeletedPrefixes(List.of(), List.of());

    /** The branch that starts with {@code leaderEpoch} continues the log that ends at {@code base}. */
    public record Fork(int leaderEpoch, LogPosition base) {}

    public DeletedPrefixes withFork(int leaderEpoch, LogPosition base) {
        return new DeletedPrefixes(
                positions,
                Stream.concat(forks.stream(), Stream.of(new Fork(leaderEpoch, base)))
                        .toList());
    }

    /** Adds {@code prefix} unless a stored one includes it, and drops those that it includes. */
    public DeletedPrefixes withPrefix(LogPosition prefix) {
        if (prefix.offset() == 0 || positions.stream().anyMatch(stored -> includesPrefix(stored, prefix))) {
            return this;
        }
        return new DeletedPrefixes(
                Stream.concat(positions.stream().filter(stored -> !includesPrefix(prefix, stored)), Stream.of(prefix))
                        .sorted()
                        .toList(),
                forks);
    }

    /**
     * Returns the offset at which the deleted records end in a log, or 0.
     *
     * @param findEpochEnd returns the end of the log's highest epoch at or below the given one, or null
     */
    public long findEndOffset(IntFunction<@Nullable LogPosition> findEpochEnd) {
        long endOffset = 0;
        for (LogPosition prefix : positions) {
            endOffset = Math.max(endOffset, findCommonEndOffset(prefix, findEpochEnd));
        }
        return endOffset;
    }

    /** Like {@link #findEndOffset}, for a log of which only the last epoch is known. */
    public long findEndOffsetInLastEpoch(LogPosition end) {
        return findEndOffset(createLastEpochLookup(end));
    }

    /** Returns the last log's highest possible epoch up to {@code epoch}, with the end of that epoch's branch. */
    public LogPosition findEpochEndInLastHistory(int epoch) {
        LogPosition end = new LogPosition(Integer.MAX_VALUE, Long.MAX_VALUE);
        for (Fork fork : forks.reversed()) {
            if (epoch < fork.leaderEpoch && fork.leaderEpoch <= end.epoch()) {
                end = new LogPosition(fork.base.epoch(), Math.min(end.offset(), fork.base.offset()));
            }
        }
        return new LogPosition(Math.min(epoch, end.epoch()), end.offset());
    }

    private boolean includesPrefix(LogPosition outer, LogPosition inner) {
        return findCommonEndOffset(outer, createLastEpochLookup(inner)) == inner.offset();
    }

    private static IntFunction<@Nullable LogPosition> createLastEpochLookup(LogPosition end) {
        return epoch -> epoch >= end.epoch() ? end : null;
    }

    /** Follows the forks back from {@code prefix} to the last branch of which the log has an epoch. */
    private long findCommonEndOffset(LogPosition prefix, IntFunction<@Nullable LogPosition> findEpochEnd) {
        int epoch = prefix.epoch();
        long offset = prefix.offset();
        LogPosition epochEnd = findEpochEnd.apply(epoch);
        for (Fork fork : forks.reversed()) {
            if (epochEnd != null && fork.leaderEpoch <= epoch && epochEnd.epoch() < fork.leaderEpoch) {
                epoch = fork.base.epoch();
                offset = Math.min(offset, fork.base.offset());
                epochEnd = findEpochEnd.apply(epoch);
            }
        }
        return epochEnd == null ? 0 : Math.min(offset, epochEnd.offset());
    }
}
