package io.runflat.storage.memory;

import io.runflat.common.Clock;
import io.runflat.common.EventLoop;
import io.runflat.storage.file.LinuxCalls;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Hands out addresses that were never used, and faults in their pages on another thread before they are needed. The
 * tail cache only grows until it reaches its budget, and a first write on an event loop costs 2 to 14 microseconds per
 * page. Thread-safe.
 */
final class AddressSpace {
    private static final int REGION_BYTES = 256 << 20;
    private static final int STEP_BYTES = 2 << 20;
    private static final long NO_STEP = -1;
    private static final int PAUSE_PER_WAIT = 4;
    private static final long MAX_PAUSE_NANOS = 500_000_000;

    /** The populated size is this multiple of the used size, so a broker with little data stays small. */
    private static final int POPULATION_FACTOR = 8;

    private final MemorySegment populatedRegion;
    private final EventLoop populator;
    private MemorySegment region;
    private long position;
    private long populatedEndOffset;
    private boolean populating;

    /** Only the first {@code maxPopulatedBytes} of addresses are populated ahead, on {@code populator}. */
    AddressSpace(long maxPopulatedBytes, EventLoop populator) {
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
        }
        ByteBuffer block = region.asSlice(position, sizeBytes).asByteBuffer();
        position += sizeBytes;
        if (!populating && findNextOffset() != NO_STEP) {
            populating = true;
            populator.execute(this::populateStep);
        }
        return block;
    }

    /** The time in which this thread waited for a core lengthens the pause, so a saturated broker hardly populates. */
    private void populateStep() {
        long offset = takeNextOffset();
        if (offset == NO_STEP) {
            return;
        }
        Clock clock = populator.getClock();
        long startNanos = clock.getMonotonicNanos();
        long startCpuNanos = clock.getThreadCpuNanos();
        LinuxCalls.populatePages(populatedRegion.asSlice(offset, STEP_BYTES));
        long elapsedNanos = clock.getMonotonicNanos() - startNanos;
        long waitNanos = Math.max(0, elapsedNanos - (clock.getThreadCpuNanos() - startCpuNanos));
        populator.scheduleNanos(Math.min(PAUSE_PER_WAIT * waitNanos, MAX_PAUSE_NANOS), this::populateStep);
    }

    private synchronized long takeNextOffset() {
        long offset = findNextOffset();
        populating = offset != NO_STEP;
        if (populating) {
            populatedEndOffset = offset + STEP_BYTES;
        }
        return offset;
    }

    /** Skips the steps that are already in use, since some of their pages may have been released. */
    private long findNextOffset() {
        long offset = Math.max(populatedEndOffset, Math.ceilDiv(position, STEP_BYTES) * STEP_BYTES);
        boolean isDue = region.equals(populatedRegion)
                && offset < Math.min(POPULATION_FACTOR * position, populatedRegion.byteSize());
        return isDue ? offset : NO_STEP;
    }
}
