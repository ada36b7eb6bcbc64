package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.common.Endpoint;
import io.runflat.control.protocol.ControllerServices;
import io.runflat.local.Waits;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialDeletion;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.tools.AclCommand;
import org.apache.kafka.tools.ConfigCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stock clients and tools against one cluster with TLS, SASL and ACLs. Each test has its own users and topics. */
@Timeout(120)
class SecurityIT {
    private static final String PASSWORD = "user-s3cret";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static SecureCluster secure;
    private static Admin admin;

    @BeforeAll
    static void startCluster() throws Exception {
        secure = new SecureCluster(directory);
        admin = Admin.create(secure.createAdminSettings());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (SecureCluster started = secure;
                Admin _ = admin) {
            TestCluster.assertNoNodeHasCrashed(started.cluster);
            for (Node node : started.cluster.getNodes()) {
                assertThat(node.getLogFile()).content().doesNotContain("s3cret", "PRIVATE KEY", " ERROR ");
            }
        }
    }

    @Test
    void kafkaToolsManageUsersAclsAndQuotas() throws Exception {
        Class<?> configCommand = ConfigCommand.class;
        List<String> user = List.of("--entity-type", "users", "--entity-name", "billing");
        secure.runTool(
                configCommand,
                user,
                "--alter",
                "--add-config",
                "SCRAM-SHA-512=[iterations=8192,password=" + PASSWORD + "]");
        secure.runTool(configCommand, user, "--alter", "--add-config", "producer_byte_rate=50000000");
        assertThat(secure.runTool(configCommand, user, "--describe"))
                .contains("SCRAM-SHA-512=iterations=8192", "producer_byte_rate=5");
        List<String> grant = List.of(
                "--allow-principal",
                "User:billing",
                "--producer",
                "--consumer",
                "--topic",
                "billing.",
                "--group",
                "billing.",
                "--resource-pattern-type",
                "prefixed");
        secure.runTool(AclCommand.class, "--add", grant);

        Map<String, Object> settings = secure.createSaslSettings("SCRAM-SHA-512", "billing", PASSWORD);
        try (var producer = createProducer(settings);
                var consumer = createConsumer(settings, "billing.audit")) {
            producer.send(new ProducerRecord<>("billing.invoices", "invoice")).get();
            consumer.subscribe(List.of("billing.invoices"));
            assertThat(pollValues(consumer, 1)).containsExactly("invoice");
            consumer.commitSync();
        }

        assertThat(secure.runTool(
                        AclCommand.class, "--list", "--topic", "billing.invoices", "--resource-pattern-type", "match"))
                .contains("principal=User:billing, host=*, operation=WRITE, permissionType=ALLOW");
        secure.runTool(AclCommand.class, "--remove", "--force", grant);
        assertThat(admin.describeAcls(AclBindingFilter.ANY).values().get())
                .noneMatch(acl -> acl.entry().principal().equals("User:billing"));
    }

