package io.runflat.kafka.network;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the estimated heap of requests from their dispatch until their completion. A frame does not bound that: a field
 * of one byte becomes objects in the request, in the work that it starts and in the response. Produce, Fetch and all
 * other APIs have separate budgets, so that long polls delay no write. Thread-safe.
 */
public final class RequestHeap {
    static final int BYTES_PER_FIELD = 256;

    private static final long MAX_SMALL_REQUEST_BYTES = 1_000 * BYTES_PER_FIELD;

    /** One request's share of a budget. */
    static final class Reservation {
        private static final Reservation NONE = new Reservation(new MemoryBudget(0), 0);

        private final MemoryBudget budget;
        private final AtomicLong reservedBytes;

        private Reservation(MemoryBudget budget, long byteCount) {
            this.budget = budget;
            this.reservedBytes = new AtomicLong(byteCount);
        }

        /** Idempotent and thread-safe. */
        void releaseBytes() {
            if (reservedBytes.get() > 0) {
                budget.releaseBytes(reservedBytes.getAndSet(0));
            }
        }
    }

    private final long budgetBytes;
    private final MemoryBudget produceBudget;
    private final MemoryBudget fetchBudget;
    private final MemoryBudget otherBudget;

    public RequestHeap(long budgetBytes) {
        this.budgetBytes = budgetBytes;
        this.produceBudget = new MemoryBudget(budgetBytes);
        this.fetchBudget = new MemoryBudget(budgetBytes);
        this.otherBudget = new MemoryBudget(budgetBytes);
    }

    /**
     * Returns whether a request without a reservation should wait instead of being refused. Ordinary clients send Produce
     * and Fetch requests with many fields all the time.
     */
    boolean shouldWait(ApiKeys key, long byteCount) {
        return hasOwnBudget(key) && byteCount <= 2 * budgetBytes;
    }

    /**
     * Returns null if the budget is exhausted or the request is too large for it. A small request needs no reservation,
     * unless it is a Produce request behind others: those can fill a connection's queue while they wait for a commit.
     */
    @Nullable
    Reservation tryReserve(ApiKeys key, long byteCount, boolean pipelined) {
        if (byteCount <= MAX_SMALL_REQUEST_BYTES && !(pipelined && key == ApiKeys.PRODUCE)) {
            return Reservation.NONE;
        }
        if (hasOwnBudget(key) && !shouldWait(key, byteCount)) {
            return null;
        }
        MemoryBudget budget = getBudget(key);
        return budget.tryAddBytes(byteCount) ? new Reservation(budget, byteCount) : null;
    }

    /** Returns whether {@link #tryReserve} can succeed for a request that it has refused. */
    boolean canRetry(ApiKeys key, long byteCount, boolean pipelined) {
        return !getBudget(key).isExhausted() || (byteCount <= MAX_SMALL_REQUEST_BYTES && !pipelined);
    }

    private static boolean hasOwnBudget(ApiKeys key) {
        return key == ApiKeys.PRODUCE || key == ApiKeys.FETCH;
    }

    private MemoryBudget getBudget(ApiKeys key) {
        return switch (key) {
            case PRODUCE -> produceBudget;
            case FETCH -> fetchBudget;
            default -> otherBudget;
        };
    }
}
