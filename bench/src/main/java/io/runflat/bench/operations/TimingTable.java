package io.runflat.bench.operations;

import io.runflat.local.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A Markdown table with each system's median and range of the elapsed time, and its median broker CPU time. */
final class TimingTable {
    private final Set<String> systems = new LinkedHashSet<>();
    private final Map<String, Map<String, List<Timing>>> timingsByPhase = new LinkedHashMap<>();

    /** Every system must report every phase. */
    void addTiming(String phase, String system, Timing timing) {
        systems.add(system);
        timingsByPhase
                .computeIfAbsent(phase, _ -> new LinkedHashMap<>())
                .computeIfAbsent(system, _ -> new ArrayList<>())
                .add(timing);
    }

    String formatTable() {
        StringBuilder text = new StringBuilder("| Operation |");
        systems.forEach(system -> text.append(" ").append(system).append(", s |"));
        systems.forEach(system -> text.append(" ").append(system).append(", broker CPU s |"));
        text.append("\n|---|").append("---|".repeat(2 * systems.size()));
        timingsByPhase.forEach((phase, timingsBySystem) -> {
            text.append("\n| ").append(phase).append(" |");
            for (List<Timing> timings : timingsBySystem.values()) {
                double[] seconds = sortSeconds(timings, Timing::elapsed);
                text.append(String.format(
                        Locale.ROOT,
                        " %.3f (%.3f-%.3f) |",
                        getMedian(seconds),
                        seconds[0],
                        seconds[seconds.length - 1]));
            }
            for (List<Timing> timings : timingsBySystem.values()) {
                text.append(String.format(Locale.ROOT, " %.2f |", getMedian(sortSeconds(timings, Timing::brokerCpu))));
            }
        });
        return text.toString();
    }

    private static double[] sortSeconds(List<Timing> timings, Function<Timing, Duration> field) {
        return timings.stream()
                .map(field)
                .mapToDouble(time -> Units.convertToSeconds(time.toNanos()))
                .sorted()
                .toArray();
    }

    private static double getMedian(double[] sortedValues) {
        return (sortedValues[(sortedValues.length - 1) / 2] + sortedValues[sortedValues.length / 2]) / 2;
    }
}
