package io.runflat.storage.segment;

import java.util.List;
import java.util.function.Consumer;

/** The logs, as background work on their segments sees them. Called on the background loop. */
public interface SegmentOwner {
    /** Records corrupt or missing batches for repair. */
    void reportCorruption(Segment segment, ReadResult.Corrupt range);

    /**
     * Passes the extents that {@code segment} provides to {@code callback}, on any thread, once no crash can add to
     * them. It is not called if there are none, or if one has known damage.
     */
    void listUndamagedExtents(Segment segment, Consumer<List<Extent>> callback);
}
