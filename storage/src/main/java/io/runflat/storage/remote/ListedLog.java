package io.runflat.storage.remote;

import io.netty.buffer.ByteBufUtil;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.UploadedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads through the manifest of a head. The listed keys only show where it continues after a damaged footer. */
final class ListedLog implements UploadedLog {
    private static final int MAX_CONCURRENT_CHUNKS = 8;

    private final ObjectReader reader;
    private final RemoteHead head;
    private final List<ObjectKey> keys;
    private final DamageConfirmation damage = new DamageConfirmation();

    private ObjectReader.@Nullable Location location;

    ListedLog(ObjectReader reader, RemoteHead head, List<ObjectKey> keys) {
        this.reader = reader;
        this.head = head;
        this.keys = keys;
    }

    @Override
    public RemoteHead getHead() {
        return head;
    }

    @Override
    public void readPieces(long offset, long batchOffset, Consumer<List<Piece>> callback) {
        reader.locateNextOffset(
                head.entry(),
                location,
                offset,
                found -> {
                    location = found;
                    readChunks(found, offset, batchOffset, callback);
                },
                failure -> callback.accept(
                        isConfirmedLoss(failure, offset)
                                ? List.of(new Piece(new OffsetRange(offset, findNextObject(offset)), List.of(), null))
                                : List.of()));
    }

    private boolean isConfirmedLoss(ObjectStoreException failure, long offset) {
        return DamageConfirmation.isLoss(failure) && damage.confirmLoss(offset);
    }

    private long findNextObject(long offset) {
        return keys.stream()
                .mapToLong(ObjectKey::baseOffset)
                .filter(baseOffset -> baseOffset > offset)
                .reduce(head.getEndOffset(), Math::min);
    }

    private void readChunks(
            ObjectReader.Location object, long offset, long batchOffset, Consumer<List<Piece>> callback) {
        List<CompletableFuture<@Nullable Piece>> reads = new ArrayList<>();
        long endOffset = object.entry().validEndOffset();
        for (long nextOffset = offset; nextOffset < endOffset && reads.size() < MAX_CONCURRENT_CHUNKS; ) {
            Footer.Chunk chunk = object.footer().chunks().get(object.footer().findChunk(nextOffset));
            OffsetRange range = new OffsetRange(
                    nextOffset, Math.min(endOffset, chunk.range().endOffset()));
            reads.add(readChunk(object.footer(), chunk, range, range.endOffset() > batchOffset, reads.isEmpty()));
            nextOffset = range.endOffset();
        }
        var _ = CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> reader.loop.execute(() -> callback.accept(listLeadingPieces(reads))));
    }

    /** Only the first chunk of a call can be lost, so that consecutive failures have the same offset. */
    private CompletableFuture<@Nullable Piece> readChunk(
            Footer footer, Footer.Chunk chunk, OffsetRange range, boolean needsBatches, boolean isFirst) {
        List<EpochMarker> markers = footer.summary().markers().stream()
                .filter(marker -> marker.offset() < range.endOffset())
                .toList();
        CompletableFuture<@Nullable Piece> result = new CompletableFuture<>();
        if (chunk.lost() != null || !needsBatches) {
            result.complete(new Piece(range, markers, chunk.lost() != null ? null : new byte[0]));
        } else {
            reader.readChunk(
                    footer.key(),
                    chunk,
                    batches -> result.complete(
                            new Piece(range, markers, ByteBufUtil.getBytes(batches, 0, batches.writerIndex()))),
                    failure -> result.complete(
                            isFirst && isConfirmedLoss(failure, range.startOffset())
                                    ? new Piece(range, markers, null)
                                    : null));
        }
        return result;
    }

    private static List<Piece> listLeadingPieces(List<CompletableFuture<@Nullable Piece>> reads) {
        List<Piece> pieces = new ArrayList<>();
        for (CompletableFuture<@Nullable Piece> read : reads) {
            Piece piece = read.resultNow();
            if (piece == null) {
                break;
            }
            pieces.add(piece);
        }
        return pieces;
    }
}
