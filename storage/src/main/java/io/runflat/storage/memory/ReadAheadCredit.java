package io.runflat.storage.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits what a cache loads for clients in vain to a fifth of what it delivers, by suspending the read-ahead beyond
 * that. Thread-safe.
 */
public final class ReadAheadCredit {
    private static final int DELIVERED_BYTES_PER_CREDIT_BYTE = 5;

    private final long limitBytes;
    private final AtomicLong creditBytes;

    public ReadAheadCredit(long cacheBytes) {
        this.limitBytes = cacheBytes;
        this.creditBytes = new AtomicLong(cacheBytes / 8);
    }

    public boolean allowsReadAhead() {
        return creditBytes.get() > 0;
    }

    public void recordDelivery(long sizeBytes) {
        addCredit(sizeBytes / DELIVERED_BYTES_PER_CREDIT_BYTE);
    }

    /** Records that {@code sizeBytes} were evicted before anyone had read them. */
    public void recordWaste(long sizeBytes) {
        addCredit(-sizeBytes);
    }

    private void addCredit(long sizeBytes) {
        creditBytes.updateAndGet(credit -> Math.clamp(credit + sizeBytes, -2 * limitBytes, limitBytes / 8));
    }
}
