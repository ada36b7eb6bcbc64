package io.runflat.kafka.memory;

/**
 * The estimated heap of one request, from its dispatch until its completion. A frame does not bound that: a field of
 * one byte becomes objects in the request, in the work that it starts and in the response. Thread-safe.
 */
public final class RequestHeap {
    public static final int BYTES_PER_FIELD = 256;

    /** A connection with nothing in flight may always send this much, so {@code max.connections} bounds the total. */
    private static final long MAX_TINY_REQUEST_BYTES = 64 * BYTES_PER_FIELD;

    /** Fields take far less than their estimate, but strings and byte arrays do not. */
    private static final long MAX_TINY_CONTENT_BYTES = 2048;

    private static final long MAX_TINY_RESULT_BYTES = 32 * BYTES_PER_FIELD;

    private static final long MAX_SMALL_REQUEST_BYTES = 1_000 * BYTES_PER_FIELD;

    private final ClientMemoryBudget budget;
    private long reservedBytes;

    /** The first reservation, which is for the decoded request. */
    private long requestBytes;

    /** The sum of {@link #tryReserveResult}. Its first {@link #MAX_TINY_RESULT_BYTES} are not charged. */
    private long resultBytes;

    private boolean released;

    public RequestHeap(ClientMemoryBudget budget) {
        this.budget = budget;
    }

    /** The limit for one request. */
    public static long getMaxRequestBytes(ClientMemoryBudget budget) {
        return 2 * budget.getLimitBytes();
    }

    /** Small requests that are not pipelined may exceed the limit by half, so large requests cannot exclude them. */
    public synchronized boolean tryReserveRequest(long byteCount, long contentBytes, boolean pipelined) {
        if (!pipelined && byteCount <= MAX_TINY_REQUEST_BYTES && contentBytes <= MAX_TINY_CONTENT_BYTES) {
            return true;
        }
        boolean isSmall = !pipelined && byteCount <= MAX_SMALL_REQUEST_BYTES;
        boolean reserved = tryReserveBytes(byteCount, getThresholdBytes(isSmall));
        requestBytes = reservedBytes;
        return reserved;
    }

    public boolean tryReserveBytes(long byteCount) {
        return tryReserveBytes(byteCount, budget.getLimitBytes());
    }

    /** A result counts like a request of the same size that is not pipelined, so large ones cannot exclude it. */
    public synchronized boolean tryReserveResult(long byteCount) {
        long totalBytes = resultBytes + byteCount;
        long addedBytes = getChargedBytes(totalBytes) - getChargedBytes(resultBytes);
        if (addedBytes > 0 && !tryReserveBytes(addedBytes, getThresholdBytes(totalBytes <= MAX_SMALL_REQUEST_BYTES))) {
            return false;
        }
        resultBytes = totalBytes;
        return true;
    }

    /** Reverts a part of {@link #tryReserveResult}. */
    public synchronized void releaseResult(long byteCount) {
        long chargedBytes = released ? 0 : getChargedBytes(resultBytes) - getChargedBytes(resultBytes - byteCount);
        budget.releaseBytes(chargedBytes);
        reservedBytes -= chargedBytes;
        resultBytes -= byteCount;
    }

    /** Keeps the reservations for the response. Idempotent. */
    public synchronized void releaseRequestBytes() {
        long byteCount = released ? 0 : requestBytes;
        budget.releaseBytes(byteCount);
        reservedBytes -= byteCount;
        requestBytes = 0;
    }

    /** Idempotent. Later reservations fail. */
    public synchronized void releaseBytes() {
        released = true;
        if (reservedBytes > 0) {
            budget.releaseBytes(reservedBytes);
            reservedBytes = 0;
        }
    }

    private static long getChargedBytes(long resultBytes) {
        return Math.max(0, resultBytes - MAX_TINY_RESULT_BYTES);
    }

    private long getThresholdBytes(boolean isSmall) {
        return isSmall ? budget.getLimitBytes() / 2 * 3 : budget.getLimitBytes();
    }

    private synchronized boolean tryReserveBytes(long byteCount, long thresholdBytes) {
        boolean reserved = !released && budget.tryAddBytes(byteCount, thresholdBytes);
        reservedBytes += reserved ? byteCount : 0;
        return reserved;
    }
}
