package io.runflat.storage.remote;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.BatchSink;
import io.runflat.common.ClusterTime;
import io.runflat.common.LogPosition;
import io.runflat.common.RecordBatches;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.storage.BatchLookup;
import io.runflat.storage.CompactionState;
import io.runflat.storage.EpochMarker;
import io.runflat.storage.LostRange;
import io.runflat.storage.ManifestEntry;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.ReadStatus;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.RemoteLog;
import io.runflat.storage.RemoteUpload;
import io.runflat.storage.TimestampQuery;
import io.runflat.storage.UploadedLog;
import io.runflat.storage.WriteTimes;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps no state per object, so a replica's heap does not grow with its retention. */
final class ObjectLog implements RemoteLog {
    /** The oldest object that had not expired at the last search, and the end of the objects before it. */
    private record RetainedObject(EpochMarker marker, long startOffset, ManifestEntry entry) {}

    private final ObjectReader reader;
    private final Runnable readListener;
    private @Nullable ChunkCache cache;
    private @Nullable RetainedObject oldestRetained;
    private boolean isClosed;

    ObjectLog(ObjectReader reader, Runnable readListener) {
        this.reader = reader;
        this.readListener = readListener;
    }

    @Override
    public ReadStatus read(
            RemoteHead head, long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink) {
        if (isClosed) {
            return ReadStatus.FAILED;
        }
        if (cache == null) {
            cache = new ChunkCache(reader, () -> {
                if (!isClosed) {
                    readListener.run();
                }
            });
        }
        return cache.read(head, offset, endOffset, maxBytes, allowOversizedBatch, sink);
    }

    @Override
    public @Nullable LostRange findLostRange(RemoteHead head, long offset) {
        return cache == null ? null : cache.findLostRange(offset);
    }

    @Override
    public void readRange(RemoteHead head, long offset, long endOffset, Consumer<RangeData> callback) {
        Consumer<ObjectStoreException> onFailure = _ -> callback.accept(new RangeData.Unavailable());
        if (offset >= Math.min(endOffset, head.getEndOffset())) {
            reader.loop.execute(() -> callback.accept(new RangeData.Unavailable()));
            return;
        }
        reader.locateOffset(
                head.entry(),
                offset,
                location -> {
                    Footer.Chunk chunk =
                            location.footer().chunks().get(location.footer().findChunk(offset));
                    long limitOffset =
                            Math.min(chunk.range().endOffset(), location.entry().validEndOffset());
                    if (chunk.lost() != null) {
                        callback.accept(new RangeData.Missing(limitOffset));
                    } else {
                        reader.readChunk(
                                location.entry().key(),
                                chunk,
                                batches -> callback.accept(copyRecords(
                                        location.entry(), batches, offset, Math.min(endOffset, limitOffset))),
                                onFailure);
                    }
                },
                onFailure);
    }

    private static RangeData copyRecords(ManifestEntry entry, ByteBuf batches, long offset, long endOffset) {
        ByteBuf data = Unpooled.buffer(batches.writerIndex());
        long[] dataEndOffset = {offset};
        RecordBatches.visitBatches(batches, 0, batches.writerIndex(), offset, endOffset, (buffer, index) -> {
            data.writeBytes(buffer, index, RecordBatches.getSize(buffer, index));
            dataEndOffset[0] = RecordBatches.getEndOffset(buffer, index);
            return true;
        });
        return new RangeData.Records(
                data,
                new OffsetRange(RecordBatches.getBaseOffset(data, 0), dataEndOffset[0]),
                entry.validEndOffset(),
                new WriteTimes(entry.commitTimeMs(), CompactionState.NOT_COMPACTED));
    }

    @Override
    public void findBatch(RemoteHead head, TimestampQuery query, Consumer<BatchLookup> callback) {
        new RemoteBatchSearch(reader, query, head.logStartOffset(), callback).start(head.entry());
    }

    @Override
    public void findExpiredOffset(
            RemoteHead head, long startOffset, Predicate<ManifestEntry> isExpired, LongConsumer callback) {
        RetainedObject known = oldestRetained;
        if (head.getEndOffset() <= startOffset || isExpired.test(head.entry())) {
            reader.loop.execute(() -> callback.accept(Math.max(startOffset, head.getEndOffset())));
        } else if (known != null
                && known.marker().equals(head.lastMarker())
                && ClusterTime.isSameTimeline(
                        known.entry().commitTimeMs(), head.entry().commitTimeMs())
                && known.startOffset() <= startOffset
                && startOffset < known.entry().validEndOffset()
                && !isExpired.test(known.entry())) {
            reader.loop.execute(() -> callback.accept(startOffset));
        } else {
            searchExpiredObjects(head, head.entry(), startOffset, isExpired, callback);
        }
    }

    /** The object of {@code retained} has not expired, and the offsets below {@code expiredOffset} have. */
    private void searchExpiredObjects(
            RemoteHead head,
            ManifestEntry retained,
            long expiredOffset,
            Predicate<ManifestEntry> isExpired,
            LongConsumer callback) {
        if (retained.key().baseOffset() <= expiredOffset) {
            oldestRetained = new RetainedObject(head.lastMarker(), expiredOffset, retained);
            reader.loop.execute(() -> callback.accept(expiredOffset));
            return;
        }
        reader.loadFooter(
                retained,
                footer -> {
                    // An entry with an unknown time expires only with a later one.
                    long offset = footer.links().stream()
                            .map(Footer.Link::entry)
                            .filter(entry -> entry.validEndOffset() <= head.getEndOffset() && isExpired.test(entry))
                            .mapToLong(ManifestEntry::validEndOffset)
                            .reduce(expiredOffset, Math::max);
                    for (Footer.Link link : footer.links()) {
                        if (link.entry().validEndOffset() > offset) {
                            searchExpiredObjects(head, link.entry(), offset, isExpired, callback);
                            return;
                        }
                    }
                    oldestRetained = new RetainedObject(head.lastMarker(), offset, retained);
                    callback.accept(offset);
                },
                _ -> callback.accept(expiredOffset));
    }

    @Override
    public void startUpload(
            @Nullable RemoteHead previous,
            long baseOffset,
            int uploaderEpoch,
            long expectedBytes,
            Consumer<RemoteUpload> callback) {
        ObjectUpload.startUpload(reader, previous, baseOffset, uploaderEpoch, expectedBytes, callback);
    }

    @Override
    public void sweepObjects(Function<ObjectKey, Verdict> rule, Consumer<Boolean> callback) {
        PrefixSweep.startSweep(
                reader.storage,
                reader.loop,
                StoreClient.formatDataPrefix(reader.partitionId),
                name -> {
                    ObjectKey key = ObjectKey.parseName(name);
                    return key == null ? Verdict.KEEP : rule.apply(key);
                },
                callback);
    }

    @Override
    public void findUploadedLog(
            long offset,
            IntFunction<LogPosition> findEpochEnd,
            Consumer<@Nullable UploadedLog> onResult,
            Runnable onFailure) {
        new LastUploadSearch(reader, offset, findEpochEnd, onResult, onFailure).startSearch();
    }

    @Override
    public void reportMissingObject(long offset) {
        reader.storage.client.reportDamage(
                StoreClient.formatDataPrefix(reader.partitionId) + "*",
                new ObjectStoreException(ObjectStoreException.Reason.NOT_FOUND, "No listed key has offset " + offset));
    }

    @Override
    public void close() {
        isClosed = true;
        if (cache != null) {
            cache.clearEntries();
        }
    }
}
