package io.runflat.kafka.produce;

import io.runflat.kafka.network.ClientConnection;
import io.runflat.kafka.network.ClientMemory;
import io.runflat.kafka.network.MemoryBudget;

/**
 * Charges the refusals that one connection remembers. Forgetting one could reorder its retry, so a connection that needs
 * more from an exhausted pool is closed. Thread-safe.
 */
final class RefusalMemory {
    /** An estimate for one refusal, without a topic name. */
    static final long REFUSAL_HEAP_BYTES = 256;

    /** Every connection may keep this much, so {@code max.connections} bounds the total. */
    private static final long GUARANTEED_BYTES = 16 * REFUSAL_HEAP_BYTES;

    private final ClientConnection connection;
    private final MemoryBudget budget;
    private long chargedBytes;
    private boolean released;

    RefusalMemory(ClientConnection connection) {
        this.connection = connection;
        this.budget = connection.getMemory().getBudget(ClientMemory.Pool.REFUSALS);
        connection.getChannel().closeFuture().addListener(_ -> releaseBytes());
    }

    /** {@code byteCount} is negative for refusals that were removed. */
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
                            "the memory pool " + ClientMemory.Pool.REFUSALS + " cannot hold its refused batches"));
        }
    }

    private synchronized void releaseBytes() {
        released = true;
        budget.releaseBytes(chargedBytes);
        chargedBytes = 0;
    }
}
