package io.runflat.bench.fault;

import io.runflat.local.CommandException;
import java.util.Arrays;
import java.util.Locale;

/** The faults that a schedule can apply. Each ends with the node healthy and serving again. */
public enum FaultKind {
    KILL(false),
    STOP(false),
    PAUSE(false),
    /** Lets the process run for a fifth of the time. */
    SLOW_CPU(false),
    /** Pauses the process for 100 to 200 ms, about twice a second. */
    SHORT_PAUSES(false),
    /** Pauses the process for 140 to 410 ms, every 2 s. */
    LONG_PAUSES(false),
    /** Pauses each process independently for 5 to 100 ms, for a tenth of the time. */
    JITTER(false),
    WIPE(false),
    /** Copies the data directory, lets the node run on for the fault's length, and restores the copy. */
    OLD_DISK(false),
    /** Stalls writes. */
    STALL(true),
    /** Stalls reads and writes. */
    STALL_ALL(true),
    THROTTLE(true),
    /** Ends with a restart, because a failed directory stays failed. */
    IO_ERROR(true),
    FULL(true),
    POWER_LOSS(true),
    /** Evicts the node's files from the page cache, once. */
    COLD_CACHE(true),
    /**
     * Overwrites a range in each WAL or Raft log file, lets the node run on for the fault's length, and restarts it.
     */
    CORRUPT_WAL(false),
    /** Like {@link #CORRUPT_WAL}, for a broker's checkpoint or a controller's snapshot. */
    CORRUPT_CHECKPOINT(false),
    /** Like {@link #CORRUPT_WAL}, for the segment files of some partitions, which may also be truncated or deleted. */
    CORRUPT_SEGMENTS(false);

    private final boolean needsDiskSupport;

    FaultKind(boolean needsDiskSupport) {
        this.needsDiskSupport = needsDiskSupport;
    }

    static FaultKind parseKind(String name) {
        return Arrays.stream(values())
                .filter(kind -> kind.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("Unknown fault '" + name + "'; expected one of "
                        + Arrays.stream(values()).map(FaultKind::getName).toList()));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** The other kinds are drawn only if {@code --fault-kinds} names them. */
    boolean isDrawnByDefault() {
        return !isCorruption() && this != SLOW_CPU && this != SHORT_PAUSES && this != LONG_PAUSES && this != JITTER;
    }

    private boolean isCorruption() {
        return this == CORRUPT_WAL || this == CORRUPT_CHECKPOINT || this == CORRUPT_SEGMENTS;
    }

    boolean isAvailable(DiskFaults disks) {
        return !needsDiskSupport || disks.supportsFault(this);
    }
}
