package io.runflat.kafka;

import io.runflat.kafka.memory.ClientMemory;
import io.runflat.kafka.memory.ClientMemory.Pool;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.util.EnumSet;

/** Measures the live heap that a broker's pools do not account for. */
record HeapMeter(ClientMemory memory) {
    /** What docs/reference/limits.md allows a connection to hold outside the pools. */
    static final long BYTES_PER_CONNECTION = 16 * 1024;

    long measureUnchargedGrowth(Runnable load) {
        long initialBytes = measureUnchargedBytes();
        load.run();
        return measureUnchargedBytes() - initialBytes;
    }

    private long measureUnchargedBytes() {
        System.gc();
        // The current usage would include the allocation buffer that any thread has taken since the collection.
        long usedBytes = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .mapToLong(pool -> pool.getCollectionUsage().getUsed())
                .sum();
        return usedBytes
                - EnumSet.complementOf(EnumSet.of(Pool.REQUESTS, Pool.RESPONSES, Pool.OTHER_RESPONSES)).stream()
                        .mapToLong(pool -> memory.getBudget(pool).getUsedBytes())
                        .sum();
    }
}
