package io.runflat.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.runflat.bench.operations.ExternalClient;
import io.runflat.local.Waits;
import io.runflat.local.cluster.LocalCluster;
import io.runflat.local.cluster.Node;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.provider.DirectoryConfigProvider;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Stock clients get their tokens from a {@link MockIssuer}. The broker reads the issuer's URL through a variable. */
@Timeout(300)
class OAuthIT {
    private static final String ALLOWED_URLS_PROPERTY = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
    private static final String TOPIC = "events";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    private static MockIssuer issuer;
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        issuer = new MockIssuer();
        System.setProperty(ALLOWED_URLS_PROPERTY, issuer.getUrl("/token"));
        Path variables = Files.createDirectory(directory.resolve("variables"));
        Files.writeString(variables.resolve("url"), issuer.getUrl("/keys\n"));
        var options = TestCluster.createOptions(directory, 1, 1);
        Map.of(
                        "listener.security.protocol.map",
                                "CLIENT:SASL_PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT",
                        "super.users", "User:admin",
                        "config.providers", "dir",
                        "config.providers.dir.class", DirectoryConfigProvider.class.getName(),
                        "sasl.enabled.mechanisms", "OAUTHBEARER",
                        "listener.name.client.oauthbearer.sasl.oauthbearer.jwks.endpoint.url",
                                "${dir:" + variables + ":url}",
                        "listener.name.client.sasl.oauthbearer.expected.issuer", MockIssuer.NAME,
                        "sasl.oauthbearer.expected.audience", "runflat")
                .forEach((key, value) -> options.setProperty(Node::isBroker, key, value));
        cluster = LocalCluster.startCluster(options);
        try (Admin admin = Admin.create(createSettings("admin", "runflat"))) {
            admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        System.clearProperty(ALLOWED_URLS_PROPERTY);
        try (LocalCluster started = cluster;
                MockIssuer _ = issuer) {
            TestCluster.assertNoNodeHasCrashed(started);
            assertThat(Files.readString(started.getNode(1).getLogFile()))
                    .as("the start of every JWT")
                    .doesNotContain("eyJ");
        }
    }

    @Test
    void javaProducerRenewsItsSessionAcrossAKeyRotation() throws Exception {
        try (KafkaProducer<String, String> producer =
                new JavaClients(cluster.getBootstrapServers()).createProducer(createSettings("admin", "runflat"))) {
            producer.send(new ProducerRecord<>(TOPIC, "value")).get();
            issuer.rotateKey();
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MockIssuer.TOKEN_LIFETIME_SECONDS + 2);
            while (System.nanoTime() < endNanos) {
                producer.send(new ProducerRecord<>(TOPIC, "value")).get();
            }

            assertThat(producer.metrics().values())
                    .filteredOn(metric -> metric.metricName().name().equals("successful-reauthentication-total"))
                    .anyMatch(metric -> (double) metric.metricValue() > 0);
        }
    }

    @Test
    void librdkafkaProducerOutlivesItsFirstToken() throws Exception {
        InstalledClients.requireClient(ExternalClient.CONFLUENT_KAFKA);
        Path script = Path.of(getClass().getResource("/produce_with_oauth.py").toURI());

        ExternalCommand.runCommand(
                directory,
                "python3",
                script,
                cluster.getBootstrapServers(),
                issuer.getUrl("/token"),
                TOPIC,
                MockIssuer.TOKEN_LIFETIME_SECONDS + 1);
    }

    @Test
    void sessionThatIsNotRenewedEndsWithItsToken() throws Exception {
        try (Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), cluster.getNode(1).port())) {
            callApi(socket, new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"));
            String message = "n,,\1auth=Bearer " + issuer.createToken("admin", "runflat") + "\1\1";
            var login = new SaslAuthenticateResponseData(
                    callApi(socket, new SaslAuthenticateRequestData().setAuthBytes(message.getBytes(UTF_8))),
                    (short) 1);
            assertThat(login.sessionLifetimeMs())
                    .isBetween(1L, TimeUnit.SECONDS.toMillis(MockIssuer.TOKEN_LIFETIME_SECONDS));
            callApi(socket, new MetadataRequestData());

            Thread.sleep(login.sessionLifetimeMs() + 10);

            assertThatThrownBy(() -> callApi(socket, new MetadataRequestData())).isInstanceOf(IOException.class);
        }
    }

    @Test
    void subjectIsThePrincipalOfAcls() {
        try (Admin admin = Admin.create(createSettings("alice", "runflat"))) {
            assertThatThrownBy(() ->
                            admin.describeTopics(List.of(TOPIC)).allTopicNames().get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
        }
    }

    @Test
    void rejectsAnotherAudienceAndAnUnsecuredToken() {
        Map<String, Object> unsecured = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "OAUTHBEARER",
                "sasl.jaas.config",
                OAuthBearerLoginModule.class.getName() + " required unsecuredLoginStringClaim_sub=admin;");
        for (Map<String, Object> settings : List.of(createSettings("admin", "other"), unsecured)) {
            try (Admin admin = Admin.create(settings)) {
                assertThatThrownBy(() -> admin.listTopics().names().get())
                        .hasCauseInstanceOf(SaslAuthenticationException.class)
                        .hasMessageContaining("invalid token");
            }
        }
    }

    @Test
    void clientWithANewKeyRetriesWhileTheIssuerIsDown() throws Exception {
        issuer.servesKeys = false;
        issuer.rotateKey();
        try (Admin admin = Admin.create(createSettings("admin", "runflat"))) {
            var names = admin.listTopics().names();
            assertThat(Waits.waitUntil(
                            JavaClients.TIMEOUT, () -> cluster.readLog(1).contains("cannot be loaded now")))
                    .isTrue();

            issuer.servesKeys = true;

            assertThat(names.get()).contains(TOPIC);
        } finally {
            issuer.servesKeys = true;
        }
    }

    /** Uses version 1, and returns the response's body. */
    private static ByteBufferAccessor callApi(Socket socket, ApiMessage body) throws IOException {
        var header = new RequestHeaderData().setRequestApiKey(body.apiKey()).setRequestApiVersion((short) 1);
        ByteBuffer payload = RequestUtils.serialize(header, (short) 1, body, (short) 1);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + payload.remaining())
                        .putInt(payload.remaining())
                        .put(payload)
                        .array());
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return new ByteBufferAccessor(
                ByteBuffer.wrap(input.readNBytes(input.readInt())).position(Integer.BYTES));
    }

    private static Map<String, Object> createSettings(String subject, String audience) {
        return Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "OAUTHBEARER",
                "sasl.jaas.config",
                "%s required clientId=%s clientSecret=%s;"
                        .formatted(OAuthBearerLoginModule.class.getName(), subject, audience),
                "sasl.login.callback.handler.class",
                OAuthBearerLoginCallbackHandler.class,
                "sasl.login.refresh.window.factor",
                "0.5",
                "sasl.oauthbearer.token.endpoint.url",
                issuer.getUrl("/token"));
    }
}
