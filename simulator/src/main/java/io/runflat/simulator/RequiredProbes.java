package io.runflat.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rare branches that a range of seeds must reach. Seeds that pass without reaching them prove less. */
final class RequiredProbes {
    private static final String RESOURCE_NAME = "required-probes.txt";

    private RequiredProbes() {}

    /** Returns the probes that {@code seedCount} seeds must reach and that {@code hitCounts} lacks. */
    static List<String> findMissedProbes(int seedCount, Map<String, Long> hitCounts) {
        try (InputStream input = Objects.requireNonNull(RequiredProbes.class.getResourceAsStream(RESOURCE_NAME))) {
            return new String(input.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .map(line -> line.split(" ", 2))
                    .filter(fields -> Integer.parseInt(fields[0]) <= seedCount && !hitCounts.containsKey(fields[1]))
                    .map(fields -> fields[1])
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
