package io.runflat.bench.compare;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.workload.history.ViolationKind;
import io.runflat.workload.latency.PartitionClass;
import io.runflat.workload.latency.WindowEffects;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.Measurements;
import io.runflat.workload.report.RunReport;
import io.runflat.workload.report.Traffic;
import io.runflat.workload.report.Verdict;
import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;

class ComparisonOutputTest {
    private static final Latency LATENCY = new Latency(10, 5, 20, 30, 2040, "");
    private static final Measurements MEASUREMENTS = new Measurements(
            LATENCY,
            LATENCY,
            LATENCY,
            List.of(new Measurements.WindowLatency("stall", PartitionClass.LEADS, LATENCY, 7)),
            List.of(new Measurements.Window("stall", 1, 2)),
            List.of(new WindowEffects("stall", 1, 2, 1, 0, 3 << 20, 0)),
            List.of(new Measurements.Second(1, 100, LATENCY), new Measurements.Second(2, 0, Latency.EMPTY)),
            0,
            null,
            List.of("late sends"));
    private static final List<ComparedRun> RUNS = List.of(
            new ComparedRun("runflat", 1, createReport(Map.of())),
            new ComparedRun("kafka", 1, createReport(Map.of(ViolationKind.LOST_RECORD, 3L))),
            new ComparedRun("kafka", 2, null));

    @Test
    void listsEveryRunAndGivesFiguresOnlyForThoseThatPassed() {
        assertThat(ComparisonTable.formatCase("stall", RUNS))
                .contains(
                        "| runflat | 1 | passed, generator limited | 50 | 5.0 | 20.0 | 30.0 | 2,040 | 0 | 100.00 | 1.50 | - |")
                .contains("| kafka | 1 | violations: {LOST_RECORD=3} | - | - |")
                .contains("| kafka | 2 | did not complete | - | - |")
                .contains("| stall | led by the faulty broker | runflat | 1 | 5.0 | 20.0 | 30.0 | 2,040 | 7.0 |")
                .contains("| stall | runflat | 1 | 1.0 | 2 | 1 | 0 | 3 | - |");
    }

    @Test
    void drawsAWellFormedPlot() throws Exception {
        String svg = LatencyPlot.drawPlot("stall", RUNS);
        Document document = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new ByteArrayInputStream(svg.getBytes(UTF_8)));
        assertThat(document.getDocumentElement().getTextContent()).contains("runflat", "kafka");
        assertThat(svg).doesNotContain("NaN", "Infinity");
    }

    private static RunReport createReport(Map<ViolationKind, Long> violationCounts) {
        return new RunReport(
                RunReport.FORMAT_VERSION,
                new RunReport.Load("keyed", 50, 1000, 12, 1, 2, 1),
                List.of(0),
                new Verdict(violationCounts, List.of(), 100, 0),
                new Traffic(100, 0, 0, 0, 0, Map.of()),
                violationCounts.isEmpty() ? MEASUREMENTS : null,
                0.01,
                1.5);
    }
}
