package io.runflat.kafka.network;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The estimated heap of one request with many fields, from its dispatch until its completion. Its frame does not bound
 * that: a field of one byte becomes objects in the request, in the work that it starts and in the response.
 */
final class HeapReservation {
    static final HeapReservation NONE = new HeapReservation(new MemoryBudget(0), 0);

    private static final int BYTES_PER_FIELD = 256;
    private static final int MAX_UNCOUNTED_FIELDS = 1_000;

    private final MemoryBudget budget;
    private final AtomicLong reservedBytes;

    private HeapReservation(MemoryBudget budget, long byteCount) {
        this.budget = budget;
        this.reservedBytes = new AtomicLong(byteCount);
    }

    /** Returns null if other large requests have exhausted {@code budget}. */
    static @Nullable HeapReservation tryReserve(MemoryBudget budget, int fieldCount) {
        if (fieldCount <= MAX_UNCOUNTED_FIELDS) {
            return NONE;
        }
        long byteCount = (long) fieldCount * BYTES_PER_FIELD;
        return budget.tryAddBytes(byteCount) ? new HeapReservation(budget, byteCount) : null;
    }

    /** Idempotent and thread-safe. */
    void releaseBytes() {
        if (reservedBytes.get() > 0) {
            budget.releaseBytes(reservedBytes.getAndSet(0));
        }
    }
}
