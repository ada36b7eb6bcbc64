package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;

/** A topic with one partition on all brokers, the first as its preferred leader, and its acknowledged values. */
final class CheckedTopic {
    private static final int DESCRIBE_TIMEOUT_MS = 2000;

    private final JavaClients clients;
    private final String name;
    private final List<String> acknowledgedValues = new ArrayList<>();

    CheckedTopic(LocalCluster cluster, String name) throws ExecutionException, InterruptedException {
        this(new JavaClients(cluster.getBootstrapServers()), name, cluster.getBrokerIds());
    }

    CheckedTopic(JavaClients clients, String name, List<Integer> replicas)
            throws ExecutionException, InterruptedException {
        this(clients, name, replicas, Map.of());
    }

    CheckedTopic(JavaClients clients, String name, List<Integer> replicas, Map<String, String> settings)
            throws ExecutionException, InterruptedException {
        this.clients = clients;
        this.name = name;
        clients.createTopic(new NewTopic(name, Map.of(0, replicas)).configs(settings));
    }

    /** Returns text that a broker cannot compress much, for tests that depend on stored sizes. */
    static String createRandomText(long seed, int length) {
        return new SplittableRandom(seed)
                .ints(length, '!', '~' + 1)
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    void appendValues(int valueCount, int paddingLength) throws ExecutionException, InterruptedException {
        appendPaddedValues(valueCount, _ -> "-".repeat(paddingLength));
    }

    void appendRandomValues(int valueCount, int paddingLength) throws ExecutionException, InterruptedException {
        appendPaddedValues(valueCount, offset -> createRandomText(offset, paddingLength));
    }

    private void appendPaddedValues(int valueCount, IntFunction<String> paddingByOffset)
            throws ExecutionException, InterruptedException {
        List<String> values = IntStream.range(acknowledgedValues.size(), acknowledgedValues.size() + valueCount)
                .mapToObj(offset -> name + offset + paddingByOffset.apply(offset))
                .toList();
        clients.produceValues(name, values, Map.of());
        acknowledgedValues.addAll(values);
    }

    void assertLogHasAcknowledgedValues() {
        List<String> values = new ArrayList<>();
        TopicPartition partition = new TopicPartition(name, 0);
        try (KafkaConsumer<String, String> consumer = clients.createConsumerWithoutGroup()) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            Waits.waitUntil(JavaClients.TIMEOUT, () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return values.size() >= acknowledgedValues.size();
            });
            assertThat(consumer.endOffsets(List.of(partition)))
                    .containsEntry(partition, (long) acknowledgedValues.size());
        }
        assertThat(values.size()).as("record count of %s", name).isEqualTo(acknowledgedValues.size());
        IntStream.range(0, values.size())
                .forEach(offset -> assertThat(values.get(offset)).isEqualTo(acknowledgedValues.get(offset)));
    }

    /** Waits until the preferred replica leads and all replicas are in sync. */
    void waitUntilFullyReplicated() {
        try (Admin admin = clients.createAdmin()) {
            assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> isFullyReplicated(admin)))
                    .as("%s is fully replicated", name)
                    .isTrue();
        }
    }

    /** Returns whether one of {@code brokerIds} leads within {@code timeout}. */
    boolean waitForLeader(List<Integer> brokerIds, Duration timeout) {
        try (Admin admin = clients.createAdmin()) {
            return Waits.waitUntil(
                    timeout,
                    () -> matchesPartition(
                            admin,
                            info -> info.leader() != null
                                    && brokerIds.contains(info.leader().id())));
        }
    }

    private boolean isFullyReplicated(Admin admin) {
        return matchesPartition(
                admin,
                info -> info.replicas().getFirst().equals(info.leader())
                        && info.isr().size() == info.replicas().size());
    }

    private boolean matchesPartition(Admin admin, Predicate<TopicPartitionInfo> condition) {
        try {
            TopicPartitionInfo info = admin.describeTopics(
                            List.of(name), new DescribeTopicsOptions().timeoutMs(DESCRIBE_TIMEOUT_MS))
                    .allTopicNames()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .get(name)
                    .partitions()
                    .getFirst();
            return condition.test(info);
        } catch (CompletionException _) {
            return false;
        }
    }
}
