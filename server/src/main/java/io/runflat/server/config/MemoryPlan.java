package io.runflat.server.config;

import io.runflat.kafka.memory.ClientMemory;
import io.runflat.storage.StorageConfig;
import java.util.function.Consumer;

/**
 * Divides a broker's memory, so that all of its limits can be reached at once. Explicit settings and the heap come
 * first. Of the rest, storage gets up to a quarter of the memory, and the client pools what it leaves. See
 * journal/decisions/memory-budget.md.
 */
final class MemoryPlan {
    private static final long MIB = 1024 * 1024;

    /** The JVM's code, classes and stacks, and the buffers of the WAL, of compression and between nodes. */
    private static final long RUNTIME_BYTES = 128 * MIB;

    /** The tables of the garbage collector take this fraction of the heap. */
    private static final double HEAP_BYTES_PER_COLLECTOR_BYTE = 16;

    private static final long MAX_DEFAULT_REQUEST_BYTES = 100 * MIB;
    private static final long MAX_DEFAULT_POOL_BYTES = 256 * MIB;
    private static final long MAX_DEFAULT_STORAGE_BYTES = 2048 * MIB;

    private final SettingValues values;
    private final Machine machine;
    private final int connectionCount;
    private final int directoryCount;

    MemoryPlan(SettingValues values, Machine machine, int connectionCount) {
        this.values = values;
        this.machine = machine;
        this.connectionCount = connectionCount;
        this.directoryCount = values.getValue(Settings.LOG_DIRS).size();
    }

    /** Warns if the explicit settings leave too little for the smallest defaults. */
    void deriveDefaults(Consumer<String> warningHandler) {
        long memoryBytes = machine.memoryBytes();
        long stateBytes = Math.clamp(memoryBytes / 32, 32 * MIB, 256 * MIB);
        values.deriveDefault(Settings.GROUP_MEMORY_BYTES, stateBytes);
        values.deriveDefault(Settings.TRANSACTION_MEMORY_BYTES, stateBytes);
        values.deriveDefault(RemoteStoreSettings.MEMORY_BYTES, Math.clamp(memoryBytes / 16, 32 * MIB, 512 * MIB));
        values.deriveDefault(
                Settings.SOCKET_REQUEST_MAX_BYTES, Math.min(MAX_DEFAULT_REQUEST_BYTES, memoryBytes / 10 / MIB * MIB));

        long minPoolBytes = Math.clamp(memoryBytes / 96, 2 * MIB, MAX_DEFAULT_POOL_BYTES);
        derivePoolBytes(minPoolBytes);
        deriveLargestValue(
                Math.clamp(memoryBytes / 16 / directoryCount, 16 * MIB, MAX_DEFAULT_STORAGE_BYTES),
                Math.clamp(memoryBytes / 4 / directoryCount, 128 * MIB, MAX_DEFAULT_STORAGE_BYTES),
                byteCount -> values.deriveDefault(Settings.STORAGE_MEMORY_BYTES, byteCount));
        deriveLargestValue(
                minPoolBytes,
                Math.clamp(memoryBytes / 32, minPoolBytes, MAX_DEFAULT_POOL_BYTES),
                this::derivePoolBytes);

        if (computePeakBytes() > memoryBytes) {
            warningHandler.accept("Under peak load this broker can need " + computePeakBytes() / MIB
                    + " MiB, but it has " + memoryBytes / MIB + " MiB. Add memory, or lower the heap,"
                    + " storage.memory.bytes, queued.max.request.bytes, queued.max.response.bytes,"
                    + " socket.request.max.bytes or max.connections");
        }
    }

    /** Returns the memory of the process while all limits are reached. */
    long computePeakBytes() {
        long heapBytes = machine.heapBytes();
        boolean isTiered = values.findValue(RemoteStoreSettings.URL).isPresent();
        // A double cannot overflow, whatever the settings.
        return (long) ((double) heapBytes
                + heapBytes / HEAP_BYTES_PER_COLLECTOR_BYTE
                + RUNTIME_BYTES
                + directoryCount * StorageConfig.Memory.PEAK_FACTOR * values.getValue(Settings.STORAGE_MEMORY_BYTES)
                + (isTiered ? values.getValue(RemoteStoreSettings.MEMORY_BYTES) : 0)
                + ClientMemory.computePeakDirectBytes(
                        values.getValue(Settings.QUEUED_MAX_REQUEST_BYTES),
                        values.getValue(Settings.QUEUED_MAX_RESPONSE_BYTES),
                        values.getValue(Settings.SOCKET_REQUEST_MAX_BYTES),
                        connectionCount));
    }

    private void derivePoolBytes(long byteCount) {
        values.deriveDefault(Settings.QUEUED_MAX_REQUEST_BYTES, byteCount);
        values.deriveDefault(Settings.QUEUED_MAX_RESPONSE_BYTES, byteCount);
    }

    /** Lowers a default from {@code maxBytes}, in steps of 1 MiB, until the peak fits or it is {@code minBytes}. */
    private void deriveLargestValue(long minBytes, long maxBytes, Consumer<Long> setDefault) {
        long byteCount = maxBytes;
        setDefault.accept(byteCount);
        while (byteCount > minBytes && computePeakBytes() > machine.memoryBytes()) {
            byteCount = Math.max(minBytes, byteCount - MIB);
            setDefault.accept(byteCount);
        }
    }
}
