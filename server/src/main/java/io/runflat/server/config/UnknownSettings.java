package io.runflat.server.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Decides what happens to a key that is not in {@link Settings}. Values are never printed: they may be secrets. */
final class UnknownSettings {
    private static final int MAX_SUGGESTION_DISTANCE = 3;
    private static final int MAX_KEY_LENGTH = 100;

    /** Kafka settings that cannot be ignored, because their user relies on a protection or a location. */
    private static final Map<String, String> REJECTION_REASONS = Map.of(
            "principal.builder.class", "there are no principal plugins; use ssl.principal.mapping.rules",
            "alter.config.policy.class.name", "there are no policy plugins",
            "create.topic.policy.class.name", "there are no policy plugins",
            "metadata.log.dir", "a controller stores its metadata in log.dirs");

    private static final Map<String, String> REPLACEMENTS = Map.of(
            "broker.id", "node.id",
            "log.dir", "log.dirs",
            "controller.quorum.bootstrap.servers", "controller.quorum.voters");

    /** Names, and prefixes that end with a period. */
    private static final List<String> KAFKA_SETTINGS = readKafkaSettings();

    private UnknownSettings() {}

    /** Returns whether {@code key} is the name of a Kafka setting, which a message may therefore print. */
    static boolean isKafkaSetting(String key) {
        return REJECTION_REASONS.containsKey(key)
                || REPLACEMENTS.containsKey(key)
                || KAFKA_SETTINGS.stream()
                        .anyMatch(known -> known.endsWith(".") ? key.startsWith(known) : key.equals(known));
    }

    /** Returns the error for a key that may be part of a secret. {@code position} says where it is. */
    static ConfigException createRedactedError(String key, String position) {
        return new ConfigException("Unknown setting " + position + ", not shown because it may be part of a secret; "
                + findSimilarName(key.substring(0, Math.min(key.length(), MAX_KEY_LENGTH)))
                        .map(similar -> "did you mean " + similar + "?")
                        .orElse("if a value spans several lines, end each line but the last with a backslash,"
                                + " with no space after it"));
    }

    /** Warns about a Kafka setting that has no meaning here, and throws {@link ConfigException} for any other key. */
    static void checkKey(String key, Consumer<String> warningHandler) {
        String name = Setting.escapeInvisible(key.substring(0, Math.min(key.length(), MAX_KEY_LENGTH)));
        if (REJECTION_REASONS.containsKey(key)) {
            throw new ConfigException("Unsupported setting " + name + ": " + REJECTION_REASONS.get(key));
        } else if (REPLACEMENTS.containsKey(key)) {
            warningHandler.accept(name + " is a Kafka setting that is ignored; Runflat reads " + REPLACEMENTS.get(key));
        } else if (isKafkaSetting(key)) {
            warningHandler.accept(name + " is a Kafka setting that has no meaning in Runflat, and is ignored");
        } else if (key.indexOf('\0') >= 0) {
            throw new ConfigException("The file has NUL characters; save it with the encoding UTF-8, not UTF-16");
        } else {
            throw new ConfigException("Unknown setting \"" + name + "\"; "
                    + findSimilarName(name)
                            .map(similar -> "did you mean " + similar + "?")
                            .orElse("docs/reference/configuration.md lists the settings, and comments start with #"));
        }
    }

    private static Optional<String> findSimilarName(String key) {
        String normalized = key.toLowerCase(Locale.ROOT).replaceAll("[_-]", ".");
        Stream<String> kafkaNames = KAFKA_SETTINGS.stream().filter(name -> !name.endsWith("."));
        return Stream.concat(Settings.getAllSettings().stream().map(Setting::name), kafkaNames)
                .filter(name -> name.endsWith("." + normalized)
                        || computeEditDistance(name, normalized) <= MAX_SUGGESTION_DISTANCE)
                .min(Comparator.comparingInt(name -> computeEditDistance(name, normalized)));
    }

    private static int computeEditDistance(String first, String second) {
        int[] distances = new int[second.length() + 1];
        Arrays.setAll(distances, column -> column);
        for (int row = 1; row <= first.length(); row++) {
            int diagonal = distances[0];
            distances[0] = row;
            for (int column = 1; column <= second.length(); column++) {
                int substitution = diagonal + (first.charAt(row - 1) == second.charAt(column - 1) ? 0 : 1);
                diagonal = distances[column];
                distances[column] = Math.min(substitution, Math.min(diagonal, distances[column - 1]) + 1);
            }
        }
        return distances[second.length()];
    }

    private static List<String> readKafkaSettings() {
        try (InputStream input =
                Objects.requireNonNull(UnknownSettings.class.getResourceAsStream("kafka-settings.txt"))) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
