package io.runflat.storage;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/**
 * Collects committed, consecutive offsets for one object. Owned by the shard's event loop. It holds upload memory until
 * it has reported its head or is aborted.
 */
public interface RemoteUpload {
    /**
     * What the footer stores besides the index and the manifest.
     *
     * @param markers those of the epochs that overlap the object, as {@link PartitionLog#listEpochMarkers} returns them
     * @param commitTimeMs an upper bound of the cluster time at which the last batch was committed
     */
    record Summary(List<EpochMarker> markers, long commitTimeMs, long logStartOffset) {}

    /** The offset after the data that has been appended. */
    long getEndOffset();

    /** Whether the object has reached its size, so that the caller should commit it. */
    boolean isFull();

    /**
     * Copies the {@code data} of a {@link RangeData.Records} in either encoding, whose {@code range} contains
     * {@link #getEndOffset}. Only the first call's range may start below it.
     */
    void appendData(ByteBuf data, OffsetRange range);

    /** {@code lost} contains {@link #getEndOffset}. */
    void appendLostRange(LostRange lost);

    /**
     * Stores the object, which has at least one offset, reads it back and then passes its head to {@code callback}.
     * Repeats failed requests with the same key and bytes until they succeed or the upload is aborted.
     */
    void commitUpload(Summary summary, Consumer<RemoteHead> callback);

    /** The callback of {@link #commitUpload} does not run afterwards. Has no effect once it has run. */
    void abortUpload();
}
