package io.runflat.server.config;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources from which defaults are derived. */
public record Machine(int coreCount, long memoryBytes, long heapBytes, long maxOpenFileCount) {
    /** Assumes the launcher's default heap. */
    public Machine(int coreCount, long memoryBytes, long maxOpenFileCount) {
        this(coreCount, memoryBytes, Math.min(memoryBytes / 4, 4L << 30), maxOpenFileCount);
    }

    /** Follows container limits, CPU affinity, {@code -XX:ActiveProcessorCount} and {@code -XX:MaxRAM}. */
    public static Machine detectMachine() {
        long memoryBytes = ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
        long maxRamBytes = readVmOption("MaxRAM");
        return new Machine(
                Runtime.getRuntime().availableProcessors(),
                maxRamBytes > 0 ? Math.min(memoryBytes, maxRamBytes) : memoryBytes,
                Runtime.getRuntime().maxMemory(),
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount()
                        : Long.MAX_VALUE);
    }

    /** Returns 0 if this JVM has no such option. */
    private static long readVmOption(String name) {
        try {
            return Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption(name)
                    .getValue());
        } catch (IllegalArgumentException _) {
            return 0;
        }
    }
}
