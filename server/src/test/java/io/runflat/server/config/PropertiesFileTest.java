package io.runflat.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PropertiesFileTest {
    private final List<String> warnings = new ArrayList<>();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFa=1\nb=Köln\n",
                "a=1\r\nb=Köln",
                "a=1\rb=Köln\r",
                "\n# comment\n  a = 1  \t\nb:Kö\\\n  ln \n",
                "a=1\na=1\nb=K\\u00f6ln"
            })
    void readsTheSameEntriesFromEveryForm(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), text);
        assertThat(PropertiesFile.readEntries(file, warnings::add))
                .containsExactly(entry("a", "1"), entry("b", "Köln"));
        assertThat(warnings).isEmpty();
    }

    @Test
    void lastValueAppliesWithAWarning() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "a=1\na=2");
        assertThat(PropertiesFile.readEntries(file, warnings::add)).containsExactly(entry("a", "2"));
        assertThat(warnings).containsExactly("a is set more than once; the last value applies");
    }

    @Test
    void namesTheCauseOfAnUnreadableFile() throws IOException {
        Path file = directory.resolve("node.properties");
        assertThatThrownBy(() -> PropertiesFile.readEntries(file, warnings::add))
                .hasMessageContaining("does not exist");
        Files.writeString(file, "a=1", StandardCharsets.UTF_16);
        assertThatThrownBy(() -> PropertiesFile.readEntries(file, warnings::add))
                .hasMessageContaining("UTF-8");
        Files.writeString(file, "a=C:\\users");
        assertThatThrownBy(() -> PropertiesFile.readEntries(file, warnings::add))
                .hasMessageContaining("backslash");
    }
}
