package io.runflat.groups.model;

/**
 * The cluster times between which one connection's latest pipelined offset commits and deletions were stamped. One in
 * that period counts as the connection's own unless the coordinator has recorded another writer. Thread-safe.
 */
public final class CommitPeriod {
    private long idleStartMs = Long.MIN_VALUE;
    private long startMs = Long.MIN_VALUE;
    private long endMs = Long.MIN_VALUE;

    /**
     * Adds a commit stamped from {@code fromMs} to {@code toMs}, whose connection had no response since
     * {@code idleStartMs}.
     */
    public synchronized void addCommit(long idleStartMs, long fromMs, long toMs) {
        if (endMs <= idleStartMs) {
            this.idleStartMs = idleStartMs;
            startMs = fromMs;
        }
        endMs = Math.max(endMs, toMs);
    }

    /**
     * Returns the idle time start of the period's first commit, or {@link Long#MIN_VALUE}. All own commits after it are
     * in the period.
     */
    public synchronized long getIdleStartMs() {
        return idleStartMs;
    }

    public synchronized boolean containsTime(long timeMs) {
        return startMs <= timeMs && timeMs <= endMs;
    }
}
