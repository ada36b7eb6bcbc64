package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.tools.ConfigCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Log levels, the default retention, connection limits and request quotas change on a running cluster. */
@Timeout(300)
class DynamicSettingsIT {
    private static final ConfigResource ALL_BROKERS = new ConfigResource(ConfigResource.Type.BROKER, "");
    private static final ConfigResource FIRST_BROKER = new ConfigResource(ConfigResource.Type.BROKER, "1");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static LocalCluster cluster;
    private static JavaClients clients;
    private static Admin admin;

    @BeforeAll
    static void startCluster() {
        cluster = LocalCluster.startCluster(TestCluster.createOptions(directory, 2, 1));
        clients = new JavaClients(cluster.getBootstrapServers());
        admin = clients.createAdmin();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (LocalCluster started = cluster;
                Admin _ = admin) {
            TestCluster.assertNoNodeHasCrashed(started);
        }
    }

    @Test
    void logLevelChangesOnOneBroker() throws Exception {
        ConfigResource loggers = new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "1");
        String loggerName = "io.runflat.kafka.connection.ConnectionHandler";
        ExternalCommand.runKafkaTool(
                directory,
                ConfigCommand.class,
                List.of("--bootstrap-server", cluster.getBootstrapServers()),
                List.of("--broker-logger", "1", "--alter", "--add-config", "root=DEBUG"));

        assertThat(describeSetting(loggers, loggerName).value()).isEqualTo("DEBUG");
        assertThat(describeSetting(new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "2"), loggerName)
                        .value())
                .isEqualTo("INFO");
        try (Socket socket = connectSocket()) {
            assertThat(isOpen(socket)).isTrue();
            socket.setSoLinger(true, 0);
        }
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> cluster.readLog(1).contains("DEBUG")))
                .isTrue();

        alterSetting(loggers, loggerName, "ERROR");
        alterSetting(loggers, "root", "INFO");
        assertThat(describeSetting(loggers, loggerName).value()).isEqualTo("ERROR");
        alterSetting(loggers, loggerName, null);
        assertThat(describeSetting(loggers, loggerName).value()).isEqualTo("INFO");
        assertThatThrownBy(() -> alterSetting(loggers, "io.netty", "DEBUG"))
                .hasCauseInstanceOf(InvalidConfigurationException.class);
        assertThatThrownBy(() -> alterSetting(loggers, "root", "LOUD"))
                .hasCauseInstanceOf(InvalidConfigurationException.class);
        assertThatThrownBy(() -> alterSetting(loggers, "root", null)).hasCauseInstanceOf(InvalidRequestException.class);
    }

    @Test
    void defaultRetentionDeletesOnlyFromTopicsWithoutTheirOwnAndItsRemovalShortensNone() throws Exception {
        ConfigResource following = new ConfigResource(ConfigResource.Type.TOPIC, "following");
        clients.createTopic(new NewTopic("following", 1, (short) 2));
        clients.createTopic(new NewTopic("own", 1, (short) 2).configs(Map.of("retention.ms", "3600000")));
        clients.produceValues("own", JavaClients.createValues(5), Map.of());
        clients.produceValues("following", JavaClients.createValues(5), Map.of());

        alterSetting(ALL_BROKERS, "log.retention.ms", "1");

        assertThat(describeSetting(following, "retention.ms").source())
                .isEqualTo(ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);
        assertThat(describeSetting(FIRST_BROKER, "log.retention.ms").value()).isEqualTo("1");
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> getStartOffset("following") == 5))
                .isTrue();
        assertThat(getStartOffset("own")).isZero();

        alterSetting(ALL_BROKERS, "log.retention.ms", "-1");
        alterSetting(ALL_BROKERS, "log.retention.ms", null);

        assertThat(describeSetting(following, "retention.ms"))
                .returns("-1", ConfigEntry::value)
                .returns(ConfigSource.DYNAMIC_TOPIC_CONFIG, ConfigEntry::source);
        assertThat(describeSetting(FIRST_BROKER, "log.retention.ms").value()).isEqualTo("259200000");
    }

    @Test
    void connectionLimitAppliesToNewConnectionsUntilItIsRemoved() throws Exception {
        try (Socket established = connectSocket()) {
            assertThat(isOpen(established)).isTrue();
            alterSetting(FIRST_BROKER, "max.connections.per.ip.overrides", "127.0.0.1:0");

            try (Socket rejected = connectSocket()) {
                assertThat(isOpen(rejected)).isFalse();
            }
            assertThat(isOpen(established)).isTrue();
        }
        alterSetting(FIRST_BROKER, "max.connections.per.ip.overrides", null);
        try (Socket accepted = connectSocket()) {
            assertThat(isOpen(accepted)).isTrue();
        }
    }

    @Test
    void requestQuotaThrottlesOnlyItsClient() throws Exception {
        ClientQuotaEntity entity = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "limited"));
        clients.createTopic(new NewTopic("throttled", 1, (short) 2).configs(Map.of("retention.ms", "-1")));
        admin.alterClientQuotas(List.of(new ClientQuotaAlteration(
                        entity, List.of(new ClientQuotaAlteration.Op("request_percentage", 0.001)))))
                .all()
                .get();

        assertThat(admin.describeClientQuotas(ClientQuotaFilter.all())
                        .entities()
                        .get())
                .isEqualTo(Map.of(entity, Map.of("request_percentage", 0.001)));
        assertThat(measureMaxThrottleMs("limited")).isBetween(1.0, 1_000.0);
        assertThat(measureMaxThrottleMs("other")).isZero();
    }

    private static double measureMaxThrottleMs(String clientId) throws Exception {
        try (KafkaProducer<String, String> producer =
                clients.createProducer(Map.of("client.id", clientId, "enable.idempotence", false))) {
            for (int index = 0; index < 2; index++) {
                producer.send(new ProducerRecord<>("throttled", "value")).get();
            }
            return producer.metrics().values().stream()
                    .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
                    .mapToDouble(metric -> (double) metric.metricValue())
                    .sum();
        }
    }

    private static Socket connectSocket() throws IOException {
        return new Socket(InetAddress.ofLiteral(Node.HOST), cluster.getNode(1).port());
    }

    /** Returns whether the broker answers an ApiVersions request of version 0. */
    private static boolean isOpen(Socket socket) throws IOException {
        try {
            socket.getOutputStream().write(new byte[] {0, 0, 0, 10, 0, 18, 0, 0, 0, 0, 0, 1, 0, 0});
            DataInputStream input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(input.readInt());
            return true;
        } catch (EOFException | SocketException _) {
            return false;
        }
    }

    private static long getStartOffset(String topic) {
        TopicPartition partition = new TopicPartition(topic, 0);
        return Tasks.waitForResult(
                        admin.listOffsets(Map.of(partition, OffsetSpec.earliest()))
                                .partitionResult(partition),
                        JavaClients.TIMEOUT,
                        "ListOffsets")
                .offset();
    }

    /** A null {@code value} deletes the setting. */
    private static void alterSetting(ConfigResource resource, String name, String value) throws Exception {
        AlterConfigOp change = new AlterConfigOp(
                new ConfigEntry(name, value), value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    }

    private static ConfigEntry describeSetting(ConfigResource resource, String name) throws Exception {
        return admin.describeConfigs(List.of(resource))
                .all()
                .get()
                .get(resource)
                .get(name);
    }
}
