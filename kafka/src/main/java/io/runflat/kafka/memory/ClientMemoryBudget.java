package io.runflat.kafka.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Counts memory across all connections. Users check {@link #isExhausted} before they allocate. Thread-safe. */
public final class ClientMemoryBudget {
    private final long limitBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final AtomicReference<@Nullable Object> overcommitOwner = new AtomicReference<>();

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

    /** One owner at a time may exceed the limit, so that incomplete frames that fill the budget cannot deadlock. */
    boolean tryAcquireOvercommit(Object owner) {
        return overcommitOwner.compareAndSet(null, owner);
    }

    void releaseOvercommit() {
        overcommitOwner.set(null);
    }
}
