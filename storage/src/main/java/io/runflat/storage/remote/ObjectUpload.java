package io.runflat.storage.remote;

import static io.runflat.common.Checks.checkState;

import io.netty.buffer.ByteBuf;
import io.runflat.common.CodeProbes;
import io.runflat.common.EventLoop;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LostRange;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteUpload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Encodes, stores and verifies one object. Owned by the shard's event loop. */
final class ObjectUpload implements RemoteUpload {
    private static final long MIN_RETRY_DELAY_MS = 100;
    private static final long MAX_RETRY_DELAY_MS = 5_000;
    private static final long UNLINKED_RETRY_DELAY_MS = 1_000;

    /** No group of links reaches this level, so none replaces such a link. */
    private static final int UNGROUPED_LEVEL = Integer.MAX_VALUE;

    private final ObjectReader reader;
    private final RemoteStorage storage;
    private final EventLoop loop;
    private final @Nullable RemoteHead previous;
    private final long baseOffset;
    private final int uploaderEpoch;
    private final long targetBytes;
    private final List<ObjectEncoder.Piece> pieces = new ArrayList<>();
    private long endOffset;
    private int sizeBytes;
    private ObjectEncoder.@Nullable Result object;
    private long retryDelayMs = MIN_RETRY_DELAY_MS;

    /** A committed upload frees its memory at its next step, because a request or a worker may still use it. */
    private boolean isCommitted;

    private boolean isEnded;

    private ObjectUpload(
            ObjectReader reader, @Nullable RemoteHead previous, long baseOffset, int uploaderEpoch, long targetBytes) {
        this.reader = reader;
        this.storage = reader.storage;
        this.loop = reader.loop;
        this.previous = previous;
        this.baseOffset = baseOffset;
        this.uploaderEpoch = uploaderEpoch;
        this.targetBytes = targetBytes;
        this.endOffset = baseOffset;
    }

    /** See {@link RemoteLog#startUpload}. */
    static void startUpload(
            ObjectReader reader,
            @Nullable RemoteHead previous,
            long baseOffset,
            int uploaderEpoch,
            long expectedBytes,
            Consumer<RemoteUpload> callback) {
        checkState(previous == null || previous.getEndOffset() <= baseOffset, "An upload starts below its head");
        RemoteConfig config = reader.storage.config;
        long targetBytes = Math.min(Math.max(0, expectedBytes) / 8 * 9 + config.chunkBytes(), config.objectBytes());
        ObjectUpload upload = new ObjectUpload(reader, previous, baseOffset, uploaderEpoch, targetBytes);
        Runnable reserveMemory = () -> reader.storage.uploadMemory.reserveUnits(
                upload.getReservedBytes(), reader.loop, () -> callback.accept(upload));
        if (previous == null || previous.getEndOffset() < baseOffset) {
            reserveMemory.run();
            return;
        }
        // The memory is the whole broker's, so an upload that cannot link its predecessor must not hold any.
        reader.locateOffset(previous.entry(), baseOffset - 1, _ -> reserveMemory.run(), failure -> {
            if (canLinkWithoutFooter(previous.entry(), failure)) {
                reserveMemory.run();
            } else {
                var full = new ObjectUpload(reader, previous, baseOffset, uploaderEpoch, /* targetBytes= */ 0);
                reader.loop.scheduleMs(UNLINKED_RETRY_DELAY_MS, () -> callback.accept(full));
            }
        });
    }

    /** One damaged object must not stop the uploads. Its link leads to the earlier ones once it is restored. */
    private static boolean canLinkWithoutFooter(ManifestEntry head, ObjectStoreException failure) {
        return failure.isDamage() && !head.isTruncated();
    }

    /** The object exists beside its input, and then beside the copy that is read back. */
    private long getReservedBytes() {
        return 2 * targetBytes;
    }

    @Override
    public long getEndOffset() {
        return endOffset;
    }

    @Override
    public boolean isFull() {
        return sizeBytes >= targetBytes;
    }

    @Override
    public void appendData(ByteBuf data, OffsetRange range) {
        OffsetRange added = advanceEnd(range, data.readableBytes());
        ByteBuf copy = storage.allocator.directBuffer(data.readableBytes());
        pieces.add(
                new ObjectEncoder.Piece.Stored(copy.writeBytes(data, data.readerIndex(), data.readableBytes()), added));
    }

    @Override
    public void appendLostRange(LostRange lost) {
        pieces.add(new ObjectEncoder.Piece.Lost(lost, advanceEnd(lost.range(), lost.sequences().length)));
    }

    private OffsetRange advanceEnd(OffsetRange range, int addedBytes) {
        checkState(
                !isEnded && !isCommitted && range.containsOffset(endOffset),
                "A range does not continue an open upload: range=%s, endOffset=%s",
                range,
                endOffset);
        OffsetRange added = new OffsetRange(endOffset, range.endOffset());
        endOffset = range.endOffset();
        sizeBytes += addedBytes;
        return added;
    }

    @Override
    public void commitUpload(Summary summary, Consumer<RemoteHead> callback) {
        checkState(!isEnded && !isCommitted && endOffset > baseOffset, "An upload is empty or has ended");
        isCommitted = true;
        EpochMarker lastMarker = summary.markers().reversed().stream()
                .filter(marker -> marker.offset() < endOffset)
                .findFirst()
                .orElseThrow();
        ObjectKey key = new ObjectKey(endOffset, lastMarker.epoch(), baseOffset, uploaderEpoch, storage.generateId());
        findLinks(
                summary.logStartOffset(),
                links -> encodeObject(
                        key,
                        summary,
                        links,
                        encoded -> storeObject(encoded, () -> {
                            storage.footers.addFooter(encoded.footer());
                            isEnded = true;
                            releaseMemory();
                            callback.accept(new RemoteHead(encoded.entry(), lastMarker, summary.logStartOffset()));
                        })));
    }

