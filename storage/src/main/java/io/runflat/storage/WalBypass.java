package io.runflat.storage;

/**
 * Lets a leader append without its disk. The batches stay out of the WAL, so the durable position does not advance and
 * only other replicas commit them. Once committed, they can be dropped from memory, and become an absent range. Owned
 * by the shard's event loop.
 *
 * <p>Before any other mutation, and for a checkpoint, the log journals what it has bypassed: a skip for the dropped
 * batches, and then the others. A marker, a truncation, a snapshot or a lost range also ends the bypass. While drops
 * are allowed, a new start offset, remote head or integrity state is journaled only once the WAL's earlier entries are
 * durable.
 */
public interface WalBypass {
    boolean isActive();

    /**
     * Replaces {@link LogStore#hasCapacity} during a bypass. The batches that wait for the disk may fill the pinned
     * limit, so this uses the reserve.
     */
    boolean hasCapacity(int sizeBytes);

    /** Does nothing during a bypass. */
    void startBypass();

    /** Lasts until the bypass ends. Before this call, all batches stay in memory. */
    void allowDrops();

    /** Journals what was bypassed. Does nothing without a bypass. */
    void endBypass();
}
