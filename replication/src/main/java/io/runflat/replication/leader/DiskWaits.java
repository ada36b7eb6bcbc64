package io.runflat.replication.leader;

/** Whether clients that a change of leader does not harm are waiting for one leader's disk. Times are the shard's. */
public final class DiskWaits {
    /** Far above the duration of a read from a healthy disk. */
    private static final long SLOW_READ_MS = 250;

    /** Covers the backoff between the rejection of a held batch and its retry. */
    private static final long HELD_BATCH_RETENTION_MS = 2_000;

    private static final long NO_WAIT = Long.MAX_VALUE;

    private long readStartMs = NO_WAIT;
    private long lookupStartMs = NO_WAIT;
    private int lookupCount;
    private long logStartWaitMs = NO_WAIT;
    private int pendingLogStartCount;
    private long lastHeldBatchMs = -HELD_BATCH_RETENTION_MS;

    DiskWaits() {}

    public void recordPendingRead(long nowMs) {
        readStartMs = Math.min(readStartMs, nowMs);
    }

    /** The readers that still wait record their reads again. */
    public void recordCompletedRead() {
        readStartMs = NO_WAIT;
    }

    public void recordPendingLookup(long nowMs) {
        lookupCount++;
        lookupStartMs = Math.min(lookupStartMs, nowMs);
    }

    public void recordCompletedLookup() {
        if (--lookupCount == 0) {
            lookupStartMs = NO_WAIT;
        }
    }

    void recordPendingLogStart() {
        pendingLogStartCount++;
    }

    /** Without a later batch, a deletion commits only once it is durable on the leader too. */
    public void recordLogStartWait(long nowMs) {
        if (pendingLogStartCount > 0) {
            logStartWaitMs = Math.min(logStartWaitMs, nowMs);
        }
    }

    void recordDurableLogStart() {
        if (--pendingLogStartCount == 0) {
            endLogStartWait();
        }
    }

    void endLogStartWait() {
        logStartWaitMs = NO_WAIT;
    }

    /** Records a batch that waits for memory, and whose retry would keep its order on another leader. */
    public void recordHeldBatch(long nowMs) {
        lastHeldBatchMs = nowMs;
    }

    /** Called on each tick while an idempotent batch waits for its comparison with the log. */
    public void recordPendingSearch(long arrivalTimeMs, long nowMs) {
        if (nowMs - arrivalTimeMs >= SLOW_READ_MS) {
            recordHeldBatch(nowMs);
        }
    }

    boolean hasWaitingClient(long nowMs) {
        return Math.min(logStartWaitMs, Math.min(readStartMs, lookupStartMs)) <= nowMs - SLOW_READ_MS
                || nowMs - lastHeldBatchMs < HELD_BATCH_RETENTION_MS;
    }
}
