package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.Waits;
import io.runflat.local.cluster.ClusterOptions;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.tools.TransactionsCommand;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One partition with committed, aborted and open transactions, read from replicas that lack some of its records. */
@Timeout(400)
class ReadCommittedIT {
    private static final String TOPIC = "payments";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);
    private static final int MEMORY_BYTES = 16 << 20;
    private static final String PADDING = "-".repeat(100_000);
    private static final int TRANSACTION_VALUE_COUNT = 10;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AutoClose
    private LocalCluster cluster;

    @AutoClose
    private Admin admin;

    @AutoClose
    private KafkaProducer<String, String> producer;

    private JavaClients clients;

    /** Without their padding. */
    private final List<String> committedValues = new ArrayList<>();

    private int nextValue;

    @Test
    void followerAndSubstituteHideAbortedAndOpenTransactions() throws Exception {
        startCluster(5);
        writeTransactions(12);
        try (var idleProducer = startProducer("idle")) {
            idleProducer.beginTransaction();
            long openOffset =
                    idleProducer.send(new ProducerRecord<>(TOPIC, "open")).get().offset();
            List<String> stableValues = List.copyOf(committedValues);
            writeTransactions(6);
            assertThat(readValues(2, Map.of("client.rack", "rack-2"), 0)).isEqualTo(stableValues);

            int substituteId = electSubstitute();
            long newOffset =
                    idleProducer.send(new ProducerRecord<>(TOPIC, "open")).get().offset();
            int oldValueCount = committedValues.size();
            writeTransactions(4);
            assertThat(countMissingOffsets(substituteId)).isGreaterThan(openOffset);
            assertThat(getLastStableOffset()).isEqualTo(openOffset);

            abortWithTool();
            assertThatThrownBy(idleProducer::commitTransaction).isInstanceOf(ProducerFencedException.class);
            assertThat(readValues(substituteId, Map.of(), newOffset))
                    .isEqualTo(committedValues.subList(oldValueCount, committedValues.size()));
        }
        cluster.startNodes(List.of(1, 2, 3));
        assertThat(clients.readCommittedValues(TOPIC))
                .map(value -> value.replace(PADDING, ""))
                .isEqualTo(committedValues);
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    @Test
    void leaderThatBypassesItsDiskHidesAbortedTransactions() throws Exception {
        startCluster(3);
        // A producer without idempotence keeps the leader from moving.
        try (var plainProducer = clients.createProducer(Map.of("enable.idempotence", false))) {
            for (int round = 0; round < 2 * MEMORY_BYTES / (2 * TRANSACTION_VALUE_COUNT * PADDING.length()); round++) {
                committedValues.add("plain" + round);
                plainProducer.send(new ProducerRecord<>(TOPIC, "plain" + round)).get();
                if (round == 0) {
                    cluster.writeFaults(1, Map.of("disk", "stall-writes"));
                }
                writeTransactions(2);
            }

            assertThat(describePartition().leader().id()).isEqualTo(1);
            assertThat(countMissingOffsets(1)).isPositive();
            assertThat(readValues(1, Map.of(), 0)).isEqualTo(committedValues);
        }
        cluster.clearFaults(1);
        TestCluster.assertNoNodeHasCrashed(cluster);
    }

    private void startCluster(int brokerCount) throws Exception {
        ClusterOptions options = TestCluster.createOptions(directory, brokerCount, 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "3")
                .setProperty(Node::isBroker, "storage.memory.bytes", Integer.toString(MEMORY_BYTES));
        IntStream.rangeClosed(1, brokerCount)
                .forEach(id -> options.setProperty(node -> node.id() == id, "broker.rack", "rack-" + id));
        cluster = LocalCluster.startCluster(options);
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
        clients.createTopic(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 3))));
        producer = startProducer("active");
    }

    private KafkaProducer<String, String> startProducer(String transactionalId) {
        KafkaProducer<String, String> started =
                clients.createProducer(Map.of("transactional.id", transactionalId, "transaction.timeout.ms", 600_000));
        started.initTransactions();
        return started;
    }

    /** Aborts every second transaction. */
    private void writeTransactions(int transactionCount) {
        for (int index = 0; index < transactionCount; index++) {
            List<String> values = IntStream.range(0, TRANSACTION_VALUE_COUNT)
                    .mapToObj(_ -> "value" + nextValue++)
                    .toList();
            producer.beginTransaction();
            for (String value : values) {
                var _ = producer.send(new ProducerRecord<>(TOPIC, value + PADDING));
            }
            producer.flush();
            if (index % 2 == 0) {
                producer.abortTransaction();
            } else {
                producer.commitTransaction();
                committedValues.addAll(values);
            }
        }
    }

    /** Kills the assigned replicas in turn, so that only substitutes remain, which have joined at the tail. */
    private int electSubstitute() throws IOException {
        for (int brokerId : List.of(3, 2)) {
            cluster.killNode(brokerId);
            new OperatorCommands(directory, cluster).waitUntilSubstitutedIsrsAreFull(cluster);
        }
        cluster.killNode(1);
        writeTransactions(2);
        return describePartition().leader().id();
    }

    private void abortWithTool() throws IOException {
        String[] columns = runTool("describe-producers")
                .lines()
                .skip(1)
                .map(line -> line.strip().split("\\s+"))
                .filter(row -> !row[row.length - 1].equals("None"))
                .findFirst()
                .orElseThrow();
        runTool("abort", "--start-offset", columns[columns.length - 1]);
    }

    private String runTool(String... arguments) throws IOException {
        return ExternalCommand.runKafkaTool(
                directory,
                TransactionsCommand.class,
                "--bootstrap-server",
                clients.bootstrapServers(),
                List.of(arguments),
                List.of("--topic", TOPIC, "--partition", "0"));
    }

    /** Reads up to the last stable offset, and checks that {@code brokerId} has served the records. */
    private List<String> readValues(int brokerId, Map<String, Object> extraSettings, long startOffset)
            throws Exception {
        // This waits for the control batches, which follow the response to a commit.
        producer.close();
        producer = startProducer("active");
        long endOffset = getLastStableOffset();
        Map<String, Object> settings = new HashMap<>(extraSettings);
        settings.putAll(Map.of("bootstrap.servers", clients.bootstrapServers(), "isolation.level", "read_committed"));
        List<String> values = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, startOffset);
            Waits.waitUntil(JavaClients.TIMEOUT, Duration.ZERO, () -> {
                var records = consumer.poll(Duration.ofMillis(500));
                records.forEach(record -> values.add(record.value().replace(PADDING, "")));
                return records.isEmpty() && consumer.position(PARTITION) >= endOffset;
            });
            assertThat(consumer.position(PARTITION)).isEqualTo(endOffset);
            assertThat(JavaClients.getReceivedBytes(consumer, brokerId))
                    .isGreaterThan(TRANSACTION_VALUE_COUNT * PADDING.length());
        }
        return values;
    }

    private long getLastStableOffset() throws Exception {
        return admin.listOffsets(
                        Map.of(PARTITION, OffsetSpec.latest()), new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
                .partitionResult(PARTITION)
                .get()
                .offset();
    }

    private long countMissingOffsets(int brokerId) throws Exception {
        return admin.describeLogDirs(List.of(brokerId)).descriptions().get(brokerId).get().values().stream()
                .mapToLong(
                        description -> description.replicaInfos().get(PARTITION).offsetLag())
                .sum();
    }

    private TopicPartitionInfo describePartition() {
        return admin.describeTopics(List.of(TOPIC))
                .allTopicNames()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(TOPIC)
                .partitions()
                .getFirst();
    }
}
