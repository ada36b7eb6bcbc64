package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.fault.FaultScenario;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.RunflatLauncher;
import io.runflat.metadata.ClusterVersion;
import io.runflat.workload.load.ClientOptions;
import io.runflat.workload.load.ClusterControl;
import io.runflat.workload.load.HistoryVerifier;
import io.runflat.workload.load.LoadRun;
import io.runflat.workload.report.ReportPrinter;
import io.runflat.workload.report.RunReport;
import io.runflat.workload.report.Verdict;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster of an earlier release, whose {@code bin/runflat} a system property names, under checked load. */
@Timeout(900)
@EnabledIfSystemProperty(named = RollingUpgradeIT.PREVIOUS_LAUNCHER_PROPERTY, matches = ".+")
class RollingUpgradeIT {
    static final String PREVIOUS_LAUNCHER_PROPERTY = "runflat.previous.launcher";

    private interface Procedure {
        void run() throws IOException;
    }

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private RunflatLauncher previous;
    private final RunflatLauncher current = RunflatLauncher.findLauncher();
    private final List<Path> historyFiles = new ArrayList<>();
    private ClusterOptions options;
    private LocalCluster cluster;
    private OperatorCommands commands;
    private int stepCount;

    int getPreviousClusterVersion() {
        return ClusterVersion.LATEST - 1;
    }

    String getLauncherProperty() {
        return PREVIOUS_LAUNCHER_PROPERTY;
    }

    @BeforeEach
    void startPreviousRelease() {
        previous = new RunflatLauncher(Path.of(System.getProperty(getLauncherProperty())));
        options = TestCluster.createOptions(directory, 4, 3)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "6")
                .setProperty(Node::isBroker, "log.cleaner.delete.retention.ms", "86400000")
                .setLauncher(previous);
        cluster = LocalCluster.startCluster(options);
        commands = new OperatorCommands(directory, cluster);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void upgradesControllersFirstAndThenRejectsThePreviousRelease() throws IOException {
        runUnderLoad(() -> {
            restartNodes(cluster.getControllerIds(), current);
            restartNodes(List.of(1, 2, 3), current);
            assertClusterVersion(getPreviousClusterVersion());
            restartNodes(List.of(4), current);
            assertClusterVersion(ClusterVersion.LATEST);
            replaceDisk(1, current);
        });

        restartClusterAndReadBack();

        commands.waitUntilHealthy();
        int controllerId = cluster.getControllerIds().getLast();
        cluster.killNodes(List.of(4, controllerId));
        cluster.wipeDisk(4);
        options.setLauncher(previous);
        for (int nodeId : List.of(4, controllerId)) {
            cluster.launchNode(nodeId);
            Waits.waitUntil(JavaClients.TIMEOUT, () -> cluster.readLog(nodeId).contains("upgrade this node"));
            assertThat(cluster.readLog(nodeId))
                    .contains("format version " + ClusterVersion.LATEST, "upgrade this node");
        }
        assertThat(cluster.isServing(4)).isFalse();
        cluster.killNodes(List.of(4, controllerId));
        options.setLauncher(current);
        cluster.startAllNodes();
        commands.waitUntilHealthy();
    }

    @Test
    void upgradesBrokersFirstAndRollsBackBeforeTheVersionRises() throws IOException {
        List<Integer> controllerIds = cluster.getControllerIds();
        runUnderLoad(() -> {
            restartNodes(List.of(1, 2), current);
            restartNodes(controllerIds.subList(0, 2), current);
            replaceDisk(2, current);
            replaceDisk(1, previous);
            restartNodes(controllerIds.subList(0, 1), previous);
            restartNodes(List.of(1, 3, 4), current);
            assertClusterVersion(getPreviousClusterVersion());
            restartNodes(List.of(controllerIds.getFirst(), controllerIds.getLast()), current);
            assertClusterVersion(ClusterVersion.LATEST);
        });
        restartClusterAndReadBack();
    }

