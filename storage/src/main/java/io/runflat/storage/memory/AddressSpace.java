package io.runflat.storage.memory;

import io.runflat.storage.file.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.concurrent.Executor;

/**
 * Hands out addresses that were never used, and faults in their pages on another thread before they are needed. The tail cache
 * only grows until it reaches its budget, and a first write on an event loop costs 2 to 14 microseconds per page. Thread-safe.
 */
final class AddressSpace {
    private static final int REGION_BYTES = 256 << 20;
    private static final int STEP_BYTES = 2 << 20;

    /** The populated size is this multiple of the used size, so a broker with little data stays small. */
    private static final int POPULATION_FACTOR = 8;

    private final MemorySegment populatedRegion;
    private final Executor populator;
    private MemorySegment region;
    private long position;
    private long submittedBytes;

    /** Only the first {@code maxPopulatedBytes} of addresses are populated ahead, on {@code populator}. */
    AddressSpace(long maxPopulatedBytes, Executor populator) {
        long sizeBytes = maxPopulatedBytes / STEP_BYTES * STEP_BYTES;
        // The kernel forms a huge page only at an aligned address.
        MemorySegment mapped = LinuxCalls.mapRegion(sizeBytes + STEP_BYTES);
        this.populatedRegion = mapped.asSlice(Math.floorMod(-mapped.address(), STEP_BYTES), sizeBytes);
        this.populator = populator;
        this.region = populatedRegion;
    }

    synchronized ByteBuffer takeBlock(int sizeBytes) {
        if (region.byteSize() - position < sizeBytes) {
            region = LinuxCalls.mapRegion(Math.max(sizeBytes, REGION_BYTES));
            position = 0;
            submittedBytes = populatedRegion.byteSize();
        }
        ByteBuffer block = region.asSlice(position, sizeBytes).asByteBuffer();
        position += sizeBytes;
        long targetBytes = Math.min(POPULATION_FACTOR * position, populatedRegion.byteSize());
        for (; submittedBytes < targetBytes; submittedBytes += STEP_BYTES) {
            long offset = submittedBytes;
            populator.execute(() -> populateStep(offset));
        }
        return block;
    }

    /** A step that is already in use is skipped, since some of its pages may have been released. */
    private void populateStep(long offset) {
        if (isUnused(offset)) {
            LinuxCalls.populatePages(populatedRegion.asSlice(offset, STEP_BYTES));
        }
    }

    private synchronized boolean isUnused(long offset) {
        return region.equals(populatedRegion) && offset >= position;
    }
}
