package io.runflat.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import io.runflat.local.Tasks;
import io.runflat.local.Waits;
import io.runflat.local.cluster.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The audit log of a cluster with TLS, SASL and ACLs. */
@Timeout(120)
class AuditIT {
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
                assertThat(node.getLogFile()).content().doesNotContain("s3cret", " ERROR ");
            }
        }
    }

    @Test
    void topicChangesHaveTheirPrincipalAndValues() throws Exception {
        NewTopic topic = new NewTopic("orders", 2, (short) 2);
        admin.createTopics(List.of(topic), new CreateTopicsOptions().validateOnly(true))
                .all()
                .get();
        admin.createTopics(List.of(topic)).all().get();
        setTopicSetting("orders", "retention.ms", "1000");
        admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(3)))
                .all()
                .get();
        admin.deleteTopics(List.of("orders")).all().get();

        waitForEvent("'request'", "'CreateTopics'", "'validated'", "'orders'");
        waitForEvent("'request'", "'User:admin'", "'DeleteTopics'", "'success'", "'results':[{'name':'orders'");
        waitForEvent("'change'", "'orders'", "'old':null", "'partitionCount':2,'replicationFactor':2");
        waitForEvent("'orders'", "'old':{'partitionCount':2},'new':{'partitionCount':3}");
        waitForEvent("'orders'", "'retention.ms':'1000'},'new':null");
        JsonObject change = waitForEvent("'orders'", " (default)'},'new':{'retention.ms':'1000'}");
        assertThat(change.get("principal").getAsString()).isEqualTo("User:admin");
        assertThat(change.get("address"))
                .isEqualTo(waitForEvent("'IncrementalAlterConfigs'", "'orders'").get("address"));
        assertThat(findEvents("'change'", "'orders")).hasSize(4);
    }

    @Test
    void changedDefaultIsRecordedForTheTopicsThatItAffects() throws Exception {
        admin.createTopics(List.of(
                        new NewTopic("inheriting", 1, (short) 2),
                        new NewTopic("overriding", 1, (short) 2).configs(Map.of("retention.ms", "1000"))))
                .all()
                .get();
        var operation = new AlterConfigOp(new ConfigEntry("log.retention.ms", "7200000"), AlterConfigOp.OpType.SET);
        admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(operation)))
                .all()
                .get();
        admin.deleteTopics(List.of("overriding")).all().get();

        waitForEvent("'inheriting'", " (default)'},'new':{'retention.ms':'7200000 (default)'}");
        waitForEvent("'change'", "'overriding'", "'new':null");
        assertThat(findEvents("'change'", "'overriding'")).hasSize(2);
    }

    @Test
    void protectedTopicIsDeletedOnlyAfterItsProtection() throws Exception {
        NewTopic topic = new NewTopic("ledger", 1, (short) 2).configs(Map.of("deletion.protection.enable", "true"));
        admin.createTopics(List.of(topic)).all().get();
        assertThatThrownBy(() -> admin.deleteTopics(List.of("ledger")).all().get())
                .hasCauseInstanceOf(PolicyViolationException.class)
                .hasMessageContaining("deletion.protection.enable=true");
        setTopicSetting("ledger", "deletion.protection.enable", "false");
        admin.deleteTopics(List.of("ledger")).all().get();

        waitForEvent("'DeleteTopics'", "'failure'", "'ledger'", "'POLICY_VIOLATION'");
        waitForEvent("'ledger'", "'old':{'deletion.protection.enable':'true'}");
    }

    @Test
    void securityChangesAndDenialsAreRecordedWithoutSecrets() throws Exception {
        String user = "eve\"}\n{\"audit\":\"forged";
        var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
        for (String name : List.of(user, "bob")) {
            admin.alterUserScramCredentials(List.of(new UserScramCredentialUpsertion(name, credential, "s3cret")))
                    .all()
                    .get();
        }
        admin.createAcls(List.of(new AclBinding(
                        new ResourcePattern(ResourceType.TOPIC, "payroll", PatternType.LITERAL),
                        new AccessControlEntry("User:bob", "*", AclOperation.DESCRIBE, AclPermissionType.ALLOW))))
                .all()
                .get();
        admin.createTopics(List.of(new NewTopic("payroll", 1, (short) 2))).all().get();
        assertThatThrownBy(() -> setTopicSetting("payroll", "ssl.key.password", "s3cret"))
                .hasCauseInstanceOf(InvalidConfigurationException.class);
        try (Admin bob = Admin.create(secure.createSaslSettings("SCRAM-SHA-256", "bob", "s3cret"));
                Admin guesser = Admin.create(secure.createSaslSettings("SCRAM-SHA-256", "bob", "wrong-s3cret"))) {
            assertThatThrownBy(() -> bob.deleteTopics(List.of("payroll")).all().get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> guesser.listTopics().names().get())
                    .hasCauseInstanceOf(SaslAuthenticationException.class);
        }

        JsonObject change = waitForEvent("'change'", "'credential'", "forged", "'password':'[hidden]'");
        assertThat(change.getAsJsonObject("resource").get("user").getAsString()).isEqualTo(user);
        waitForEvent("'AlterUserScramCredentials'", "'bob'", "'salt':'[hidden]','saltedPassword':'[hidden]'");
        waitForEvent("'change'", "'User:admin'", "'acl'", "'User:bob'", "'old':null,'new':'present'");
        waitForEvent("'failure'", "'ssl.key.password'", "'value':'[hidden]'", "'INVALID_CONFIG'");
        waitForEvent("'denial'", "'User:bob'", "'DeleteTopics'", "'DELETE'", "'payroll'", "'address':'127.0.0.1:");
        waitForEvent("'request'", "'User:bob'", "'failure'", "'TOPIC_AUTHORIZATION_FAILED'");
        waitForEvent("'denial'", "'SaslAuthenticate'", "the password of user bob is wrong");
    }

    @Test
    void offsetResetsAndEachDeletedGroupAreRecorded() throws Exception {
        admin.createTopics(List.of(new NewTopic("scans", 1, (short) 2))).all().get();
        List<String> groupIds = IntStream.range(0, 30)
                .mapToObj(index -> "x".repeat(900) + "-" + index)
                .toList();
        for (String groupId : groupIds) {
            admin.alterConsumerGroupOffsets(groupId, Map.of(new TopicPartition("scans", 0), new OffsetAndMetadata(0)))
                    .all()
                    .get();
        }
        admin.deleteConsumerGroups(groupIds).all().get();

        for (String groupId : groupIds) {
            waitForEvent("'OffsetCommit'", "'User:admin'", groupId + "'", "'committedOffset':0");
            waitForEvent("'DeleteGroups'", "'User:admin'", "'results':[{'groupId':'" + groupId + "'}]");
        }
    }

    @Test
    void operatorCommandsHaveThePrincipalOfTheirCertificate() throws Exception {
        createOperator("node").runCommand(0, "broker", "uncordon", "1");
        createOperator("node").runCommand(1, "broker", "unregister", "1");
        createOperator("intruder").runCommand(1, "broker", "uncordon", "1", "--request-timeout=1s");

        waitForEvent("'request'", "'User:node'", "'AlterBrokerConfigs'", "'success'", "'cordoned.log.dirs'");
        waitForEvent("'request'", "'User:node'", "'UnregisterBroker'", "'failure'", "'brokerId':1");
        waitForEvent("'denial'", "'User:intruder'", "'InternalRpc'", "super.users");
    }

    @Test
    void deletionOfRecordsIsRecordedForAClientButNotForRetention() throws Exception {
        TopicPartition partition = new TopicPartition("expiring", 0);
        admin.createTopics(List.of(new NewTopic("expiring", 1, (short) 2).configs(Map.of("segment.bytes", "1024"))))
                .all()
                .get();
        try (var producer =
                new KafkaProducer<>(secure.createAdminSettings(), new StringSerializer(), new StringSerializer())) {
            for (int index = 0; index < 10; index++) {
                producer.send(new ProducerRecord<>("expiring", "x".repeat(900))).get();
            }
        }
        admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        setTopicSetting("expiring", "retention.bytes", "1");
        assertThat(Waits.waitUntil(JavaClients.TIMEOUT, () -> readStartOffset(partition) > 1))
                .isTrue();
        // The controller prints this event after any earlier one.
        setTopicSetting("expiring", "retention.bytes", "2");
        waitForEvent("'change'", "'expiring'", "'new':{'retention.bytes':'2'}");

        assertThat(findEvents("'DeleteRecords'"))
                .map(event -> event.get("principal").getAsString())
                .containsExactly("User:admin", "User:admin");
    }

    private static long readStartOffset(TopicPartition partition) {
        var result = admin.listOffsets(Map.of(partition, OffsetSpec.earliest()));
        return Tasks.waitForResult(result.partitionResult(partition), JavaClients.TIMEOUT, "ListOffsets")
                .offset();
    }

    @Test
    void logLevelDoesNotHideItsOwnChange() throws Exception {
        for (String level : List.of("OFF", "INFO")) {
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.BROKER_LOGGER, "2"),
                            Set.of(new AlterConfigOp(new ConfigEntry("root", level), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
        }

        waitForEvent("'change'", "'User:admin'", "'logger'", "'new':'OFF'");
        waitForEvent("'change'", "'User:admin'", "'logger'", "'old':'OFF','new':'INFO'");
    }

    private static OperatorCommands createOperator(String commonName) throws Exception {
        Path controllerFile = secure.cluster
                .getNode(secure.cluster.getControllerIds().getFirst())
                .getConfigFile();
        Stream<String> clusterLines = Files.readAllLines(controllerFile).stream()
                .filter(line -> line.startsWith("cluster.id") || line.startsWith("controller.quorum"));
        Stream<String> tlsLines =
                secure.createCertificateSettings(commonName).entrySet().stream().map(Object::toString);
        return new OperatorCommands(
                directory,
                Files.write(
                        directory.resolve(commonName + ".properties"),
                        Stream.concat(clusterLines, tlsLines).toList()));
    }

    private static void setTopicSetting(String topic, String name, String value) throws Exception {
        admin.incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic),
                        Set.of(new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET))))
                .all()
                .get();
    }

    /** An apostrophe in {@code fragments} stands for a quotation mark. */
    private static JsonObject waitForEvent(String... fragments) {
        assertThat(Waits.waitUntil(
                        JavaClients.TIMEOUT, () -> !findEvents(fragments).isEmpty()))
                .as("an event with %s", List.of(fragments))
                .isTrue();
        return findEvents(fragments).getFirst();
    }

    private static List<JsonObject> findEvents(String... fragments) {
        return secure.cluster.getNodes().stream()
                .flatMap(AuditIT::readLines)
                .filter(line -> line.startsWith("{") && line.endsWith("}"))
                .filter(line -> Stream.of(fragments).allMatch(part -> line.contains(part.replace('\'', '"'))))
                .map(OperatorCommands::parseJson)
                .toList();
    }

    private static Stream<String> readLines(Node node) {
        try {
            return Files.readAllLines(node.getLogFile()).stream();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
