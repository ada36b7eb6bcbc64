package io.runflat.integration;

import static io.runflat.integration.ExternalCommand.LAUNCHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class NodeLifecycleIT {
    private static final List<String> VALUES = JavaClients.createValues(1_000);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void launcherSelectsUntranslatedErrorMessages() throws IOException {
        Path jdk = Files.createDirectories(directory.resolve("jdk/bin")).getParent();
        Files.writeString(jdk.resolve("release"), "JAVA_VERSION=\"25\"");
        Files.writeString(jdk.resolve("bin/java"), "#!/bin/sh\nenv\n").toFile().setExecutable(true);

        String environment = ExternalCommand.runCommand(
                directory, "env", "JAVA_HOME=" + jdk, "RUNFLAT_SKIP_BUILD=1", "LC_ALL=de_DE.UTF-8", LAUNCHER, "server");

        assertThat(environment.lines().filter(line -> line.startsWith("LC_")))
                .contains("LC_MESSAGES=C", "LC_CTYPE=de_DE.UTF-8")
                .noneMatch(line -> line.startsWith("LC_ALL="));
    }

    @Test
    void misspelledSettingExitsWithCode2() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), "process.role=broker");
        try (ExternalCommand server = new ExternalCommand(directory, LAUNCHER, "server", file)) {
            assertThat(server.expectExitCode(2).readErrors()).contains("did you mean process.roles?");
        }
    }

    @Test
    void sigtermWhileReadingTheConfigurationExitsWithCode0() throws IOException {
        Path pipe = directory.resolve("node.properties");
        ExternalCommand.runCommand(directory, "mkfifo", pipe);
        // Opening the pipe blocks until the server opens it, and the server's read blocks until it is closed.
        try (ExternalCommand server = new ExternalCommand(directory, LAUNCHER, "server", pipe);
                var _ = Files.newOutputStream(pipe)) {
            server.requestStop().expectExitCode(0);
        }
    }

    @Test
    void rollingRestartExitsWithCode0AndKeepsRecords() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 3))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic("events", 6, (short) 3));
            for (Node node : cluster.getNodes()) {
                cluster.stopNode(node.id());
                assertThat(cluster.findExitCode(node.id()))
                        .as(cluster.readLog(node.id()))
                        .contains(0);
                clients.produceValues("events", VALUES, Map.of());
                cluster.startNode(node.id());
            }
            for (Node node : cluster.getNodes()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(node.getDataDirectory())))
                        .as("permissions of other users for %s", node.getDataDirectory())
                        .endsWith("---");
            }
            int expectedCount = VALUES.size() * cluster.getNodes().size();
            assertThat(clients.consumeValues("events", "group", expectedCount)).hasSize(expectedCount);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    @Test
    void unusableDirectoryDoesNotStopTheOthers() throws Exception {
        Path regularFile = Files.createFile(directory.resolve("file"));
        String directories = directory.resolve("a") + "," + regularFile + "," + directory.resolve("b");
        try (LocalCluster cluster = LocalCluster.startCluster(
                TestCluster.createOptions(directory, 1, 1).setProperty(Node::isBroker, "log.dirs", directories))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic("events", 6, (short) 1));
            clients.produceValues("events", VALUES, Map.of());
            cluster.killNode(1);
            cluster.startNode(1);
            assertThat(clients.consumeValues("events", "group", VALUES.size()))
                    .containsExactlyInAnyOrderElementsOf(VALUES);
            assertThat(cluster.readLog(1)).contains("Cannot open data directory " + regularFile);
        }
    }

    @Test
    void secondProcessWithTheSameFileExitsWithCode1() throws IOException {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1))) {
            for (Node node : cluster.getNodes()) {
                try (ExternalCommand duplicate =
                        new ExternalCommand(directory, LAUNCHER, "server", node.getConfigFile())) {
                    assertThat(duplicate.expectExitCode(1).readOutput())
                            .contains(
                                    node.isBroker()
                                            ? "locked by another process"
                                            : "Cannot listen on " + node.getAddress());
                }
            }
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }
}
