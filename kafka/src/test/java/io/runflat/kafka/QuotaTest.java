package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.SecurityState;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.QuotaKey.Match;
import io.runflat.metadata.security.QuotaKey.Selector;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class QuotaTest {
    private static final int BYTES_PER_SECOND = 100_000;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final SecurityState state = new SecurityState();

    @Test
    void mutesAProducerThatIgnoresTheThrottleTime() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient client = broker.connectClient();

        assertThat(produceBytes(client, 3 * BYTES_PER_SECOND)).isBetween(2_000, 2_010);

        client.sendRequest(new ApiVersionsRequestData(), 0);
        assertThat(client.hasResponseWithin(1_900)).isFalse();
        assertThat(client.hasResponseWithin(200)).isTrue();
    }

    /** A former leader can forward only the requests that it has dispatched. */
    @ParameterizedTest
    @CsvSource({"apache-kafka-java, false, 16", "apache-kafka-java, true, 1", "librdkafka, false, 1"})
    void dispatchesPipelinedForwardableBatchesDuringAMute(
            String softwareName, boolean isIdempotent, int expectedCount) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient client = connectSoftware(softwareName);
        for (int sequence = 0; sequence < 40; sequence++) {
            byte[] batch = isIdempotent
                    ? TestBatches.createIdempotentBatch(sequence, 2 * BYTES_PER_SECOND)
                    : createBatch(2 * BYTES_PER_SECOND);
            client.sendRequest(createProduce(topic, batch), 12);
        }

        broker.scheduler.runForMs(10);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(expectedCount);
        // Each request adds 2 s to the mute, and the initial burst covers 1 s.
        broker.scheduler.runForMs(2_000 * expectedCount - 1_100);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(expectedCount);
        broker.scheduler.runForMs(200);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(2 * expectedCount);
    }

    /** The mute for 16 exempt requests would exceed the request timeout of 30 s. */
    @ParameterizedTest
    @CsvSource({"1, 3", "1, 10", "5, 3"})
    void producerThatIgnoresTheThrottleTimeIsCompletedWithinItsRequestTimeout(
            int inFlightCount, int secondsPerRequest) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient client = connectSoftware("kafka-python");

        for (int sentCount = inFlightCount; sentCount <= 20; sentCount += inFlightCount) {
            sendBatches(client, inFlightCount, secondsPerRequest * BYTES_PER_SECOND);
            for (int i = 0; i < 200 && broker.getPartition(topic, 0).batches.size() < sentCount; i++) {
                broker.scheduler.runForMs(100);
            }
            assertThat(broker.getPartition(topic, 0).batches.size()).isEqualTo(sentCount);
            receiveProduceResponses(client, inFlightCount);
        }
    }

    /** The client has sent these requests before it received the first throttle time. */
    @ParameterizedTest
    @CsvSource({"1, 120000", "2, 500000"})
    void dispatchesRequestsInFlightThatArriveAfterTheThrottledResponse(int earlyRequestCount, int valueSize) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient client = connectSoftware("apache-kafka-java");
        sendBatches(client, earlyRequestCount, valueSize);
        receiveProduceResponses(client, earlyRequestCount);

        sendBatches(client, 5 - earlyRequestCount, valueSize);

        assertThat(broker.getPartition(topic, 0).batches.size()).isEqualTo(5);
    }

    private void sendBatches(TestClient client, int requestCount, int valueSize) {
        for (int i = 0; i < requestCount; i++) {
            client.sendRequest(createProduce(topic, createBatch(valueSize)).setTimeoutMs(30_000), 12);
        }
        broker.scheduler.runForMs(10);
    }

    private void receiveProduceResponses(TestClient client, int responseCount) {
        broker.getPartition(topic, 0).commitBatches();
        for (int i = 0; i < responseCount; i++) {
            client.receiveResponse(ProduceResponseData.class);
        }
    }

    private TestClient connectSoftware(String softwareName) {
        TestClient client = broker.connectClient();
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"),
                3,
                ApiVersionsResponseData.class);
        return client;
    }

    @Test
    void connectionsOfAUserShareTheQuota() {
        setQuota(Match.EXACT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        assertThat(produceBytes(broker.connectClient(), BYTES_PER_SECOND * 9 / 10))
                .isZero();
        assertThat(produceBytes(broker.connectClient(), BYTES_PER_SECOND)).isBetween(800, 910);
    }

    @Test
    void moreSpecificQuotaAppliesToAnOpenConnection() {
        setQuota(Match.OMITTED, Match.EXACT, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient client = broker.connectClient();
        assertThat(produceBytes(client, 2 * BYTES_PER_SECOND)).isPositive();

        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, 10 * BYTES_PER_SECOND);
        broker.scheduler.runForMs(1_100);
        assertThat(produceBytes(client, 2 * BYTES_PER_SECOND)).isZero();
    }

    @Test
    void consumerReceivesItsRateAfterOneBurst() {
        setQuota(Match.OMITTED, Match.DEFAULT, QuotaKey.Type.CONSUMER_BYTE_RATE, BYTES_PER_SECOND);
        IntStream.range(0, 100)
                .forEach(_ -> broker.getPartition(topic, 0).addBatch(createBatch(BYTES_PER_SECOND / 10)));
        TestClient client = broker.connectClient();
        long startMs = broker.process.getMonotonicMs();

        int throttleTimeMs = 0;
        for (long offset = 0; offset < 100; ) {
            FetchResponseData response =
                    client.callApi(createFetch(topic, createPosition(0, offset)), 12, FetchResponseData.class);
            offset += TestRequests.listOffsets(
                            TestRequests.listPartitions(response).getFirst())
                    .size();
            throttleTimeMs = response.throttleTimeMs();
            assertThat(throttleTimeMs).isLessThanOrEqualTo(1_000);
        }

        assertThat(broker.process.getMonotonicMs() - startMs + throttleTimeMs).isBetween(9_000L, 9_200L);
    }

    @Test
    void newConsumerConnectionsShareTheRate() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.CONSUMER_BYTE_RATE, BYTES_PER_SECOND);
        IntStream.range(0, 4).forEach(_ -> broker.getPartition(topic, 0).addBatch(createBatch(5 * BYTES_PER_SECOND)));
        long startMs = broker.process.getMonotonicMs();

        for (long offset = 0; offset < 4; offset++) {
            TestClient client = broker.connectClient();
            var request = createFetch(topic, createPosition(0, offset));
            FetchResponseData response = client.callApi(request, 12, FetchResponseData.class);
            if (offset > 0) {
                assertThat(TestRequests.listOffsets(
                                TestRequests.listPartitions(response).getFirst()))
                        .isEmpty();
                assertThat(response.throttleTimeMs()).isBetween(3_900, 5_100);
                response = client.callApi(request, 12, FetchResponseData.class);
            }
            assertThat(TestRequests.listOffsets(
                            TestRequests.listPartitions(response).getFirst()))
                    .containsExactly(offset);
            client.channel.finishAndReleaseAll();
        }

        assertThat(broker.process.getMonotonicMs() - startMs).isBetween(14_000L, 14_100L);
    }

    /** A consumer whose request timeout is shorter than the mute sends only first requests. */
    @Test
    void reconnectingConsumersShareTheRateDuringTheDeficitOfOthers() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.CONSUMER_BYTE_RATE, BYTES_PER_SECOND);
        IntStream.range(0, 100).forEach(_ -> broker.getPartition(topic, 0).addBatch(createBatch(1_000)));
        broker.getPartition(topic, 0).addBatch(createBatch(9 * BYTES_PER_SECOND));
        TestClient established = broker.connectClient();
        fetchRecordCount(established, 99);
        fetchRecordCount(established, 100);

        for (int round = 0; round < 3; round++) {
            int[] recordCounts = IntStream.range(0, 20)
                    .map(_ -> fetchRecordCount(broker.connectClient(), 0))
                    .toArray();
            assertThat(Arrays.copyOf(recordCounts, 5)).doesNotContain(0);
            assertThat(Arrays.stream(recordCounts).sum()).isBetween(round == 0 ? 90 : 45, round == 0 ? 100 : 50);
            broker.scheduler.runForMs(1_000);
        }
    }

    @Test
    void deficitIsRepaidWhileNewConsumersConnect() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.CONSUMER_BYTE_RATE, BYTES_PER_SECOND);
        IntStream.range(0, 100).forEach(_ -> broker.getPartition(topic, 0).addBatch(createBatch(1_000)));
        TestClient established = broker.connectClient();

        for (int round = 0; round < 10; round++) {
            int throttleTimeMs = established
                    .callApi(createFetch(topic, createPosition(0, 0)), 12, FetchResponseData.class)
                    .throttleTimeMs();
            assertThat(throttleTimeMs).isLessThan(3_000);
            for (int elapsedMs = 0; elapsedMs < throttleTimeMs; elapsedMs += 250) {
                fetchRecordCount(broker.connectClient(), 0);
                broker.scheduler.runForMs(250);
            }
        }
    }

    @Test
    void reconnectingConsumerGetsRecordsWhileOtherFirstFetchesUseTheirRate() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.CONSUMER_BYTE_RATE, BYTES_PER_SECOND);
        broker.getPartition(topic, 0).addBatch(createBatch(2 * BYTES_PER_SECOND));

        int recordCount = 0;
        for (int round = 0; round < 30; round++) {
            fetchRecordCount(broker.connectClient(), 0);
            recordCount += fetchRecordCount(broker.connectClient(), 0);
            broker.scheduler.runForMs(5_000);
        }

        assertThat(recordCount).isPositive();
    }

    private int fetchRecordCount(TestClient client, long offset) {
        FetchResponseData response = client.callApi(
                createFetch(topic, createPosition(0, offset)).setMaxWaitMs(0), 12, FetchResponseData.class);
        return TestRequests.listOffsets(TestRequests.listPartitions(response).getFirst())
                .size();
    }

    @Test
    void newProducerConnectionWaitsForTheDeficit() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        produceBytes(broker.connectClient(), 5 * BYTES_PER_SECOND);
        TestClient client = broker.connectClient();

        client.sendRequest(createProduce(topic, createBatch(10)), 12);

        assertThat(client.hasResponseWithin(3_900)).isFalse();
        assertThat(broker.getPartition(topic, 0).batches).hasSize(1);
        assertThat(client.hasResponseWithin(200)).isTrue();
    }

    /** A former leader forwards no batch of a connection that it has not read for a second. */
    @ParameterizedTest
    @CsvSource({"10, true", "300000, false"})
    void readsALimitedInputWhileTheFirstRequestWaitsForTheDeficit(int valueSize, boolean expectsReading) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        produceBytes(broker.connectClient(), 5 * BYTES_PER_SECOND);
        TestClient client = connectSoftware("apache-kafka-java");

        for (int i = 0; i < 5; i++) {
            client.sendRequest(createProduce(topic, createBatch(valueSize)), 12);
        }
        broker.scheduler.runForMs(2_000);

        assertThat(client.channel.config().isAutoRead()).isEqualTo(expectsReading);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 3", "1, 1"})
    void closingAConnectionDoesNotEndItsMute(short acks, int expectedBatchCount) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient client = broker.connectClient();
        for (int i = 0; i < 3; i++) {
            client.sendWithoutResponse(
                    createProduce(topic, createBatch(3 * BYTES_PER_SECOND)).setAcks(acks), 12);
        }
        client.channel.finishAndReleaseAll();

        broker.scheduler.runForMs(1_900);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(1);
        broker.scheduler.runForMs(3_200);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(expectedBatchCount);
    }

    @Test
    void closedConnectionKeepsItsRequestsWhileOthersUseTheRequestMemory() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient other = broker.connectClient();
        byte[] frame = other.encodeRequest(createProduce(topic, createBatch(3 << 20)), 12);
        other.sendBytes(Arrays.copyOf(frame, frame.length - 1));

        produceWithoutAcksAndClose(3);

        broker.scheduler.runForMs(6_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(3);
    }

    @Test
    void closedConnectionsRetainHalfOfTheRequestMemory() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);

        produceWithoutAcksAndClose(8);
        produceWithoutAcksAndClose(2);
        broker.scheduler.runForMs(40_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(8);

        produceWithoutAcksAndClose(2);
        broker.scheduler.runForMs(3_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(10);
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void requestsOfAClosedConnectionPrecedeThoseOfALaterConnection(int requestCount) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient established = broker.connectClient();
        produceBytes(established, 10);
        produceBytes(broker.connectClient(), 2 * BYTES_PER_SECOND);

        produceWithoutAcksAndClose(requestCount);
        // The balance now stays negative until after the closed connection's last request is due.
        produceBytes(established, BYTES_PER_SECOND);
        TestClient later = broker.connectClient();
        sendBatches(later, 1, 10);

        for (int i = 1; i <= requestCount; i++) {
            broker.scheduler.runForMs(i == 1 ? 1_100 : 3_000);
            assertThat(broker.getPartition(topic, 0).batches.size()).isEqualTo(3 + i);
        }
        broker.scheduler.runForMs(4_000);
        broker.getPartition(topic, 0).commitBatches();
        var response = later.receiveResponse(ProduceResponseData.class)
                .responses()
                .iterator()
                .next();
        assertThat(response.partitionResponses().getFirst().baseOffset()).isEqualTo(3 + requestCount);
    }

    @Test
    void waitingRequestsOfAClosedConnectionDoNotThrottleAnOpenConnection() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient established = broker.connectClient();
        produceBytes(established, 10);

        produceWithoutAcksAndClose(8);
        assertThat(produceBytes(established, 10)).isBetween(1_900, 2_100);

        broker.scheduler.runForMs(22_000);
        assertThat(produceBytes(established, BYTES_PER_SECOND)).isBetween(1_900, 2_100);
    }

    /** Two open connections with these requests of 3 s would each be throttled for 6 s. */
    @Test
    void closedAndOpenConnectionsShareTheRate() {
        assertThat(measureMaxThrottleTimeMs(1, 8)).isLessThan(7_100);
    }

    @Test
    void throttleTimeDoesNotGrowWhileFirstRequestsUseTheRate() {
        assertThat(measureMaxThrottleTimeMs(8, 1)).isLessThan(7_100);
    }

    /** Closed connections cause the deficit. New connections send the whole rate, and become overdue after 15 s. */
    @Test
    void overdueRequestsAndAnEstablishedConnectionShareTheRate() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        TestClient established = broker.connectClient();
        produceBytes(established, 10);
        queueRequestsOfClosedConnections();
        long startMs = broker.process.getMonotonicMs();

        for (int round = 0; round < 40; round++) {
            sendBatches(broker.connectClient(), 1, BYTES_PER_SECOND / 10);
            sendBatches(broker.connectClient(), 1, BYTES_PER_SECOND / 10);
            int throttleTimeMs = produceBytes(established, BYTES_PER_SECOND / 10);
            assertThat(throttleTimeMs).isBetween(1_900, 2_100);
            broker.scheduler.runForMs(throttleTimeMs);
        }

        // The reservations are stored at the rate, and all other requests together at no more than the rate.
        long elapsedSeconds = (broker.process.getMonotonicMs() - startMs) / 1_000;
        assertThat((long) broker.getPartition(topic, 0).batches.size() - elapsedSeconds)
                .isBetween(elapsedSeconds * 3 / 4, elapsedSeconds);
        broker.scheduler.runForMs(400_000);
    }

    @Test
    void largePacedRequestDoesNotDelayAnOverdueOneBeyondItsTimeout() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        TestClient established = broker.connectClient();
        produceBytes(established, 10);
        queueRequestsOfClosedConnections();
        produceBytes(established, 5 * BYTES_PER_SECOND);
        TestClient client = broker.connectClient();

        sendBatches(client, 1, 10);
        broker.scheduler.runForMs(29_000);
        broker.getPartition(topic, 0).commitBatches();
        broker.scheduler.runForMs(10);
        boolean hasResponded = client.hasResponse();
        broker.scheduler.runForMs(400_000);

        assertThat(hasResponded).isTrue();
    }

    @Test
    void requestsThatArePipelinedBehindOverdueOnesStayWithinTheRate() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        for (int second = 0; second < 180; second++) {
            sendBatches(connectSoftware("apache-kafka-java"), 5, BYTES_PER_SECOND / 10);
            broker.scheduler.runForMs(1_000);
            broker.getPartition(topic, 0).commitBatches();
        }
        int batchCount = broker.getPartition(topic, 0).batches.size();
        broker.scheduler.runForMs(1_000_000);

        assertThat(batchCount).isBetween(150, 225);
    }

    @Test
    @ExpectedToFail(value = "pipelined-burst-blocks-new-producers", withExceptions = AssertionError.class)
    void pipelinedBurstDoesNotDelayAFirstRequestBeyondItsTimeout() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        produceBytes(broker.connectClient(), BYTES_PER_SECOND / 2);
        sendBatches(connectSoftware("apache-kafka-java"), 5, 2 * BYTES_PER_SECOND);
        broker.scheduler.runForMs(5_000);

        sendBatches(broker.connectClient(), 1, 10);
        broker.scheduler.runForMs(29_000);
        int batchCount = broker.getPartition(topic, 0).batches.size();
        broker.scheduler.runForMs(400_000);

        assertThat(batchCount).isEqualTo(7);
    }

    /** Each client expires its batch after 120 s, the default delivery timeout, and stays connected. */
    @Test
    @ExpectedToFail(value = "quota-goes-to-expired-requests", withExceptions = AssertionError.class)
    void firstRequestsAreNotStoredAfterTheirDeliveryTimeout() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        for (int second = 0; second < 60; second++) {
            sendBatches(connectSoftware("apache-kafka-java"), 5, BYTES_PER_SECOND / 10);
            broker.scheduler.runForMs(1_000);
        }
        broker.scheduler.runForMs(120_000);
        int expectedCount = broker.getPartition(topic, 0).batches.size();
        broker.scheduler.runForMs(1_000_000);

        assertThat(broker.getPartition(topic, 0).batches.size()).isEqualTo(expectedCount);
    }

    /** Causes a deficit of 200 s at a tenth of {@link #BYTES_PER_SECOND}. */
    private void queueRequestsOfClosedConnections() {
        IntStream.range(0, 200).forEach(_ -> {
            TestClient client = broker.connectClient();
            client.sendWithoutResponse(
                    createProduce(topic, createBatch(BYTES_PER_SECOND / 10)).setAcks((short) 0), 12);
            client.channel.finishAndReleaseAll();
        });
    }

    private int measureMaxThrottleTimeMs(int closedConnectionCount, int requestsPerConnection) {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        TestClient established = broker.connectClient();
        produceBytes(established, 10);
        IntStream.range(0, closedConnectionCount).forEach(_ -> produceWithoutAcksAndClose(requestsPerConnection));

        int maxThrottleTimeMs = 0;
        for (int round = 0; round < 3; round++) {
            int throttleTimeMs = produceBytes(established, 3 * BYTES_PER_SECOND);
            maxThrottleTimeMs = Math.max(maxThrottleTimeMs, throttleTimeMs);
            broker.scheduler.runForMs(throttleTimeMs);
        }
        broker.scheduler.runForMs(24_000);
        return maxThrottleTimeMs;
    }

    @Test
    void discardedRequestsAreNotCharged() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        produceWithoutAcksAndClose(8);
        IntStream.range(0, 5).forEach(_ -> produceWithoutAcksAndClose(1));

        broker.scheduler.runForMs(24_000);
        sendBatches(broker.connectClient(), 1, 10);

        assertThat(broker.getPartition(topic, 0).batches.size()).isEqualTo(9);
    }

    private void produceWithoutAcksAndClose(int requestCount) {
        TestClient client = broker.connectClient();
        for (int i = 0; i < requestCount; i++) {
            client.sendWithoutResponse(
                    createProduce(topic, createBatch(3 * BYTES_PER_SECOND)).setAcks((short) 0), 12);
        }
        client.channel.finishAndReleaseAll();
        broker.scheduler.runForMs(10);
    }

    @Test
    void closedConnectionsPassTheQuotaOneAtATime() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND);
        for (int i = 0; i < 5; i++) {
            TestClient client = broker.connectClient();
            client.sendWithoutResponse(
                    createProduce(topic, createBatch(3 * BYTES_PER_SECOND)).setAcks((short) 0), 12);
            client.channel.finishAndReleaseAll();
        }

        broker.scheduler.runForMs(4_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(2);
        broker.scheduler.runForMs(8_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(5);
    }

    @Test
    void newProducerConnectionIsCompletedWithinItsRequestTimeout() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        produceBytes(broker.connectClient(), 5 * BYTES_PER_SECOND);
        TestClient client = broker.connectClient();

        client.sendRequest(createProduce(topic, createBatch(10)), 12);
        boolean hasResponded = client.hasResponseWithin(30_000);
        client.receiveResponse(ProduceResponseData.class);

        assertThat(hasResponded).isTrue();
    }

    @Test
    void overdueRequestsOfNewConnectionsShareTheRate() {
        setQuota(Match.DEFAULT, Match.OMITTED, QuotaKey.Type.PRODUCER_BYTE_RATE, BYTES_PER_SECOND / 10);
        produceBytes(broker.connectClient(), 9 * BYTES_PER_SECOND);
        for (int i = 0; i < 10; i++) {
            broker.connectClient().sendRequest(createProduce(topic, createBatch(BYTES_PER_SECOND)), 12);
        }

        broker.scheduler.runForMs(14_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(1);
        broker.scheduler.runForMs(2_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(2);
        broker.scheduler.runForMs(20_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(4);
        broker.scheduler.runForMs(55_000);
        assertThat(broker.getPartition(topic, 0).batches).hasSize(11);
    }

    private void setQuota(Match userMatch, Match clientMatch, QuotaKey.Type type, long bytesPerSecond) {
        state.setQuota(
                new QuotaKey(Selector.create(userMatch, "ANONYMOUS"), Selector.create(clientMatch, ""), type),
                bytesPerSecond);
        broker.securityImage = state.createImage();
    }

    /** Returns the throttle time. */
    private int produceBytes(TestClient client, int byteCount) {
        client.sendRequest(createProduce(topic, createBatch(byteCount)), 12);
        broker.scheduler.runForMs(10);
        broker.getPartition(topic, 0).commitBatches();
        return client.receiveResponse(ProduceResponseData.class).throttleTimeMs();
    }
}
