package io.runflat.storage;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The longest log of one history that a listing of a partition's objects has shown. Owned by the shard's event loop.
 */
public interface UploadedLog {
    /**
     * Consecutive offsets of one object.
     *
     * @param markers include those of the epochs that overlap {@code range}, unless its footer is damaged
     * @param batches may exceed {@code range}; empty unless they were requested, and null if {@code range} is lost
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Piece(OffsetRange range, List<EpochMarker> markers, byte @Nullable [] batches) {}

    /** Has no lost ranges, since only a read of all pieces finds them. */
    RemoteHead getHead();

    /**
     * Passes on consecutive pieces from {@code offset}, which is below the head's end. The list is empty after a
     * failure that a later call may not have. {@code callback} never runs inline.
     *
     * @param batchOffset the pieces that end at or below it need no batches
     */
    void readPieces(long offset, long batchOffset, Consumer<List<Piece>> callback);
}
