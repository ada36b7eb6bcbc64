package io.runflat.storage.log;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.LogPosition;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.history.HistoryImage;

record HistorySnapshot(LogPosition start, HistoryImage history) implements LogSnapshot {
    @Override
    public int getFirstEpoch() {
        return history.markers().isEmpty()
                ? start.epoch()
                : history.markers().getFirst().epoch();
    }

    @Override
    public int getPieceCount() {
        return history.getPieceCount();
    }

    @Override
    public SnapshotPiece encodePiece(int pieceIndex, int formatVersion) {
        return new SnapshotPiece(
                start,
                pieceIndex == 0,
                pieceIndex == getPieceCount() - 1,
                formatVersion,
                ByteBufUtil.getBytes(history.encodePiece(pieceIndex, formatVersion)));
    }
}
