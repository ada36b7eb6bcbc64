package io.runflat.workload.load;

import io.runflat.local.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * The parsed form of
 * {@code NAME[,node=ID[+ID]][,at=TIME][,for=TIME][,every=TIME][,count=N][,rate=SIZE|N%][,label=TEXT]}, which describes
 * a fault. Times count from the start of the measured period.
 *
 * @param nodes node IDs, or names of node sets
 * @param period zero for a single occurrence
 * @param bytesPerSecond zero unless the rate was given as a size
 * @param ratePercent of the rate at which a broker stores data; applies if {@code bytesPerSecond} is zero
 * @param label empty if none was given
 */
public record TimeWindow(
        String name,
        List<String> nodes,
        Duration start,
        Duration length,
        Duration period,
        int maxCount,
        long bytesPerSecond,
        int ratePercent,
        String label) {
    public static final int DEFAULT_RATE_PERCENT = 50;

    private static final Set<String> KEYS = Set.of("node", "at", "for", "every", "count", "rate", "label");

    public static final class Converter implements ITypeConverter<TimeWindow> {
        @Override
        public TimeWindow convert(String text) {
            return parseWindow(text);
        }
    }

    public static TimeWindow parseWindow(String text) {
        List<String> parts = List.of(text.split(",", -1));
        if (!parts.getFirst().matches("[\\w .-]+")) {
            throw new TypeConversionException(
                    "'" + text + "' must start with a name, as in stall,node=1,at=10s,for=2s");
        }
        Map<String, String> values = new HashMap<>();
        for (String part : parts.subList(1, parts.size())) {
            String[] pair = part.split("=", 2);
            if (pair.length != 2 || !KEYS.contains(pair[0]) || values.put(pair[0], pair[1]) != null) {
                throw new TypeConversionException("'" + part
                        + "' must be one of node=, at=, for=, every=, count=, rate= and label=, each at most once");
            }
        }
        String nodes = values.get("node");
        String rate = values.getOrDefault("rate", DEFAULT_RATE_PERCENT + "%");
        TimeWindow window = new TimeWindow(
                parts.getFirst(),
                nodes == null ? List.of() : List.of(nodes.split("\\+", -1)),
                Units.parseDuration(values.getOrDefault("at", "0")),
                Units.parseDuration(values.getOrDefault("for", "2s")),
                Units.parseDuration(values.getOrDefault("every", "0")),
                values.containsKey("count") ? parseCount("count", values.get("count")) : Integer.MAX_VALUE,
                rate.endsWith("%") ? 0 : Units.parseSize(rate),
                rate.endsWith("%") ? parseCount("rate", rate.substring(0, rate.length() - 1)) : DEFAULT_RATE_PERCENT,
                values.getOrDefault("label", ""));
        if (!window.period.isZero() && window.period.compareTo(window.length) <= 0) {
            throw new TypeConversionException("every= must be longer than for= in '" + text + "'");
        }
        return window;
    }

    /** Returns the start of each occurrence that begins within {@code runDuration}. */
    public List<Duration> listStarts(Duration runDuration) {
        List<Duration> starts = new ArrayList<>();
        for (Duration next = start; next.compareTo(runDuration) < 0; next = next.plus(period)) {
            starts.add(next);
            if (period.isZero() || starts.size() == maxCount) {
                break;
            }
        }
        return starts;
    }

    public String getLabel() {
        if (!label.isEmpty()) {
            return label;
        }
        return nodes.isEmpty() ? name : name + " node " + String.join("+", nodes);
    }

    private static int parseCount(String key, String text) {
        if (!text.matches("[1-9]\\d{0,5}")) {
            throw new TypeConversionException(key + "= must be between 1 and 999999, but is '" + text + "'");
        }
        return Integer.parseInt(text);
    }
}
