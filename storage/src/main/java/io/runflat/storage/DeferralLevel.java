package io.runflat.storage;

/** The logs whose small batches a directory leaves unsorted in its WAL files. Each level includes the previous one. */
public enum DeferralLevel {
    NONE(1),

    /** Consumers, catch-up and backfill still find a sorted copy on the leader. */
    FOLLOWERS(0.4),
    ALL(0.2);

    private final double flushShare;

    DeferralLevel(double flushShare) {
        this.flushShare = flushShare;
    }

    /** The expected bytes of flushes with three replicas, relative to those without a deferral. */
    public double getFlushShare() {
        return flushShare;
    }

    /** Returns whether this level defers the writes of a log with {@code config}. */
    public boolean includesLog(LogConfig config) {
        return config.deferralLevel() != NONE && compareTo(config.deferralLevel()) >= 0;
    }
}
