package io.runflat.storage.log;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.LogPosition;
import io.runflat.storage.LogSnapshot;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.SnapshotPiece;
import io.runflat.storage.history.HistoryImage;
import io.runflat.storage.history.ProducerPage;
import org.jspecify.annotations.Nullable;

/** Holds at most one page of evicted producer rows on the heap. Owned by the shard's event loop. */
final class HistorySnapshot implements LogSnapshot {
    private static final int NO_PIECE = -1;

    private final ProducerPageLoader loader;
    private final LogState source;
    private final LogPosition start;
    private final HistoryImage history;
    private int loadedPieceIndex = NO_PIECE;
    private ReadStatus loadStatus = ReadStatus.OK;
    private byte @Nullable [] loadedBytes;

    HistorySnapshot(ProducerPageLoader loader, LogState source, LogPosition start, HistoryImage history) {
        this.loader = loader;
        this.source = source;
        this.start = start;
        this.history = history;
    }

    /** {@code offset} is a batch boundary from the first batch to the committed offset. */
    static HistorySnapshot createSnapshot(ShardResources shard, LogState source, long offset) {
        return new HistorySnapshot(
                shard.pageLoader,
                source,
                new LogPosition(source.epochs.findEpochOfOffset(offset), offset),
                source.captureHistory(offset, shard.getTickTimeMs()));
    }

    @Override
    public LogPosition start() {
        return start;
    }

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
    public ReadStatus loadPiece(int pieceIndex, int formatVersion, Runnable onLoaded) {
        ProducerPage page = history.findPage(pieceIndex, formatVersion);
        if (page == null) {
            return ReadStatus.OK;
        }
        if (pieceIndex != loadedPieceIndex) {
            loadedPieceIndex = pieceIndex;
            loadStatus = ReadStatus.PENDING;
            loadedBytes = null;
            loader.loadPage(source, page, bytes -> {
                loadedBytes = bytes;
                loadStatus = bytes == null ? ReadStatus.FAILED : ReadStatus.OK;
                onLoaded.run();
            });
        }
        return loadStatus;
    }

    @Override
    public SnapshotPiece encodePiece(int pieceIndex, int formatVersion) {
        return new SnapshotPiece(
                start,
                pieceIndex == 0,
                pieceIndex == getPieceCount() - 1,
                formatVersion,
                ByteBufUtil.getBytes(history.encodePiece(
                        pieceIndex, formatVersion, pieceIndex == loadedPieceIndex ? loadedBytes : null)));
    }
}
