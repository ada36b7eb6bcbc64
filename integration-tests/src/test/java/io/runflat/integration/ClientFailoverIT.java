package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All clients produce and consume at the same time while each broker in turn is killed, so that each loses the leader of
 * every partition and its group coordinator. The tests then check one client's records each.
 */
@Timeout(300)
class ClientFailoverIT {
    private static final int PARTITION_COUNT = 3;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static final Map<String, ClientRun> runsByTopic = new LinkedHashMap<>();
    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;

    @BeforeAll
    @Timeout(600)
    static void killEachBrokerUnderLoad() throws Exception {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "3"));
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        startClients(cluster.getBootstrapServers());
        waitForProgress("before the first kill");
        for (int brokerId : cluster.getBrokerIds()) {
            new OperatorCommands(directory, cluster).waitUntilHealthy();
            cluster.killNode(brokerId);
            waitForProgress("while broker " + brokerId + " is down");
            cluster.startNode(brokerId);
        }
        runsByTopic.values().forEach(run -> run.isInputFinished = true);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        runsByTopic.values().forEach(ClientRun::close);
        try (LocalCluster started = cluster;
                Admin _ = admin) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"java-4.4", "java-3.9"})
    void javaClientCrossesFailovers(String topic) throws IOException {
        runsByTopic.get(topic).checkRecords();
    }

    @ParameterizedTest
    @EnumSource
    void externalClientCrossesFailovers(ExternalClient client) throws IOException {
        InstalledClients.requireClient(client);
        runsByTopic.get(client.name()).checkRecords();
    }

    private static void startClients(String servers) throws Exception {
        String classPath = System.getProperty("java.class.path");
        startJavaClient("java-4.4", classPath);
        String olderClassPath = Arrays.stream(classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).getFileName().toString().startsWith("kafka-clients-")
                        ? System.getProperty("runflat.older.java.client")
                        : entry)
                .collect(Collectors.joining(File.pathSeparator));
        assertThat(olderClassPath).isNotEqualTo(classPath);
        startJavaClient("java-3.9", olderClassPath);
        for (ExternalClient client : ExternalClient.values()) {
            if (client.isInstalled()) {
                String topic = client.name();
                runsByTopic.put(
                        topic,
                        new ClientRun(
                                topic,
                                client.buildProducerCommand(directory, servers, topic, "gzip"),
                                client.buildConsumerCommand(directory, servers, topic, Integer.MAX_VALUE)));
            }
        }
    }

    private static void startJavaClient(String topic, String classPath) throws Exception {
        List<?> java = ExternalCommand.buildJavaCommand(classPath, JavaClientProcess.class);
        String servers = cluster.getBootstrapServers();
        runsByTopic.put(
                topic,
                new ClientRun(
                        topic, List.of(java, "produce", servers, topic), List.of(java, "consume", servers, topic)));
    }

    /** Waits until each group has committed, on every partition, a record that was produced after this call. */
    private static void waitForProgress(String phase) {
        List<ClientRun> runs = runsByTopic.values().stream()
                .filter(run -> run.failedPhase == null)
                .toList();
        List<Map<TopicPartition, Long>> endOffsets =
                runs.stream().map(ClientRun::fetchEndOffsets).toList();
        for (int index = 0; index < runs.size(); index++) {
            if (!runs.get(index).waitUntilCommitted(endOffsets.get(index), 1)) {
                runs.get(index).failedPhase = phase;
            }
        }
    }

    private static <T> T waitForResult(Future<T> future) {
        return Tasks.waitForResult(future, JavaClients.TIMEOUT, "An admin request");
    }

    /** One client's producer and consumer. The topic and the group have the same name. */
    private static final class ClientRun implements AutoCloseable {
        private static final Duration INPUT_INTERVAL = Duration.ofMillis(5);

        private final String topic;
        private final List<TopicPartition> partitions;
        private final ExternalCommand producer;
        private final ExternalCommand consumer;
        private final List<String> inputLines = new ArrayList<>();
        private final Future<?> inputTask;
        private volatile boolean isInputFinished;
        private String failedPhase;

        ClientRun(String topic, List<?> producerCommand, List<?> consumerCommand) throws Exception {
            this.topic = topic;
            partitions = IntStream.range(0, PARTITION_COUNT)
                    .mapToObj(index -> new TopicPartition(topic, index))
                    .toList();
            clients.createTopic(new NewTopic(topic, PARTITION_COUNT, (short) 3));
            producer = ExternalCommand.startWithInput(directory, producerCommand);
            consumer = new ExternalCommand(directory, consumerCommand);
            inputTask = Tasks.startTask(topic + "-input", this::writeInput);
        }

        void checkRecords() throws IOException {
            assertThat(failedPhase)
                    .as("the phase without progress%n%s%s", producer.readErrors(), consumer.readErrors())
                    .isNull();
            producer.expectExitCode(0);
            Tasks.joinTask(inputTask);
            Map<TopicPartition, Long> endOffsets = fetchEndOffsets();
            assertThat(waitUntilCommitted(endOffsets, 0))
                    .as("the group has committed the end offsets")
                    .isTrue();
            List<String> consumedLines = consumer.requestStop()
                    .expectExitCode(0)
                    .readOutput()
                    .lines()
                    .toList();

            List<ConsumerRecord<String, String>> log = clients.readTopic(topic);
            assertThat(log.stream()
                            .map(record -> record.key() + " " + record.value())
                            .sorted())
                    .as("each input line is stored once")
                    .containsExactlyElementsOf(inputLines.stream().sorted().toList());
            for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                checkPartition(partition, log, consumedLines);
            }
        }

        private static void checkPartition(
                int partition, List<ConsumerRecord<String, String>> log, List<String> consumedLines) {
            var records = log.stream()
                    .filter(record -> record.partition() == partition)
                    .toList();
            assertThat(records.stream().map(record -> Integer.valueOf(record.key())))
                    .as("keys of partition %d", partition)
                    .isSorted();
            // A consumer that rejoins its group reads again from the committed offset.
            assertThat(consumedLines.stream()
                            .filter(line -> line.startsWith(partition + " "))
                            .distinct())
                    .as("first deliveries of partition %d", partition)
                    .containsExactlyElementsOf(records.stream()
                            .map(record ->
                                    partition + " " + record.offset() + " " + record.key() + " " + record.value())
                            .toList());
        }

        Map<TopicPartition, Long> fetchEndOffsets() {
            Map<TopicPartition, Long> offsets = new HashMap<>();
            waitForResult(admin.listOffsets(partitions.stream()
                                    .collect(Collectors.toMap(Function.identity(), _ -> OffsetSpec.latest())))
                            .all())
                    .forEach((partition, result) -> offsets.put(partition, result.offset()));
            return offsets;
        }

        boolean waitUntilCommitted(Map<TopicPartition, Long> offsets, int furtherRecordCount) {
            return Waits.waitUntil(JavaClients.TIMEOUT, () -> {
                var committed =
                        waitForResult(admin.listConsumerGroupOffsets(topic).partitionsToOffsetAndMetadata());
                return partitions.stream()
                        .allMatch(partition -> committed.get(partition) != null
                                && committed.get(partition).offset() >= offsets.get(partition) + furtherRecordCount);
            });
        }

        private void writeInput() {
            try (OutputStream input = producer.getInput()) {
                while (!isInputFinished) {
                    String line = inputLines.size() + " " + topic + "-value-" + inputLines.size();
                    inputLines.add(line);
                    input.write((line + "\n").getBytes(US_ASCII));
                    input.flush();
                    Waits.sleepFor(INPUT_INTERVAL);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            producer.close();
            consumer.close();
        }
    }
}
