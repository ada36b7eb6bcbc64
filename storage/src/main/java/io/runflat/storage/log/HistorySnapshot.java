package io.runflat.storage.log;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.LogPosition;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.file.FormatVersion;
import io.runflat.storage.history.HistoryImage;
import org.jspecify.annotations.Nullable;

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
    public SnapshotPiece encodePiece(int pieceIndex) {
        return new SnapshotPiece(
                start,
                pieceIndex == 0,
                pieceIndex == getPieceCount() - 1,
                FormatVersion.CURRENT,
                ByteBufUtil.getBytes(history.encodePiece(pieceIndex)));
    }

    @Override
    public @Nullable SnapshotPiece encodeVersion1(int maxBytes) {
        if (history.getVersion1SizeBytes() > maxBytes) {
            return null;
        }
        return new SnapshotPiece(
                start, true, true, FormatVersion.FIRST, ByteBufUtil.getBytes(history.encodeVersion1()));
    }
}
