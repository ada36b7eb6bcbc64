package io.runflat.kafka.restore;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.common.store.ObjectStoreException;
import io.runflat.kafka.restore.RestoreReport.Reason;
import io.runflat.storage.ObjectKey;
import io.runflat.storage.OffsetRange;
import io.runflat.storage.remote.BucketReader;
import io.runflat.storage.remote.StoredObject;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's last history from a listing of its objects, and accounts for every offset up to their end. It
 * follows no manifest, so a damaged object hides no other, and another leader's object can stand in for it.
 */
final class BatchCursor {
    sealed interface Step {
        /** {@code bytes} holds one batch, whose offsets below {@code startOffset} do not count. */
        record Batch(ByteBuf bytes, long startOffset) implements Step {}

        record Gap(OffsetRange range, Reason reason) implements Step {}
    }

    /** {@code keys} is in the order of their base offsets. No batch to be read has an epoch below {@code minEpoch}. */
    record Source(BucketReader bucket, String dataPrefix, List<ObjectKey> keys, SourceHistory history, int minEpoch) {}

    /** An object whose base offset the cursor has reached. */
    private static final class Candidate {
        final ObjectKey key;
        long endOffset;
        boolean isOpened;

        @Nullable
        StoredObject object;

        Candidate(ObjectKey key, long endOffset) {
            this.key = key;
            this.endOffset = endOffset;
        }
    }

    private final Source source;
    private final List<Candidate> candidates = new ArrayList<>();
    private int keyIndex;
    private long offset;

    /** A log's epochs ascend, so a lower one is another history's, even if the metadata has lost that fork. */
    private int minEpoch;

    /** The rest of the current chunk. */
    private ByteBuf batches = Unpooled.EMPTY_BUFFER;

    BatchCursor(Source source, long startOffset) {
        this.source = source;
        this.offset = startOffset;
        this.minEpoch = source.minEpoch();
    }

    long getOffset() {
        return offset;
    }

    /** Moves forward to {@code target}. */
    void skipTo(long target) {
        offset = target;
    }

    /** Returns null at the end of the objects. */
    @Nullable
    Step readStep() throws ObjectStoreException {
        Step step = takeBatch();
        if (step != null) {
            return step;
        }
        long gapEndOffset = updateCandidates();
        Reason reason = Reason.NO_OBJECT;
        for (Candidate candidate : candidates) {
            boolean isKnown = candidate.key.uploaderEpoch()
                    <= source.history().partition().leaderEpoch();
            StoredObject object = isKnown ? openObject(candidate) : null;
            StoredObject.Chunk chunk = object == null ? null : object.readChunk(offset);
            if (chunk == null) {
                reason = isKnown ? Reason.DAMAGED : Reason.UNKNOWN_HISTORY;
                gapEndOffset = Math.min(gapEndOffset, candidate.endOffset);
            } else if (chunk.batches() == null) {
                reason = chunk.isLost() ? Reason.LOST : Reason.DAMAGED;
                gapEndOffset = Math.min(
                        gapEndOffset,
                        Math.min(candidate.endOffset, chunk.range().endOffset()));
            } else {
                batches = chunk.batches();
                step = takeBatch();
                if (step != null) {
                    return step;
                }
                // The rest of this object belongs to a discarded history.
                candidate.endOffset = offset;
            }
        }
        return gapEndOffset == Long.MAX_VALUE ? null : skipGap(gapEndOffset, reason);
    }

    /** Returns null at the end of the chunk, or at a batch of a discarded history. */
    private @Nullable Step takeBatch() {
        while (batches.isReadable()) {
            ByteBuf batch = batches.readSlice(RecordBatches.getSize(batches, batches.readerIndex()));
            long endOffset = RecordBatches.getEndOffset(batch, 0);
            if (endOffset <= offset) {
                continue;
            }
            int epoch = RecordBatches.getLeaderEpoch(batch, 0);
            if (epoch < minEpoch || !source.history().containsBatch(epoch, endOffset)) {
                batches = Unpooled.EMPTY_BUFFER;
            } else if (RecordBatches.isPlaceholder(batch, 0)) {
                return skipGap(endOffset, Reason.LOST);
            } else {
                Step step = new Step.Batch(batch, offset);
                offset = endOffset;
                minEpoch = epoch;
                return step;
            }
        }
        return null;
    }

    private Step skipGap(long endOffset, Reason reason) {
        Step gap = new Step.Gap(new OffsetRange(offset, endOffset), reason);
        offset = endOffset;
        return gap;
    }

    /** Returns the base offset of the next object, or {@link Long#MAX_VALUE}. */
    private long updateCandidates() {
        candidates.removeIf(candidate -> candidate.endOffset <= offset);
        for (; keyIndex < source.keys().size(); keyIndex++) {
            ObjectKey key = source.keys().get(keyIndex);
            long endOffset = source.history().findCommonEndOffset(key.getEndPosition());
            if (endOffset > Math.max(offset, key.baseOffset())) {
                if (key.baseOffset() > offset) {
                    return key.baseOffset();
                }
                candidates.add(new Candidate(key, endOffset));
                candidates.sort(Comparator.comparingInt(candidate -> -candidate.key.uploaderEpoch()));
            }
        }
        return Long.MAX_VALUE;
    }

    private @Nullable StoredObject openObject(Candidate candidate) throws ObjectStoreException {
        if (!candidate.isOpened) {
            candidate.object = StoredObject.openObject(source.bucket(), source.dataPrefix(), candidate.key);
            candidate.isOpened = true;
        }
        return candidate.object;
    }
}
