package io.runflat.server.config;

/**
 * Divides the limit of open files, so that connections leave descriptors to the data directories and to other nodes.
 */
record ConnectionBudget(Machine machine) {
    /** For the jars, the event loops, the data directories, the metrics listener and the connections between nodes. */
    private static final long MIN_RESERVED_COUNT = 384;

    /** Covers what a connection may hold while the memory pools are exhausted. */
    private static final long MEMORY_BYTES_PER_CONNECTION = 128 * 1024;

    /** Twice what a connection may hold on the heap outside the pools, including the state of TLS. */
    private static final long HEAP_BYTES_PER_CONNECTION = 32 * 1024;

    int getDefaultClientCount() {
        long fileCount = machine.maxOpenFileCount();
        long count = Math.min(fileCount / 4 * 3, machine.memoryBytes() / MEMORY_BYTES_PER_CONNECTION);
        count = Math.min(count, machine.heapBytes() / HEAP_BYTES_PER_CONNECTION);
        return Math.clamp(count, 1, getMaxClientCount());
    }

    /** A higher {@code max.connections} is lowered to this. */
    int getMaxClientCount() {
        long fileCount = machine.maxOpenFileCount();
        long reservedCount = Math.min(Math.max(MIN_RESERVED_COUNT, fileCount / 16), fileCount / 2);
        return Math.clamp(fileCount - reservedCount - getMaxUnidentifiedCount(), 1, Integer.MAX_VALUE);
    }

    int getMaxUnidentifiedCount() {
        return Math.clamp(machine.maxOpenFileCount() / 16, 16, 8_192);
    }
}
