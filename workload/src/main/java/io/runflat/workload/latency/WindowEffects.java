package io.runflat.workload.latency;

import io.runflat.local.Units;
import java.util.List;
import java.util.Locale;

/**
 * What happened to the cluster in the windows of one name. Changes are the most that one partition had in one window,
 * so a value above 1 is flapping.
 *
 * @param longestSeconds for a fault that ends with a restart, this includes the start-up
 * @param peakMemoryBytes the highest anonymous resident memory of any broker; 0 for a remote cluster
 * @param controlDelayMs the time to create a topic at the start of a controller's fault; otherwise 0
 */
public record WindowEffects(
        String window,
        double longestSeconds,
        long leaderChangeCount,
        long isrRemovalCount,
        long clientErrorCount,
        long peakMemoryBytes,
        double controlDelayMs) {
    public static final List<String> COLUMNS =
            List.of("Seconds", "Leader changes", "ISR removals", "Client errors", "Broker MiB", "Control ms");

    public WindowEffects mergeWith(WindowEffects other) {
        return new WindowEffects(
                window,
                Math.max(longestSeconds, other.longestSeconds),
                Math.max(leaderChangeCount, other.leaderChangeCount),
                Math.max(isrRemovalCount, other.isrRemovalCount),
                clientErrorCount + other.clientErrorCount,
                Math.max(peakMemoryBytes, other.peakMemoryBytes),
                Math.max(controlDelayMs, other.controlDelayMs));
    }

    /** Returns the values of {@link #COLUMNS}. */
    public List<String> formatCells() {
        return List.of(
                String.format(Locale.ROOT, "%.1f", longestSeconds),
                Long.toString(leaderChangeCount),
                Long.toString(isrRemovalCount),
                Long.toString(clientErrorCount),
                peakMemoryBytes > 0 ? Units.formatCount((double) peakMemoryBytes / Units.MIB) : "-",
                controlDelayMs > 0 ? Units.formatMillis(controlDelayMs) : "-");
    }
}
