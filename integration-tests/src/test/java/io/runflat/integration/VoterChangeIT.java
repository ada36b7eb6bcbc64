package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import io.runflat.local.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.tools.MetadataQuorumCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the procedure of docs/operations/controller-quorum.md with {@code kafka-metadata-quorum}. */
class VoterChangeIT {
    private static final int FIRST_ADDED_ID = 2001;
    private static final int SECOND_ADDED_ID = 2002;

    @TempDir
    Path directory;

    private LocalCluster cluster;
    private Admin admin;
    private final Map<Integer, ExternalCommand> addedControllers = new TreeMap<>();

    @Test
    void growsToFiveAndShrinksToThreeThroughControllerKills() throws Exception {
        try (LocalCluster started = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 3));
                Admin client = new JavaClients(started.getBootstrapServers()).createAdmin()) {
            cluster = started;
            admin = client;
            List<Integer> originalIds = cluster.getControllerIds();
            CheckedTopic topic = new CheckedTopic(cluster, "before");
            topic.appendValues(100, 0);

            cluster.stopNode(originalIds.getFirst());
            cluster.saveDisk(originalIds.getFirst());
            cluster.startNode(originalIds.getFirst());
            waitUntilVotersAreInSync();

            addController(FIRST_ADDED_ID);
            addControllerThroughLeaderKill(SECOND_ADDED_ID);
            assertThat(listVoterIds()).hasSize(5).containsAll(originalIds).containsAll(addedControllers.keySet());
            assertThat(describeQuorum().nodes().keySet()).containsExactlyInAnyOrderElementsOf(listVoterIds());
            assertThat(describeQuorum().nodes().get(FIRST_ADDED_ID).endpoints())
                    .singleElement()
                    .satisfies(endpoint -> assertThat(directory.resolve("controller-" + FIRST_ADDED_ID + ".properties"))
                            .content()
                            .contains("listeners=CONTROLLER://" + endpoint.host() + ":" + endpoint.port()));

            // Five voters decide without two of the first three, which return on an old and an empty disk.
            cluster.killNodes(originalIds.subList(0, 2));
            topic.appendValues(100, 0);
            new CheckedTopic(cluster, "five").appendValues(100, 0);
            cluster.restoreDisk(originalIds.get(0));
            cluster.wipeDisk(originalIds.get(1));
            cluster.startNodes(originalIds.subList(0, 2));

            waitUntilVotersAreInSync();
            try (ExternalCommand removal = startRemoval(originalIds.getFirst())) {
                assertThat(removal.expectExitCode(1).readErrors()).contains("could form a new cluster");
            }
            String firstVoters = readVoterSetting(originalIds.getFirst());
            configureCurrentVoters(originalIds);

            List<Integer> stayingIds = new ArrayList<>(originalIds);
            for (int removalCount = 0; removalCount < 2; removalCount++) {
                waitUntilVotersAreInSync();
                int leaderId = describeQuorum().leaderId();
                Integer removedId = stayingIds.contains(leaderId) ? leaderId : stayingIds.getFirst();
                try (ExternalCommand removal = startRemoval(removedId)) {
                    removal.expectExitCode(0);
                }
                stayingIds.remove(/* element */ removedId);
                assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> !cluster.isRunning(removedId)))
                        .isTrue();
                assertThat(cluster.readLog(removedId)).contains("was removed from the voters");
            }
            int lastOriginalId = stayingIds.getFirst();
            assertThat(listVoterIds()).containsExactlyInAnyOrder(lastOriginalId, FIRST_ADDED_ID, SECOND_ADDED_ID);
            try (ExternalCommand removal = startRemoval(lastOriginalId)) {
                assertThat(removal.expectExitCode(1).readErrors()).contains("at least 3 voters");
            }

            // The added voters are a majority, and the other one finds them in its log.
            cluster.killNode(lastOriginalId);
            writeVoterSetting(lastOriginalId, firstVoters);
            new CheckedTopic(cluster, "three").appendValues(100, 0);
            cluster.startNode(lastOriginalId);
            waitUntilVotersAreInSync();
            addedControllers.get(FIRST_ADDED_ID).close();
            addedControllers.get(FIRST_ADDED_ID).expectExit();
            new CheckedTopic(cluster, "after").appendValues(100, 0);
            topic.assertLogHasAcknowledgedValues();
            assertThat(admin.listTopics().names().get()).contains("before", "five", "three", "after");
            assertThat(cluster.getNodes())
                    .anySatisfy(node -> assertThat(node.getLogFile())
                            .content()
                            .containsPattern("\"clientId\".*\"AlterVoters\".*\"old\".*\"new\".*" + FIRST_ADDED_ID));
        } finally {
            addedControllers.values().forEach(ExternalCommand::close);
        }
    }

    private void configureCurrentVoters(List<Integer> nodeIds) throws IOException {
        String voters = describeQuorum().nodes().values().stream()
                .map(node -> node.nodeId() + "@" + Node.HOST + ":"
                        + node.endpoints().getFirst().port())
                .collect(Collectors.joining(","));
        for (int nodeId : nodeIds) {
            writeVoterSetting(nodeId, "controller.quorum.voters=" + voters);
        }
        for (int nodeId : nodeIds) {
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT, () -> cluster.readLog(nodeId).contains("now lists the IDs")))
                    .isTrue();
        }
    }

    private String readVoterSetting(int nodeId) throws IOException {
        return Files.readAllLines(cluster.getNode(nodeId).getConfigFile()).stream()
                .filter(line -> line.startsWith("controller.quorum.voters"))
                .findFirst()
                .orElseThrow();
    }

    private void writeVoterSetting(int nodeId, String line) throws IOException {
        Path file = cluster.getNode(nodeId).getConfigFile();
        LocalFiles.replaceFile(file, Files.readString(file).replace(readVoterSetting(nodeId), line));
    }

    /** The first attempt names the address of another controller. */
    private void addController(int nodeId) throws IOException {
        Path configFile = startController(nodeId);
        int leaderPort = describeQuorum()
                .nodes()
                .get(describeQuorum().leaderId())
                .endpoints()
                .getFirst()
                .port();
        Path wrongFile = Files.writeString(
                directory.resolve("wrong.properties"),
                Files.readString(configFile).replaceAll("CONTROLLER://.*", "CONTROLLER://localhost:" + leaderPort));
        try (ExternalCommand addition = startAddition(wrongFile)) {
            assertThat(addition.expectExitCode(1).readErrors()).contains("was cancelled");
        }
        try (ExternalCommand addition = startAddition(configFile)) {
            assertThat(addition.expectExitCode(0).readOutput()).contains("Added controller " + nodeId);
        }
    }

    /** The new controller is stopped until the kill, so that the change is pending then. */
    private void addControllerThroughLeaderKill(int nodeId) throws IOException {
        Path configFile = startController(nodeId);
        addedControllers.get(nodeId).requestStop().expectExit();
        waitUntilVotersAreInSync();
        int leaderId = describeQuorum().leaderId();
        try (ExternalCommand addition = startAddition(configFile)) {
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT,
                            () -> cluster.readLog(leaderId).contains("Replication to controller " + nodeId)))
                    .isTrue();
            cluster.killNode(leaderId);
            launchController(nodeId, configFile);
            cluster.startNode(leaderId);
            addition.expectExitCode(0);
        }
    }

    private Path startController(int nodeId) throws IOException {
        Path dataDirectory = directory.resolve("data-" + nodeId);
        Path configFile = directory.resolve("controller-" + nodeId + ".properties");
        List<String> lines = new ArrayList<>(Files.readAllLines(
                cluster.getNode(cluster.getControllerIds().getFirst()).getConfigFile()));
        lines.removeIf(line -> !line.startsWith("cluster.id") && !line.startsWith("controller.quorum.voters"));
        lines.addAll(List.of(
                "process.roles=controller",
                "node.id=" + nodeId,
                "log.dirs=" + dataDirectory,
                "controller.listener.names=CONTROLLER",
                "listeners=CONTROLLER://" + Node.HOST + ":" + Ports.reservePorts(1)));
        Files.write(configFile, lines);
        launchController(nodeId, configFile);
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> Files.exists(dataDirectory.resolve("meta.properties"))))
                .isTrue();
        return configFile;
    }

    private void launchController(int nodeId, Path configFile) throws IOException {
        addedControllers.put(nodeId, new ExternalCommand(directory, ExternalCommand.LAUNCHER, "server", configFile));
    }

    private ExternalCommand startAddition(Path configFile) throws IOException {
        return startTool("--command-config", configFile, "add-controller");
    }

    private ExternalCommand startRemoval(int nodeId) throws IOException {
        return startTool("remove-controller", "--controller-id", nodeId, "--controller-directory-id", Uuid.ZERO_UUID);
    }

    private ExternalCommand startTool(Object... arguments) throws IOException {
        return new ExternalCommand(
                directory,
                ExternalCommand.buildJavaCommand(System.getProperty("java.class.path"), MetadataQuorumCommand.class),
                "--bootstrap-server",
                cluster.getBootstrapServers(),
                List.of(arguments));
    }

    private QuorumInfo describeQuorum() {
        return admin.describeMetadataQuorum()
                .quorumInfo()
                .toCompletionStage()
                .toCompletableFuture()
                .join();
    }

    private List<Integer> listVoterIds() {
        return describeQuorum().voters().stream()
                .map(QuorumInfo.ReplicaState::replicaId)
                .toList();
    }

    private void waitUntilVotersAreInSync() {
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> {
                    QuorumInfo quorum = describeQuorum();
                    return quorum.voters().stream().allMatch(voter -> voter.logEndOffset() >= quorum.highWatermark());
                }))
                .isTrue();
    }
}
