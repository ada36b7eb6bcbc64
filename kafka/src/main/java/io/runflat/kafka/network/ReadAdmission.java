package io.runflat.kafka.network;

/** Decides whether one connection may read while request memory is exhausted. Owned by the connection's loop. */
final class ReadAdmission {
    /** A connection with nothing in flight may receive a request of this size even if memory is exhausted. */
    private static final int SMALL_REQUEST_BYTES = 64 * 1024;

    private final MemoryBudget memory;
    private boolean overcommitOwner;

    ReadAdmission(MemoryBudget memory) {
        this.memory = memory;
    }

    /** May acquire the budget's overcommit, which lasts until {@link #releaseOvercommit}. */
    boolean tryAdmitRead(boolean hasRequestsInFlight, int partialFrameSize) {
        if (!memory.isExhausted() || overcommitOwner) {
            return true;
        }
        if (hasRequestsInFlight) {
            return false;
        }
        if (partialFrameSize <= SMALL_REQUEST_BYTES) {
            return true;
        }
        overcommitOwner = memory.tryAcquireOvercommit(this);
        return overcommitOwner;
    }

    void releaseOvercommit() {
        if (overcommitOwner) {
            overcommitOwner = false;
            memory.releaseOvercommit();
        }
    }
}
