package io.runflat.integration;

import io.runflat.local.SystemCommands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Runs {@code sarama_client.go} with Debian's Sarama package. */
final class SaramaClient {
    private static final Path GO_PATH = Path.of("/usr/share/gocode");

    private SaramaClient() {}

    static void requireInstalled() {
        InstalledClients.requireClient(
                "Sarama",
                SystemCommands.isInstalled("go") && Files.exists(GO_PATH.resolve("src/github.com/Shopify/sarama")));
    }

    /** Produces the numbers below {@code valueCount}, and returns the values that a group then consumes. */
    static List<String> produceAndConsume(Path directory, String bootstrapServers, String topic, int valueCount)
            throws IOException {
        Path source = Path.of("src/test/resources/sarama_client.go").toAbsolutePath();
        List<String> environment =
                List.of("GO111MODULE=off", "GOPATH=" + GO_PATH, "GOCACHE=" + directory.resolve("go-cache"));
        return ExternalCommand.runCommand(
                        directory, "env", environment, "go", "run", source, bootstrapServers, topic, valueCount)
                .lines()
                .toList();
    }
}
