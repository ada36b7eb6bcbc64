package io.runflat.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationDocumentTest {
    private static final Path DOCUMENT = Path.of("../docs/reference/configuration.md");
    private static final String START_MARKER = "-Drunflat.update.docs=true -->\n";
    private static final String END_MARKER = "<!-- End of the generated section. -->";

    @Test
    void tablesMatchTheSettings() throws IOException {
        String document = Files.readString(DOCUMENT);
        String expected = document.substring(0, document.indexOf(START_MARKER) + START_MARKER.length())
                + formatTable("Both roles", null)
                + formatTable("Brokers", Role.BROKER)
                + formatTable("Controllers", Role.CONTROLLER)
                + "\n"
                + document.substring(document.indexOf(END_MARKER));
        if (Boolean.getBoolean("runflat.update.docs")) {
            Files.writeString(DOCUMENT, expected);
        }
        assertThat(DOCUMENT).as("run with -Drunflat.update.docs=true to update").hasContent(expected);
    }

    @Test
    void examplesAreValid(@TempDir Path directory) throws IOException {
        List<String> examples = Pattern.compile("```properties\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(DOCUMENT))
                .results()
                .map(match -> match.group(1))
                .toList();
        assertThat(examples).hasSize(2);
        for (String example : examples) {
            Path file = Files.writeString(directory.resolve("example.properties"), example);
            assertThatCode(() -> NodeConfig.parseEntries(
                            PropertiesFile.readEntries(file, _ -> {}), new Machine(2, 8L << 30, 4_096), _ -> {}))
                    .doesNotThrowAnyException();
        }
    }

    private static String formatTable(String title, Role role) {
        StringBuilder table =
                new StringBuilder("\n### " + title + "\n\n| Name | Default | Values | Meaning |\n|---|---|---|---|\n");
        for (Setting<?> setting : Settings.getAllSettings()) {
            if (setting.role() == role) {
                String defaultText = setting.defaultValue() == null ? "" : "`" + setting.defaultValue() + "`";
                table.append("| `%s` | %s | %s | %s |\n"
                        .formatted(
                                setting.name(),
                                setting.isRequired() ? "required" : defaultText,
                                setting.format().description(),
                                setting.documentation()));
            }
        }
        return table.toString();
    }
}