    @Test
    void topNamesAUserOverTlsAndTheMetricsListenerDoesNot() throws Exception {
        String name = "metered";
        createUserAndTopic(name, AclOperation.WRITE);
        Path configFile = Files.writeString(
                directory.resolve("top.properties"),
                Files.readString(secure.cluster.getNode(1).getConfigFile()) + "\nsecurity.protocol=SSL\n");
        try (var producer = createProducer(secure.createSaslSettings("SCRAM-SHA-512", name, PASSWORD));
                var producerThread = Executors.newSingleThreadScheduledExecutor()) {
            producer.send(new ProducerRecord<>(name, "value")).get();
            var _ = producerThread.scheduleAtFixedRate(
                    () -> {
                        var _ = producer.send(new ProducerRecord<>(name, "value"));
                    },
                    0,
                    20,
                    TimeUnit.MILLISECONDS);

            assertThat(new OperatorCommands(directory, configFile)
                            .runCommand(0, "cluster", "top", "--interval=1s")
                            .getAsJsonObject("traffic")
                            .get("users")
                            .toString())
                    .contains(name);
            assertThat(secure.firstBroker.sendRequest("GET", "/overview.json").body())
                    .contains("\"name\":\"" + name, "\"users\":null")
                    .doesNotContain("\"load\":null");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SCRAM-SHA-256", "SCRAM-SHA-512", "PLAIN"})
    void eachMechanismWorksWithKcatAndHidesUnknownUsers(String mechanism) throws Exception {
        String name = "kcat-" + mechanism;
        createUserAndTopic(name, AclOperation.READ, AclOperation.WRITE);
        List<String> values = JavaClients.createValues(20_000);
        List<String> kcat = List.of(
                "kcat",
                "-q",
                "-b",
                secure.cluster.getBootstrapServers(),
                "-t",
                name,
                "-Xsecurity.protocol=SASL_SSL",
                "-Xssl.ca.location=" + secure.authorityFile,
                "-Xsasl.mechanism=" + mechanism,
                "-Xsasl.username=" + name,
                "-Xsasl.password=" + PASSWORD);
        ExternalCommand.runCommand(
                directory, kcat, "-P", "-Xenable.idempotence=true", "-l", Files.write(directory.resolve(name), values));
        assertThat(ExternalCommand.runCommand(directory, kcat, "-C", "-e").lines())
                .containsExactlyElementsOf(values);

        for (String user : List.of(name, "unknown")) {
            try (Admin client = Admin.create(secure.createSaslSettings(mechanism, user, "wrong-s3cret"))) {
                assertThatThrownBy(() -> client.describeCluster().clusterId().get())
                        .cause()
                        .isInstanceOf(SaslAuthenticationException.class)
                        .hasMessage("Authentication failed: invalid user name or password");
            }
        }
    }

    @Test
    void transactionalIdNeedsItsOwnAcl() throws Exception {
        createUserAndTopic("billing", AclOperation.WRITE);
        Map<String, Object> settings = new HashMap<>(secure.createSaslSettings("PLAIN", "billing", PASSWORD));
        settings.put("transactional.id", "billing-1");
        try (KafkaProducer<String, String> producer = createProducer(settings)) {
            assertThatThrownBy(producer::initTransactions).isInstanceOf(TransactionalIdAuthorizationException.class);
        }
        admin.createAcls(List.of(new AclBinding(
                        new ResourcePattern(ResourceType.TRANSACTIONAL_ID, "billing-", PatternType.PREFIXED),
                        new AccessControlEntry("User:billing", "*", AclOperation.WRITE, AclPermissionType.ALLOW))))
                .all()
                .get();
        try (KafkaProducer<String, String> producer = createProducer(settings)) {
            producer.initTransactions();
            producer.beginTransaction();
            assertThat(producer.send(new ProducerRecord<>("billing", "value"))
                            .get()
                            .hasOffset())
                    .isTrue();
            producer.commitTransaction();
        }
    }

    @Test
    void adminClientReportsEachRejection() throws Exception {
        createUserAndTopic("viewer", AclOperation.DESCRIBE);
        TopicPartition partition = new TopicPartition("viewer", 0);
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "viewer");
        admin.alterConsumerGroupOffsets("private", Map.of(partition, new OffsetAndMetadata(0)))
                .all()
                .get();
        try (Admin viewer = Admin.create(secure.createSaslSettings("PLAIN", "viewer", PASSWORD))) {
            assertThat(viewer.listTopics(new ListTopicsOptions().listInternal(true))
                            .names()
                            .get())
                    .containsExactly("viewer");
            assertThat(viewer.listGroups().all().get()).isEmpty();
            assertThat(admin.listGroups().all().get()).isNotEmpty();
            assertFailures(
                    TopicAuthorizationException.class,
                    viewer.createTopics(List.of(new NewTopic("other", 1, (short) 1)))
                            .all(),
                    viewer.describeTopics(List.of("other")).allTopicNames(),
                    viewer.deleteTopics(List.of("viewer")).all(),
                    viewer.createPartitions(Map.of("viewer", NewPartitions.increaseTo(2)))
                            .all(),
                    viewer.describeConfigs(List.of(topic)).all(),
                    viewer.incrementalAlterConfigs(Map.of(topic, List.of())).all(),
                    viewer.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(0)))
                            .all());
            assertFailures(
                    GroupAuthorizationException.class,
                    viewer.describeConsumerGroups(List.of("private")).all(),
                    viewer.listConsumerGroupOffsets("private").all(),
                    viewer.deleteConsumerGroups(List.of("private")).all());
            assertFailures(
                    ClusterAuthorizationException.class,
                    viewer.describeAcls(AclBindingFilter.ANY).values(),
                    viewer.createAcls(List.of(createAcl("viewer", AclOperation.ALL)))
                            .all(),
                    viewer.deleteAcls(List.of(AclBindingFilter.ANY)).all(),
                    viewer.describeUserScramCredentials().all(),
                    viewer.alterUserScramCredentials(
                                    List.of(new UserScramCredentialDeletion("viewer", ScramMechanism.SCRAM_SHA_256)))
                            .all(),
                    viewer.describeClientQuotas(ClientQuotaFilter.all()).entities(),
                    viewer.alterClientQuotas(List.of(createQuota("viewer", "producer_byte_rate", 1)))
                            .all(),
                    viewer.describeLogDirs(List.of(1)).allDescriptions(),
                    viewer.electLeaders(ElectionType.PREFERRED, null).all(),
                    viewer.listPartitionReassignments().reassignments(),
                    viewer.alterPartitionReassignments(Map.of(partition, Optional.empty()))
                            .all());
        }
    }

    @Test
    void revocationAppliesToOpenConnections() throws Exception {
        createUserAndTopic("revoked", AclOperation.READ, AclOperation.WRITE, AclOperation.DESCRIBE);
        Map<String, Object> settings = secure.createSaslSettings("SCRAM-SHA-256", "revoked", PASSWORD);
        try (var producer = createProducer(settings);
                var consumer = createConsumer(settings, null)) {
            consumer.assign(List.of(new TopicPartition("revoked", 0)));
            producer.send(new ProducerRecord<>("revoked", "before")).get();
            assertThat(pollValues(consumer, 1)).containsExactly("before");

            admin.deleteAcls(List.of(createAcl("revoked", AclOperation.READ).toFilter()))
                    .all()
                    .get();
            producer.send(new ProducerRecord<>("revoked", "after")).get();
            assertThatThrownBy(() -> pollValues(consumer, 1)).isInstanceOf(TopicAuthorizationException.class);

            admin.deleteAcls(List.of(createAcl("revoked", AclOperation.WRITE).toFilter()))
                    .all()
                    .get();
            assertFailures(
                    TopicAuthorizationException.class, producer.send(new ProducerRecord<>("revoked", "refused")));
        }
    }

    /** The client's later connections to a broker may resume the first one's TLS session. */
    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void certificateIsTheIdentityAndItsAbsenceGrantsNothing(String protocol) throws Exception {
        String name = "routing-" + protocol;
        createUserAndTopic(name, AclOperation.DESCRIBE);
        Map<String, Object> settings = secure.createCertificateSettings(name);
        settings.put("ssl.enabled.protocols", protocol);
        try (Admin named = Admin.create(settings);
                Admin anonymous = Admin.create(secure.createCertificateSettings(null))) {
            assertThat(named.listTopics().names().get()).containsExactly(name);
            for (int brokerId : secure.cluster.getBrokerIds()) {
                assertFailures(
                        ClusterAuthorizationException.class,
                        named.describeLogDirs(List.of(brokerId)).allDescriptions());
            }
            assertThat(named.listOffsets(Map.of(new TopicPartition(name, 0), OffsetSpec.latest()))
                            .all()
                            .get())
                    .hasSize(1);
            assertThat(anonymous.listTopics().names().get()).isEmpty();
            assertFailures(
                    ClusterAuthorizationException.class,
                    anonymous.describeAcls(AclBindingFilter.ANY).values());
        }
    }

    @Test
    void authenticatedClientCannotUseInternalRpc() throws Exception {
        Endpoint controller = new Endpoint(
                Node.HOST,
                secure.cluster
                        .getNode(secure.cluster.getControllerIds().getFirst())
                        .port());
        Endpoint broker = new Endpoint(Node.HOST, secure.cluster.getNode(1).internalPort());
        Endpoint clientListener =
                new Endpoint(Node.HOST, secure.cluster.getNode(1).port());
        assertThat(secure.isInternalRpcAccepted("node", controller, ControllerServices.REQUESTS))
                .isTrue();
        assertThat(secure.isInternalRpcAccepted("node", broker, ControllerServices.PROBES))
                .isTrue();
        assertThat(secure.isInternalRpcAccepted("node", clientListener, ControllerServices.PROBES))
                .isFalse();
        for (String commonName : Arrays.asList("billing", null)) {
            assertThat(secure.isInternalRpcAccepted(commonName, controller, ControllerServices.REQUESTS))
                    .isFalse();
            assertThat(secure.isInternalRpcAccepted(commonName, broker, ControllerServices.PROBES))
                    .isFalse();
        }
    }

    @Test
    void quotasThrottleStockClients() throws Exception {
        createUserAndTopic("limited", AclOperation.READ, AclOperation.WRITE);
        for (String quota : List.of("producer_byte_rate", "consumer_byte_rate")) {
            admin.alterClientQuotas(List.of(createQuota("limited", quota, 100_000)))
                    .all()
                    .get();
        }
        Map<String, Object> settings = secure.createSaslSettings("SCRAM-SHA-256", "limited", PASSWORD);
        try (var producer = createProducer(settings);
                var consumer = createConsumer(settings, null)) {
            IntStream.range(0, 2)
                    .forEach(_ -> assertThat(producer.send(new ProducerRecord<>("limited", "x".repeat(200_000))))
                            .succeedsWithin(JavaClients.TIMEOUT));
            consumer.assign(List.of(new TopicPartition("limited", 0)));
            assertThat(pollValues(consumer, 2)).hasSize(2);
            assertThat(getMetric(producer.metrics(), "produce-throttle-time-max"))
                    .isGreaterThanOrEqualTo(900);
            assertThat(getMetric(consumer.metrics(), "fetch-throttle-time-max")).isGreaterThanOrEqualTo(900);
        }
    }

    @Test
    void newConnectionsGetAReplacedCertificate() throws Exception {
        assertThat(secure.readClientListenerSubject()).isEqualTo("CN=first");
        secure.replaceClientListenerCertificate("second");
        Waits.waitUntil(
                JavaClients.TIMEOUT, () -> secure.readClientListenerSubject().equals("CN=second"));
        assertThat(secure.readClientListenerSubject()).isEqualTo("CN=second");
    }

    @Test
    void describeConfigsOmitsSecrets() throws Exception {
        ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, "1");
        Config config = admin.describeConfigs(List.of(broker), new DescribeConfigsOptions().includeSynonyms(true))
                .all()
                .get()
                .get(broker);
        assertThat(config.entries().stream().filter(ConfigEntry::isSensitive).map(ConfigEntry::name))
                .containsExactlyInAnyOrder("sasl.bootstrap.password", "listener.name.client.ssl.keystore.password");
        assertThat(config.entries().stream().map(entry -> entry.value() + " " + entry.synonyms()))
                .noneMatch(text -> text.contains("s3cret"));
    }

    @Test
    void usersAndAclsSurviveACrashOfAllNodes() throws Exception {
        createUserAndTopic("durable", AclOperation.WRITE);
        secure.cluster.killAllNodes();
        secure.cluster.startAllNodes();
        try (var producer = createProducer(secure.createSaslSettings("SCRAM-SHA-512", "durable", PASSWORD))) {
            assertThat(producer.send(new ProducerRecord<>("durable", "value"))
                            .get()
                            .offset())
                    .isZero();
        }
    }

    /** The user, who may perform {@code operations}, and the topic have the same name. */
    private static void createUserAndTopic(String name, AclOperation... operations) throws Exception {
        for (ScramMechanism mechanism : List.of(ScramMechanism.SCRAM_SHA_256, ScramMechanism.SCRAM_SHA_512)) {
            admin.alterUserScramCredentials(List.of(
                            new UserScramCredentialUpsertion(name, new ScramCredentialInfo(mechanism, 4096), PASSWORD)))
                    .all()
                    .get();
        }
        admin.createTopics(List.of(new NewTopic(name, 1, (short) 2))).all().get();
        admin.createAcls(Stream.of(operations)
                        .map(operation -> createAcl(name, operation))
                        .toList())
                .all()
                .get();
    }

    private static AclBinding createAcl(String name, AclOperation operation) {
        return new AclBinding(
                new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + name, "*", operation, AclPermissionType.ALLOW));
    }

    private static ClientQuotaAlteration createQuota(String user, String quota, double value) {
        return new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, user)),
                List.of(new ClientQuotaAlteration.Op(quota, value)));
    }

    private static KafkaProducer<String, String> createProducer(Map<String, Object> settings) {
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static KafkaConsumer<String, String> createConsumer(Map<String, Object> settings, String groupId) {
        Map<String, Object> consumerSettings = new HashMap<>(settings);
        consumerSettings.put("auto.offset.reset", "earliest");
        consumerSettings.compute("group.id", (_, _) -> groupId);
        return new KafkaConsumer<>(consumerSettings, new StringDeserializer(), new StringDeserializer());
    }

    private static List<String> pollValues(KafkaConsumer<String, String> consumer, int valueCount) {
        List<String> values = new ArrayList<>();
        Waits.waitUntil(JavaClients.TIMEOUT, () -> {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> values.add(record.value()));
            return values.size() >= valueCount;
        });
        return values;
    }

    private static double getMetric(Map<MetricName, ? extends Metric> metrics, String name) {
        return metrics.values().stream()
                .filter(metric -> metric.metricName().name().equals(name))
                .mapToDouble(metric -> (Double) metric.metricValue())
                .max()
                .orElseThrow();
    }

    private static void assertFailures(Class<? extends Exception> expectedType, Future<?>... results) {
        for (int index = 0; index < results.length; index++) {
            assertThatThrownBy(results[index]::get, "result %d", index).hasCauseInstanceOf(expectedType);
        }
    }
}
