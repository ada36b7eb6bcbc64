package io.runflat.storage;

/**
 * The kinds of background work on a data directory. Those that wait share its budget in proportion to their weights.
 */
public enum WorkClass {
    /** Catch-up of a replica without which its partition rejects writes. It never waits, and the others yield to it. */
    NEEDED_CATCH_UP(1),
    /** Appends of a replica that is behind its leader. */
    CATCH_UP(16),
    /** Segment reads for consumers and followers, and timestamp lookups. */
    REPLAY(8),
    /** Copying absent and corrupt ranges, on the source and on the destination. */
    BACKFILL(4),
    COMPACTION(2),
    /**
     * Compaction without which a log outgrows {@code retention.bytes}. Like a flush, it is not limited or charged. It
     * may write to half of a full directory's reserve.
     */
    NEEDED_COMPACTION(1),
    SCRUB(1),
    /** Segment reads for the uploads that reduce a backlog. */
    UPLOAD(8),
    /**
     * Segment reads for the uploads that keep pace with a log's growth. Like a flush, they are not limited or charged.
     */
    NEEDED_UPLOAD(1),

    /** The deferred second write of small batches. */
    SORT(4),

    /** The same for segments that have a reader, which gains more from it than from its own reads. */
    DEMANDED_SORT(32);

    private final int weight;

    WorkClass(int weight) {
        this.weight = weight;
    }

    public int getWeight() {
        return weight;
    }
}
