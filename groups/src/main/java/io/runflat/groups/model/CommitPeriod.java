package io.runflat.groups.model;

/**
 * The cluster times between which one connection's latest pipelined offset commits and deletions were stamped. One in that period
 * counts as the connection's own unless the coordinator has recorded another writer. Thread-safe.
 */
public final class CommitPeriod {
    private long silenceStartMs = Long.MIN_VALUE;
    private long startMs = Long.MIN_VALUE;
    private long endMs = Long.MIN_VALUE;

    /** Adds a commit stamped from {@code fromMs} to {@code toMs}, whose connection had no response since {@code silenceStartMs}. */
    public synchronized void addCommit(long silenceStartMs, long fromMs, long toMs) {
        if (endMs <= silenceStartMs) {
            this.silenceStartMs = silenceStartMs;
            startMs = fromMs;
        }
        endMs = Math.max(endMs, toMs);
    }

    /** Returns the silence start of the period's first commit, or {@link Long#MIN_VALUE}. All own commits after it are in the period. */
    public synchronized long getSilenceStartMs() {
        return silenceStartMs;
    }

    public synchronized boolean containsTime(long timeMs) {
        return startMs <= timeMs && timeMs <= endMs;
    }
}
