package io.runflat.workload.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import io.runflat.local.Units;
import java.lang.management.ManagementFactory;

/**
 * Keeps ZGC from growing the heap toward a quarter of the machine during the measurement, because page faults on new
 * heap memory delay every client thread. See journal/decisions/history-checker.md.
 */
public final class GeneratorHeap {
    private static final String OPTION = "SoftMaxHeapSize";
    private static final long BASE_BYTES = Units.GIB;

    private GeneratorHeap() {}

    /** Aims for the history plus two seconds of fetch buffers. */
    static void limitHeapGrowth(LoadOptions options) {
        double historyBytes = (double) options.estimateProducedBytes() / options.recordSize * Integer.BYTES;
        double fetchedBytes = 2.0 * options.getBytesPerSecond() * options.groupCount;
        limitHeapGrowth((long) (BASE_BYTES + (historyBytes + fetchedBytes) / options.shardCount));
    }

    /** Has no effect if the command line sets the option. */
    public static void limitHeapGrowth(long targetBytes) {
        HotSpotDiagnosticMXBean vm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (vm.getVMOption(OPTION).getOrigin() != VMOption.Origin.VM_CREATION) {
            vm.setVMOption(
                    OPTION,
                    Long.toString(Math.min(targetBytes, Runtime.getRuntime().maxMemory() / 2)));
        }
    }
}
