package io.runflat.kafka.memory;

import java.util.concurrent.atomic.AtomicLong;

/** Decides whether one connection may read while request memory is scarce. Owned by the connection's loop. */
public final class ReadAdmission {
    /** A connection with nothing in flight may receive a request of this size even if memory is exhausted. */
    static final int SMALL_REQUEST_BYTES = 64 * 1024;

    private final ClientMemoryBudget memory;
    private final AtomicLong totalHeldBytes;
    private final HeldBatchMemory heldBatches;
    private boolean overcommitOwner;

    public ReadAdmission(ClientMemory memory, HeldBatchMemory heldBatches) {
        this.memory = memory.getBudget(ClientMemory.Pool.REQUESTS);
        this.totalHeldBytes = memory.getHeldBatchBytes();
        this.heldBatches = heldBatches;
    }

    /** Returns whether so many batches wait for an append that their connections must leave the rest to others. */
    public boolean hasAppendBacklog() {
        return totalHeldBytes.get() >= memory.getLimitBytes() / 2;
    }

    /** May acquire the budget's overcommit, which lasts until {@link #releaseOvercommit}. */
    public boolean tryAdmitRead(boolean hasRequestsInFlight, int partialFrameSize) {
        if (!overcommitOwner && !heldBatches.isEmpty() && hasAppendBacklog()) {
            return false;
        }
        if (!memory.isExhausted() || overcommitOwner) {
            return true;
        }
        if (hasRequestsInFlight) {
            return false;
        }
        if (partialFrameSize <= SMALL_REQUEST_BYTES) {
            return true;
        }
        // The overcommit only resolves a deadlock of incomplete frames. Held batches leave the pool without it.
        overcommitOwner = totalHeldBytes.get() / 2 < memory.getLimitBytes() && memory.tryAcquireOvercommit(this);
        return overcommitOwner;
    }

    public void releaseOvercommit() {
        if (overcommitOwner) {
            overcommitOwner = false;
            memory.releaseOvercommit();
        }
    }
}
