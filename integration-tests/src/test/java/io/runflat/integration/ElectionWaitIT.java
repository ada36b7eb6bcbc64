package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.runflat.local.LocalFiles;
import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ends each wait of an election with the command that {@code cluster status} prints, unchanged, in a shell. */
@Timeout(300)
class ElectionWaitIT {
    private static final String TOPIC_NAME = "events";
    private static final int CONTROLLER_ID = 1001;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private LocalCluster cluster;
    private JavaClients clients;
    private OperatorCommands commands;

    @AfterEach
    void closeCluster() throws IOException {
        try (LocalCluster closed = cluster) {
            TestCluster.assertNoNodeHasCrashed(closed);
        }
    }

    /**
     * One of the two disks of broker 3 is lost in an outage of all nodes under load, or fails during the following
     * election.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failedDirectoryIsAwaitedAndItsReplicasAreReplacedAfterTheCommand(boolean failsAfterOpening) throws Exception {
        Path disk = directory.resolve("disk1");
        startCluster(TestCluster.createOptions(directory, 4, 1)
                .setFaultInjection(true)
                .setProperty(node -> !node.isBroker(), "substitute.grace.period.ms", "5000")
                .setProperty(node -> node.id() == 3, "log.dirs", directory.resolve("disk0") + "," + disk));
        clients.createTopic(new NewTopic(
                TOPIC_NAME, IntStream.range(0, 4).boxed().collect(Collectors.toMap(i -> i, _ -> List.of(1, 2, 3)))));
        List<Future<RecordMetadata>> sends = new CopyOnWriteArrayList<>();
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("delivery.timeout.ms", 280_000));
                ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor()) {
            Runnable sendRecord = () -> sends.add(producer.send(
                    new ProducerRecord<>(TOPIC_NAME, sends.size() % 4, null, String.valueOf(sends.size()))));
            Future<?> load = sender.scheduleAtFixedRate(sendRecord, 0, 2, TimeUnit.MILLISECONDS);
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT,
                            () -> sends.size() > 400 && sends.get(400).isDone()))
                    .isTrue();
            commands.waitUntilHealthy();
            restartWithFailedDisk(disk, failsAfterOpening);

            for (JsonObject wait : waitForElections(2, "Restore the failed directories of brokers [3], and")) {
                runPrintedCommand(listCommands(wait).getFirst());
            }

            commands.waitForStatus(status -> Stream.of("offline", "belowMinIsr", "underReplicated", "substituted")
                    .allMatch(
                            state -> status.getAsJsonArray(state + "Partitions").isEmpty()));
            assertThat(load.cancel(false)).as("the load was still running").isTrue();
        }
        Set<String> acknowledged = new HashSet<>();
        for (int index = 0; index < sends.size(); index++) {
            RecordMetadata metadata = sends.get(index).get();
            acknowledged.add(metadata.partition() + "@" + metadata.offset() + "=" + index);
        }
        assertThat(clients.readTopic(TOPIC_NAME))
                .map(record -> record.partition() + "@" + record.offset() + "=" + record.value())
                .hasSameSizeAs(acknowledged)
                .allMatch(acknowledged::contains);
    }

    private void restartWithFailedDisk(Path disk, boolean failsAfterOpening) throws IOException {
        killAllNodes();
        if (failsAfterOpening) {
            cluster.startNodes(List.of(CONTROLLER_ID, 3));
            cluster.writeFaults(3, Map.of("disk", "io-error", "disk.directory", disk.toString()));
            cluster.startNodes(List.of(2, 4));
            commands.waitForStatus(status -> status.get("brokers").toString().contains("FAILED"));
        } else {
            LocalFiles.deleteTree(disk);
            Files.createFile(disk);
        }
        cluster.startAllNodes();
    }

    @Test
    void textOfALocalClusterNamesTheCommandForTooFewIntactReplicas() throws Exception {
        startCluster(TestCluster.createOptions(directory, 3, 1));
        CheckedTopic topic = new CheckedTopic(cluster, TOPIC_NAME);
        topic.appendValues(100, 0);
        cluster.stopAllNodes();
        List.of(1, 2).forEach(cluster::wipeDisk);
        cluster.startAllNodes();
        waitForElections(1, "TOO_FEW_LOGS");

        try (var status = new ExternalCommand(
                directory,
                ExternalCommand.LAUNCHER,
                "cluster",
                "status",
                "--dir",
                directory.relativize(cluster.getDirectory()))) {
            List<String> printed = status.expectExitCode(4)
                    .readOutput()
                    .lines()
                    .filter(line -> line.strip().startsWith("runflat "))
                    .toList();
            assertThat(printed).hasSize(1);
            runPrintedCommand(printed.getFirst());
        }

        commands.waitUntilHealthy();
        topic.assertLogHasAcknowledgedValues();
    }

    @Test
    void logSearchWaitsForAListedBrokerThatNoDiskKnows() throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 3, 1);
        startCluster(options);
        CheckedTopic topic = new CheckedTopic(cluster, TOPIC_NAME);
        topic.appendValues(100, 0);
        killAllNodes();
        acceptLoss(options, "1,2,3,9");

        runPrintedCommand(listCommands(waitForElections(1, "Start brokers [9].").getFirst())
                .getFirst());

        commands.waitUntilHealthy();
        topic.assertLogHasAcknowledgedValues();
    }

    /** The controller continues twice from one disk, and each broker leads in one of the histories. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void operatorChoosesAmongDivergentLogs(int chosenId) throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, 2, 1);
        startCluster(options);
        clients.createTopic(
                new NewTopic(TOPIC_NAME, Map.of(0, List.of(1, 2))).configs(Map.of("min.insync.replicas", "1")));
        clients.produceValues(TOPIC_NAME, List.of("common"), Map.of());
        commands.waitUntilHealthy();
        killAllNodes();
        Map<Integer, List<String>> valuesByBroker = Map.of(1, List.of("one"), 2, List.of("two", "three"));
        for (int brokerId : List.of(1, 2)) {
            cluster.saveDisk(CONTROLLER_ID);
            cluster.startNodes(List.of(CONTROLLER_ID, brokerId));
            String awaited =
                    "Start brokers [" + (3 - brokerId) + "]. They may hold the only copy of acknowledged records. If";
            runPrintedCommand(
                    listCommands(waitForElections(1, awaited).getFirst()).getFirst());
            clients.produceValues(TOPIC_NAME, valuesByBroker.get(brokerId), Map.of());
            killAllNodes();
            cluster.restoreDisk(CONTROLLER_ID);
        }
        acceptLoss(options, "1,2");

        List<String> choices =
                listCommands(waitForElections(1, "DIVERGENT_LOGS").getFirst());
        assertThat(commands.runCommand(4, "partition", "force-election", "--all", "--yes")
                        .toString())
                .contains("diverge");
        assertThat(commands.runCommand(1, "partition", "force-election", "--all", "--broker=7")
                        .toString())
                .contains("Broker 7 is not registered");
        assertThat(choices).hasSize(2);
        String errors = runPrintedCommand(choices.stream()
                .filter(command -> command.endsWith(" --broker " + chosenId))
                .findFirst()
                .orElseThrow());

        assertThat(errors).contains("broker " + (3 - chosenId) + " may have other records at offset");
        commands.waitUntilHealthy();
        cluster.stopNode(chosenId);
        List<String> values = readValues();
        cluster.startNode(chosenId);
        assertThat(values).startsWith("common");
        assertThat(values.subList(1, values.size())).isEqualTo(valuesByBroker.get(chosenId));
        assertThat(LocalFiles.listTree(cluster.getNode(3 - chosenId).getDataDirectory()))
                .anyMatch(file -> file.toString().endsWith("_discarded.log"));
    }

    /** The name of the commands' configuration needs quotes in a shell. */
    private void startCluster(ClusterOptions options) throws IOException {
        cluster = LocalCluster.startCluster(options);
        clients = new JavaClients(cluster.getBootstrapServers());
        Path configFile = directory.resolve("operator's $config.properties");
        commands = new OperatorCommands(
                directory, Files.copy(cluster.getNode(CONTROLLER_ID).getConfigFile(), configFile));
    }

