package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.protocol.TopicReference;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.Acl;
import io.runflat.metadata.security.AclOperation;
import io.runflat.metadata.security.ResourcePattern;
import io.runflat.metadata.security.ResourceType;
import io.runflat.metadata.security.SecurityImage;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AuthorizationTest {
    private static final String TOPIC = "events";

    /** These name no resource. */
    private static final Set<ApiKeys> UNRESTRICTED_APIS = EnumSet.of(
            ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE, ApiKeys.DESCRIBE_CLUSTER);

    @AutoClose
    private final TestBroker broker =
            new TestBroker(new SecurityConfig(Map.of(), true, Set.of(), false, null, SecurityConfig.Limits.DEFAULTS));

    private final TopicInfo topic = broker.createTopic(TOPIC, 2);
    private final TestClient client = broker.connectClient();

    /** Covers a new API as soon as it is advertised. */
    @Test
    void rejectsEveryVersionOfEveryApiWithoutAnAcl() {
        for (var api : client.callApi(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class)
                .apiKeys()) {
            ApiKeys key = ApiKeys.forId(api.apiKey());
            // The listings filter their responses instead, which needs real coordinators.
            if (UNRESTRICTED_APIS.contains(key) || key == ApiKeys.LIST_GROUPS || key == ApiKeys.LIST_TRANSACTIONS) {
                continue;
            }
            for (short version = key.oldestVersion(); version <= api.maxVersion(); version++) {
                ApiMessage response =
                        client.callApi(SchemaRequests.createRequest(key, version, topic), version, ApiMessage.class);
                if (response instanceof DescribeLogDirsResponseData directories && version < 3) {
                    assertThat(directories.results()).isEmpty(); // These versions have no error code.
                } else {
                    assertThat(listErrors(response, version))
                            .as("%s v%d", key, version)
                            .singleElement()
                            .asString()
                            .endsWith("_AUTHORIZATION_FAILED");
                }
            }
        }
        assertThat(broker.adminRequests).isEmpty();
    }

    @Test
    void respondsTheSameForAnExistingAndAMissingTopic() {
        var request = new MetadataRequest.Builder(List.of(TOPIC, "missing"), true)
                .build((short) 12)
                .data();
        assertThat(client.callApi(request, 12, MetadataResponseData.class).topics())
                .hasSize(2)
                .allMatch(result -> result.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()
                        && result.topicId().equals(Uuid.ZERO_UUID));

        var byId = MetadataRequest.Builder.forTopicIds(Set.of(TopicReference.convertToUuid(topic.id())))
                .build((short) 12)
                .data();
        assertThat(client.callApi(byId, 12, MetadataResponseData.class).topics())
                .singleElement()
                .matches(result -> result.name() == null);
        assertThat(broker.adminRequests).isEmpty();
    }

    @Test
    void auditsEachRepetitionOfADeniedMetadataRequest() {
        var request = new MetadataRequest.Builder(List.of(TOPIC), false)
                .build((short) 12)
                .data();
        try (AuditRecorder audit = new AuditRecorder()) {
            client.callApi(request, 12, MetadataResponseData.class);
            broker.connectClient().callApi(request, 12, MetadataResponseData.class);

            assertThat(audit.listLines()).hasSize(2).allMatch(line -> line.contains("denial") && line.contains(TOPIC));
        }
    }

    @Test
    void appendsOnlyToTheAllowedTopicOfARequest() {
        TopicInfo allowed = broker.createTopic("allowed", 1);
        allowOperation("allowed", AclOperation.WRITE);
        ProduceRequestData request = createProduce(topic, createBatch(10));
        request.topicData()
                .add(createProduce(allowed, createBatch(20))
                        .topicData()
                        .iterator()
                        .next()
                        .duplicate());
        client.sendRequest(request, 12);
        broker.scheduler.runForMs(10);
        broker.getPartition(allowed, 0).commitBatches();

        assertThat(client.receiveResponse(ProduceResponseData.class).responses())
                .extracting(result ->
                        Errors.forCode(result.partitionResponses().getFirst().errorCode()))
                .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED, Errors.NONE);
        assertThat(broker.getPartition(topic, 0).getLogEndOffset()).isZero();
        assertThat(broker.getPartition(allowed, 0).getLogEndOffset()).isEqualTo(1);
    }

    @Test
    void appliesChangesToTheIdlePartitionsOfAFetchSession() {
        allowOperation(TOPIC, AclOperation.READ);
        int sessionId = client.callApi(
                        createFetch(topic, createPosition(0, 0)).setSessionEpoch(0), 17, FetchResponseData.class)
                .sessionId();

        broker.securityImage = SecurityImage.EMPTY;
        FetchResponseData rejected = client.callApi(
                createFetch(topic).setSessionId(sessionId).setSessionEpoch(1), 17, FetchResponseData.class);
        assertThat(listErrors(rejected, 17)).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);

        allowOperation(TOPIC, AclOperation.READ);
        broker.getPartition(topic, 0).addBatch(createBatch(10));
        FetchResponseData allowed = client.callApi(
                createFetch(topic).setSessionId(sessionId).setSessionEpoch(2), 17, FetchResponseData.class);
        assertThat(listPartitions(allowed))
                .flatExtracting(TestRequests::listOffsets)
                .containsExactly(0L);
    }

    @Test
    void withholdsRecordsFromAFetchThatWaitedThroughARevocation() {
        allowOperation(TOPIC, AclOperation.READ);
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 17);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.securityImage = SecurityImage.EMPTY;
        broker.getPartition(topic, 0).addBatch(createBatch(10));

        FetchResponseData response = client.receiveResponse(FetchResponseData.class);
        assertThat(listErrors(response, 17)).containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(listPartitions(response))
                .flatExtracting(TestRequests::listOffsets)
                .isEmpty();
    }

    @Test
    void brokerWithoutSecuritySettingsEnforcesTheAclsOfTheCluster() {
        try (TestBroker unconfigured = new TestBroker()) {
            TopicInfo protectedTopic = unconfigured.createTopic(TOPIC, 1);
            TestClient anonymous = unconfigured.connectClient();
            assertThat(listErrors(
                            anonymous.callApi(
                                    SchemaRequests.createRequest(ApiKeys.CREATE_ACLS, (short) 3, topic),
                                    3,
                                    ApiMessage.class),
                            3))
                    .containsExactly(Errors.SECURITY_DISABLED);

            allowOperation("other", AclOperation.READ);
            unconfigured.securityImage = broker.securityImage;
            assertThat(listErrors(
                            anonymous.callApi(createProduce(protectedTopic, createBatch(10)), 12, ApiMessage.class),
                            12))
                    .containsExactly(Errors.TOPIC_AUTHORIZATION_FAILED);
        }
    }

    private void allowOperation(String topicName, AclOperation operation) {
        SecurityState state = new SecurityState();
        state.addAcl(new Acl(
                new ResourcePattern(ResourceType.TOPIC, topicName, false), "User:ANONYMOUS", "*", operation, true));
        broker.securityImage = state.createImage();
    }

    private static List<Errors> listErrors(ApiMessage response, int version) {
        Set<Errors> errors = EnumSet.noneOf(Errors.class);
        errors.addAll(AbstractResponse.parseResponse(
                        ApiKeys.forId(response.apiKey()),
                        MessageUtil.toByteBufferAccessor(response, (short) version),
                        (short) version)
                .errorCounts()
                .keySet());
        // The codec does not count these top-level codes.
        if (response instanceof DescribeUserScramCredentialsResponseData credentials) {
            errors.add(Errors.forCode(credentials.errorCode()));
        }
        errors.remove(Errors.NONE);
        return List.copyOf(errors);
    }
}
