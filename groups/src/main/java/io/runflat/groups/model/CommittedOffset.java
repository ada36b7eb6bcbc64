package io.runflat.groups.model;

import org.jspecify.annotations.Nullable;

/**
 * {@code leaderEpoch} is -1 if the client supplied none.
 *
 * @param isFromPredecessor true if {@code offset} is a position in a deleted topic of the same name, else null. Since
 *     cluster version 3
 */
public record CommittedOffset(
        long offset,
        int leaderEpoch,
        String metadata,
        @Nullable Boolean isFromPredecessor) {
    public CommittedOffset(long offset, int leaderEpoch, String metadata) {
        this(offset, leaderEpoch, metadata, null);
    }
}
