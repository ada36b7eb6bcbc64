package io.runflat.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressionPolicyTest implements Clock {
    private static final int FRAME_BYTES = 1 << 20;
    private static final int FRAME_COUNT = 4_000;
    private static final int COMPRESSION_RATIO = 5;

    private long nowNanos;

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            steady load,             true,  3000,  1000, 13000, 100, 100
            burst on a fast disk,    true,  3000,  1000,     0,   0,   5
            burst on a slow disk,    true,  3000,  8000,     0,  50, 100
            burst on a capped disk,  true,  3000, 40000,     0, 100, 100
            incompressible data,     false,   10,  1000,     0,   3,   4
            """)
    void compressesUnlessThatLimitsTheRate(
            String name,
            boolean compressible,
            long compressionMicros,
            long plainWriteMicros,
            long idleMicros,
            int minPercent,
            int maxPercent) {
        CompressionPolicy policy = new CompressionPolicy(this);
        int attemptCount = 0;
        for (int index = 0; index < FRAME_COUNT; index++) {
            long writeNanos = plainWriteMicros * 1000;
            if (policy.shouldCompress()) {
                attemptCount++;
                nowNanos += compressionMicros * 1000;
                policy.recordCompression(compressible, compressionMicros * 1000);
                writeNanos /= compressible ? COMPRESSION_RATIO : 1;
            }
            nowNanos += writeNanos;
            policy.recordWrite(FRAME_BYTES, writeNanos);
            nowNanos += idleMicros * 1000;
        }
        assertThat(100 * attemptCount / FRAME_COUNT).isBetween(minPercent, maxPercent);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallClockMs() {
        return 0;
    }
}
