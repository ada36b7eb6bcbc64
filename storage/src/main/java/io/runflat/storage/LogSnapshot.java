package io.runflat.storage;

import io.runflat.common.LogPosition;

/**
 * What a follower needs to continue from a position in its leader's log: the epoch history up to that position and the
 * committed producer history, which may describe later batches. Its content is immutable. Creating one encodes nothing.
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

    /**
     * Reads what the piece needs from the disk. After {@link ReadStatus#PENDING}, {@code onLoaded} runs on the log's
     * loop. After {@link ReadStatus#FAILED}, only a new snapshot can be completed.
     */
    default ReadStatus loadPiece(int pieceIndex, int formatVersion, Runnable onLoaded) {
        return ReadStatus.OK;
    }

    /**
     * {@code formatVersion} is the one that the follower reads, at least 3. Another directory needs {@link #loadPiece}
     * first.
     */
    SnapshotPiece encodePiece(int pieceIndex, int formatVersion);
}
