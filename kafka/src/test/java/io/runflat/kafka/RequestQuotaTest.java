package io.runflat.kafka;

import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.codec.ThrottleTimes;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.TopicInfo;
import io.runflat.metadata.security.QuotaKey;
import io.runflat.metadata.security.QuotaKey.Match;
import io.runflat.metadata.security.QuotaKey.Selector;
import java.util.List;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each read of the clock takes 100 microseconds, so a request costs about a millisecond. */
class RequestQuotaTest {
    private static final long ONE_PERCENT = QuotaKey.Type.REQUEST_PERCENTAGE.getRateUnit();
    private static final QuotaKey KEY = new QuotaKey(
            Selector.create(Match.OMITTED, ""),
            Selector.create(Match.EXACT, "limited"),
            QuotaKey.Type.REQUEST_PERCENTAGE);

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final SecurityState state = new SecurityState();
    private final TestClient client = connectClient("limited");

    @BeforeEach
    void makeTasksTakeTime() {
        broker.process.setClockReadNanos(100_000);
    }

    @Test
    void requestRateIsProportionalToTheQuotaAndSharedByConnections() {
        List<TestClient> clients = List.of(client, connectClient("limited"), connectClient("limited"));
        setQuota(ONE_PERCENT);
        int singleConnectionCount = countRequests(List.of(client));
        int sharedCount = countRequests(clients);
        setQuota(2 * ONE_PERCENT);

        assertThat((double) countRequests(clients) / sharedCount).isBetween(1.6, 2.4);
        assertThat((double) sharedCount / singleConnectionCount).isBetween(0.5, 1.2);
    }

    @Test
    void everyKindOfResponseHasTheThrottleTimeOfAtMostOneSecond() {
        setQuota(ONE_PERCENT / 1_000);
        describeCluster(client);

        assertThat(describeCluster(client)).isBetween(900, 1_000);
        assertThat(requestMetadata(client, 12)).isBetween(900, 1_000);
        assertThat(requestMetadata(client, 2)).isZero();
        assertThat(client.callApi(
                                createProduce(topic, TestBatches.createIdempotentBatch(0, 10)),
                                12,
                                ProduceResponseData.class)
                        .throttleTimeMs())
                .isBetween(900, 1_000);

        TestClient other = connectClient("other");
        for (int index = 0; index < 3; index++) {
            assertThat(requestMetadata(other, 12))
                    .as("the cached response for another client")
                    .isZero();
        }
    }

    @Test
    void mutesAClientThatIgnoresTheThrottleTimeUntilTheQuotaIsRemoved() {
        setQuota(ONE_PERCENT / 1_000);
        describeCluster(client);
        describeCluster(client);

        client.sendRequest(new DescribeClusterRequestData(), 0);
        assertThat(client.hasResponseWithin(800)).isFalse();
        setQuota(null);

        assertThat(client.receiveResponse(DescribeClusterResponseData.class).throttleTimeMs())
                .isZero();
    }

    @Test
    void setsTheThrottleTimeInEveryVersionThatHasOne() {
        for (ApiKeys key : ApiKeys.clientApis()) {
            for (short version : key.allVersions()) {
                ApiMessage response = key.messageType.newResponse();
                ThrottleTimes.setThrottleTime(response, version, 77);

                assertThat(response.toString().contains("hrottleTimeMs=77"))
                        .as("%s v%s", key, version)
                        .isEqualTo(key.messageType.responseSchemas()[version].get("throttle_time_ms") != null);
            }
        }
    }

    private int countRequests(List<TestClient> clients) {
        long endMs = broker.scheduler.getNowMs() + 20_000;
        int requestCount = 0;
        for (; broker.scheduler.getNowMs() < endMs; requestCount++) {
            assertThat(requestCount).isLessThan(5_000);
            requestMetadata(clients.get(requestCount % clients.size()), 12);
        }
        return requestCount;
    }

    private TestClient connectClient(String clientId) {
        TestClient connected = broker.connectClient();
        connected.clientId = clientId;
        return connected;
    }

    private void setQuota(Long rate) {
        state.setQuota(KEY, rate);
        broker.securityImage = state.createImage();
    }

    private static int describeCluster(TestClient sender) {
        return sender.callApi(new DescribeClusterRequestData(), 0, DescribeClusterResponseData.class)
                .throttleTimeMs();
    }

    private static int requestMetadata(TestClient sender, int version) {
        return sender.callApi(new MetadataRequestData().setTopics(null), version, MetadataResponseData.class)
                .throttleTimeMs();
    }
}
