package io.runflat.testkit;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

public final class AllocationMeter {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private AllocationMeter() {}

    /** Returns the heap bytes that the calling thread allocates in {@code action}. */
    public static long measureBytes(Runnable action) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        action.run();
        return THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    }
}
