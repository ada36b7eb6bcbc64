package io.runflat.storage.remote;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.MalformedDataException;
import io.runflat.common.PartitionId;
import io.runflat.common.store.ObjectStore;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads and verifies the footers and chunks of one partition's objects. Owned by the shard's event loop, on which the
 * callbacks run, never inline.
 */
final class ObjectReader {
    /**
     * The object that holds an offset.
     *
     * @param entry with the end of the offsets that the head reads from this object
     * @param followingLinks those after {@code entry} in the footer that listed it
     */
    record Location(ManifestEntry entry, Footer footer, List<Footer.Link> followingLinks) {}

    final RemoteStorage storage;
    final EventLoop loop;
    final PartitionId partitionId;
    private final Map<ObjectKey, CompletableFuture<Footer>> footerLoads = new HashMap<>(0);

    ObjectReader(RemoteStorage storage, EventLoop loop, PartitionId partitionId) {
        this.storage = storage;
        this.loop = loop;
        this.partitionId = partitionId;
    }

    /** Follows only the objects that end above {@code offset}, so those below the log start may be deleted. */
    void locateOffset(
            ManifestEntry head, long offset, Consumer<Location> onFound, Consumer<ObjectStoreException> onFailure) {
        followEntry(head, null, List.of(), offset, onFound, onFailure);
    }

    /**
     * Like {@link #locateOffset}, but continues from {@code previous} if {@code offset} is in that object or in one
     * that follows it in its group. A sequential reader then needs no footer twice, however many readers share the
     * cache.
     */
    void locateNextOffset(
            ManifestEntry head,
            @Nullable Location previous,
            long offset,
            Consumer<Location> onFound,
            Consumer<ObjectStoreException> onFailure) {
        if (previous != null && offset >= previous.entry().key().baseOffset()) {
            if (offset < previous.entry().validEndOffset()) {
                loop.execute(() -> onFound.accept(previous));
                return;
            }
            List<Footer.Link> links = previous.followingLinks();
            if (!links.isEmpty() && offset < links.getFirst().entry().validEndOffset()) {
                followEntry(
                        links.getFirst().entry(),
                        links.getFirst().predecessor(),
                        links.subList(1, links.size()),
                        offset,
                        onFound,
                        onFailure);
                return;
            }
        }
        locateOffset(head, offset, onFound, onFailure);
    }

    private void followEntry(
            ManifestEntry entry,
            @Nullable ManifestEntry predecessor,
            List<Footer.Link> followingLinks,
            long offset,
            Consumer<Location> onFound,
            Consumer<ObjectStoreException> onFailure) {
        loadFooter(
                entry,
                footer -> {
                    if (offset >= entry.key().baseOffset()) {
                        onFound.accept(new Location(entry, footer, followingLinks));
                        return;
                    }
                    List<Footer.Link> links = footer.links();
                    for (int index = 0; index < links.size(); index++) {
                        ManifestEntry linked = links.get(index).entry();
                        if (linked.validEndOffset() > offset) {
                            followEntry(
                                    linked.withValidEnd(Math.min(linked.validEndOffset(), entry.validEndOffset())),
                                    links.get(index).predecessor(),
                                    limitLinks(links.subList(index + 1, links.size()), entry.validEndOffset()),
                                    offset,
                                    onFound,
                                    onFailure);
                            return;
                        }
                    }
                    onFailure.accept(new ObjectStoreException(
                            ObjectStoreException.Reason.NOT_FOUND, "The manifest starts above offset " + offset));
                },
                failure -> {
                    if (failure.isDamage() && predecessor != null && offset < predecessor.validEndOffset()) {
                        long endOffset = Math.min(predecessor.validEndOffset(), entry.validEndOffset());
                        followEntry(predecessor.withValidEnd(endOffset), null, List.of(), offset, onFound, onFailure);
                    } else {
                        onFailure.accept(failure);
                    }
                });
    }

    private static List<Footer.Link> limitLinks(List<Footer.Link> links, long endOffset) {
        return links.stream()
                .filter(link -> link.entry().validEndOffset() <= endOffset)
                .toList();
    }

    /** See {@link Footer#readHeader}. */
    void loadHeader(ObjectKey key, Consumer<ManifestEntry> onLoaded, Consumer<ObjectStoreException> onFailure) {
        storage.readMemory.reserveUnits(
                Footer.HEADER_BYTES,
                loop,
                () -> readRange(
                        key, 0, Footer.HEADER_BYTES, stored -> Footer.readHeader(key, stored), onLoaded, onFailure));
    }

    void loadFooter(ManifestEntry entry, Consumer<Footer> onLoaded, Consumer<ObjectStoreException> onFailure) {
        Footer cached = storage.footers.findFooter(entry.key());
        if (cached != null) {
            loop.execute(() -> onLoaded.accept(cached));
        } else {
            StoreClient.continueOnLoop(
                    footerLoads.computeIfAbsent(entry.key(), _ -> startFooterLoad(entry)), loop, onLoaded, onFailure);
        }
    }

