package io.runflat.lifecycle;

import io.runflat.common.Clock;
import java.util.Arrays;

/** Turns the CPU time and the client traffic of this process into rates. Belongs to the control loop. */
final class LoadMeter {
    static final int INTERVAL_MS = 1_000;

    /**
     * The other threads count for at most as much as the shards. More is background work that would yield or end, such
     * as compilation and compaction.
     */
    private static final int MAX_PROCESS_TO_SHARD_RATIO = 2;

    private final Clock clock;

    /** A peak outlasts {@link LateProbeWindow#RECENT_MS}, for which the late probes that it caused count. */
    private final long[] clientBytesPerSecond = new long[Math.ceilDiv(LateProbeWindow.RECENT_MS, INTERVAL_MS)];

    private int nextIndex;
    private long lastTimeNanos;
    private long lastCpuNanos;
    private long lastShardCpuNanos;
    private long lastClientBytes;
    private int cpuPercent;

    LoadMeter(Clock clock) {
        this.clock = clock;
        this.lastTimeNanos = clock.getMonotonicNanos();
        this.lastCpuNanos = clock.getProcessCpuNanos();
    }

    /** Called every {@link #INTERVAL_MS} with the totals since the start. */
    void takeSample(long shardCpuNanos, long clientBytes) {
        long elapsedNanos = Math.max(1, clock.getMonotonicNanos() - lastTimeNanos);
        long cpuNanos = clock.getProcessCpuNanos() - lastCpuNanos;
        long shardNanos = Math.max(0, shardCpuNanos - lastShardCpuNanos);
        long loadNanos =
                Math.clamp(cpuNanos / clock.getCoreCount(), shardNanos, MAX_PROCESS_TO_SHARD_RATIO * shardNanos);
        cpuPercent = Math.clamp(100 * loadNanos / elapsedNanos, 0, 100);
        clientBytesPerSecond[nextIndex] = (long) ((clientBytes - lastClientBytes) * 1e9 / elapsedNanos);
        nextIndex = (nextIndex + 1) % clientBytesPerSecond.length;
        lastTimeNanos += elapsedNanos;
        lastCpuNanos += cpuNanos;
        lastShardCpuNanos = shardCpuNanos;
        lastClientBytes = clientBytes;
    }

    int getCpuPercent() {
        return cpuPercent;
    }

    long getPeakClientBytesPerSecond() {
        return Arrays.stream(clientBytesPerSecond).max().orElseThrow();
    }
}
