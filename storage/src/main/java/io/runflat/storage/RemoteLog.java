package io.runflat.storage;

import io.runflat.common.BatchSink;
import io.runflat.common.LogPosition;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one partition. It keeps no head, so each call passes the replica's current one. Owned by the shard's
 * event loop, on which all callbacks run, never inline. A callback also runs after {@link #close}.
 */
public interface RemoteLog {
    /** What a sweep does with a key. */
    enum Verdict {
        DELETE,
        KEEP,
        /** Keeps this key and all later ones. */
        STOP
    }

    /**
     * Like {@link BatchReader#read}, for an {@code offset} below the head's end. Stops at the head's end. Returns
     * {@link ReadStatus#FAILED} if the store is unavailable or the object is missing or corrupt; a later call tries
     * again. Returns {@link ReadStatus#LOST} for a lost range.
     */
    ReadStatus read(
            RemoteHead head, long offset, long endOffset, int maxBytes, boolean allowOversizedBatch, BatchSink sink);

    /** Returns the lost range for which {@link #read} has just returned {@link ReadStatus#LOST}, or null. */
    @Nullable
    LostRange findLostRange(RemoteHead head, long offset);

    /**
     * Like {@link LogRanges#readRange} with {@link RangeEncoding#BATCHES}, without read-ahead. The result is
     * {@link RangeData.Missing} only for a lost range, and {@link RangeData.Unavailable} after any failure.
     */
    void readRange(RemoteHead head, long offset, long endOffset, Consumer<RangeData> callback);

    /** Searches the batches below the head's end. Needs no request for a time above all of their timestamps. */
    void findBatch(RemoteHead head, TimestampQuery query, Consumer<BatchLookup> callback);

    /**
     * Passes to {@code callback} the valid end of the last object above {@code startOffset} whose entry satisfies
     * {@code isExpired}. That must imply that all earlier objects have expired. Passes {@code startOffset} or the end
     * of an earlier object if there is none or a footer is unreadable.
     */
    void findExpiredOffset(
            RemoteHead head, long startOffset, Predicate<ManifestEntry> isExpired, LongConsumer callback);

    /**
     * Passes a new upload to {@code callback} once the broker's upload memory has room for it. Uploads start in call
     * order. If the object of {@code previous} cannot be linked now, the upload is full from its start.
     *
     * @param previous the replica's head, or null if it has none above its log start
     * @param baseOffset the end of {@code previous} or the replica's log start, whichever is higher
     * @param expectedBytes an estimate of the size of the batches that are ready for upload
     */
    void startUpload(
            @Nullable RemoteHead previous,
            long baseOffset,
            int uploaderEpoch,
            long expectedBytes,
            Consumer<RemoteUpload> callback);

    /**
     * Lists the partition's objects by their end offsets, and deletes those that {@code rule} selects. {@code callback}
     * receives whether every request has succeeded.
     */
    void sweepObjects(Function<ObjectKey, Verdict> rule, Consumer<Boolean> callback);

    /**
     * Lists the partition's objects, and passes on the longest log of one history, or null unless that ends above
     * {@code offset}. It omits the objects whose footers are damaged.
     *
     * @param findEpochEnd returns the history's highest possible epoch up to the given one, with a bound of its end
     */
    void findUploadedLog(
            long offset,
            IntFunction<LogPosition> findEpochEnd,
            Consumer<@Nullable UploadedLog> onResult,
            Runnable onFailure);

    /** Logs and counts that no listed object has {@code offset}. */
    void reportMissingObject(long offset);

    /** Stops the calls of the read listener. */
    void close();
}
