package io.runflat.workload.report;

import io.runflat.local.Units;
import io.runflat.workload.latency.WindowEffects;
import io.runflat.workload.report.Measurements.Second;
import io.runflat.workload.report.Measurements.WindowLatency;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The text form of a run: a line per second, then the summary. */
public final class ReportPrinter {
    private static final String PROGRESS_ROW = "%6s %10s %12s %9s %9s %9s %7s  %s";
    private static final String LATENCY_ROW = "  %-64s %12s %8s %8s %9s %8s %15s";
    private static final String EFFECTS_ROW = "  %-44s %8s %15s %13s %14s %11s %11s";

    private final PrintWriter out;

    public ReportPrinter(PrintWriter out) {
        this.out = out;
    }

    public void printLine(String text) {
        out.println(text);
        out.flush();
    }

    @SuppressWarnings("AnnotateFormatMethod")
    public void printLine(String format, Object... arguments) {
        printLine(String.format(Locale.ROOT, format, arguments).stripTrailing());
    }

    public void printProgressHeader() {
        printLine(PROGRESS_ROW, "second", "acked/s", "delivered/s", "p50 ms", "p99 ms", "max ms", "errors", "");
    }

    public void printProgress(Second second, long errorCount, List<String> notes) {
        Latency latency = second.endToEnd();
        printLine(
                PROGRESS_ROW,
                second.endSeconds(),
                Units.formatCount((double) second.acknowledgedCount()),
                Units.formatCount((double) latency.count()),
                formatSample(latency, latency.p50Ms()),
                formatSample(latency, latency.p99Ms()),
                formatSample(latency, latency.maxMs()),
                errorCount,
                String.join(", ", notes));
    }

    public void printReport(RunReport report) {
        printLine("");
        Measurements measurements = report.measurements();
        if (measurements != null) {
            printLatencies(measurements);
            if (measurements.transactions() != null) {
                printTransactions(measurements.transactions());
            }
            printEffects(measurements.windowEffects());
            printRates(report, measurements);
        }
        Traffic traffic = report.traffic();
        printLine(
                "Messages: %,d acknowledged, %,d failed, %,d retried by the client",
                traffic.acknowledgedCount(), traffic.failedCount(), traffic.retryCount());
        if (traffic.recreationCount() > 0) {
            printLine("Topics deleted, recreated and checked: %,d", traffic.recreationCount());
        }
        if (traffic.unsentCount() > 0) {
            printLine(
                    "The rate was not sustained: %,d scheduled messages were not sent and have no latency",
                    traffic.unsentCount());
        }
        traffic.clientErrors()
                .forEach((name, error) ->
                        printLine("Client error: %,d x %s: %s", error.count(), name, error.firstMessage()));
        printVerdict(report.verdict());
    }

    public void printVerdict(Verdict verdict) {
        if (verdict.legalDuplicateCount() > 0) {
            printLine("Legal duplicates from non-idempotent producers: %,d", verdict.legalDuplicateCount());
        }
        if (verdict.hasPassed()) {
            printLine("Verification PASSED: no violation, %,d records read back", verdict.readBackCount());
        } else {
            verdict.examples().forEach(example -> printLine("  %s", example));
            printLine("Verification FAILED: %s", verdict.violationCounts());
        }
    }

    private void printLatencies(Measurements measurements) {
        printLine(
                LATENCY_ROW,
                "Latency from the intended send time, in ms",
                "samples",
                "p50",
                "p99",
                "p99.9",
                "max",
                "max produce gap");
        printLatency("until acknowledged", measurements.acknowledgment(), "");
        printLatency(
                "until delivered", measurements.endToEnd(), Units.formatMillis(measurements.getLongestProduceGapMs()));
        if (!measurements.windows().isEmpty()) {
            for (WindowLatency row : measurements.windowLatencies()) {
                String label = "  " + row.window() + ": " + row.partitionClass().getDescription();
                printLatency(label, row.endToEnd(), Units.formatMillis(row.longestProduceGapMs()));
            }
        }
        printLine("");
    }

    private void printEffects(List<WindowEffects> effects) {
        if (!effects.isEmpty()) {
            printEffectsRow("Changes are the most on one partition", WindowEffects.COLUMNS);
            effects.forEach(row -> printEffectsRow("  " + row.window(), row.formatCells()));
            printLine("");
        }
    }

    private void printEffectsRow(String label, List<String> cells) {
        printLine(EFFECTS_ROW, Stream.concat(Stream.of(label), cells.stream()).toArray());
    }

    private void printTransactions(TransactionReport transactions) {
        printLatency("transaction until committed", transactions.commitLatency(), "");
        printLatency("transaction until read", transactions.visibilityLatency(), "");
        printLine(
                "Transactions: %,d committed, %,d aborted, %,d failed",
                transactions.commitLatency().count(), transactions.abortedCount(), transactions.failedCount());
    }

    private void printLatency(String label, Latency latency, String produceGap) {
        printLine(
                LATENCY_ROW,
                label,
                Units.formatCount((double) latency.count()),
                formatSample(latency, latency.p50Ms()),
                formatSample(latency, latency.p99Ms()),
                formatSample(latency, latency.p999Ms()),
                formatSample(latency, latency.maxMs()),
                produceGap);
    }

    private void printRates(RunReport report, Measurements measurements) {
        printLine(
                "Rate: %,.0f messages/s acknowledged, %,d requested",
                measurements.getAcknowledgedPerSecond(),
                report.load().rate()
                        * report.shardIndexes().size()
                        / report.load().shardCount());
        if (measurements.replayBytesPerSecond() > 0) {
            printLine("Replay: %,.1f MiB/s", measurements.replayBytesPerSecond() / Units.MIB);
        }
        Double cpuMicros = report.computeBrokerCpuMicrosPerMessage();
        if (cpuMicros != null) {
            printLine("Broker CPU: %,.1f microseconds per message", cpuMicros);
        }
        if (report.diskBytesPerStoredByte() != null) {
            printLine("Disk: %.2f bytes written per stored byte", report.diskBytesPerStoredByte());
        }
        measurements
                .generatorLimits()
                .forEach(reason -> printLine("The generator may have been the limit: %s", reason));
    }

    private static String formatSample(Latency latency, double millis) {
        return latency.count() == 0 ? "-" : Units.formatMillis(millis);
    }
}
