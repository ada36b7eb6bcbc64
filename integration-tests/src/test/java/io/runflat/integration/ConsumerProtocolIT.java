package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.LocalFiles;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.tools.ConfigCommand;
import org.apache.kafka.tools.consumer.group.ConsumerGroupCommand;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Java and librdkafka members share a group with {@code group.protocol=consumer}, and append their events to one file.
 */
@Timeout(600)
class ConsumerProtocolIT {
    private static final String TOPIC = "orders";
    private static final String GROUP_ID = "billing";
    private static final int ROUND_RECORD_COUNT = 600;

    private record History(Map<Integer, String> owners, Set<String> readRecords) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    private JavaClients clients;
    private int producedCount;
    private boolean producesDuringRebalances = true;

    @Test
    @SuppressWarnings("try")
    void partitionsHaveOneOwnerWhileMembersChangeAndCoordinatorsFail() throws Exception {
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
        Files.createFile(getEventFile());
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
                Admin admin = new JavaClients(cluster.getBootstrapServers()).createAdmin()) {
            clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic(TOPIC, 6, (short) 3));
            try (JavaMember staticMember = new JavaMember("static", Map.of("group.instance.id", "host"), null);
                    ExternalCommand librdkafka = startLibrdkafkaMember()) {
                runRound(2, 3);

                int coordinatorId = describeGroup(admin).coordinator().id();
                cluster.killNode(coordinatorId);
                try (JavaMember _ = new JavaMember("pattern", Map.of(), "ord.*")) {
                    runRound(3, 2);
                    cluster.startNode(coordinatorId);
                    new OperatorCommands(directory, cluster).waitUntilHealthy();

                    coordinatorId = describeGroup(admin).coordinator().id();
                    cluster.pauseNode(coordinatorId);
                    Waits.sleepFor(Duration.ofSeconds(3));
                    cluster.resumeNode(coordinatorId);
                    admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(12)))
                            .all()
                            .get();
                    runRound(3, 4);
                    staticMember.close();
                    try (JavaMember _ = new JavaMember("successor", Map.of("group.instance.id", "host"), null)) {
                        runRound(3, 4);
                        librdkafka.requestStop().expectExitCode(0);
                        runRound(2, 6);
                        checkDescription(admin);
                    }
                }
            }
            assertThat(admin.listConsumerGroupOffsets(GROUP_ID).partitionsToOffsetAndMetadata().get().values().stream()
                            .mapToLong(offset -> offset.offset())
                            .sum())
                    .isEqualTo(producedCount);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    /** Automatic commits suffice for a cooperative member only if it reads nothing during a rebalance. */
    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    @SuppressWarnings("try")
    void runningGroupChangesItsProtocolInBothDirections(boolean isCooperative, boolean producesDuringRebalances)
            throws Exception {
        this.producesDuringRebalances = producesDuringRebalances;
        Files.createFile(getEventFile());
        Map<String, Object> classicSettings = Map.of(
                "group.protocol",
                "classic",
                "partition.assignment.strategy",
                List.of(isCooperative ? CooperativeStickyAssignor.class : RangeAssignor.class),
                "heartbeat.interval.ms",
                300);
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1));
                Admin admin = new JavaClients(cluster.getBootstrapServers()).createAdmin()) {
            clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic(TOPIC, 12, (short) 1));
            try (JavaMember _ = new JavaMember("first", classicSettings, null);
                    JavaMember _ = new JavaMember("second", classicSettings, null)) {
                runRound(2, 6);
                try (JavaMember _ = new JavaMember("upgraded", Map.of(), null)) {
                    runRound(3, 4);
                    try (JavaMember _ = new JavaMember("third", classicSettings, null)) {
                        runRound(4, 3);
                        assertThat(describeGroup(admin).type()).isEqualTo(GroupType.CONSUMER);
                    }
                }
                runRound(2, 6);
                assertThat(Waits.waitUntil(
                                JavaClients.TIMEOUT,
                                () ->
                                        admin
                                                .listGroups()
                                                .valid()
                                                .toCompletionStage()
                                                .toCompletableFuture()
                                                .join()
                                                .stream()
                                                .anyMatch(group -> group.type().orElseThrow() == GroupType.CLASSIC
                                                        && group.groupState().orElseThrow() == GroupState.STABLE)))
                        .isTrue();
                runRound(2, 6);
            }
            assertThat(LocalFiles.readText(getEventFile()).lines().filter(event -> event.startsWith("read")))
                    .as("no record is read twice")
                    .hasSize(producedCount);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    @Test
    void groupSettingsAreValidatedAndSurviveARestart() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1))) {
            List<String> group = List.of("--bootstrap-server", cluster.getBootstrapServers(), "--group", GROUP_ID);
            ExternalCommand.runKafkaTool(
                    directory,
                    ConfigCommand.class,
                    group,
                    "--alter",
                    "--add-config",
                    "consumer.session.timeout.ms=6000");
            assertThatThrownBy(() -> ExternalCommand.runKafkaTool(
                            directory,
                            ConfigCommand.class,
                            group,
                            "--alter",
                            "--add-config",
                            "consumer.session.timeout.ms=5"))
                    .hasMessageContaining("InvalidConfigurationException");
            cluster.killAllNodes();
            cluster.startAllNodes();

            assertThat(ExternalCommand.runKafkaTool(directory, ConfigCommand.class, group, "--describe", "--all"))
                    .contains("consumer.session.timeout.ms=6000", "consumer.heartbeat.interval.ms=1000");
        }
    }

    private void checkDescription(Admin admin) throws Exception {
        assertThat(describeGroup(admin).type()).isEqualTo(GroupType.CONSUMER);
        assertThat(describeGroup(admin).members())
                .hasSize(2)
                .allMatch(member -> member.assignment().topicPartitions().size() == 6);
        assertThat(ExternalCommand.runKafkaTool(
                        directory,
                        ConsumerGroupCommand.class,
                        "--bootstrap-server",
                        clients.bootstrapServers(),
                        "--describe",
                        "--state",
                        "--group",
                        GROUP_ID))
                .contains("uniform", "Stable");
    }

    /** Produces records, and waits until all are read and each member has its share of the partitions. */
    private void runRound(int memberCount, long partitionCount) throws Exception {
        List<Long> expectedCounts = Collections.nCopies(memberCount, partitionCount);
        if (!producesDuringRebalances) {
            Waits.waitUntil(
                    JavaClients.TIMEOUT, () -> countPartitions(checkHistory()).equals(expectedCounts));
        }
        clients.produceValues(TOPIC, JavaClients.createValues(ROUND_RECORD_COUNT), Map.of());
        producedCount += ROUND_RECORD_COUNT;
        Waits.waitUntil(JavaClients.TIMEOUT, () -> {
            History history = checkHistory();
            return history.readRecords().size() == producedCount
                    && countPartitions(history).equals(expectedCounts);
        });
        assertThat(countPartitions(checkHistory())).isEqualTo(expectedCounts);
        assertThat(checkHistory().readRecords()).hasSize(producedCount);
    }

    private static List<Long> countPartitions(History history) {
        return List.copyOf(history.owners().values().stream()
                .collect(Collectors.groupingBy(owner -> owner, Collectors.counting()))
                .values());
    }

    private History checkHistory() {
        History history = new History(new HashMap<>(), new HashSet<>());
        String events = LocalFiles.readText(getEventFile());
        for (String event :
                events.substring(0, events.lastIndexOf('\n') + 1).lines().toList()) {
            String[] fields = event.split(" ", -1);
            int partitionIndex = Integer.parseInt(fields[2]);
            switch (fields[0]) {
                case "assign" ->
                    assertThat(history.owners().put(partitionIndex, fields[1]))
                            .as(event)
                            .isNull();
                case "revoke" ->
                    assertThat(history.owners().remove(partitionIndex))
                            .as(event)
                            .isEqualTo(fields[1]);
                default -> {
                    assertThat(history.owners().get(partitionIndex)).as(event).isEqualTo(fields[1]);
                    history.readRecords().add(fields[2] + "-" + fields[3]);
                }
            }
        }
        return history;
    }

    private static ConsumerGroupDescription describeGroup(Admin admin) throws Exception {
        return admin.describeConsumerGroups(List.of(GROUP_ID)).all().get().get(GROUP_ID);
    }

    private ExternalCommand startLibrdkafkaMember() throws Exception {
        Path script = Path.of(getClass().getResource("/consume_in_group.py").toURI());
        return new ExternalCommand(
                directory,
                "python3",
                script,
                clients.bootstrapServers(),
                GROUP_ID,
                "^orders.*",
                "librdkafka",
                getEventFile());
    }

    private Path getEventFile() {
        return directory.resolve("events");
    }

    private final class JavaMember implements ConsumerRebalanceListener, AutoCloseable {
        private final String name;
        private final Future<?> task;
        private volatile boolean isClosing;
        private Runnable revocationCommit = () -> {};

        JavaMember(String name, Map<String, Object> extraSettings, String pattern) {
            this.name = name;
            Map<String, Object> settings = new HashMap<>(Map.of(
                    "bootstrap.servers",
                    clients.bootstrapServers(),
                    "group.id",
                    GROUP_ID,
                    "group.protocol",
                    "consumer",
                    "auto.offset.reset",
                    "earliest"));
            settings.putAll(extraSettings);
            task = Tasks.startTask(name, () -> consumeRecords(settings, pattern));
        }

        private void consumeRecords(Map<String, Object> settings, String pattern) {
            try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
                // A cooperative member reads during its join, after its automatic commit, and revokes without another.
                if (producesDuringRebalances
                        && List.of(CooperativeStickyAssignor.class)
                                .equals(settings.get("partition.assignment.strategy"))) {
                    revocationCommit = consumer::commitSync;
                }
                if (pattern == null) {
                    consumer.subscribe(List.of(TOPIC), this);
                } else {
                    consumer.subscribe(new SubscriptionPattern(pattern), this);
                }
                while (!isClosing) {
                    consumer.poll(Duration.ofMillis(100))
                            .forEach(record -> logEvent("read", record.partition(), record.offset()));
                }
            }
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            partitions.forEach(partition -> logEvent("assign", partition.partition(), 0));
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            try {
                revocationCommit.run();
            } catch (RebalanceInProgressException _) {
                // The check of duplicates shows whether this commit was needed.
            }
            partitions.forEach(partition -> logEvent("revoke", partition.partition(), 0));
        }

        private void logEvent(String kind, int partitionIndex, long offset) {
            try {
                Files.writeString(
                        getEventFile(),
                        kind + " " + name + " " + partitionIndex + " " + offset + "\n",
                        StandardOpenOption.APPEND);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }

        @Override
        public void close() {
            isClosing = true;
            Tasks.joinTask(task);
        }
    }
}
