package io.runflat.storage.memory;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetric;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.PlatformDependent;
import io.runflat.common.EventLoop;
import io.runflat.storage.file.LinuxCalls;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import org.agrona.BitUtil;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Allocates log buffers, which do not grow, so that the resident memory is the live buffers plus a bounded spare. Each
 * block size has its own addresses. A free block stays resident for reuse until the spare is exceeded, and then the
 * kernel gets its pages back. Fragmentation therefore costs only address space. Thread-safe.
 */
public final class PageAllocator extends AbstractByteBufAllocator
        implements ByteBufAllocatorMetricProvider, ByteBufAllocatorMetric {
    private static final class FreeBlocks {
        final Deque<ByteBuffer> resident = new ArrayDeque<>();
        final Deque<ByteBuffer> released = new ArrayDeque<>();
    }

    private final long maxSpareBytes;
    private final long retainedBytes;
    private final Int2ObjectHashMap<FreeBlocks> freeBlocksBySize = new Int2ObjectHashMap<>();
    private final AddressSpace addresses;
    private long liveBytes;
    private long spareBytes;

    private PageAllocator(long maxSpareBytes, long retainedBytes, AddressSpace addresses) {
        super(true);
        this.addresses = addresses;
        this.maxSpareBytes = maxSpareBytes;
        this.retainedBytes = retainedBytes;
    }

    /**
     * Returns Netty's pool, whose fragmentation has no bound, unless this is Linux with Netty's fast memory access.
     * While the buffers first grow, {@code populator} faults in up to {@code retainedBytes} ahead of them. No page is
     * returned while less than that is resident, because a second page fault would cost more than the rest of an
     * append.
     */
    public static ByteBufAllocator createAllocator(long maxSpareBytes, long retainedBytes, EventLoop populator) {
        return System.getProperty("os.name").equals("Linux") && PlatformDependent.hasUnsafe()
                ? new PageAllocator(maxSpareBytes, retainedBytes, new AddressSpace(retainedBytes, populator))
                : PooledByteBufAllocator.DEFAULT;
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
        ByteBuffer block = takeBlock(BitUtil.align(Math.max(1, initialCapacity), LinuxCalls.PAGE_BYTES));
        return new UnpooledUnsafeDirectByteBuf(this, block.slice(0, initialCapacity), initialCapacity) {
            @Override
            protected void deallocate() {
                super.deallocate();
                freeBlock(block);
            }
        }.clear();
    }

    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
        return Unpooled.buffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return true;
    }

    @Override
    public ByteBufAllocatorMetric metric() {
        return this;
    }

    @Override
    public long usedHeapMemory() {
        return 0;
    }

    @Override
    public synchronized long usedDirectMemory() {
        return liveBytes + spareBytes;
    }

    private synchronized ByteBuffer takeBlock(int sizeBytes) {
        liveBytes += sizeBytes;
        FreeBlocks free = getFreeBlocks(sizeBytes);
        if (!free.resident.isEmpty()) {
            spareBytes -= sizeBytes;
            return free.resident.removeLast();
        }
        releaseExcess();
        return free.released.isEmpty() ? addresses.takeBlock(sizeBytes) : free.released.removeLast();
    }

    private synchronized void freeBlock(ByteBuffer block) {
        liveBytes -= block.capacity();
        spareBytes += block.capacity();
        getFreeBlocks(block.capacity()).resident.add(block);
        releaseExcess();
    }

    /** Takes from the size with the most spare memory, so that the spare follows a change of the sizes in use. */
    private void releaseExcess() {
        while (spareBytes > Math.max(maxSpareBytes, retainedBytes - liveBytes)) {
            FreeBlocks largest = Collections.max(
                    freeBlocksBySize.values(), Comparator.comparingLong(PageAllocator::countResidentBytes));
            ByteBuffer oldest = largest.resident.removeFirst();
            LinuxCalls.releasePages(oldest);
            spareBytes -= oldest.capacity();
            largest.released.add(oldest);
        }
    }

    private static long countResidentBytes(FreeBlocks free) {
        return free.resident.isEmpty()
                ? 0
                : (long) free.resident.size() * free.resident.getFirst().capacity();
    }

    private FreeBlocks getFreeBlocks(int sizeBytes) {
        return freeBlocksBySize.computeIfAbsent(sizeBytes, _ -> new FreeBlocks());
    }
}
