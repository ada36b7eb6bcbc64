package io.runflat.storage;

import io.runflat.common.LogPosition;

/**
 * The start of a leader epoch in a log.
 *
 * @param id chosen by the leader. It distinguishes the leaders to which two metadata histories have assigned the same
 *     epoch
 */
public record EpochMarker(int epoch, long offset, long id) {
    /** The ID of a marker that a release before 0.3.0 has written or replicated. */
    public static final long UNKNOWN_ID = 0;

    /** Starts each ID from release 0.4.0 on. Such a marker never reaches a release that would drop its ID. */
    private static final long ID_PREFIX = 0x5246L << 48;

    private static final long ID_PREFIX_MASK = 0xFFFFL << 48;

    /** Returns the ID of a new marker, from the lower 48 bits of {@code uniqueValue}. */
    public static long createId(long uniqueValue) {
        return ID_PREFIX | (uniqueValue & ~ID_PREFIX_MASK);
    }

    /** Returns whether one leader may have written both markers. */
    public boolean matchesId(long otherId) {
        return id == otherId
                || (id == UNKNOWN_ID && mayHaveBeenDropped(otherId))
                || (otherId == UNKNOWN_ID && mayHaveBeenDropped(id));
    }

    private static boolean mayHaveBeenDropped(long markerId) {
        return (markerId & ID_PREFIX_MASK) != ID_PREFIX;
    }

    public LogPosition getPosition() {
        return new LogPosition(epoch, offset);
    }
}
