package io.runflat.storage;

import io.runflat.common.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A live view of a log's epoch markers. Epochs without records are kept, because elections compare them. Only epochs
 * that end below the log's start offset are dropped, except for the latest ones.
 */
public interface EpochHistory {
    /**
     * Returns the highest epoch at or below {@code epoch} and the offset at which it ends, or null if there is none.
     */
    @Nullable
    LogPosition findEpochEnd(int epoch);

    /** Returns the lowest epoch above {@code epoch} and the offset at which it starts, or null if there is none. */
    @Nullable
    LogPosition findNextEpochMarker(int epoch);

    /** Returns the last epoch that starts at or below {@code offset}, or {@link LogPosition#NO_EPOCH}. */
    int findEpochOfOffset(long offset);

    /** Returns whether {@code firstOffset} and {@code lastOffset} are in different epochs. */
    default boolean crossesEpochs(long firstOffset, long lastOffset) {
        return findEpochOfOffset(firstOffset) != findEpochOfOffset(lastOffset);
    }
}
