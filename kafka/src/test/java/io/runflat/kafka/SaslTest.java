package io.runflat.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.kafka.security.ScramKeys;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.ScramCredential;
import io.runflat.metadata.security.ScramMechanism;
import io.runflat.metadata.security.SecurityImage;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SaslTest {
    private static final SecurityConfig.Limits LIMITS = SecurityConfig.Limits.DEFAULTS;
    private static final MetadataRequestData METADATA = new MetadataRequestData().setTopics(null);

    @AutoClose
    private final TestBroker broker = createBroker(0);

    private final TestClient client = broker.connectClient();

    @Test
    void servesARequestThatIsPipelinedBehindTheLogin() {
        broker.createTopic("events", 1);
        client.sendRequest(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1);
        client.sendRequest(createToken("\0admin\0initial"), 2);
        client.sendRequest(METADATA, 12);

        assertThat(client.receiveResponse(SaslHandshakeResponseData.class).errorCode())
                .isZero();
        assertThat(client.receiveResponse(SaslAuthenticateResponseData.class).errorCode())
                .isZero();
        assertThat(client.receiveResponse(MetadataResponseData.class).topics()).hasSize(1);
        assertThat(client.isClosedWithin(2L * LIMITS.authenticationTimeoutMs())).isFalse();
    }

    @Test
    void acceptsRawTokensAfterHandshakeVersionZero() {
        client.callApi(new SaslHandshakeRequestData().setMechanism("PLAIN"), 0, SaslHandshakeResponseData.class);
        byte[] token = "\0admin\0initial".getBytes(UTF_8);
        client.sendBytes(ByteBuffer.allocate(Integer.BYTES + token.length)
                .putInt(token.length)
                .put(token)
                .array());

        assertThat(client.receiveFrame()).isEmpty();
        assertThat(client.callApi(METADATA, 12, MetadataResponseData.class).brokers())
                .isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"\0admin\0wrong", "\0nobody\0initial", "other\0admin\0initial", "\0admin\0", "admin", ""})
    void rejectsAnInvalidLoginAfterADelayAndCloses(String token) {
        selectMechanism(client, "PLAIN");
        client.sendRequest(createToken(token), 2);
        client.sendWithoutResponse(METADATA, 12);

        assertThat(client.hasResponseWithin(LIMITS.failureDelayMs() - 5)).isFalse();
        assertThat(client.receiveResponse(SaslAuthenticateResponseData.class).errorCode())
                .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(client.hasResponseWithin(10)).isFalse();
    }

    @Test
    void storedCredentialReplacesTheBootstrapPassword() {
        storeCredential("admin");
        selectMechanism(client, "PLAIN");
        assertThat(client.callApi(createToken("\0admin\0initial"), 2, SaslAuthenticateResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
    }

    @Test
    void challengeOfAnUnknownUserIsStableAndLikeARealOne() {
        storeCredential("alice");
        assertThat(requestScramParameters("nobody"))
                .isEqualTo(requestScramParameters("nobody"))
                .isNotEqualTo(requestScramParameters("somebody"))
                .endsWith(",i=8192");
    }

    @ParameterizedTest
    @ValueSource(strings = {"n,,n=nobody,r=%s", "n,,n=%s,r=nonce", "n,,n=nobody,r=nonce,x=%s"})
    void rejectsALongFirstScramMessageInsteadOfKeepingIt(String template) {
        selectMechanism(client, "SCRAM-SHA-256");

        client.sendRequest(createToken(template.formatted("a".repeat(16_000) + "€")), 2);

        assertThat(client.receiveResponse(SaslAuthenticateResponseData.class).errorCode())
                .isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
        assertThat(client.isClosedWithin(10)).isTrue();
    }

    @Test
    void unknownUsersShowEveryFormOfStoredParameters() {
        SecurityState state = new SecurityState();
        for (String user : List.of("alice", "bob", "carol")) {
            boolean isUnusual = user.equals("carol");
            byte[] salt = isUnusual ? new byte[64] : "a".repeat(26).getBytes(UTF_8);
            state.setCredential(
                    new ScramCredential.Key(user, ScramMechanism.SHA_256),
                    ScramKeys.createCredential(ScramMechanism.SHA_256, isUnusual ? 10_000 : 4096, salt, new byte[32]));
        }
        broker.securityImage = state.createImage();

        assertThat(IntStream.range(0, 20).mapToObj(index -> requestScramParameters("nobody" + index)))
                .anyMatch(parameters -> parameters.matches(",s=.{88},i=10000"))
                .anyMatch(parameters -> parameters.matches(",s=.{32,36},i=4096"));
    }

    @Test
    void closesOnAnotherRequestBeforeAuthentication() {
        assertThat(client.callApi(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                        .errorCode())
                .isZero();
        selectMechanism(client, "SCRAM-SHA-256");
        client.sendWithoutResponse(METADATA, 12);
        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(client.hasResponseWithin(10)).isFalse();
    }

    @Test
    void listsTheMechanismsWhenRejectingOne() {
        SaslHandshakeResponseData response = selectMechanism(client, "GSSAPI");
        assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_SASL_MECHANISM.code());
        assertThat(response.mechanisms()).containsExactly("PLAIN", "SCRAM-SHA-256");
        assertThat(client.isClosedWithin(10)).isTrue();
    }

    @Test
    void rejectsSaslOnAListenerWithoutIt() {
        assertThat(selectMechanism(broker.connectClient("INTERNAL"), "PLAIN").errorCode())
                .isEqualTo(Errors.ILLEGAL_SASL_STATE.code());
    }

    @Test
    void limitsTheSizeAndTheTimeBeforeAuthentication() {
        TestClient oversized = broker.connectClient();
        oversized.sendBytes(ByteBuffer.allocate(Integer.BYTES)
                .putInt(LIMITS.maxUnauthenticatedRequestBytes() + 1)
                .array());
        assertThat(oversized.isClosedWithin(10)).isTrue();

        assertThat(client.isClosedWithin(LIMITS.authenticationTimeoutMs() - 100))
                .isFalse();
        assertThat(client.isClosedWithin(200)).isTrue();
    }

    @Test
    void auditsARequestOfAnExpiredSession() {
        try (TestBroker expiring = createBroker(1_000);
                AuditRecorder audit = new AuditRecorder()) {
            TestClient expired = expiring.connectClient();
            logIn(expired, "admin");
            expiring.scheduler.runForMs(1_100);

            expired.sendWithoutResponse(METADATA, 12);

            assertThat(expired.isClosedWithin(10)).isTrue();
            assertThat(audit.listLines())
                    .singleElement()
                    .asString()
                    .contains("denial", "User:admin", "Metadata follows the end of the SASL session");
        }
    }

    @Test
    void authenticatingAgainExtendsTheSession() {
        try (TestBroker expiring = createBroker(1_000)) {
            TestClient renewing = expiring.connectClient();
            for (int round = 0; round < 3; round++) {
                assertThat(logIn(renewing, "admin").sessionLifetimeMs()).isEqualTo(1_000);
                assertThat(renewing.isClosedWithin(900)).isFalse();
                assertThat(renewing.callApi(METADATA, 12, MetadataResponseData.class)
                                .brokers())
                        .isNotEmpty();
            }
            assertThat(renewing.isClosedWithin(200)).isFalse();
            renewing.sendWithoutResponse(METADATA, 12);
            assertThat(renewing.isClosedWithin(10)).isTrue();
            assertThat(renewing.hasResponseWithin(10)).isFalse();
        }
    }

    @Test
    void muteDoesNotExpireARequestThatArrivedInTime() {
        try (TestBroker expiring = createBroker(1_000)) {
            setProducerQuota(expiring, 1_000);
            var request = TestRequests.createProduce(expiring.createTopic("events", 1), TestBatches.createBatch(3_000));
            TestClient producer = expiring.connectClient();
            logIn(producer, "admin");

            producer.sendRequest(request, 12);
            producer.sendRequest(request, 12);

            assertThat(producer.isClosedWithin(2_500)).isFalse();
            expiring.scheduler.runForMs(5_000);
        }
    }

    @Test
    void mutesDoNotExtendASessionWithoutLimit() {
        try (TestBroker expiring = createBroker(1_000)) {
            setProducerQuota(expiring, 500_000);
            var topic = expiring.createTopic("events", 1);
            TestClient producer = expiring.connectClient();
            logIn(producer, "admin");

            for (int i = 0; i < 40 && producer.channel.isOpen(); i++) {
                producer.sendRequest(TestRequests.createProduce(topic, TestBatches.createBatch(1_000_000)), 12);
                expiring.scheduler.runForMs(1_500);
                expiring.getPartition(topic, 0).commitBatches();
                expiring.scheduler.runForMs(400);
            }

            assertThat(producer.isClosedWithin(10_000)).isTrue();
            assertThat(expiring.getPartition(topic, 0).batches).hasSizeBetween(14, 17);
        }
    }

    @Test
    void requestDuringAnUnfinishedReauthenticationClosesTheConnection() {
        var topic = broker.createTopic("events", 1);
        TestClient producer = broker.connectClient();
        logIn(producer, "admin");
        producer.callApi(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1, SaslHandshakeResponseData.class);

        producer.sendRequest(TestRequests.createProduce(topic, TestBatches.createBatch(100)), 12);

        assertThat(producer.isClosedWithin(100)).isTrue();
        assertThat(broker.getPartition(topic, 0).batches).isEmpty();
    }

    /** The Java client starts a re-authentication when it is about to write a request, and writes that afterwards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void flushWaitsForTheBatchThatAReauthenticationDelays(boolean completes) {
        var topic = broker.createTopic("events", 2);
        logIn(client, "admin");
        client.callApi(TestRequests.createProduce(topic, TestBatches.createBatch(100)), 12, ProduceResponseData.class);
        selectMechanism(client, "PLAIN");
        broker.scheduler.runForMs(200);
        long flushTimeMs = broker.decompressionLoop.getClock().getMonotonicMs();
        PartitionId partitionId = new PartitionId(topic.id(), 0);

        assertThat(isFlushedWithin(1_000, new PartitionId(topic.id(), 1), flushTimeMs))
                .isTrue();
        assertThat(isFlushedWithin(1_000, partitionId, flushTimeMs)).isFalse();

        if (completes) {
            client.callApi(createToken("\0admin\0initial"), 2, SaslAuthenticateResponseData.class);
            assertThat(isFlushedWithin(50, partitionId, flushTimeMs)).isFalse();
            client.sendRequest(TestRequests.createProduce(topic, TestBatches.createBatch(100)), 12);
        }
        assertThat(isFlushedWithin(completes ? 200 : LIMITS.authenticationTimeoutMs(), partitionId, flushTimeMs))
                .isTrue();
        assertThat(broker.getPartition(topic, 0).batches).hasSize(completes ? 2 : 1);
    }

    private boolean isFlushedWithin(long timeoutMs, PartitionId partitionId, long flushTimeMs) {
        for (long elapsedMs = 0; elapsedMs < timeoutMs; elapsedMs++) {
            if (broker.clientInput.hasDispatchedInput(partitionId, flushTimeMs)) {
                return true;
            }
            broker.scheduler.runForMs(1);
        }
        return false;
    }

    @Test
    void loginDoesNotScanTheCredentials() {
        AtomicInteger scanCount = new AtomicInteger();
        var credentials = new TreeMap<ScramCredential.Key, ScramCredential>() {
            @Override
            public Set<Map.Entry<ScramCredential.Key, ScramCredential>> entrySet() {
                scanCount.incrementAndGet();
                return super.entrySet();
            }
        };
        storeCredential("alice");
        credentials.putAll(broker.securityImage.credentials());
        broker.securityImage = new SecurityImage(AclSet.EMPTY, credentials, new TreeMap<>(), Set.of());

        List.of("alice", "nobody", "admin").forEach(this::requestScramParameters);

        assertThat(scanCount).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, true"})
    void idleSessionEndsIfItsCredentialWasRecreatedButNotIfItWasReplaced(long creationVersion, boolean expectsClose)
            throws GeneralSecurityException {
        var key = new ScramCredential.Key("alice", ScramMechanism.SHA_256);
        SecurityState state = new SecurityState();
        state.setCredential(key, createCredential(key.mechanism(), "initial").withCreationVersion(1L));
        broker.securityImage = state.createImage();
        logIn(client, "alice");

        state.setCredential(key, createCredential(key.mechanism(), "changed").withCreationVersion(creationVersion));
        broker.securityImage = state.createImage();
        client.sendRequest(METADATA, 12);

        assertThat(client.isClosedWithin(100)).isEqualTo(expectsClose);
    }

    @Test
    void waitingFetchGetsNoRecordsAfterTheDeletionOfItsCredential() throws GeneralSecurityException {
        var topic = broker.createTopic("events", 1);
        var key = new ScramCredential.Key("admin", ScramMechanism.SHA_256);
        SecurityState state = new SecurityState();
        state.setCredential(key, createCredential(key.mechanism(), "initial"));
        broker.securityImage = state.createImage();
        logIn(client, "admin");
        client.sendRequest(
                TestRequests.createFetch(topic, TestRequests.createPosition(0, 0))
                        .setMinBytes(1)
                        .setMaxWaitMs(10_000),
                12);
        assertThat(client.hasResponseWithin(100)).isFalse();

        state.setCredential(key, null);
        broker.securityImage = state.createImage();
        broker.getPartition(topic, 0).addBatch(TestBatches.createBatch(100));

        assertThat(client.hasResponseWithin(100)).isFalse();
        assertThat(client.isClosedWithin(10)).isTrue();
    }

    @Test
    void waitingMetadataRequestGetsNoDenialAfterTheDeletionOfItsCredential() throws GeneralSecurityException {
        var key = new ScramCredential.Key("admin", ScramMechanism.SHA_256);
        SecurityState state = new SecurityState();
        state.setCredential(key, createCredential(key.mechanism(), "initial"));
        broker.securityImage = state.createImage();
        logIn(client, "admin");
        client.sendRequest(
                new MetadataRequestData()
                        .setAllowAutoTopicCreation(true)
                        .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName("missing"))),
                12);
        assertThat(client.hasResponseWithin(100)).isFalse();

        state.setCredential(key, null);
        broker.securityImage = state.createImage();

        assertThat(client.hasResponseWithin(500)).isFalse();
        assertThat(client.isClosedWithin(10)).isTrue();
    }

    @Test
    void rejectsToAuthenticateAgainWithARevokedPassword() {
        assertThat(logIn(client, "admin").errorCode()).isZero();
        storeCredential("admin");
        assertThat(logIn(client, "admin").errorCode()).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
        assertThat(client.isClosedWithin(10)).isTrue();
    }

    @Test
    void rejectsToAuthenticateAgainAsAnotherUser() throws GeneralSecurityException {
        SecurityState state = new SecurityState();
        state.setCredential(
                new ScramCredential.Key("alice", ScramMechanism.SHA_256),
                createCredential(ScramMechanism.SHA_256, "initial"));
        broker.securityImage = state.createImage();
        assertThat(logIn(client, "alice").errorCode()).isZero();
        assertThat(logIn(client, "admin").errorCode()).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
        assertThat(client.isClosedWithin(10)).isTrue();
    }

    @Test
    void plainChecksThePasswordThatWasSetLast() throws GeneralSecurityException {
        ScramCredential older = createCredential(ScramMechanism.SHA_256, "initial");
        SecurityState state = new SecurityState();
        state.setCredential(new ScramCredential.Key("alice", ScramMechanism.SHA_256), older);
        state.setCredential(
                new ScramCredential.Key("alice", ScramMechanism.SHA_512),
                createCredential(ScramMechanism.SHA_512, "changed").withRevisionAfter(older));
        broker.securityImage = state.createImage();

        selectMechanism(client, "PLAIN");
        assertThat(client.callApi(createToken("\0alice\0changed"), 2, SaslAuthenticateResponseData.class)
                        .errorCode())
                .isZero();
        assertThat(logIn(client, "alice").errorCode()).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
    }

    @Test
    void deletionOfACredentialEndsItsSessions() throws GeneralSecurityException {
        SecurityState state = new SecurityState();
        state.setCredential(
                new ScramCredential.Key("alice", ScramMechanism.SHA_256),
                createCredential(ScramMechanism.SHA_256, "initial"));
        broker.securityImage = state.createImage();
        logIn(client, "alice");

        broker.securityImage = new SecurityState().createImage();
        client.sendRequest(METADATA, 12);

        assertThat(client.isClosedWithin(10_000)).isTrue();
    }

    @Test
    void deletionOfTheBootstrapUserEndsItsSessions() throws GeneralSecurityException {
        assertThat(logIn(client, "admin").errorCode()).isZero();

        storeAndDeleteCredential("admin");
        client.sendRequest(METADATA, 12);

        assertThat(client.isClosedWithin(100)).isTrue();
    }

    @Test
    void deletionOfACredentialDoesNotRestoreTheBootstrapPassword() throws GeneralSecurityException {
        storeAndDeleteCredential("admin");

        assertThat(logIn(client, "admin").errorCode()).isEqualTo(Errors.SASL_AUTHENTICATION_FAILED.code());
    }

    @ParameterizedTest
    @CsvSource({",, false", "3,, false", "3, true, true", "4,, true", "4, false, false"})
    void bootstrapPasswordNeedsTheSettingInAClusterFormedBeforeVersion4(
            Integer formationVersion, Boolean isBootstrapEnabled, boolean isAccepted) {
        try (TestBroker configured = createBroker(0, isBootstrapEnabled)) {
            SecurityState state = new SecurityState();
            state.setFormationVersion(formationVersion);
            configured.securityImage = state.createImage();

            assertThat(logIn(configured.connectClient(), "admin").errorCode())
                    .isEqualTo((isAccepted ? Errors.NONE : Errors.SASL_AUTHENTICATION_FAILED).code());
        }
    }

    private void storeAndDeleteCredential(String user) throws GeneralSecurityException {
        var key = new ScramCredential.Key(user, ScramMechanism.SHA_512);
        SecurityState state = new SecurityState();
        state.setCredential(key, createCredential(key.mechanism(), "stored"));
        state.setCredential(key, null);
        broker.securityImage = state.createImage();
    }

    private static void setProducerQuota(TestBroker target, long bytesPerSecond) {
        SecurityState state = new SecurityState();
        state.setQuota(
                new QuotaKey(
                        QuotaKey.Selector.create(QuotaKey.Match.DEFAULT, ""),
                        QuotaKey.Selector.create(QuotaKey.Match.OMITTED, ""),
                        QuotaKey.Type.PRODUCER_BYTE_RATE),
                bytesPerSecond);
        target.securityImage = state.createImage();
    }

    private static ScramCredential createCredential(ScramMechanism mechanism, String password)
            throws GeneralSecurityException {
        byte[] salt = new byte[26];
        int bitCount = mechanism.getDigestBitCount();
        byte[] saltedPassword = SecretKeyFactory.getInstance("PBKDF2WithHmacSHA" + bitCount)
                .generateSecret(new PBEKeySpec(password.toCharArray(), salt, 4096, bitCount))
                .getEncoded();
        return ScramKeys.createCredential(mechanism, 4096, salt, saltedPassword);
    }

    private static SaslAuthenticateResponseData logIn(TestClient client, String user) {
        assertThat(selectMechanism(client, "PLAIN").errorCode()).isZero();
        return client.callApi(createToken("\0" + user + "\0initial"), 2, SaslAuthenticateResponseData.class);
    }

    @Test
    void requestQuotaPostponesTheEndOfASessionByABoundedNumberOfRequests() {
        try (TestBroker expiring = createBroker(1_000)) {
            SecurityState state = new SecurityState();
            state.setQuota(
                    new QuotaKey(
                            QuotaKey.Selector.create(QuotaKey.Match.DEFAULT, ""),
                            QuotaKey.Selector.create(QuotaKey.Match.OMITTED, ""),
                            QuotaKey.Type.REQUEST_PERCENTAGE),
                    10_000L);
            expiring.securityImage = state.createImage();
            expiring.process.setClockReadNanos(10_000);
            TestClient throttled = expiring.connectClient();
            selectMechanism(throttled, "PLAIN");
            throttled.callApi(createToken("\0admin\0initial"), 2, SaslAuthenticateResponseData.class);

            for (int index = 0; index < 1_000; index++) {
                throttled.sendRequest(new MetadataRequestData(), 12);
            }

            assertThat(throttled.isClosedWithin(20_000)).isFalse();
            assertThat(throttled.isClosedWithin(40_000)).isTrue();
        }
    }

    private static TestBroker createBroker(long sessionLifetimeMs) {
        return createBroker(sessionLifetimeMs, null);
    }

    private static TestBroker createBroker(long sessionLifetimeMs, Boolean isBootstrapEnabled) {
        return new TestBroker(new SecurityConfig(
                Map.of("EXTERNAL", new SecurityConfig.Listener(List.of("PLAIN", "SCRAM-SHA-256"), null, null)),
                true,
                Set.of("User:admin"),
                false,
                new SecurityConfig.BootstrapUser("admin", "initial", isBootstrapEnabled),
                new SecurityConfig.Limits(
                        LIMITS.maxConnectionCount(),
                        LIMITS.maxConnectionCountPerAddress(),
                        Map.of(),
                        LIMITS.maxUnauthenticatedRequestBytes(),
                        LIMITS.authenticationTimeoutMs(),
                        LIMITS.failureDelayMs(),
                        sessionLifetimeMs)));
    }

    private void storeCredential(String user) {
        SecurityState state = new SecurityState();
        state.setCredential(
                new ScramCredential.Key(user, ScramMechanism.SHA_256),
                ScramKeys.createCredential(ScramMechanism.SHA_256, 8192, new byte[26], new byte[32]));
        broker.securityImage = state.createImage();
    }

    private String requestScramParameters(String user) {
        TestClient other = broker.connectClient();
        selectMechanism(other, "SCRAM-SHA-256");
        String challenge = new String(
                other.callApi(createToken("n,,n=" + user + ",r=nonce"), 2, SaslAuthenticateResponseData.class)
                        .authBytes(),
                UTF_8);
        return challenge.substring(challenge.indexOf(",s="));
    }

    private static SaslHandshakeResponseData selectMechanism(TestClient client, String mechanism) {
        return client.callApi(
                new SaslHandshakeRequestData().setMechanism(mechanism), 1, SaslHandshakeResponseData.class);
    }

    private static SaslAuthenticateRequestData createToken(String token) {
        return new SaslAuthenticateRequestData().setAuthBytes(token.getBytes(UTF_8));
    }
}
