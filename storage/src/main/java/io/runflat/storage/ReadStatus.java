package io.runflat.storage;

public enum ReadStatus {
    /** The sink received zero or more batches. */
    OK,
    /** The first batch is not in memory. A disk read has started, and the log's listener is told when it ends. */
    PENDING,
    /** The first batch is corrupt or the directory has failed. */
    FAILED,
    /** No replica could supply the first batch; see {@link LogDamage}. */
    LOST,
    /** This replica has not copied the first batch from a peer yet. The log's listener is told when a range arrives. */
    ABSENT
}
