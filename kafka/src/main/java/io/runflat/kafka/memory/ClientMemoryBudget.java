package io.runflat.kafka.memory;

import java.util.concurrent.atomic.AtomicLong;

/** Counts memory across all connections. Users check {@link #isExhausted} before they allocate. Thread-safe. */
public final class ClientMemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public ClientMemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    /** Adds {@code byteCount} unless the budget is already exhausted. */
    public boolean tryAddBytes(long byteCount) {
        return tryAddBytes(byteCount, limitBytes);
    }

    /** Adds {@code byteCount} unless {@code thresholdBytes} are already in use. */
    boolean tryAddBytes(long byteCount, long thresholdBytes) {
        for (long used = usedBytes.get(); used < thresholdBytes; used = usedBytes.get()) {
            if (usedBytes.compareAndSet(used, used + byteCount)) {
                return true;
            }
        }
        return false;
    }

    public void releaseBytes(long byteCount) {
        usedBytes.addAndGet(-byteCount);
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    public boolean isExhausted() {
        return usedBytes.get() >= limitBytes;
    }

    /** Returns whether the uses that may exceed the limit have reached {@code factor} times the limit. */
    public boolean hasReachedMultiple(int factor) {
        return usedBytes.get() / factor >= limitBytes;
    }
}
