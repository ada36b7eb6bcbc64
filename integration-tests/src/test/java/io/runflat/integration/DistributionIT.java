package io.runflat.integration;

import static io.runflat.integration.ExternalCommand.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class DistributionIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void archiveHasTheTargetOfEveryLinkAndNoUnusedFiles() throws Exception {
        runCommand(directory, "tar", "--strip-components=1", "-xzf", System.getProperty("runflat.archive"));
        assertThat(directory.resolve("deploy/runflat@.service")).isRegularFile();
        assertThat(directory.resolve("deploy/Dockerfile")).isRegularFile();
        assertThat(directory.resolve("lib")).isDirectoryNotContaining("glob:**bench*");
        assertThat(Stream.of("journal", "experiments", "tools/mutations.toml").map(directory::resolve))
                .noneMatch(Files::exists);
        for (Path file : LocalFiles.listTree(directory.resolve("lib"))) {
            if (file.toString().endsWith(".jar")) {
                try (JarFile jar = new JarFile(file.toFile())) {
                    assertThat(jar.stream().map(JarEntry::getName))
                            .as("entries of %s", file)
                            .noneMatch(name -> name.matches(".*\\.(dll|dylib|jnilib)"));
                }
            }
        }

        Pattern relativeLink = Pattern.compile("]\\((?!https?:)([^)#]+)");
        List<Path> pages = LocalFiles.listTree(directory).stream()
                .filter(file -> file.toString().endsWith(".md"))
                .toList();
        assertThat(pages).contains(directory.resolve("README.md"));
        for (Path page : pages) {
            assertThat(relativeLink.matcher(Files.readString(page)).results())
                    .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1)))
                            .as("link in %s", page)
                            .exists());
        }
    }

    @Test
    void unpackedArchiveRunsAOneBrokerClusterThroughASymbolicLink() throws Exception {
        Path home = Files.createDirectory(directory.resolve("path with spaces"));
        runCommand(home, "tar", "--strip-components=1", "-xzf", System.getProperty("runflat.archive"));
        Path launcher = Files.createSymbolicLink(directory.resolve("runflat"), Path.of("path with spaces/bin/runflat"));
        List<Object> start =
                List.of(launcher, "cluster", "start", "--dir=data", "--brokers=1", "--controllers=1", "--base-port=0");
        List<Object> stop = List.of(launcher, "cluster", "stop", "--dir=data");
        List<String> values = JavaClients.createValues(200);
        try {
            JavaClients clients =
                    new JavaClients(runCommand(home, start).lines().toList().getLast());
            clients.produceValues("events", values.subList(0, 100), Map.of());
            assertThat(clients.consumeValues("events", "group", 100)).isEqualTo(values.subList(0, 100));

            runCommand(home, stop);
            runCommand(home, start);
            clients.produceValues("events", values.subList(100, 200), Map.of());
            assertThat(clients.consumeValues("events", "group", 100)).isEqualTo(values.subList(100, 200));
            assertThat(runCommand(home, launcher, "cluster", "status", "--dir=data"))
                    .contains("broker-1", "serving");
        } finally {
            runCommand(home, stop);
        }
    }
}
