package io.runflat.bench.operations;

import io.runflat.local.CommandException;
import io.runflat.local.Tasks;
import io.runflat.local.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The clients, topics and timer of one run of an operation. Closing it closes the clients and deletes the topics. */
final class OperationContext implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofMinutes(10);

    private final String name;
    private final LocalCluster cluster;
    private final TlsListeners tls;
    private final int scalePercent;
    private final BiConsumer<String, Timing> timings;
    private final Admin admin;
    private final Consumer<byte[], byte[]> leaderProbe;
    private final List<String> topicNames = new ArrayList<>();
    private final List<Runnable> closeActions = new ArrayList<>();

    OperationContext(
            String name, LocalCluster cluster, TlsListeners tls, int scalePercent, BiConsumer<String, Timing> timings) {
        this.name = name;
        this.cluster = cluster;
        this.tls = tls;
        this.scalePercent = scalePercent;
        this.timings = timings;
        this.admin = Admin.create(buildSettings(false, Map.of("default.api.timeout.ms", (int) TIMEOUT.toMillis())));
        this.leaderProbe = createConsumer(
                false, Map.of("allow.auto.create.topics", false, "retry.backoff.ms", 10, "retry.backoff.max.ms", 10));
    }

    /** Unique within the cluster, so it serves as a prefix of topic names and group IDs. */
    String getName() {
        return name;
    }

    String getBootstrapServers() {
        return cluster.getBootstrapServers();
    }

    Path getDirectory() {
        return cluster.getDirectory();
    }

    int scaleCount(int count) {
        return (int) Math.max(1, (long) count * scalePercent / 100);
    }

    void measurePhase(String phase, Runnable work) {
        Duration startCpu = sumBrokerCpu();
        long startNanos = System.nanoTime();
        work.run();
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        timings.accept(phase, new Timing(elapsed, sumBrokerCpu().minus(startCpu)));
    }

    /** Reports a latency in place of a phase's time, without a CPU time. */
    void reportDuration(String name, Duration duration) {
        timings.accept(name, new Timing(duration, Duration.ZERO));
    }

    LocalCluster getCluster() {
        return cluster;
    }

    int findTransactionCoordinator(String transactionalId) {
        return waitForResult(
                        admin.describeTransactions(List.of(transactionalId)).description(transactionalId))
                .coordinatorId();
    }

    /** Creates a topic with three replicas, and returns its partitions once their leaders answer. */
    List<TopicPartition> createTopic(String topic, int partitionCount) {
        topicNames.add(topic);
        waitForResult(admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 3)))
                .all());
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
        leaderProbe.endOffsets(partitions, TIMEOUT);
        return partitions;
    }

    Producer<byte[], byte[]> createProducer(boolean usesTls, Map<String, Object> settings) {
        var producer = new KafkaProducer<>(
                buildSettings(usesTls, settings), new ByteArraySerializer(), new ByteArraySerializer());
        closeActions.add(() -> producer.close(Duration.ZERO));
        return producer;
    }

    Consumer<byte[], byte[]> createConsumer(boolean usesTls, Map<String, Object> settings) {
        var consumer = new KafkaConsumer<>(
                buildSettings(usesTls, settings), new ByteArrayDeserializer(), new ByteArrayDeserializer());
        closeActions.add(consumer::close);
        return consumer;
    }

    void checkResult(boolean isCorrect, String violation) {
        if (!isCorrect) {
            throw new CommandException("Operation " + name + ": " + violation);
        }
    }

    <T> T waitForResult(Future<T> future) {
        return Tasks.waitForResult(future, TIMEOUT, "Operation " + name);
    }

    /** Runs {@code work} for each index on its own thread, and waits for all. */
    void runConcurrently(int threadCount, IntConsumer work) {
        createList(threadCount, index -> Tasks.startTask(name + "-" + index, () -> work.accept(index)))
                .forEach(this::waitForResult);
    }

    static <T> List<T> createList(int count, IntFunction<T> factory) {
        return IntStream.range(0, count).mapToObj(factory).toList();
    }

    @Override
    public void close() {
        try (admin) {
            runConcurrently(
                    closeActions.size(), index -> closeActions.get(index).run());
            waitForResult(admin.deleteTopics(topicNames).all());
        }
    }

    private Duration sumBrokerCpu() {
        return cluster.getBrokerIds().stream().map(cluster::getCpuTime).reduce(Duration.ZERO, Duration::plus);
    }

    private Map<String, Object> buildSettings(boolean usesTls, Map<String, Object> overrides) {
        Map<String, Object> settings =
                new HashMap<>(usesTls ? tls.clientSettings() : Map.of("bootstrap.servers", getBootstrapServers()));
        settings.put("enable.metrics.push", false);
        settings.putAll(overrides);
        return settings;
    }
}
