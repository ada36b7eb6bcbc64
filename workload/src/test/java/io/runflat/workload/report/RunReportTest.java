package io.runflat.workload.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.LatencyRecorder;
import io.runflat.workload.latency.PartitionClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunReportTest {
    private static final RunReport.Load LOAD = new RunReport.Load("keyed", 1000, 1000, 12, 1, 1, 2);

    @TempDir
    Path directory;

    @Test
    void poolsTheSamplesOfSavedShards() {
        RunReport merged = RunReport.mergeShards(
                List.of(saveAndLoad(createShard(0, 980, 1)), saveAndLoad(createShard(1, 20, 500))));
        Measurements measurements = merged.measurements();
        assertThat(measurements.endToEnd().p50Ms()).isCloseTo(1, withinPercentage(1));
        assertThat(measurements.endToEnd().p99Ms()).isCloseTo(500, withinPercentage(1));
        assertThat(measurements.getAcknowledgedPerSecond()).isEqualTo(1000);
        assertThat(measurements.windowLatencies()).singleElement().satisfies(window -> {
            assertThat(window.endToEnd().count()).isEqualTo(1000);
            assertThat(window.longestProduceGapMs()).isEqualTo(500);
        });
        assertThat(merged.verdict().hasPassed()).isTrue();
    }

    @Test
    void failsWithoutLatencyIfOneShardFailed() {
        Verdict failed = new Verdict(Map.of(ViolationKind.LOST_RECORD, 1L), List.of("example"), 0, 0);
        RunReport failedShard = new RunReport(
                RunReport.FORMAT_VERSION,
                LOAD,
                List.of(1),
                failed,
                new Traffic(1, 0, 0, 0, 0, Map.of()),
                null,
                null,
                null);
        RunReport merged = RunReport.mergeShards(List.of(createShard(0, 10, 1), saveAndLoad(failedShard)));
        assertThat(merged.verdict().violationCounts()).isEqualTo(Map.of(ViolationKind.LOST_RECORD, 1L));
        assertThat(merged.measurements()).isNull();
    }

    @Test
    void rejectsAMissingOrRepeatedShard() {
        RunReport shard = createShard(0, 10, 1);
        assertThatThrownBy(() -> RunReport.mergeShards(List.of(shard))).hasMessageContaining("shards 0 to 1 once");
        assertThatThrownBy(() -> RunReport.mergeShards(List.of(shard, shard))).hasMessageContaining("got [0, 0]");
    }

    @Test
    void rejectsOtherJson() throws IOException {
        Path file = Files.writeString(directory.resolve("other.json"), "{\"formatVersion\": 1}");
        assertThatThrownBy(() -> RunReport.readReport(file)).hasMessageContaining("is not a run report");
    }

    private RunReport saveAndLoad(RunReport report) {
        report.writeReport(directory.resolve("report.json"));
        return RunReport.readReport(directory.resolve("report.json"));
    }

    private static RunReport createShard(int index, long sampleCount, int latencyMs) {
        Histogram samples = LatencyRecorder.createHistogram();
        samples.recordValueWithCount(latencyMs * 1000L, sampleCount);
        Latency latency = Latency.summarizeHistogram(samples);
        Measurements measurements = new Measurements(
                latency,
                latency,
                Latency.EMPTY,
                List.of(new Measurements.WindowLatency("stall", PartitionClass.LEADS, latency, latencyMs)),
                List.of(),
                List.of(),
                List.of(new Measurements.Second(1, sampleCount, latency)),
                0,
                new TransactionReport(1, 0, latency, latency),
                List.of());
        return new RunReport(
                RunReport.FORMAT_VERSION,
                LOAD,
                List.of(index),
                new Verdict(Map.of(), List.of(), sampleCount, 0),
                new Traffic(sampleCount, 0, 0, 0, 0, Map.of()),
                measurements,
                null,
                null);
    }
}