    /** Whatever the upgraded nodes send or store, the controllers of the previous release must accept. */
    @Test
    void topicChangesSucceedBeforeAndAfterARollbackOfTheControllers() throws IOException {
        List<Integer> upgradedIds = cluster.getControllerIds().subList(0, 2);
        int oldId = cluster.getControllerIds().getLast();
        restartNodes(cluster.getBrokerIds(), current);
        restartNodes(upgradedIds, current);

        // An upgraded controller decides, and the old one keeps the cluster version.
        cluster.stopNode(oldId);
        createAndChangeTopic();
        changeTopic("step-0", "compression.type", "zstd");
        options.setLauncher(previous);
        cluster.startNode(oldId);
        commands.waitUntilHealthy();

        restartNodes(upgradedIds, previous);

        changeTopic("step-0", "retention.ms", "86400000");
        if (getPreviousClusterVersion() < ClusterVersion.VOTER_CHANGES) {
            try (Admin admin = new JavaClients(cluster.getBootstrapServers()).createAdmin()) {
                assertThatThrownBy(() -> admin.removeRaftVoter(oldId, Uuid.ZERO_UUID)
                                .all()
                                .get())
                        .hasMessageContaining("need cluster version");
            }
        }
        assertClusterVersion(getPreviousClusterVersion());
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    /** Passes with the launcher of any earlier release. */
    @Test
    void upgradesAfterAllNodesAreKilled() throws IOException {
        runLoad("5s");
        options.setLauncher(current);

        restartClusterAndReadBack();

        assertClusterVersion(ClusterVersion.LATEST);
        runLoad("5s");
        restartClusterAndReadBack();
    }

    @Test
    void formsWithOneControllerOfThePreviousRelease() throws IOException {
        int oldId = cluster.getControllerIds().getLast();
        // The first election is random, and a controller of this release must win it.
        do {
            cluster.killAllNodes();
            cluster.getNodes().forEach(node -> cluster.wipeDisk(node.id()));
            options.setLauncher(previous);
            cluster.launchNode(oldId);
            options.setLauncher(current);
            cluster.startAllNodes();
        } while (cluster.readLog(oldId).contains("at metadata version 0"));

        createAndChangeTopic();
        TestCluster.assertNoNodeHasCrashed(cluster);
        assertClusterVersion(getPreviousClusterVersion());
        restartNodes(List.of(oldId), current);
        assertClusterVersion(ClusterVersion.LATEST);
    }

    /** Repeats runs of the load until {@code procedure} has ended. Each run has its own topic. */
    private void runUnderLoad(Procedure procedure) throws IOException {
        runLoad("5s");
        AtomicBoolean hasEnded = new AtomicBoolean();
        CompletableFuture<Void> load = CompletableFuture.runAsync(() -> {
            while (!hasEnded.get()) {
                runLoad("60s");
            }
        });
        try {
            procedure.run();
        } finally {
            hasEnded.set(true);
        }
        load.join();
    }

    private void runLoad(String duration) {
        Path historyFile = directory.resolve("history-" + historyFiles.size());
        historyFiles.add(historyFile);
        FaultScenario scenario = FaultScenario.parseArguments(
                "--rate=1000",
                "--partitions=12",
                "--producers=2",
                "--warm-up=1s",
                "--duration=" + duration,
                "--replay-at=2s",
                "--history=" + historyFile);
        StringWriter output = new StringWriter();
        ReportPrinter printer = new ReportPrinter(new PrintWriter(output));
        RunReport report = new LoadRun(
                        scenario.getLoad(), cluster.getBootstrapServers(), ClusterControl.REMOTE, printer)
                .runLoad();
        printer.printReport(report);
        assertThat(report.verdict().hasPassed()).as("%s", output).isTrue();
        assertThat(report.traffic().failedCount()).as("%s", output).isZero();
    }

    /** Follows the procedure of docs/operations/upgrade.md. */
    private void restartNodes(List<Integer> nodeIds, RunflatLauncher launcher) throws IOException {
        options.setLauncher(launcher);
        for (int nodeId : nodeIds) {
            if (cluster.getNode(nodeId).isBroker()) {
                commands.runCommand(0, "broker", "check-restart", nodeId, "--wait=60s");
            }
            assertThat(cluster.stopNode(nodeId))
                    .as("node %d stops at SIGTERM", nodeId)
                    .isTrue();
            cluster.startNode(nodeId);
            commands.waitUntilHealthy();
            createAndChangeTopic();
        }
    }

    private void createAndChangeTopic() {
        String name = "step-" + stepCount++;
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
            assertThat(admin.createTopics(List.of(new NewTopic(name, 1, (short) 3)))
                            .all())
                    .succeedsWithin(JavaClients.TIMEOUT);
            changeTopic(admin, name, "retention.ms", "604800000");
        }
    }

    private void changeTopic(String topicName, String settingName, String value) {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers()))) {
            changeTopic(admin, topicName, settingName, value);
        }
    }

    private static void changeTopic(Admin admin, String topicName, String settingName, String value) {
        var change = new AlterConfigOp(new ConfigEntry(settingName, value), AlterConfigOp.OpType.SET);
        assertThat(admin.incrementalAlterConfigs(
                                Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topicName), List.of(change)))
                        .all())
                .succeedsWithin(JavaClients.TIMEOUT);
    }

    private void replaceDisk(int brokerId, RunflatLauncher launcher) throws IOException {
        options.setLauncher(launcher);
        cluster.killNode(brokerId);
        cluster.wipeDisk(brokerId);
        cluster.startNode(brokerId);
        commands.waitUntilHealthy();
    }

    private void assertClusterVersion(int expectedVersion) throws IOException {
        commands.waitForStatus(status -> status.get("clusterVersion").getAsInt() == expectedVersion);
    }

    private void restartClusterAndReadBack() throws IOException {
        cluster.killAllNodes();
        cluster.startAllNodes();
        for (Path historyFile : historyFiles) {
            Verdict verdict =
                    HistoryVerifier.verifyHistoryFile(historyFile, cluster.getBootstrapServers(), new ClientOptions());
            assertThat(verdict.hasPassed()).as("%s", verdict).isTrue();
            assertThat(verdict.readBackCount()).isPositive();
        }
        TestCluster.assertNoNodeHasCrashed(cluster);
    }
}
