package io.runflat.common;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The only source of time for state machines. Thread-safe. */
public interface Clock {
    Clock SYSTEM = new Clock() {
        @Override
        public long getMonotonicNanos() {
            return System.nanoTime();
        }

        @Override
        public long getWallClockMs() {
            return System.currentTimeMillis();
        }

        @Override
        public long getThreadCpuNanos() {
            return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        }

        @Override
        public long getProcessCpuNanos() {
            return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime();
        }

        @Override
        public int getCoreCount() {
            return Runtime.getRuntime().availableProcessors();
        }
    };

    /** Never decreases, has an arbitrary origin, and is the basis of every timeout. */
    long getMonotonicNanos();

    /** Milliseconds since the Unix epoch. May jump in both directions. */
    long getWallClockMs();

    /** The CPU time of the calling thread. It is constant where tasks take no time, as in a simulation. */
    default long getThreadCpuNanos() {
        return 0;
    }

    /** Like {@link #getThreadCpuNanos} for all threads of the process, with a resolution of 10 ms. */
    default long getProcessCpuNanos() {
        return 0;
    }

    /** The highest rate of {@link #getProcessCpuNanos}, relative to monotonic time. */
    default int getCoreCount() {
        return 1;
    }

    default long getMonotonicMs() {
        return Math.floorDiv(getMonotonicNanos(), 1_000_000);
    }
}
