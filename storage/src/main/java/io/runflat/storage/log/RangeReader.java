package io.runflat.storage.log;

import io.netty.buffer.ByteBuf;
import io.runflat.common.EventLoop;
import io.runflat.common.RecordBatches;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.RangeData;
import io.runflat.storage.RangeEncoding;
import io.runflat.storage.RemoteHead;
import io.runflat.storage.WorkClass;
import io.runflat.storage.WriteTimes;
import io.runflat.storage.memory.Chunk;
import io.runflat.storage.segment.Extent;
import io.runflat.storage.segment.ReadResult;
import io.runflat.storage.segment.Segment;
import io.runflat.storage.segment.SegmentQuery;
import java.util.function.Consumer;

/** Reads one log for {@link LogRanges#readRange}. Owned by the shard's event loop. */
final class RangeReader {
    private final JournaledLog log;
    private final DirectoryServices services;
    private final EventLoop loop;
    private final LogState state;
    private final DamageTracker damage;

    /** Where the last read ended, which saves the next one the index lookup. */
    private long hintSegmentId;

    private long hintOffset = -1;
    private long hintPosition;

    RangeReader(JournaledLog log, DamageTracker damage) {
        this.log = log;
        this.services = log.shard.services;
        this.loop = log.shard.loop;
        this.state = log.state;
        this.damage = damage;
    }

    void readRange(
            long offset, long endOffset, RangeEncoding encoding, WorkClass workClass, Consumer<RangeData> callback) {
        Extent extent = state.extents.findExtent(Math.max(offset, state.getStartOffset()));
        Runnable onGranted = () -> loop.execute(() -> startRead(offset, endOffset, encoding, callback));
        if (extent != null && extent.isHeld()) {
            long batchBytes = Math.min(
                    extent.estimateBytes(offset, endOffset),
                    encoding == RangeEncoding.STORED ? Long.MAX_VALUE : getMaxBytes());
            long sizeBytes = Math.min(getMaxBytes(), extent.segment().estimateStoredBytes(batchBytes));
            services.context().budget().requestOperation(workClass, sizeBytes, onGranted);
        } else {
            onGranted.run();
        }
    }

    private void startRead(long requestedOffset, long endOffset, RangeEncoding encoding, Consumer<RangeData> callback) {
        long offset = Math.max(requestedOffset, state.getStartOffset());
        Extent extent = state.extents.findExtent(offset);
        long damageEndOffset = state.integrity.findEndOfDamage(offset);
        if (log.isClosed() || offset >= endOffset) {
            callback.accept(new RangeData.Unavailable());
        } else if (extent == null) {
            readTail(offset, endOffset, Long.MAX_VALUE, callback);
        } else if (!extent.isHeld()) {
            callback.accept(describeUnheldRange(offset, extent.endOffset()));
        } else if (damageEndOffset > offset) {
            readTail(offset, endOffset, damageEndOffset, callback);
        } else {
            readExtent(extent, offset, endOffset, encoding, callback);
        }
    }

    private void readExtent(
            Extent extent, long offset, long endOffset, RangeEncoding encoding, Consumer<RangeData> callback) {
        Segment segment = extent.segment();
        long position =
                hintSegmentId == segment.id() && hintOffset == offset ? hintPosition : SegmentQuery.UNKNOWN_POSITION;
        SegmentQuery query = encoding == RangeEncoding.STORED
                ? new SegmentQuery.ReadStored(offset, position, getMaxBytes())
                : new SegmentQuery.ReadBatches(offset, position, getMaxBytes());
        services.segmentReader()
                .submitQuery(
                        extent.limitTo(endOffset),
                        state.epochs.createCopy(),
                        query,
                        result -> loop.execute(() -> {
                            if (result instanceof ReadResult.Batches(Chunk chunk, long endPosition)) {
                                ByteBuf data = chunk.getBuffer().slice(0, chunk.getSizeBytes());
                                OffsetRange range = new OffsetRange(chunk.getBaseOffset(), chunk.getEndOffset());
                                deliverData(extent, new ReadResult.Stored(data, range, endPosition), callback);
                            } else if (result instanceof ReadResult.Stored stored) {
                                deliverData(extent, stored, callback);
                            } else if (result instanceof ReadResult.Corrupt corrupt && log.containsExtent(extent)) {
                                damage.recordCorruption(extent, corrupt);
                                readTail(
                                        offset, endOffset, Math.min(corrupt.endOffset(), extent.endOffset()), callback);
                            } else {
                                callback.accept(new RangeData.Unavailable());
                            }
                        }));
    }

    private void deliverData(Extent extent, ReadResult.Stored stored, Consumer<RangeData> callback) {
        hintSegmentId = extent.segment().id();
        hintOffset = stored.range().endOffset();
        hintPosition = stored.endPosition();
        try {
            callback.accept(new RangeData.Records(
                    stored.data(),
                    stored.range(),
                    extent.endOffset(),
                    extent.segment().getTimes()));
        } finally {
            stored.data().release();
        }
    }

    /** Reports {@code missingEndOffset} if the tail lacks {@code offset}. */
    private void readTail(long offset, long endOffset, long missingEndOffset, Consumer<RangeData> callback) {
        Chunk chunk = state.tail.findChunk(offset);
        if (chunk == null) {
            callback.accept(describeUnheldRange(offset, missingEndOffset));
            return;
        }
        // On the heap, the copy would be a humongous object, and each of those can start a marking cycle.
        ByteBuf data = log.shard.memory.getBudget().allocateBuffer(computeMaxTailBytes(chunk, endOffset));
        long nextOffset = offset;
        while (chunk != null && nextOffset < endOffset && data.readableBytes() < getMaxBytes()) {
            RecordBatches.visitBatches(
                    chunk.getBuffer(),
                    chunk.findPosition(nextOffset),
                    chunk.getSizeBytes(),
                    nextOffset,
                    endOffset,
                    (buffer, index) -> {
                        data.writeBytes(buffer, index, RecordBatches.getSize(buffer, index));
                        return true;
                    });
            nextOffset = chunk.getEndOffset();
            chunk = state.tail.findChunk(nextOffset);
        }
        try {
            callback.accept(new RangeData.Records(
                    data,
                    new OffsetRange(RecordBatches.getBaseOffset(data, 0), Math.min(nextOffset, endOffset)),
                    state.tail.findContiguousEnd(offset),
                    WriteTimes.UNKNOWN));
        } finally {
            data.release();
        }
    }

    /** The read may start at the end of {@code first}, so that chunk does not count toward the limit. */
    private int computeMaxTailBytes(Chunk first, long endOffset) {
        int laterBytes = 0;
        Chunk chunk = state.tail.findChunk(first.getEndOffset());
        while (chunk != null && chunk.getBaseOffset() < endOffset && laterBytes < getMaxBytes()) {
            laterBytes += chunk.getSizeBytes();
            chunk = state.tail.findChunk(chunk.getEndOffset());
        }
        return first.getSizeBytes() + laterBytes;
    }

    /** A peer may declare missing offsets lost, so they end where the remote head covers the log. */
    private RangeData describeUnheldRange(long offset, long endOffset) {
        RemoteHead head = state.getRemoteHead();
        OffsetRange covered = head == null ? null : head.findCoveredRange(offset);
        if (covered != null && covered.containsOffset(offset)) {
            return new RangeData.Remote(Math.min(endOffset, covered.endOffset()));
        }
        return new RangeData.Missing(covered == null ? endOffset : Math.min(endOffset, covered.startOffset()));
    }

    private int getMaxBytes() {
        return services.context().config().segments().ioBytes();
    }
}
