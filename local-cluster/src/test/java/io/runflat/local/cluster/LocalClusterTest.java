package io.runflat.local.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Uses a shell script as the node: it prints the ready line and sleeps, or exits if its configuration says so. */
class LocalClusterTest {
    private static final String NODE_SCRIPT = """
            #!/bin/sh
            if grep -q '^test.exit=' "$2"; then echo 'invalid setting test.exit'; exit 2; fi
            grep -q '^test.silent=' "$2" || echo "Runflat node $(sed -n 's/^node.id=//p' "$2") is serving"
            exec sleep 120
            """;

    @TempDir
    Path directory;

    private ClusterOptions options;

    @BeforeEach
    void createOptions() throws IOException {
        Path script = Files.writeString(directory.resolve("node.sh"), NODE_SCRIPT);
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
        options = new ClusterOptions(directory.resolve("cluster one")).setLauncher(new RunflatLauncher(script));
    }

    @Test
    void findsAndStopsTheNodesOfAnEarlierStart() {
        try (LocalCluster first = LocalCluster.startCluster(options)) {
            LocalCluster second = LocalCluster.startCluster(options);
            assertThat(second.getBootstrapServers()).isEqualTo(first.getBootstrapServers());
            assertThat(second.getPid(1)).isEqualTo(first.getPid(1));
            assertThat(second.stopAllNodes()).isTrue();
            assertThat(Waits.waitUntil(Duration.ofSeconds(10), () -> isStopped(first)))
                    .isTrue();
        }
    }

    @Test
    void writesSettingsForFewerCopiesOnlyWithFewerThanThreeBrokers() {
        ClusterLayout oneBroker = new ClusterLayout(directory, "id", 1, 1, 9092);
        assertThat(options.buildProperties(oneBroker, oneBroker.listNodes().getLast()))
                .containsEntry("default.replication.factor", "1")
                .containsEntry("offsets.topic.replication.factor", "1")
                .containsEntry("min.insync.replicas", "1")
                .containsEntry("listeners", "CLIENT://127.0.0.1:9092,INTERNAL://127.0.0.1:9093")
                .containsEntry("controller.quorum.voters", "1001@127.0.0.1:9094");
        ClusterLayout threeBrokers = new ClusterLayout(directory, "id", 3, 1, 9092);
        assertThat(options.buildProperties(
                        threeBrokers, threeBrokers.listNodes().getLast()))
                .doesNotContainKey("default.replication.factor");
    }

    @Test
    void rejectsAnotherLayoutInTheSameDirectory() {
        LocalCluster.startCluster(options).close();
        assertThatThrownBy(() -> LocalCluster.startCluster(options.setBrokerCount(4)))
                .hasMessageContaining("holds a cluster of 3 brokers");
    }

    @Test
    void reportsTheLogAndLeavesNoProcessWhenANodeExits() {
        LocalCluster cluster = LocalCluster.openCluster(options.setProperty(node -> node.id() == 2, "test.exit", "1"));
        assertThatThrownBy(cluster::startAllNodes)
                .hasMessageContainingAll("broker-2 exited with code 2", "invalid setting test.exit");
        assertThat(isStopped(cluster)).isTrue();
    }

    @Test
    void ignoresTheReadyLineOfAnEarlierStart() {
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            options.setProperty("test.silent", "1").setStartTimeout(Duration.ofMillis(300));
            assertThatThrownBy(() -> cluster.restartNode(1)).hasMessageContaining("broker-1 is not serving");
            assertThat(cluster.isRunning(1)).isFalse();
            assertThat(cluster.isRunning(2)).isTrue();
        }
    }

    @Test
    void startsNothingWhenAPortIsInUse() throws IOException {
        LocalCluster cluster = LocalCluster.openCluster(options);
        try (ServerSocket socket =
                new ServerSocket(cluster.getNode(3).internalPort(), 1, InetAddress.ofLiteral(Node.HOST))) {
            assertThatThrownBy(cluster::startAllNodes)
                    .hasMessageContaining("port " + socket.getLocalPort() + " for broker-3");
        }
        assertThat(cluster.getDirectory()).doesNotExist();
    }

    @Test
    void doesNotSignalAnotherProcessThatHasARecordedPid() throws IOException {
        LocalCluster.startCluster(options).close();
        Process unrelated = new ProcessBuilder("sleep", "120").start();
        try {
            LocalFiles.writeProperties(
                    options.directory.resolve("broker-1/process.properties"),
                    Map.of("pid", Long.toString(unrelated.pid()), "start.time.ms", "1000000", "log.position", "0"));
            LocalCluster reopened = LocalCluster.openCluster(options);
            assertThat(reopened.isRunning(1)).isFalse();
            reopened.stopAllNodes();
            assertThat(unrelated.isAlive()).isTrue();
        } finally {
            unrelated.destroyForcibly();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void stopsAPausedNodeGracefully() {
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            cluster.pauseNode(1);
            assertThat(Waits.waitUntil(Duration.ofSeconds(10), () -> cluster.isPaused(1)))
                    .isTrue();
            assertThat(cluster.stopNode(1)).isTrue();
        }
    }

    @Test
    void restoresAndWipesOnlyTheDiskOfAStoppedNode() throws IOException {
        try (LocalCluster cluster = LocalCluster.startCluster(options)) {
            Path data = Files.createDirectories(cluster.getNode(1).getDataDirectory());
            Files.writeString(data.resolve("first"), "old");
            cluster.saveDisk(1);
            Files.writeString(data.resolve("first"), "new");
            Files.writeString(data.resolve("second"), "new");
            assertThatThrownBy(() -> cluster.wipeDisk(1)).hasMessageContaining("is running");

            cluster.killNode(1);
            cluster.restoreDisk(1);
            assertThat(data.resolve("first")).hasContent("old");
            assertThat(data.resolve("second")).doesNotExist();
            assertThatThrownBy(() -> cluster.restoreDisk(1)).hasMessageContaining("has no saved disk");
            cluster.wipeDisk(1);
            assertThat(data).doesNotExist();
        }
    }

    private static boolean isStopped(LocalCluster cluster) {
        return cluster.getNodes().stream().noneMatch(node -> cluster.isRunning(node.id()));
    }
}
