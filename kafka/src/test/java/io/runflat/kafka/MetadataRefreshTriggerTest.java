package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.api.AccessRule;
import io.runflat.kafka.api.ApiRegistry;
import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.TopicInfo;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which connections a broker closes when a peer is unresponsive, and that this leaves no batch in doubt. */
class MetadataRefreshTriggerTest {
    @AutoClose
    private final TestBroker broker =
            new TestBroker(SecurityConfig.DISABLED, 1 << 30, MetadataRefreshTriggerTest::registerTransactionStubs);

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private TestClient client = broker.connectClient();

    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, fetch, true",
        "apache-kafka-java, produce, false",
        "librdkafka, fetch, true",
        "confluent-kafka-go, produce, true",
        "librdkafka, produce without acks, false",
        "librdkafka, none, false",
        "kgo, fetch, false"
    })
    void closesOnlyTheConnectionsOfClientsThatGain(String softwareName, String request, boolean isClosed) {
        sendSoftwareName(softwareName);
        switch (request) {
            case "fetch" -> {
                client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
                client.receiveResponse(FetchResponseData.class);
            }
            case "produce" -> {
                client.sendRequest(createProduce(topic, createBatch(1)), 13);
                client.receiveResponse(ProduceResponseData.class);
            }
            case "produce without acks" ->
                client.sendWithoutResponse(createProduce(topic, createBatch(1)).setAcks((short) 0), 13);
            default -> {}
        }
        broker.scheduler.runForMs(10);
        broker.server.triggerMetadataRefresh();
        assertThat(client.isClosedWithin(2_200)).isEqualTo(isClosed);
    }

    @Test
    void respondsToTheStartedRequestsAndStartsNoOther() {
        sendSoftwareName("librdkafka");
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(1)), 13);
        broker.scheduler.runForMs(10);
        broker.server.triggerMetadataRefresh();
        assertThat(client.isClosedWithin(2_200)).isFalse();

        client.sendRequest(createProduce(topic, createBatch(1)), 13);
        broker.scheduler.runForMs(10);
        partition.commitBatches();
        client.receiveResponse(ProduceResponseData.class);
        assertThat(client.isClosedWithin(200)).isTrue();
        assertThat(partition.batches).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"librdkafka, false, true", "librdkafka, true, false", "apache-kafka-java, false, false"})
    void closesTheConnectionOfLibrdkafkaIfNoEndFollowsItsOffsets(String softwareName, boolean ends, boolean isClosed) {
        sendSoftwareName(softwareName);
        moveCoordinator();
        for (int count = 0; count < 2; count++) {
            client.callApi(new AddOffsetsToTxnRequestData(), 0, AddOffsetsToTxnResponseData.class);
            assertThat(client.isClosedWithin(2_000)).isFalse();
        }
        if (ends) {
            client.callApi(new EndTxnRequestData(), 0, EndTxnResponseData.class);
        }

        assertThat(client.isClosedWithin(1_200)).isEqualTo(isClosed);
    }

    @Test
    void keepsTheIdleConnectionOfATransactionWhileNoBrokerHasFailed() {
        sendSoftwareName("librdkafka");
        client.callApi(new AddOffsetsToTxnRequestData(), 0, AddOffsetsToTxnResponseData.class);

        assertThat(client.isClosedWithin(4_000)).isFalse();
    }

    @Test
    void keepsTheConnectionOfANewProducerUntilACoordinatorMoves() {
        moveCoordinator();
        sendSoftwareName("librdkafka");
        client.callApi(
                new InitProducerIdRequestData().setTransactionalId("").setTransactionTimeoutMs(1),
                4,
                InitProducerIdResponseData.class);
        for (int count = 0; count < 2; count++) {
            endTransaction();
            addOffsets();
            assertThat(client.isClosedWithin(10_000)).isFalse();
        }

        moveCoordinator();

        assertThat(client.isClosedWithin(3_200)).isTrue();
    }

    @Test
    void transactionOfOneGroupDoesNotConfirmTheCoordinatorOfAnother() {
        sendSoftwareName("librdkafka");
        moveCoordinator();
        addOffsets();
        endTransaction();

        client.callApi(new AddOffsetsToTxnRequestData().setGroupId("other"), 0, AddOffsetsToTxnResponseData.class);

        assertThat(client.isClosedWithin(3_200)).isTrue();
    }

    /** The first transaction's offsets may have reached the former coordinator, which then stays in the cache. */
    @Test
    void closesOnceForAMoveBeforeTheEndOfThePreviousTransaction() {
        sendSoftwareName("librdkafka");
        addOffsets();
        moveCoordinator();
        endTransaction();
        addOffsets();
        assertThat(client.isClosedWithin(3_200)).isTrue();

        client = broker.connectClient();
        sendSoftwareName("librdkafka");
        endTransaction();
        addOffsets();

        assertThat(client.isClosedWithin(10_000)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "librdkafka, true, false, true",
        "librdkafka, false, false, false",
        "librdkafka, true, true, false",
        "apache-kafka-java, true, false, false"
    })
    void closesAnUnusedConnectionOnceAfterAFailover(
            String softwareName, boolean isFenced, boolean isUsed, boolean isClosed) {
        moveCoordinator();
        broker.setFenced(3, isFenced);
        sendSoftwareName(softwareName);
        if (isUsed) {
            endTransaction();
        }
        assertThat(client.isClosedWithin(3_200)).isEqualTo(isClosed);

        client = broker.connectClient();
        sendSoftwareName(softwareName);
        assertThat(client.isClosedWithin(10_000)).isFalse();
    }

    private void addOffsets() {
        client.callApi(new AddOffsetsToTxnRequestData(), 0, AddOffsetsToTxnResponseData.class);
    }

    private void endTransaction() {
        client.callApi(new EndTxnRequestData(), 0, EndTxnResponseData.class);
    }

    private void moveCoordinator() {
        TopicInfo offsets = broker.getImage().topicsByName().get(TopicInfo.OFFSETS_TOPIC_NAME);
        if (offsets == null) {
            offsets = broker.createTopic(TopicInfo.OFFSETS_TOPIC_NAME, 2);
        }
        broker.setLeader(offsets, 1, 2, offsets.partitions().get(1).leaderEpoch() + 1);
    }

    private static void registerTransactionStubs(ApiRegistry registry) {
        registry.registerApi(
                ApiKeys.ADD_OFFSETS_TO_TXN,
                0,
                0,
                AddOffsetsToTxnRequestData.class,
                AccessRule.checkInHandler(),
                (_, context) -> context.sendResponse(new AddOffsetsToTxnResponseData()));
        registry.registerApi(
                ApiKeys.END_TXN,
                0,
                0,
                EndTxnRequestData.class,
                AccessRule.checkInHandler(),
                (_, context) -> context.sendResponse(new EndTxnResponseData()));
    }

    private void sendSoftwareName(String softwareName) {
        client.sendRequest(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"), 3);
        client.receiveResponse(ApiVersionsResponseData.class);
    }
}
