package io.runflat.integration;

import static io.runflat.integration.ExternalCommand.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unchanged clients against one shared cluster. */
@Timeout(300)
class StockClientsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 3, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void javaClientsRoundTripEveryCodec(String codec) throws Exception {
        String topic = "java-" + codec;
        List<String> values = JavaClients.createValues(5_000);
        clients.produceValues(topic, values, Map.of("compression.type", codec));
        assertThat(clients.consumeValues(topic, topic, values.size())).isEqualTo(values);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void kcatProducesAndConsumesInAGroup(String codec) throws Exception {
        String topic = "kcat-" + codec;
        List<String> values = JavaClients.createValues(2_000);
        Path input = Files.write(directory.resolve(topic), values);
        runKcat("-P", "-t", topic, "-X", "enable.idempotence=true", "-X", "compression.codec=" + codec, "-l", input);
        List<String> groupArguments = List.of("-G", topic, "-X", "auto.offset.reset=earliest", "-e", topic);
        assertThat(runKcat(groupArguments).lines()).containsExactlyElementsOf(values);
        assertThat(runKcat(groupArguments))
                .as("records after the committed offset")
                .isEmpty();
    }

    @Test
    void saramaProducesIdempotentlyAndConsumesInAGroup() throws Exception {
        SaramaClient.requireInstalled();

        assertThat(SaramaClient.produceAndConsume(directory, cluster.getBootstrapServers(), "sarama", 500))
                .containsExactlyElementsOf(
                        IntStream.range(0, 500).mapToObj(Integer::toString).toList());
        try (Admin admin = clients.createAdmin()) {
            assertThat(admin.listConsumerGroupOffsets("sarama")
                            .partitionsToOffsetAndMetadata()
                            .get()
                            .values())
                    .extracting(OffsetAndMetadata::offset)
                    .containsExactly(500L);
        }
    }

    @Test
    void kcatSeeksByTimestamp() throws Exception {
        long firstTimestampMs = System.currentTimeMillis() - 60_000;
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of())) {
            for (int index = 0; index < 5; index++) {
                producer.send(new ProducerRecord<>(
                                "seek", 0, firstTimestampMs + 1_000L * index, null, "value-" + index))
                        .get();
            }
        }
        assertThat(runKcat("-C", "-t", "seek", "-o", "s@" + (firstTimestampMs + 2_500), "-e")
                        .lines())
                .containsExactly("value-3", "value-4");
    }

    @Test
    void rejectsTieredStorageWithoutAnObjectStore() {
        NewTopic topic = new NewTopic("tiered", 1, (short) 3).configs(Map.of("remote.storage.enable", "true"));
        assertThatThrownBy(() -> clients.createTopic(topic)).hasMessageContaining("needs an object store");
    }

    @Test
    void rejectsMoreReplicasThanBrokers() {
        assertThatThrownBy(() -> clients.createTopic(new NewTopic("wide", 1, (short) 4)))
                .hasCauseInstanceOf(InvalidReplicationFactorException.class);
    }

    @Test
    void describesTheBrokerSettings() throws Exception {
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "2");
        try (Admin admin = clients.createAdmin()) {
            Config config = admin.describeConfigs(List.of(broker)).all().get().get(broker);
            assertThat(config.get("node.id").value()).isEqualTo("2");
            assertThat(config.get("min.insync.replicas").value()).isEqualTo("2");
            assertThat(config.get("min.insync.replicas").isDefault()).isTrue();
        }
    }

    @Test
    void interBrokerListenerServesClientsToo() throws Exception {
        JavaClients internalClients =
                new JavaClients(Node.HOST + ":" + cluster.getNode(1).internalPort());
        List<String> values = JavaClients.createValues(100_000);
        internalClients.produceValues("internal-listener", values, Map.of("batch.size", 500_000));
        assertThat(internalClients.consumeValues("internal-listener", "internal-listener", values.size()))
                .isEqualTo(values);
    }

    @Test
    void clientListenerClosesAnInternalConnection() throws IOException {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(1).port())) {
            socket.setSoTimeout(Math.toIntExact(JavaClients.TIMEOUT.toMillis()));
            socket.getOutputStream().write(new byte[] {(byte) 0xD2, 'F', 'L', 'T'});
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    private static String runKcat(Object... arguments) throws IOException {
        InstalledClients.requireClient(ExternalClient.KCAT);
        return runCommand(directory, "kcat", "-q", "-b", cluster.getBootstrapServers(), List.of(arguments));
    }
}
