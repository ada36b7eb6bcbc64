package io.runflat.storage;

import io.runflat.common.LogPosition;
import io.runflat.storage.file.FormatVersion;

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
    public SnapshotPiece encodePiece(int pieceIndex) {
        return new SnapshotPiece(start, true, true, FormatVersion.CURRENT, new byte[0]);
    }

    @Override
    public SnapshotPiece encodeVersion1(int maxBytes) {
        return new SnapshotPiece(start, true, true, FormatVersion.FIRST, new byte[0]);
    }
}
