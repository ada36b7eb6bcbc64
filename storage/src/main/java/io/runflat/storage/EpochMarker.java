package io.runflat.storage;

import io.runflat.common.LogPosition;

/**
 * The start of a leader epoch in a log.
 *
 * @param id chosen by the leader. It distinguishes the leaders to which two metadata histories have assigned the same
 *     epoch
 */
public record EpochMarker(int epoch, long offset, long id) {
    /** The ID of a marker that a release before 0.3.0 has written or replicated. It matches every ID. */
    public static final long UNKNOWN_ID = 0;

    public boolean matchesId(long otherId) {
        return id == otherId || id == UNKNOWN_ID || otherId == UNKNOWN_ID;
    }

    public LogPosition getPosition() {
        return new LogPosition(epoch, offset);
    }
}
