package io.runflat.bench.compare;

import static io.runflat.local.Units.formatCount;
import static io.runflat.local.Units.formatMillis;

import io.runflat.local.Units;
import io.runflat.workload.latency.WindowEffects;
import io.runflat.workload.report.Latency;
import io.runflat.workload.report.Measurements;
import io.runflat.workload.report.Measurements.WindowLatency;
import io.runflat.workload.report.RunReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The Markdown form of one case. Every run has its own row, so the worse runs are shown too. */
final class ComparisonTable {
    private static final List<String> RUN_COLUMNS = List.of(
            "System",
            "Run",
            "Result",
            "Messages/s",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "Max ms",
            "Client errors",
            "CPU µs per message",
            "Disk bytes per stored byte",
            "Replay MiB/s");
    private static final List<String> WINDOW_COLUMNS = List.of(
            "Window",
            "Partitions",
            "System",
            "Run",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "Max ms",
            "Longest produce gap ms");

    private static final List<String> EFFECT_COLUMNS = Stream.concat(
                    Stream.of("Window", "System", "Run"), WindowEffects.COLUMNS.stream())
            .toList();

    private ComparisonTable() {}

    static String formatCase(String caseName, List<ComparedRun> runs) {
        List<ComparedRun> sorted =
                runs.stream().sorted(Comparator.comparing(ComparedRun::system)).toList();
        List<List<String>> windowRows = new ArrayList<>();
        List<List<String>> effectRows = new ArrayList<>();
        for (ComparedRun run : sorted) {
            Measurements measurements = run.findMeasurements();
            if (measurements != null && !measurements.windows().isEmpty()) {
                measurements.windowLatencies().forEach(window -> windowRows.add(formatWindowRow(run, window)));
                measurements.windowEffects().forEach(effects -> effectRows.add(formatEffectsRow(run, effects)));
            }
        }
        windowRows.sort(Comparator.comparing(row -> row.get(0) + "\0" + row.get(1)));
        effectRows.sort(Comparator.comparing(List::getFirst));
        return "## " + caseName + "\n\n"
                + formatTable(
                        RUN_COLUMNS,
                        sorted.stream().map(ComparisonTable::formatRunRow).toList())
                + (windowRows.isEmpty()
                        ? ""
                        : formatTable(WINDOW_COLUMNS, windowRows) + formatTable(EFFECT_COLUMNS, effectRows))
                + "![p99 per second](" + caseName + ".svg)\n";
    }

    private static List<String> formatRunRow(ComparedRun run) {
        List<String> row = new ArrayList<>(List.of(run.system(), Integer.toString(run.repetition())));
        RunReport report = run.report();
        Measurements measurements = run.findMeasurements();
        if (report == null || measurements == null) {
            row.add(
                    report == null
                            ? "did not complete"
                            : "violations: " + report.verdict().violationCounts());
            row.addAll(Collections.nCopies(RUN_COLUMNS.size() - row.size(), "-"));
            return row;
        }
        row.add("passed"
                + (report.traffic().unsentCount() > 0 ? ", rate not sustained" : "")
                + (measurements.generatorLimits().isEmpty() ? "" : ", generator limited"));
        row.add(formatCount(measurements.getAcknowledgedPerSecond()));
        row.addAll(formatLatency(measurements.endToEnd()));
        row.add(Long.toString(report.traffic().countClientErrors()));
        row.add(formatNumber(report.computeBrokerCpuMicrosPerMessage()));
        row.add(formatNumber(report.diskBytesPerStoredByte()));
        row.add(
                measurements.replayBytesPerSecond() > 0
                        ? formatCount(measurements.replayBytesPerSecond() / Units.MIB)
                        : "-");
        return row;
    }

    private static List<String> formatWindowRow(ComparedRun run, WindowLatency window) {
        List<String> row = new ArrayList<>(List.of(
                window.window(),
                window.partitionClass().getDescription(),
                run.system(),
                Integer.toString(run.repetition())));
        row.addAll(formatLatency(window.endToEnd()));
        row.add(formatMillis(window.longestProduceGapMs()));
        return row;
    }

    private static List<String> formatEffectsRow(ComparedRun run, WindowEffects effects) {
        List<String> row = new ArrayList<>(List.of(effects.window(), run.system(), Integer.toString(run.repetition())));
        row.addAll(effects.formatCells());
        return row;
    }

    private static List<String> formatLatency(Latency latency) {
        return latency.count() == 0
                ? Collections.nCopies(4, "-")
                : List.of(
                        formatMillis(latency.p50Ms()),
                        formatMillis(latency.p99Ms()),
                        formatMillis(latency.p999Ms()),
                        formatMillis(latency.maxMs()));
    }

    private static String formatNumber(@Nullable Double value) {
        return value == null ? "-" : String.format(Locale.ROOT, "%,.2f", value);
    }

    private static String formatTable(List<String> columns, List<List<String>> rows) {
        StringBuilder text = new StringBuilder(formatRow(columns))
                .append("|---".repeat(columns.size()))
                .append("|\n");
        rows.forEach(row -> text.append(formatRow(row)));
        return text.append('\n').toString();
    }

    private static String formatRow(List<String> cells) {
        return "| " + String.join(" | ", cells) + " |\n";
    }
}
