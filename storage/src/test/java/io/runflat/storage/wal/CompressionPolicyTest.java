package io.runflat.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressionPolicyTest implements Clock {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int FRAME_COUNT = 4_000;
    private static final int COMPRESSION_RATIO = 5;

    /**
     * The times are per frame. {@code otherCpuMicros} is the CPU time that the frame's data needs apart from
     * compression.
     */
    private record Load(
            boolean compressible,
            long compressionMicros,
            long otherCpuMicros,
            long plainWriteMicros,
            long intervalMicros) {}

    private long nowNanos;
    private long processCpuNanos;
    private int coreCount = 1;
    private final CompressionPolicy policy = new CompressionPolicy(this);

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            steady load,                           2, true,  3000, 15000,  1000, 14000, 100, 100
            steady load on saturated cores,        2, true,  3000, 24000,  1000, 14000,   0,   1
            the same on a capped disk,             2, true,  3000, 24000, 20000, 14000,  97, 100
            little data on saturated cores,        1, true,   300, 14000,  1000, 14000, 100, 100
            burst on one core,                     1, true,  3000,  4000,  1000,     0,   0,   1
            burst on many cores and a fast disk,   8, true,  3000,  4000,  1000,     0,   0,   1
            burst on many cores and a slow disk,   8, true,  3000,  4000,  8000,     0,  95, 100
            burst on one core and a capped disk,   1, true,  3000,  4000, 40000,     0,  95, 100
            incompressible data,                   2, false,   10,  4000,  1000,     0,   3,   4
            """)
    void compressesUnlessTheCpuLimitsTheRate(
            String name,
            int cores,
            boolean compressible,
            long compressionMicros,
            long otherCpuMicros,
            long plainWriteMicros,
            long intervalMicros,
            int minPercent,
            int maxPercent) {
        coreCount = cores;
        int attemptCount = writeFrames(
                new Load(compressible, compressionMicros, otherCpuMicros, plainWriteMicros, intervalMicros));
        assertThat(100 * attemptCount / FRAME_COUNT).isBetween(minPercent, maxPercent);
    }

    @Test
    void suspensionEndsWhenTheLoadFalls() {
        writeFrames(new Load(true, 3000, 4000, 1000, 0));
        assertThat(policy.isSuspended()).isTrue();
        assertThat(writeFrames(new Load(true, 3000, 4000, 1000, 14000))).isGreaterThan(FRAME_COUNT - 20);
    }

    @Test
    void suspensionExpiresWithoutFrames() {
        writeFrames(new Load(true, 3000, 4000, 1000, 0));
        assertThat(policy.isSuspended()).isTrue();
        nowNanos += TimeUnit.MILLISECONDS.toNanos(200);
        assertThat(policy.isSuspended()).isFalse();
    }

    /** Returns the number of frames that were passed to the compressor. The slowest resource sets each frame's time. */
    private int writeFrames(Load load) {
        int attemptCount = 0;
        for (int index = 0; index < FRAME_COUNT; index++) {
            long writeMicros = load.plainWriteMicros();
            long compressionMicros = 0;
            if (policy.shouldCompress(FRAME_BYTES)) {
                attemptCount++;
                compressionMicros = load.compressionMicros();
                policy.recordCompression(load.compressible(), FRAME_BYTES, 1000 * compressionMicros);
                writeMicros /= load.compressible() ? COMPRESSION_RATIO : 1;
            }
            long cpuMicros = load.otherCpuMicros() + 2 * compressionMicros;
            long busyMicros = Math.max(compressionMicros + writeMicros, cpuMicros / coreCount);
            processCpuNanos += 1000 * cpuMicros;
            nowNanos += 1000 * Math.max(busyMicros, load.intervalMicros());
            policy.recordWrite(1000 * writeMicros);
        }
        return attemptCount;
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }

    @Override
    public long getProcessCpuNanos() {
        return processCpuNanos;
    }

    @Override
    public int getCoreCount() {
        return coreCount;
    }
}
