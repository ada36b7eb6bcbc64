package io.runflat.bench.compare;

import io.runflat.local.Units;
import io.runflat.workload.report.Measurements;
import io.runflat.workload.report.Measurements.Second;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** An SVG plot of end-to-end p99 per second on a logarithmic axis: a line per run, a color per system. */
final class LatencyPlot {
    private static final int WIDTH = 860;
    private static final int HEIGHT = 400;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 20;
    private static final int TOP = 60;
    private static final int BOTTOM = HEIGHT - 50;
    private static final int LEGEND_ENTRY_WIDTH = 110;
    private static final List<String> COLORS = List.of("#0072b2", "#d55e00", "#009e73");

    private final StringBuilder svg = new StringBuilder();
    private final List<Measurements> measurements;
    private final int durationSeconds;
    private final int decadeCount;

    private LatencyPlot(List<ComparedRun> runs) {
        measurements = runs.stream()
                .map(ComparedRun::findMeasurements)
                .filter(Objects::nonNull)
                .toList();
        List<Second> seconds =
                measurements.stream().flatMap(run -> run.timeline().stream()).toList();
        durationSeconds = seconds.stream().mapToInt(Second::endSeconds).max().orElse(1);
        double highestMs = seconds.stream()
                .mapToDouble(second -> second.endToEnd().p99Ms())
                .max()
                .orElse(0);
        decadeCount = (int) Math.ceil(Math.log10(Math.max(100, highestMs)));
    }

    static String drawPlot(String caseName, List<ComparedRun> runs) {
        LatencyPlot plot = new LatencyPlot(runs);
        plot.appendLine(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
                WIDTH, HEIGHT);
        plot.appendLine("<rect width='%d' height='%d' fill='white'/>", WIDTH, HEIGHT);
        plot.appendLine(
                "<text x='%d' y='24' font-size='15'>%s: end-to-end p99 of each second's deliveries, in ms</text>",
                LEFT, caseName);
        plot.drawWindows();
        plot.drawAxes();
        List<String> systems = runs.stream().map(ComparedRun::system).distinct().toList();
        for (int index = 0; index < systems.size(); index++) {
            plot.drawSystem(systems.get(index), index, runs);
        }
        return plot.svg.append("</svg>\n").toString();
    }

    /** Shades the first run's windows; those of the other runs start at the same times. */
    private void drawWindows() {
        measurements.stream().limit(1).flatMap(run -> run.windows().stream()).forEach(window -> {
            double left = computeX(window.startSeconds());
            double width = computeX(window.endSeconds()) - left;
            appendLine("<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='#eee'/>", left, TOP, width, BOTTOM - TOP);
        });
    }

    private void drawAxes() {
        for (int decade = 0; decade <= decadeCount; decade++) {
            double millis = Math.pow(10, decade);
            appendLine("<path d='M%d %.1fH%d' stroke='#ccc'/>", LEFT, computeY(millis), RIGHT);
            appendLine(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 8, computeY(millis) + 4, Units.formatCount(millis));
        }
        for (int second = 0; second <= durationSeconds; second += Math.ceilDiv(durationSeconds, 10)) {
            appendLine("<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", computeX(second), BOTTOM + 18, second);
        }
        appendLine(
                "<text x='%d' y='%d' text-anchor='middle'>seconds (shaded: fault or replay)</text>",
                (LEFT + RIGHT) / 2, HEIGHT - 10);
    }

    private void drawSystem(String system, int index, List<ComparedRun> runs) {
        String color = COLORS.get(index % COLORS.size());
        int legendX = LEFT + index * LEGEND_ENTRY_WIDTH;
        appendLine(
                "<path d='M%d 43h20' stroke='%s' stroke-width='3'/><text x='%d' y='47'>%s</text>",
                legendX, color, legendX + 26, system);
        for (ComparedRun run : runs) {
            Measurements figures = run.findMeasurements();
            if (figures != null && run.system().equals(system)) {
                appendLine(
                        "<path d='%s' fill='none' stroke='%s' stroke-width='2' stroke-linecap='round' opacity='0.8'/>",
                        formatPath(figures.timeline()), color);
            }
        }
    }

    /** A second without deliveries interrupts the line. */
    private String formatPath(List<Second> timeline) {
        StringBuilder path = new StringBuilder();
        boolean isConnected = false;
        for (Second second : timeline) {
            boolean hasSamples = second.endToEnd().count() > 0;
            if (hasSamples) {
                String format = isConnected ? "L%.1f %.1f" : "M%.1f %.1fh0";
                path.append(String.format(
                        Locale.ROOT,
                        format,
                        computeX(second.endSeconds() - 0.5),
                        computeY(second.endToEnd().p99Ms())));
            }
            isConnected = hasSamples;
        }
        return path.toString();
    }

    private double computeX(double seconds) {
        return LEFT + (RIGHT - LEFT) * Math.min(1, seconds / durationSeconds);
    }

    private double computeY(double millis) {
        return BOTTOM - (BOTTOM - TOP) * Math.log10(Math.max(1, millis)) / decadeCount;
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void appendLine(String format, Object... arguments) {
        svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
    }
}