    private void findLinks(long logStartOffset, Consumer<List<Footer.Link>> callback) {
        if (previous == null || previous.getEndOffset() <= logStartOffset) {
            callback.accept(List.of());
            return;
        }
        checkState(previous.getEndOffset() == baseOffset, "An upload leaves a gap above the log start");
        ManifestEntry head = previous.entry();
        reader.locateOffset(
                head,
                baseOffset - 1,
                location -> runStep(() -> {
                    ManifestEntry parent = location.footer()
                            .createEntry(
                                    location.entry().footerPosition(),
                                    location.entry().footerChecksum(),
                                    baseOffset);
                    callback.accept(
                            location.footer().createSuccessorLinks(parent, storage.config.manifestFanOut()).stream()
                                    .filter(link -> link.entry().validEndOffset() > logStartOffset)
                                    .toList());
                }),
                failure -> {
                    if (canLinkWithoutFooter(head, failure)) {
                        runStep(() -> callback.accept(List.of(new Footer.Link(head, UNGROUPED_LEVEL))));
                    } else {
                        scheduleRetry(() -> findLinks(logStartOffset, callback));
                    }
                });
    }

    private void encodeObject(
            ObjectKey key, Summary summary, List<Footer.Link> links, Consumer<ObjectEncoder.Result> callback) {
        List<ObjectEncoder.Piece> input = List.copyOf(pieces);
        pieces.clear();
        long startTotalBytes = links.isEmpty() ? 0 : links.getLast().entry().totalBytes();
        int expectedBytes = sizeBytes + storage.config.blockBytes();
        CompletableFuture<ObjectEncoder.Result> encoded = CompletableFuture.supplyAsync(
                () -> new ObjectEncoder(
                                storage.config, storage.allocator, storage.blockBuilders.get(), key, expectedBytes)
                        .encodeObject(input, startTotalBytes, summary, links),
                storage.workers);
        StoreClient.continueOnLoop(
                encoded,
                loop,
                result -> {
                    object = result;
                    runStep(() -> callback.accept(result));
                },
                failure -> {
                    throw new IllegalStateException("Encoding an object sends no request", failure);
                });
    }

    /** The identity check keeps the peers from evicting records that only another store has. */
    private void storeObject(ObjectEncoder.Result encoded, Runnable onVerified) {
        String name = StoreClient.formatKey(reader.partitionId, encoded.entry().key());
        CompletableFuture<Void> stored = storage.client
                .verifyIdentity(ObjectStore.Priority.BACKGROUND)
                .thenCompose(_ ->
                        storage.client.putObject(name, encoded.data().nioBuffer(), ObjectStore.Priority.BACKGROUND));
        StoreClient.continueOnLoop(
                stored,
                loop,
                _ -> runStep(() -> readBackObject(name, encoded, onVerified)),
                _ -> scheduleRetry(() -> storeObject(encoded, onVerified)));
    }

    /** Only a wrong object is stored again, so that a throttled store gets no more PUTs. */
    private void readBackObject(String name, ObjectEncoder.Result encoded, Runnable onVerified) {
        StoreClient.continueOnLoop(
                verifyObject(name, encoded.data()),
                loop,
                _ -> runStep(onVerified),
                failure -> scheduleRetry(
                        failure.isDamage()
                                ? () -> storeObject(encoded, onVerified)
                                : () -> readBackObject(name, encoded, onVerified)));
    }

    private CompletableFuture<Void> verifyObject(String name, ByteBuf expected) {
        ByteBuf copy = storage.allocator.directBuffer(expected.readableBytes()).writerIndex(expected.readableBytes());
        return storage.client
                .readRange(name, 0, copy.nioBuffer(), ObjectStore.Priority.BACKGROUND)
                .thenRunAsync(
                        () -> {
                            if (!copy.nioBuffer().equals(expected.nioBuffer())) {
                                throw new CompletionException(new ObjectStoreException(
                                        ObjectStoreException.Reason.CORRUPT,
                                        "It differs from the bytes that were uploaded"));
                            }
                        },
                        storage.workers)
                .whenComplete((_, failure) -> {
                    copy.release();
                    if (failure != null
                            && ObjectStoreException.unwrapFailure(failure).isDamage()) {
                        storage.client.reportDamage(name, ObjectStoreException.unwrapFailure(failure));
                    }
                });
    }

    private void scheduleRetry(Runnable step) {
        CodeProbes.recordHit("storage.upload_retry");
        long delayMs = retryDelayMs - Math.floorMod(storage.generateId(), retryDelayMs / 2);
        runStep(() -> loop.scheduleMs(delayMs, () -> runStep(step)));
        retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
    }

    private void runStep(Runnable step) {
        if (isEnded) {
            releaseMemory();
        } else {
            step.run();
        }
    }

    @Override
    public void abortUpload() {
        if (!isEnded && !isCommitted) {
            releaseMemory();
        }
        isEnded = true;
    }

    private void releaseMemory() {
        for (ObjectEncoder.Piece piece : pieces) {
            if (piece instanceof ObjectEncoder.Piece.Stored stored) {
                stored.data().release();
            }
        }
        if (object != null) {
            object.data().release();
        }
        storage.uploadMemory.releaseUnits(getReservedBytes());
    }
}
