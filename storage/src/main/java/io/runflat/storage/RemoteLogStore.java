package io.runflat.storage;

import io.runflat.common.PartitionId;

/** One shard's access to the object store. Owned by the shard's event loop. */
public interface RemoteLogStore {
    /**
     * No safety rule depends on these times.
     *
     * @param deletionDelayMs from the deletion of records in the metadata to that of their objects
     * @param sweepIntervalMs between the listings that find objects which the store has written late
     */
    record CollectionTimes(long deletionDelayMs, long sweepIntervalMs) {}

    CollectionTimes getCollectionTimes();

    /**
     * Does no I/O.
     *
     * @param readListener runs when a read that returned {@link ReadStatus#PENDING} may have another result
     */
    RemoteLog openLog(PartitionId partitionId, Runnable readListener);

    /** Whether the latest probe has succeeded. A caller may then prefer the store to a peer. */
    boolean isAvailable();

    /** Like {@link #isAvailable}, but false already while the reads of clients stall, before one has timed out. */
    boolean isResponsive();
}