    private CompletableFuture<Footer> startFooterLoad(ManifestEntry entry) {
        CompletableFuture<Footer> result = new CompletableFuture<>();
        storage.readMemory.reserveUnits(
                entry.footerBytes(),
                loop,
                () -> readRange(
                        entry.key(),
                        entry.footerPosition(),
                        entry.footerBytes(),
                        stored -> Footer.readVerified(entry, stored),
                        footer -> {
                            storage.footers.addFooter(footer);
                            footerLoads.remove(entry.key());
                            result.complete(footer);
                        },
                        failure -> {
                            footerLoads.remove(entry.key());
                            result.completeExceptionally(failure);
                        }));
        return result;
    }

    /** The read memory that {@link #loadChunks} needs. */
    static long measureMemory(List<Footer.Chunk> chunks) {
        return chunks.stream()
                .mapToLong(chunk -> (long) chunk.storedBytes() + chunk.batchBytes())
                .sum();
    }

    /**
     * Loads consecutive chunks with one request, for which the caller has reserved {@link #measureMemory}. The caller
     * releases each buffer with {@link #releaseChunk}. A failure releases the reservation.
     */
    void loadChunks(
            ObjectKey key,
            List<Footer.Chunk> chunks,
            Consumer<List<ByteBuf>> onLoaded,
            Consumer<ObjectStoreException> onFailure) {
        int storedBytes = chunks.stream().mapToInt(Footer.Chunk::storedBytes).sum();
        readRange(
                key,
                chunks.getFirst().position(),
                storedBytes,
                stored -> decodeChunks(key, chunks, stored),
                onLoaded,
                failure -> {
                    storage.readMemory.releaseUnits(measureMemory(chunks) - storedBytes);
                    onFailure.accept(failure);
                });
    }

    void releaseChunk(Footer.Chunk chunk, ByteBuf batches) {
        batches.release();
        storage.readMemory.releaseUnits(chunk.batchBytes());
    }

    /** The batches are valid only during {@code onLoaded}. */
    void readChunk(
            ObjectKey key, Footer.Chunk chunk, Consumer<ByteBuf> onLoaded, Consumer<ObjectStoreException> onFailure) {
        storage.readMemory.reserveUnits(
                measureMemory(List.of(chunk)),
                loop,
                () -> loadChunks(
                        key,
                        List.of(chunk),
                        buffers -> {
                            onLoaded.accept(buffers.getFirst());
                            releaseChunk(chunk, buffers.getFirst());
                        },
                        onFailure));
    }

    private List<ByteBuf> decodeChunks(ObjectKey key, List<Footer.Chunk> chunks, ByteBuf stored) {
        List<ByteBuf> buffers = new ArrayList<>();
        try {
            for (Footer.Chunk chunk : chunks) {
                buffers.add(storage.allocator.directBuffer(chunk.batchBytes()));
                int index = (int) (chunk.position() - chunks.getFirst().position());
                ChunkDecoder.decodeChunk(key, chunk, stored, index, buffers.getLast());
            }
            return buffers;
        } catch (MalformedDataException e) {
            buffers.forEach(ByteBuf::release);
            throw e;
        }
    }

    /** Runs {@code decoder} on a worker, and then releases {@code length} bytes of read memory. */
    private <T> void readRange(
            ObjectKey key,
            long position,
            int length,
            Function<ByteBuf, T> decoder,
            Consumer<T> onDecoded,
            Consumer<ObjectStoreException> onFailure) {
        String name = StoreClient.formatKey(partitionId, key);
        CompletableFuture<T> decoded = CompletableFuture.supplyAsync(
                        () -> storage.allocator.directBuffer(length).writerIndex(length), storage.workers)
                .thenCompose(stored -> storage.client
                        .readRange(name, position, stored.nioBuffer(), ObjectStore.Priority.FOREGROUND)
                        .thenApplyAsync(_ -> decodeRange(decoder, stored), storage.workers)
                        .whenComplete((_, _) -> {
                            stored.release();
                            storage.readMemory.releaseUnits(length);
                        }));
        StoreClient.continueOnLoop(decoded, loop, onDecoded, failure -> {
            if (failure.isDamage()) {
                storage.client.reportDamage(name, failure);
            }
            onFailure.accept(failure);
        });
    }

    private static <T> T decodeRange(Function<ByteBuf, T> decoder, ByteBuf stored) {
        try {
            return decoder.apply(stored);
        } catch (MalformedDataException e) {
            throw new CompletionException(
                    new ObjectStoreException(ObjectStoreException.Reason.CORRUPT, String.valueOf(e.getMessage()), e));
        }
    }
}
