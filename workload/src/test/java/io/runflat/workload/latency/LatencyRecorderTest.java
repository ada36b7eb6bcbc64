package io.runflat.workload.latency;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.workload.latency.LatencyRecorder.Scope;
import io.runflat.workload.latency.PartitionClass.Assignment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
    private static final Scope OUTSIDE = new Scope(LatencyRecorder.OUTSIDE_WINDOWS, PartitionClass.ALL);

    private final RunClock clock = new RunClock();
    private final FaultWindows windows = new FaultWindows();
    private final LatencyRecorder recorder = new LatencyRecorder(clock, windows);

    @BeforeEach
    void assignPartitions() {
        clock.scheduleMeasurement(100, Duration.ofSeconds(1));
        windows.setAssignments(List.of(
                new Assignment(1, List.of(1, 2), List.of()),
                new Assignment(2, List.of(2, 1), List.of()),
                new Assignment(3, List.of(3, 2), List.of())));
    }

    @Test
    void classifiesByTheAssignmentBeforeTheFault() {
        windows.openWindow("stall", List.of(1), 200);
        windows.setAssignments(List.of(
                new Assignment(2, List.of(1, 2), List.of()),
                new Assignment(2, List.of(2, 1), List.of()),
                new Assignment(1, List.of(1, 2), List.of())));
        List.of(0, 1, 1, 2, 2, 2).forEach(partition -> recorder.recordLatency(partition, 210, 220));
        assertThat(countSamples())
                .isEqualTo(Map.of(
                        new Scope("stall", PartitionClass.LEADS), 1L,
                        new Scope("stall", PartitionClass.FOLLOWS), 2L,
                        new Scope("stall", PartitionClass.NOT_HELD), 3L));
    }

    @Test
    void countsEverySampleThatOverlapsAWindowOnce() {
        windows.openWindow("stall", List.of(), 200).closeWindow(300);
        windows.openWindow("stall", List.of(), 500).closeWindow(600);
        recorder.recordLatency(0, 150, 250);
        recorder.recordLatency(0, 290, 400);
        recorder.recordLatency(0, 150, 700);
        recorder.recordLatency(0, 150, 199);
        recorder.recordLatency(0, 301, 499);
        assertThat(countSamples()).isEqualTo(Map.of(new Scope("stall", PartitionClass.ALL), 3L, OUTSIDE, 2L));
    }

    @Test
    void countsWarmUpSamplesOnlyInTheInterval() {
        recorder.recordLatency(0, 99, 150);
        Histogram interval = LatencyRecorder.createHistogram();
        recorder.drainInterval(interval);
        assertThat(interval.getTotalCount()).isEqualTo(1);
        assertThat(recorder.getTotal().getTotalCount()).isZero();
    }

    private Map<Scope, Long> countSamples() {
        Map<Scope, Long> counts = new HashMap<>();
        recorder.visitScopes((scope, samples) -> counts.put(scope, samples.getTotalCount()));
        return counts;
    }
}