    /** The controller ends first, so every broker stays in its ISRs. */
    private void killAllNodes() {
        cluster.killNode(CONTROLLER_ID);
        cluster.killAllNodes();
    }

    private void acceptLoss(ClusterOptions options, String brokerIds) {
        options.setProperty(node -> !node.isBroker(), "accepted.metadata.loss.version", "100000");
        options.setProperty(node -> !node.isBroker(), "accepted.metadata.loss.broker.ids", brokerIds);
        cluster.startAllNodes();
    }

    /** Waits until exactly {@code count} elections wait, each with a command and with {@code text} in its JSON. */
    private List<JsonObject> waitForElections(int count, String text) throws IOException {
        return listWaits(commands.waitForStatus(status -> listWaits(status).size() == count
                && listWaits(status).stream()
                        .allMatch(wait -> wait.toString().contains(text)
                                && !listCommands(wait).isEmpty())));
    }

    private static List<JsonObject> listWaits(JsonObject status) {
        return status.getAsJsonArray("electionWaits").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .toList();
    }

    private static List<String> listCommands(JsonObject wait) {
        return wait.getAsJsonArray("commands").asList().stream()
                .map(JsonElement::getAsString)
                .toList();
    }

    /** Runs in another directory than {@code cluster status}, confirms the prompt, and returns the preview. */
    private String runPrintedCommand(String command) throws IOException {
        String script = "PATH=\"$1:$PATH\"; cd /; echo yes | " + command;
        try (var shell =
                new ExternalCommand(directory, "sh", "-c", script, "sh", ExternalCommand.LAUNCHER.getParent())) {
            assertThat(shell.expectExitCode(0).readOutput()).contains(" leads");
            return shell.readErrors();
        }
    }

    private List<String> readValues() {
        return clients.readTopic(TOPIC_NAME).stream().map(ConsumerRecord::value).toList();
    }
}
