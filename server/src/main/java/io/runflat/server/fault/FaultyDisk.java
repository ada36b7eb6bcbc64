package io.runflat.server.fault;

import io.runflat.common.file.DiskFullException;
import io.runflat.server.fault.Faults.DiskState;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Blocks or fails the calling I/O thread as the current faults require. Thread-safe. */
final class FaultyDisk {
    private static final long STALL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Supplier<Faults> faults;
    /** When the writes so far are complete at the throttled rate. Guarded by {@code this}. */
    private long busyUntilNanos = System.nanoTime();

    FaultyDisk(Supplier<Faults> faults) {
        this.faults = faults;
    }

    boolean isFull() {
        return faults.get().diskState() == DiskState.FULL;
    }

    void admitRead() throws IOException {
        waitForDisk(false);
    }

    /** A sync, rename, truncation or deletion, which needs no space. */
    void admitMetadataWrite() throws IOException {
        waitForDisk(true);
    }

    /** {@code needsSpace} is false for an overwrite, which succeeds on a full disk. */
    void admitWrite(int byteCount, boolean needsSpace) throws IOException {
        waitForDisk(true);
        if (needsSpace && isFull()) {
            throw new DiskFullException("No space left on device (injected)");
        }
        long bytesPerSecond = faults.get().writeBytesPerSecond();
        if (bytesPerSecond > 0) {
            long completionNanos = reserveTime(TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond);
            while (completionNanos - System.nanoTime() > 0 && faults.get().writeBytesPerSecond() == bytesPerSecond) {
                LockSupport.parkNanos(Math.min(completionNanos - System.nanoTime(), STALL_CHECK_NANOS));
            }
        }
    }

    private synchronized long reserveTime(long durationNanos) {
        long nowNanos = System.nanoTime();
        busyUntilNanos = nowNanos + Math.max(busyUntilNanos - nowNanos, 0) + durationNanos;
        return busyUntilNanos;
    }

    private void waitForDisk(boolean isWrite) throws IOException {
        DiskState state = faults.get().diskState();
        while (state == DiskState.STALL_ALL || (isWrite && state == DiskState.STALL_WRITES)) {
            LockSupport.parkNanos(STALL_CHECK_NANOS);
            state = faults.get().diskState();
        }
        if (state == DiskState.IO_ERROR) {
            throw new IOException("Input/output error (injected)");
        }
    }
}
