package io.runflat.workload.load;

import io.runflat.local.Units;
import io.runflat.workload.report.Latency;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Looks for signs that the generator's own process limited the measured period. Create it when that period starts. */
final class GeneratorMonitor {
    private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
    private static final double MAX_UTILIZATION = 0.9;
    private static final double MAX_RUN_QUEUE_FRACTION = 0.2;
    private static final double MAX_SEND_DELAY_MS = 5;
    private static final double MAX_SEND_DELAY_FRACTION = 0.2;

    private final long startNs = System.nanoTime();
    private final long processCpuNs = readProcessCpuNs();
    private final Map<String, Long> runQueueWaitNs = readRunQueueWaitNs();
    private final Map<String, Long> threadCpuNs = readThreadCpuNs();

    /** Call when the measured period ends, while the clients' threads still exist. */
    List<String> findCpuLimits() {
        double elapsedNs = (double) (System.nanoTime() - startNs);
        List<String> limits = new ArrayList<>();
        int coreCount = Runtime.getRuntime().availableProcessors();
        double usedCores = (readProcessCpuNs() - processCpuNs) / elapsedNs;
        if (usedCores > MAX_UTILIZATION * coreCount) {
            limits.add("it used " + Math.round(100 * usedCores / coreCount) + "% of its " + coreCount + " cores");
        }
        readThreadCpuNs().forEach((name, cpuNs) -> {
            double utilization = (cpuNs - threadCpuNs.getOrDefault(name, 0L)) / elapsedNs;
            if (utilization > MAX_UTILIZATION) {
                limits.add("its thread '" + name + "' used " + Math.round(100 * utilization) + "% of a core");
            }
        });
        double waitFraction = readRunQueueWaitNs().entrySet().stream()
                .mapToDouble(
                        thread -> (thread.getValue() - runQueueWaitNs.getOrDefault(thread.getKey(), 0L)) / elapsedNs)
                .max()
                .orElse(0);
        if (waitFraction > MAX_RUN_QUEUE_FRACTION) {
            limits.add("one of its threads waited for a CPU " + Math.round(100 * waitFraction) + "% of the time");
        }
        return limits;
    }

    /** Late sends are the cluster's backpressure if producers were blocked about as long; otherwise the generator's. */
    static List<String> findSendLimits(Latency sendDelay, Latency acknowledgment, long blockedNs) {
        boolean isLate =
                sendDelay.p99Ms() > Math.max(MAX_SEND_DELAY_MS, MAX_SEND_DELAY_FRACTION * acknowledgment.p99Ms());
        return isLate && Duration.ofNanos(blockedNs).toMillis() < sendDelay.p99Ms() / 2
                ? List.of("its sends were " + Units.formatMillis(sendDelay.p99Ms()) + " ms late at p99")
                : List.of();
    }

    private static long readProcessCpuNs() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toNanos();
    }

    /**
     * Reveals other processes on the generator's CPUs. Empty where the kernel does not report scheduling statistics.
     */
    private static Map<String, Long> readRunQueueWaitNs() {
        Map<String, Long> waitNs = new HashMap<>();
        for (String threadId :
                Objects.requireNonNullElse(THREADS_DIRECTORY.toFile().list(), new String[0])) {
            try {
                String statistics = Files.readString(THREADS_DIRECTORY.resolve(threadId, "schedstat"));
                waitNs.put(threadId, Long.parseLong(statistics.split(" ", -1)[1]));
            } catch (IOException e) {
                // The thread has exited, so it has nothing to report.
            }
        }
        return waitNs;
    }

    private static Map<String, Long> readThreadCpuNs() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<String, Long> cpuNs = new HashMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            if (thread != null) {
                cpuNs.put(thread.getThreadName(), threads.getThreadCpuTime(thread.getThreadId()));
            }
        }
        return cpuNs;
    }
}
