package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.connection.MetadataRefreshTrigger;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.Test;

/** The connection of a producer whose batches are forwarded is closed, so that it refreshes its metadata. */
class ForwardedProducerTest extends ProduceFixture {
    @Test
    void closesTheConnectionWithinTheThrottleTime() {
        assertThat(produceValue(1).throttleTimeMs()).isZero();
        assertThat(client.isClosedWithin(1_000)).isFalse();
        partition.forwardsBatches = true;

        assertThat(produceValue(2).throttleTimeMs()).isEqualTo(MetadataRefreshTrigger.THROTTLE_TIME_MS);
        assertThat(client.isClosedWithin(MetadataRefreshTrigger.THROTTLE_TIME_MS - 50))
                .isTrue();
    }

    @Test
    void respondsToARequestInTransitWellBeforeTheClose() {
        partition.forwardsBatches = true;
        produceValue(1);
        broker.scheduler.runForMs(90);

        assertThat(produceValue(2).throttleTimeMs()).isEqualTo(MetadataRefreshTrigger.THROTTLE_TIME_MS);
        assertThat(client.isClosedWithin(90)).isFalse();
        assertThat(client.isClosedWithin(60)).isTrue();
    }

    @Test
    void awaitsPendingCommitsAndAppendsNoLaterBatch() {
        partition.forwardsBatches = true;
        produceValue(1);
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(2)), 13);
        broker.scheduler.runForMs(500);
        client.sendRequest(createProduce(topic, createBatch(3)), 13);
        assertThat(client.isClosedWithin(5_000)).isFalse();
        assertThat(partition.batches).hasSize(2);

        partition.commitBatches();

        assertThat(client.receiveResponse(ProduceResponseData.class).throttleTimeMs())
                .isPositive();
        assertThat(client.isClosedWithin(150)).isTrue();
    }

    @Test
    void closesALibrdkafkaConnectionOnlyOnceItsReconnectionBackoffIsReset() {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2"),
                3,
                ApiVersionsResponseData.class);
        partition.forwardsBatches = true;
        produceValue(1);

        assertThat(client.isClosedWithin(10_500)).isFalse();
        assertThat(client.isClosedWithin(1_000)).isTrue();
    }

    private ProduceResponseData produceValue(int value) {
        return client.callApi(createProduce(topic, createBatch(value)), 13, ProduceResponseData.class);
    }
}
