package io.runflat.storage;

import io.runflat.common.LogPosition;

/**
 * What a follower needs to continue from a position in its leader's log: the epoch history up to that position and the
 * committed producer history, which may describe later batches. Immutable. Creating one encodes nothing.
 */
public interface LogSnapshot {
    /** Returns a snapshot without history. */
    static LogSnapshot createEmpty(LogPosition start) {
        return new EmptySnapshot(start);
    }

    /** The batch boundary from which the follower continues. */
    LogPosition start();

    /** The lowest epoch of the history. */
    int getFirstEpoch();

    /** At least 1. */
    int getPieceCount();

    /** {@code formatVersion} is the one that the follower reads, at least 3. */
    SnapshotPiece encodePiece(int pieceIndex, int formatVersion);
}
