package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention counts the time for which a controller is active. The wall clocks pass the retention time in an outage. */
@Timeout(300)
class RetentionOutageIT {
    private static final String TOPIC = "telemetry";
    private static final Duration RETENTION = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Covers the flush and two checkpoints, of which the second stores the write time. */
    private static final Duration CHECKPOINT_DELAY = Duration.ofSeconds(8);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outageCountsOnlyIfAControllerStaysActive(boolean controllerStaysActive) throws Exception {
        try (LocalCluster cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1)
                .setProperty(Node::isBroker, "storage.scrub.interval.ms", "1000"))) {
            JavaClients clients = new JavaClients(cluster.getBootstrapServers());
            List<Integer> brokerIds = cluster.getBrokerIds();
            clients.createTopic(new NewTopic(TOPIC, Map.of(0, brokerIds))
                    .configs(Map.of("retention.ms", Long.toString(RETENTION.toMillis()), "segment.ms", "1000")));
            try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
                producer.send(new ProducerRecord<>(TOPIC, "key", "value")).get();
            }
            Waits.sleepFor(CHECKPOINT_DELAY);

            if (controllerStaysActive) {
                cluster.killNodes(brokerIds);
            } else {
                cluster.killAllNodes();
            }
            Waits.sleepFor(RETENTION);
            long restartNanos = System.nanoTime();
            cluster.startAllNodes();
            assertThat(Waits.waitUntil(
                            RETENTION.multipliedBy(2),
                            POLL_INTERVAL,
                            () -> clients.readTopic(TOPIC).isEmpty()))
                    .isTrue();

            // Without the stored write time, the record would stay for the whole retention time after the restart.
            Duration retainedTime = Duration.ofNanos(System.nanoTime() - restartNanos);
            if (controllerStaysActive) {
                assertThat(retainedTime).isLessThan(RETENTION);
            } else {
                assertThat(retainedTime).isGreaterThan(RETENTION.dividedBy(2));
            }
            TestCluster.assertNoNodeHasCrashed(cluster);
        }
    }
}
