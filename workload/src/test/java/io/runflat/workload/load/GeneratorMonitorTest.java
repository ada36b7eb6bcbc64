package io.runflat.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.workload.report.Latency;
import org.junit.jupiter.api.Test;

class GeneratorMonitorTest {
    @Test
    void reportsLateSendsUnlessBackpressureExplainsThem() {
        assertThat(GeneratorMonitor.findSendLimits(createLatency(40), createLatency(50), 1_000_000))
                .hasSize(1);
        assertThat(GeneratorMonitor.findSendLimits(createLatency(40), createLatency(50), 40_000_000))
                .isEmpty();
        assertThat(GeneratorMonitor.findSendLimits(createLatency(1), createLatency(50), 1_000_000))
                .isEmpty();
    }

    private static Latency createLatency(double millis) {
        return new Latency(1, millis, millis, millis, millis, "");
    }
}
