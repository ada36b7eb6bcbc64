package io.runflat.placement;

import io.runflat.metadata.MetadataState;
import java.util.Objects;

/** A broker's heap, and the number of replicas that it allows. */
public final class BrokerHeap {
    /** A busy replica takes half of this, which leaves the rest of the heap to clients. */
    public static final long HEAP_BYTES_PER_REPLICA = 20 * 1024;

    /** For a broker of a release that does not report its heap: that of a machine with 2 GiB. */
    private static final long UNREPORTED_HEAP_BYTES = 512 << 20;

    private BrokerHeap() {}

    public static long getMaxReplicaCount(MetadataState state, int brokerId) {
        return getHeapBytes(state, brokerId) / HEAP_BYTES_PER_REPLICA;
    }

    public static long getHeapBytes(MetadataState state, int brokerId) {
        return Objects.requireNonNullElse(state.getRegistration(brokerId).heapBytes(), UNREPORTED_HEAP_BYTES);
    }
}
