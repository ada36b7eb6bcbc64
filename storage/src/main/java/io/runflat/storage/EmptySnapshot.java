package io.runflat.storage;

import io.runflat.common.LogPosition;

record EmptySnapshot(LogPosition start) implements LogSnapshot {
    @Override
    public int getFirstEpoch() {
        return start.epoch();
    }

    @Override
    public int getPieceCount() {
        return 1;
    }

    @Override
    public SnapshotPiece encodePiece(int pieceIndex, int formatVersion) {
        return new SnapshotPiece(start, true, true, formatVersion, new byte[0]);
    }
}
