package io.runflat.kafka.memory;

import io.runflat.common.CodeProbes;
import io.runflat.kafka.memory.ClientMemory.Pool;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the input that is read from closed sockets although no pool has admitted it. Once a connection's input is
 * refused, all its later input is, so the discarded requests are a suffix. One instance per connection, used on its
 * loop.
 */
public final class ClosedInputAdmission {
    /** Input is kept while {@link Pool#REQUESTS} is below this multiple of its limit. */
    private static final int POOL_LIMIT_FACTOR = 3;

    /** The multiple that such input may take in any case, since one large request can exceed the former by itself. */
    private static final int OWN_LIMIT_FACTOR = 2;

    private final ClientMemoryBudget pool;
    private final AtomicLong totalBytes;
    private long connectionBytes;
    private boolean isTruncated;

    public ClosedInputAdmission(ClientMemory memory) {
        this.pool = memory.getBudget(Pool.REQUESTS);
        this.totalBytes = memory.getClosedInputBytes();
    }

    /** Returns false if the caller must discard this input. */
    public boolean tryAdmitInput(int byteCount, boolean isReadAfterClose) {
        if (isTruncated || !isReadAfterClose) {
            return !isTruncated;
        }
        if (pool.hasReachedMultiple(POOL_LIMIT_FACTOR) && totalBytes.get() >= OWN_LIMIT_FACTOR * pool.getLimitBytes()) {
            CodeProbes.recordHit("kafka.closed_input_discarded");
            isTruncated = true;
            return false;
        }
        connectionBytes += byteCount;
        totalBytes.addAndGet(byteCount);
        return true;
    }

    public void releaseInput() {
        totalBytes.addAndGet(-connectionBytes);
        connectionBytes = 0;
    }
}
