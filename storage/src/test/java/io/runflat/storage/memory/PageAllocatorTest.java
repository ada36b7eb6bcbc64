package io.runflat.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.runflat.storage.file.LinuxCalls;
import io.runflat.testkit.SimulationScheduler;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class PageAllocatorTest {
    private static final int LIVE_BYTES = 32 << 20;
    private static final int SPARE_BYTES = 2 << 20;
    private static final int PAGE_BYTES = LinuxCalls.PAGE_BYTES;

    private final ByteBufAllocator allocator = PageAllocator.createAllocator(
            SPARE_BYTES, 0, new SimulationScheduler(1).createProcess("broker").createLoop("populator"));

    /** A few long-lived small buffers between the others are what makes a general pool grow. */
    @Test
    void residentMemoryStaysBoundedWhileTheSizesChange() {
        SplittableRandom random = new SplittableRandom(1);
        Queue<ByteBuf> buffers = new ArrayDeque<>();
        Set<Long> pageAddresses = new HashSet<>();
        long liveBytes = 0;
        for (int maxPageCount : new int[] {1, 8, 2, 200, 30, 1}) {
            for (long allocatedBytes = 0; allocatedBytes < 2L * LIVE_BYTES; ) {
                int sizeBytes = random.nextInt(1, maxPageCount + 1) * PAGE_BYTES;
                ByteBuf buffer = allocator.buffer(sizeBytes, sizeBytes);
                for (int index = 0; index < sizeBytes; index += PAGE_BYTES) {
                    buffer.setLong(index, System.identityHashCode(buffer));
                    pageAddresses.add(buffer.memoryAddress() + index);
                }
                allocatedBytes += sizeBytes;
                liveBytes += sizeBytes;
                if (sizeBytes > PAGE_BYTES || random.nextInt(100) > 0) {
                    buffers.add(buffer);
                }
                while (liveBytes > LIVE_BYTES) {
                    ByteBuf oldest = buffers.remove();
                    assertThat(oldest.getLong(oldest.capacity() - PAGE_BYTES))
                            .isEqualTo(System.identityHashCode(oldest));
                    liveBytes -= oldest.capacity();
                    oldest.release();
                }
            }
            assertThat(countWrittenPages(pageAddresses) * PAGE_BYTES).isBetween(liveBytes, liveBytes + SPARE_BYTES);
        }
        assertThat((long) pageAddresses.size() * PAGE_BYTES).isGreaterThan(3L * LIVE_BYTES);
    }

    @Test
    void freedPagesStayResidentUntilAnotherSizeNeedsTheMemory() {
        ByteBufAllocator retaining = PageAllocator.createAllocator(
                SPARE_BYTES,
                LIVE_BYTES,
                new SimulationScheduler(1).createProcess("broker").createLoop("populator"));
        Set<Long> pageAddresses = new HashSet<>();
        for (int sizeBytes : new int[] {4 * PAGE_BYTES, 16 * PAGE_BYTES}) {
            Queue<ByteBuf> buffers = new ArrayDeque<>();
            while (buffers.size() < LIVE_BYTES / sizeBytes) {
                ByteBuf buffer = retaining.buffer(sizeBytes, sizeBytes);
                for (int index = 0; index < sizeBytes; index += PAGE_BYTES) {
                    buffer.setLong(index, 1);
                    pageAddresses.add(buffer.memoryAddress() + index);
                }
                buffers.add(buffer);
            }
            assertThat(countWrittenPages(pageAddresses) * PAGE_BYTES).isLessThanOrEqualTo(LIVE_BYTES + SPARE_BYTES);
            buffers.forEach(ByteBuf::release);
            assertThat(countWrittenPages(pageAddresses) * PAGE_BYTES).isEqualTo(LIVE_BYTES);
        }
    }

    /** A page that the kernel has taken back reads as zeros. */
    @SuppressWarnings("restricted")
    private static long countWrittenPages(Set<Long> pageAddresses) {
        return pageAddresses.stream()
                .filter(address ->
                        MemorySegment.ofAddress(address).reinterpret(Long.BYTES).get(ValueLayout.JAVA_LONG, 0) != 0)
                .count();
    }
}
