package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Produced;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Streams with {@code exactly_once_v2} counts records through a repartition topic and a changelog. */
@Timeout(400)
class ExactlyOnceStreamsIT {
    private static final int ROUND_RECORD_COUNT = 1_000;
    private static final String INJECTED_FAILURE = "injected failure";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** Processing fails once at each of these counts, after the state store has been updated. */
    private final Set<Long> failingCounts = ConcurrentHashMap.newKeySet();

    private final List<String> threadFailures = new CopyOnWriteArrayList<>();
    private final List<String> expectedCounts = new ArrayList<>();
    private JavaClients clients;

    @Test
    void emitsEachCountOnceWhileThreadsAndBrokersFail() throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(Node::isBroker, "offsets.topic.num.partitions", "3"))) {
            clients = new JavaClients(cluster.getBootstrapServers());
            clients.createTopic(new NewTopic("input", 3, (short) 3));
            clients.createTopic(new NewTopic("counts", 1, (short) 3));
            failingCounts.addAll(List.of(500L, 2_500L));
            try (KafkaStreams streams = createApplication()) {
                streams.start();
                produceRound();
                assertCounts();

                produceRound();
                cluster.killNode(1);
                assertCounts();
                cluster.startNode(1);
                new OperatorCommands(directory, cluster).waitUntilHealthy();

                cluster.writeFaults(2, Map.of("disk", "stall-writes"));
                produceRound();
                assertCounts();
                cluster.clearFaults(2);

                produceRound();
                cluster.pauseNode(3);
                Waits.sleepFor(Duration.ofSeconds(3));
                cluster.resumeNode(3);
                assertCounts();
            }
            assertThat(threadFailures).containsExactly(INJECTED_FAILURE, INJECTED_FAILURE);
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }

    private KafkaStreams createApplication() {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("input", Consumed.with(Serdes.String(), Serdes.String()))
                .groupBy((_, _) -> "all", Grouped.with(Serdes.String(), Serdes.String()))
                .count()
                .toStream()
                .mapValues(count -> {
                    if (failingCounts.remove(count)) {
                        throw new IllegalStateException(INJECTED_FAILURE);
                    }
                    return count.toString();
                })
                .to("counts", Produced.with(Serdes.String(), Serdes.String()));
        KafkaStreams streams = new KafkaStreams(
                builder.build(),
                new StreamsConfig(Map.of(
                        "application.id", "exact-counter",
                        "bootstrap.servers", clients.bootstrapServers(),
                        "state.dir", directory.resolve("state").toString(),
                        "processing.guarantee", "exactly_once_v2",
                        "statestore.cache.max.bytes", "0",
                        // A failed thread does not leave its group.
                        "session.timeout.ms", "6000",
                        "heartbeat.interval.ms", "1000")));
        streams.setUncaughtExceptionHandler(error -> {
            Throwable cause = error;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            threadFailures.add(cause.getMessage());
            return StreamThreadExceptionResponse.REPLACE_THREAD;
        });
        return streams;
    }

    private void produceRound() throws Exception {
        List<String> counts = IntStream.rangeClosed(1, ROUND_RECORD_COUNT)
                .mapToObj(index -> Integer.toString(expectedCounts.size() + index))
                .toList();
        clients.produceValues("input", counts, Map.of());
        expectedCounts.addAll(counts);
    }

    private void assertCounts() {
        Waits.waitUntil(
                JavaClients.TIMEOUT, () -> clients.readCommittedValues("counts").size() >= expectedCounts.size());
        assertThat(clients.readCommittedValues("counts")).isEqualTo(expectedCounts);
    }
}
