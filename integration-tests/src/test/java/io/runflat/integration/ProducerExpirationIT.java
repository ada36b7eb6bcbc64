package io.runflat.integration;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.SystemCommands;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Idempotent producers continue in order after the broker has expired their sequence numbers. */
@Timeout(300)
class ProducerExpirationIT {
    /** The broker looks for expired producers every second. */
    private static final int IDLE_SECONDS = 3;

    /** Large enough to pass the input buffer of kcat. */
    private static final List<String> VALUES =
            IntStream.range(0, 20).mapToObj(index -> index + "x".repeat(2_000)).toList();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 1, 1)
                .setProperty(Node::isBroker, "producer.id.expiration.ms", "500")
                .setProperty(Node::isBroker, "producer.id.retention.count", "0"));
        clients = new JavaClients(cluster.getBootstrapServers());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void librdkafkaProducerContinues() throws Exception {
        assumeTrue(SystemCommands.isInstalled("kcat"), "kcat is not installed");
        clients.createTopic(new NewTopic("kcat", 1, (short) 1));
        Files.write(directory.resolve("values"), VALUES);

        ExternalCommand.runCommand(
                directory,
                "sh",
                "-c",
                "(head -n 10 values; sleep %d; tail -n 10 values) | kcat -P -t kcat \"$@\"".formatted(IDLE_SECONDS),
                "sh",
                List.of("-b", cluster.getBootstrapServers()),
                List.of("-X", "enable.idempotence=true", "-X", "batch.num.messages=1"));

        assertThat(clients.consumeValues("kcat", "kcat", VALUES.size())).isEqualTo(VALUES);
    }

    /** Each must retry on the same connection. */
    @ParameterizedTest
    @EnumSource(names = "KCAT", mode = EnumSource.Mode.EXCLUDE)
    void externalProducerContinues(ExternalClient client) throws Exception {
        InstalledClients.requireClient(client);
        String topic = client.name();
        clients.createTopic(new NewTopic(topic, 1, (short) 1));
        try (ExternalCommand producer = ExternalCommand.startWithInput(
                directory, client.buildProducerCommand(directory, cluster.getBootstrapServers(), topic, "none"))) {
            writeValues(producer, VALUES.subList(0, 10));
            assertThat(clients.consumeValues(topic, topic, 10)).hasSize(10);
            Thread.sleep(IDLE_SECONDS * 1_000L);
            writeValues(producer, VALUES.subList(10, 20));
            producer.getInput().close();
            producer.expectExitCode(0);
        }

        assertThat(clients.readTopic(topic)).map(ConsumerRecord::value).isEqualTo(VALUES);
    }

    @Test
    void javaProducerContinues() throws Exception {
        clients.createTopic(new NewTopic("java", 1, (short) 1));
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("batch.size", 0))) {
            sendValues(producer, VALUES.subList(0, 10));
            Thread.sleep(IDLE_SECONDS * 1_000L);
            sendValues(producer, VALUES.subList(10, 20));
        }

        assertThat(clients.consumeValues("java", "java", VALUES.size())).isEqualTo(VALUES);
    }

    private static void writeValues(ExternalCommand producer, List<String> values) throws IOException {
        for (String value : values) {
            producer.getInput().write(("0 " + value + "\n").getBytes(US_ASCII));
        }
        producer.getInput().flush();
    }

    private static void sendValues(KafkaProducer<String, String> producer, List<String> values) {
        assertThat(values.stream()
                        .map(value -> producer.send(new ProducerRecord<>("java", value)))
                        .toList())
                .allSatisfy(result -> assertThat(result).succeedsWithin(JavaClients.TIMEOUT));
    }
}
