package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The nodes' files of the Kubernetes sample are valid with the variables that its manifests define. */
class KubernetesSampleIT {
    private static final Path SAMPLE_DIRECTORY = Path.of("../deploy/kubernetes");

    @ParameterizedTest
    @CsvSource({"broker, 1", "controller, 1001"})
    void nodeFileIsValid(String role, int podIndex, @TempDir Path directory) throws IOException {
        List<String> variables = Pattern.compile("- name: (POD_\\w+)")
                .matcher(Files.readString(SAMPLE_DIRECTORY.resolve(role + "s.yaml")))
                .results()
                .map(match -> match.group(1) + "=" + (match.group(1).equals("POD_INDEX") ? podIndex : "sample"))
                .toList();
        Path file = Files.writeString(
                directory.resolve("node.properties"),
                Files.readString(SAMPLE_DIRECTORY.resolve(role + ".properties"))
                        .replace("/var/lib/runflat", directory.toString()));

        String output = ExternalCommand.runCommand(
                directory, "env", variables, ExternalCommand.LAUNCHER, "server", "--check", file);

        assertThat(output).contains(role + " " + podIndex);
    }
}
