package io.runflat.kafka.produce;

import io.runflat.kafka.connection.ClientConnection;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemoryBudget;

/**
 * Charges the rejections that one connection remembers. Forgetting one could reorder its retry, so a connection that
 * needs more from an exhausted pool is closed. Thread-safe.
 */
final class RejectionMemory {
    /** An estimate for one rejection, without a topic name. */
    static final long REJECTION_HEAP_BYTES = 256;

    /** Every connection may keep this much, so {@code max.connections} bounds the total. */
    private static final long GUARANTEED_BYTES = 16 * REJECTION_HEAP_BYTES;

    private final ClientConnection connection;
    private final ClientMemoryBudget budget;
    private long chargedBytes;
    private boolean released;

    RejectionMemory(ClientConnection connection) {
        this.connection = connection;
        this.budget = connection.getMemory().getBudget(ClientMemory.Pool.REJECTIONS);
        connection.getChannel().closeFuture().addListener(_ -> releaseBytes());
    }

    /** {@code byteCount} is negative for rejections that were removed. */
    synchronized void addBytes(long byteCount) {
        if (released) {
            return;
        }
        chargedBytes += byteCount;
        budget.addBytes(byteCount);
        if (byteCount > 0 && chargedBytes > GUARANTEED_BYTES && budget.isExhausted()) {
            releaseBytes();
            connection
                    .getShard()
                    .getLoop()
                    .execute(() -> connection.closeChannel(
                            "the memory pool " + ClientMemory.Pool.REJECTIONS + " cannot hold its refused batches"));
        }
    }

    private synchronized void releaseBytes() {
        released = true;
        budget.releaseBytes(chargedBytes);
        chargedBytes = 0;
    }
}
