package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.tools.FeatureCommand;
import org.apache.kafka.tools.TransactionsCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients and tools use transactions on one cluster. */
@Timeout(600)
class TransactionsIT {
    private static final int PARTITION_COUNT = 6;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static Admin admin;

    private static JavaClients clients;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
    }

    @AfterEach
    void checkNodes() throws IOException {
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    @Test
    void newInstanceAbortsAndFencesThePreviousOne() throws Exception {
        try (var previous = startProducer("fenced", Map.of());
                var successor = clients.createProducer(Map.of("transactional.id", "fenced"))) {
            sendInTransaction(previous, "fenced", "committed");
            previous.commitTransaction();
            sendInTransaction(previous, "fenced", "aborted");
            successor.initTransactions();
            assertThatThrownBy(previous::commitTransaction).isInstanceOf(ProducerFencedException.class);
            sendInTransaction(successor, "fenced", "successor");
            successor.commitTransaction();
        }
        assertCommittedValues("fenced", List.of("committed", "successor"));
    }

    @Test
    void producerContinuesAfterItsTransactionHasTimedOut() throws Exception {
        try (var producer = startProducer("slow", Map.of("transaction.timeout.ms", 3_000))) {
            sendInTransaction(producer, "slow", "expired");
            clients.produceValues("slow", List.of("plain"), Map.of());
            assertCommittedValues("slow", List.of("plain"));
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>("slow", "late")).get())
                    .hasMessageContaining("InvalidProducerEpochException");
            producer.abortTransaction();
            sendInTransaction(producer, "slow", "next");
            producer.commitTransaction();
        }
        assertCommittedValues("slow", List.of("plain", "next"));
    }

    @Test
    void transactionCommitsWithoutADeletedTopic() throws Exception {
        clients.createTopic(new NewTopic("deleted", 1, (short) 3));
        try (var producer = startProducer("remaining", Map.of())) {
            sendInTransaction(producer, "remaining", "value");
            producer.send(new ProducerRecord<>("deleted", "value")).get();
            admin.deleteTopics(List.of("deleted")).all().get();
            producer.commitTransaction();
        }
        // This waits for the delivery of all decisions.
        admin.fenceProducers(List.of("remaining")).all().get();
        assertThat(clients.readCommittedValues("remaining")).containsExactly("value");
    }

    @Test
    void toolsDescribeAndTerminateATransaction() throws Exception {
        try (var producer = startProducer("inspected", Map.of())) {
            sendInTransaction(producer, "inspected", "value");
            assertThat(runTool(TransactionsCommand.class, "list", "--transactional-id-pattern", "insp.*")
                            .lines()
                            .skip(1))
                    .singleElement()
                    .asString()
                    .contains("inspected", "Ongoing");
            assertThat(runTool(TransactionsCommand.class, "describe", "--transactional-id", "inspected"))
                    .contains("Ongoing", "60000", "inspected-0");
            runTool(TransactionsCommand.class, "forceTerminateTransaction", "--transactionalId", "inspected");
            assertThatThrownBy(producer::commitTransaction).isInstanceOf(ProducerFencedException.class);
        }
        assertThat(admin.describeTransactions(List.of("inspected"))
                        .description("inspected")
                        .get()
                        .state())
                .isEqualTo(TransactionState.EMPTY);
        assertThatThrownBy(() ->
                        admin.describeTransactions(List.of("unused")).all().get())
                .hasMessageContaining("TransactionalIdNotFoundException");
        assertThat(runTool(FeatureCommand.class, "describe"))
                .containsPattern("transaction.version.*FinalizedVersionLevel: 2")
                .containsPattern("group.version.*FinalizedVersionLevel: 1")
                .containsPattern("metadata.version.*FinalizedVersionLevel: 4.0-IV3");
    }

    /** The Java client 4.4 raises its epoch with each transaction, and the other two do not. */
    @Test
    void clientsCopyATopicExactlyOnceWhileEachBrokerFails() throws Exception {
        clients.createTopic(new NewTopic("input", PARTITION_COUNT, (short) 3));
        Map<String, ExternalCommand> copiers = new TreeMap<>();
        AtomicBoolean isProducing = new AtomicBoolean(true);
        Future<?> input = Tasks.startTask("input", () -> produceInput(isProducing));
        try {
            startJavaCopier(copiers, "java-4.4", System.getProperty("java.class.path"), "consumer");
            startJavaCopier(copiers, "java-3.9", ExternalCommand.getOlderClientClassPath(), "classic");
            if (ExternalClient.CONFLUENT_KAFKA.isInstalled()) {
                Path script = Path.of(
                        getClass().getResource("/copy_in_transactions.py").toURI());
                startCopier(copiers, "librdkafka", List.of("python3", script), List.of());
            }
            waitForProgress(copiers);
            // Each coordinator and leader is on the broker of at least one round.
            for (int brokerId : cluster.getBrokerIds()) {
                cluster.killNode(brokerId);
                waitForProgress(copiers);
                cluster.startNode(brokerId);
                new OperatorCommands(directory, cluster).waitUntilHealthy();
            }
            int coordinatorId = admin.describeTransactions(List.of("java-3.9"))
                    .description("java-3.9")
                    .get()
                    .coordinatorId();
            cluster.pauseNode(coordinatorId);
            Waits.sleepFor(Duration.ofSeconds(4));
            cluster.resumeNode(coordinatorId);
            isProducing.set(false);
            Tasks.joinTask(input);

            List<String> values = clients.readCommittedValues("input");
            for (String name : copiers.keySet()) {
                waitForOffsets(copiers, name, values.size());
                assertCommittedValues(name, values);
                assertThat(clients.readTopic(name)).as("with aborted records").hasSizeGreaterThan(values.size());
            }
        } finally {
            isProducing.set(false);
            copiers.values().forEach(ExternalCommand::close);
        }
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
    }

    private static void produceInput(AtomicBoolean isProducing) {
        try (var producer = clients.createProducer(Map.of())) {
            for (int index = 0; isProducing.get(); index++) {
                var _ = producer.send(new ProducerRecord<>("input", index % PARTITION_COUNT, null, "value-" + index));
                Waits.sleepFor(Duration.ofMillis(10));
            }
        }
    }

    private static void startJavaCopier(
            Map<String, ExternalCommand> copiers, String name, String classPath, String groupProtocol)
            throws Exception {
        startCopier(
                copiers,
                name,
                ExternalCommand.buildJavaCommand(classPath, TransactionalCopier.class),
                List.of(groupProtocol));
    }

    private static void startCopier(
            Map<String, ExternalCommand> copiers, String name, List<?> command, List<String> extraArguments)
            throws Exception {
        clients.createTopic(new NewTopic(name, PARTITION_COUNT, (short) 3));
        copiers.put(
                name,
                new ExternalCommand(directory, command, clients.bootstrapServers(), "input", name, extraArguments));
    }

    private static void waitForProgress(Map<String, ExternalCommand> copiers) throws IOException {
        for (String name : copiers.keySet()) {
            waitForOffsets(copiers, name, sumOffsets(name) + 30);
        }
    }

    private static void waitForOffsets(Map<String, ExternalCommand> copiers, String name, long minSum)
            throws IOException {
        boolean isReached = Waits.waitUntil(JavaClients.TIMEOUT, () -> sumOffsets(name) >= minSum);
        assertThat(isReached)
                .as(
                        "%s has committed %d offsets%n%s",
                        name, minSum, copiers.get(name).readErrors())
                .isTrue();
    }

    private static long sumOffsets(String groupId) {
        return admin
                .listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .values()
                .stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    /** Creates a topic, and a producer with its name as the transactional ID. */
    private static KafkaProducer<String, String> startProducer(String name, Map<String, Object> extraSettings)
            throws Exception {
        clients.createTopic(new NewTopic(name, 1, (short) 3));
        Map<String, Object> settings = new HashMap<>(extraSettings);
        settings.put("transactional.id", name);
        KafkaProducer<String, String> producer = clients.createProducer(settings);
        producer.initTransactions();
        return producer;
    }

    private static void sendInTransaction(KafkaProducer<String, String> producer, String topic, String value)
            throws Exception {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(topic, value)).get();
    }

    /** The control batches follow the response to a commit. */
    private static void assertCommittedValues(String topic, List<String> values) {
        Waits.waitUntil(
                JavaClients.TIMEOUT, () -> clients.readCommittedValues(topic).size() >= values.size());
        assertThat(clients.readCommittedValues(topic)).isEqualTo(values);
    }

    private static String runTool(Class<?> mainClass, String... arguments) throws IOException {
        return ExternalCommand.runKafkaTool(
                directory, mainClass, "--bootstrap-server", clients.bootstrapServers(), List.of(arguments));
    }
}
