package io.runflat.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.server.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MonitoringFilesTest {
    private static final Path DOCUMENT = Path.of("../docs/operations/monitoring.md");
    private static final String START_MARKER = "-Drunflat.update.docs=true -->\n";
    private static final String END_MARKER = "<!-- End of the generated section. -->";

    @Test
    void tablesMatchTheMetrics() throws IOException {
        String document = Files.readString(DOCUMENT);
        String expected = document.substring(0, document.indexOf(START_MARKER) + START_MARKER.length())
                + formatTable("Both roles", null) + formatTable("Brokers", Role.BROKER)
                + formatTable("Controllers", Role.CONTROLLER)
                + "\n" + document.substring(document.indexOf(END_MARKER));
        if (Boolean.getBoolean("runflat.update.docs")) {
            Files.writeString(DOCUMENT, expected);
        }
        assertThat(DOCUMENT).as("run with -Drunflat.update.docs=true to update").hasContent(expected);
    }

    @Test
    void everyAlertHasATest() throws IOException {
        List<String> tests = Pattern.compile("- alert: (\\w+)")
                .matcher(Files.readString(Path.of("../deploy/monitoring/rules.yml")))
                .results()
                .map(match -> "alertname=\"" + match.group(1) + '"')
                .toList();
        assertThat(Files.readString(Path.of("../deploy/monitoring/rules-test.yml")))
                .contains(tests);
    }

    /** After a probe is renamed, its metric would stay at 0 and its alert would never fire. */
    @Test
    void everyNamedEventIsRecordedByItsModule() throws IOException {
        Map<String, String> sourcesByModule = new HashMap<>();
        for (EventCounters.NamedEvent event : EventCounters.NAMED_EVENTS) {
            String module = event.probeName().substring(0, event.probeName().indexOf('.'));
            if (!sourcesByModule.containsKey(module)) {
                sourcesByModule.put(module, readSources(module));
            }
            assertThat(sourcesByModule.get(module).contains('"' + event.probeName() + '"'))
                    .as(event.probeName())
                    .isTrue();
        }
    }

    private static String readSources(String module) throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                text.append(Files.readString(file));
            }
        }
        return text.toString();
    }

    private static String formatTable(String title, Role role) {
        return Arrays.stream(Metric.values())
                .filter(metric -> metric.role == role)
                .map(metric -> "| `%s` | %s | %s | %s |\n"
                        .formatted(
                                metric.getName(),
                                metric.type.name().toLowerCase(Locale.ROOT),
                                String.join(", ", metric.labelNames),
                                metric.help))
                .collect(Collectors.joining(
                        "", "\n### " + title + "\n\n| Name | Type | Labels | Meaning |\n|---|---|---|---|\n", ""));
    }
}
