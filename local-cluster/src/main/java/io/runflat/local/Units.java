package io.runflat.local;

import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses durations such as {@code 1.5s} and sizes such as {@code 64KiB}. */
public final class Units {
    public static final long NANOS_PER_SECOND = 1_000_000_000;
    public static final long MIB = 1L << 20;
    public static final long GIB = 1L << 30;

    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,15}(?:\\.\\d{1,9})?)([A-Za-z]*)");
    private static final Map<String, Long> NANOS_BY_UNIT =
            Map.of("ms", 1_000_000L, "s", NANOS_PER_SECOND, "m", 60 * NANOS_PER_SECOND, "h", 3600 * NANOS_PER_SECOND);
    private static final Map<String, Long> BYTES_BY_UNIT = Map.of("", 1L, "KiB", 1024L, "MiB", MIB, "GiB", GIB);

    /** Sums of a few quantities below this limit cannot overflow. */
    private static final double MAX_QUANTITY = 1e17;

    private Units() {}

    public static final class DurationConverter implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            return parseDuration(text);
        }
    }

    public static final class SizeConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parseSize(text);
        }
    }

    public static Duration parseDuration(String text) {
        return text.equals("0") ? Duration.ZERO : Duration.ofNanos(parseQuantity(text, NANOS_BY_UNIT));
    }

    public static long parseSize(String text) {
        return parseQuantity(text, BYTES_BY_UNIT);
    }

    public static double convertToSeconds(long nanos) {
        return (double) nanos / NANOS_PER_SECOND;
    }

    /** Throws a {@link CommandException} that names the option unless {@code value} is within the inclusive bounds. */
    public static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new CommandException(name + " must be between " + minimum + " and " + maximum + ", but is " + value);
        }
    }

    private static long parseQuantity(String text, Map<String, Long> factors) {
        Matcher matcher = QUANTITY.matcher(text);
        Long factor = matcher.matches() ? factors.get(matcher.group(2)) : null;
        if (factor == null) {
            TreeSet<String> units = new TreeSet<>(Comparator.comparing(unit -> factors.getOrDefault(unit, 0L)));
            factors.keySet().stream().filter(unit -> !unit.isEmpty()).forEach(units::add);
            throw new TypeConversionException("'" + text + "' is not a number followed by one of " + units);
        }
        double quantity = Double.parseDouble(matcher.group(1)) * factor;
        if (quantity > MAX_QUANTITY) {
            throw new TypeConversionException("'" + text + "' is too large");
        }
        return Math.round(quantity);
    }

    public static String formatMillis(double millis) {
        return String.format(Locale.ROOT, millis < 100 ? "%.1f" : "%,.0f", millis);
    }

    /** Uses the largest binary unit, up to GiB, of which {@code byteCount} has at least one. */
    public static String formatBytes(long byteCount) {
        if (byteCount < 1024) {
            return byteCount + " B";
        }
        String unit = byteCount >= GIB ? "GiB" : byteCount >= MIB ? "MiB" : "KiB";
        return String.format(Locale.ROOT, "%.1f %s", (double) byteCount / BYTES_BY_UNIT.getOrDefault(unit, 1L), unit);
    }

    public static String formatCount(double count) {
        return String.format(Locale.ROOT, "%,.0f", count);
    }
}
