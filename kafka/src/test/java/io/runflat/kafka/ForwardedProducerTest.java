package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.connection.MetadataRefreshTrigger;
import io.runflat.replication.PartitionError;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer whose batches are forwarded learns of their leader. */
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

    @ParameterizedTest
    @CsvSource({"7,-1", "10,2"})
    void givesLibrdkafkaALeaderHintInsteadOfAClose(int version, int expectedLeaderId) {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2"),
                3,
                ApiVersionsResponseData.class);
        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH + 1);
        partition.forwardsBatches = true;
        var response = client.callApi(createProduce(topic, createBatch(1)), version, ProduceResponseData.class);
        var result = response.responses().iterator().next().partitionResponses().getFirst();

        assertThat(getError(result)).isEqualTo(Errors.NONE);
        assertThat(result.currentLeader().leaderId()).isEqualTo(expectedLeaderId);
        assertThat(response.nodeEndpoints().find(2) != null).isEqualTo(expectedLeaderId == 2);
        assertThat(response.throttleTimeMs()).isZero();
        assertThat(client.isClosedWithin(30_000)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"librdkafka,KAFKA_STORAGE_ERROR", "apache-kafka-java,NOT_LEADER_OR_FOLLOWER"})
    void rejectsWithAnErrorThatTheClientCountsAsARetry(String softwareName, Errors expectedError) {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("2"),
                3,
                ApiVersionsResponseData.class);
        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH + 1);
        partition.appendError = PartitionError.NOT_LEADER_OR_FOLLOWER;
        var result = produceValue(1)
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst();

        assertThat(getError(result)).isEqualTo(expectedError);
        assertThat(result.currentLeader().leaderId()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"kafka-python-producer-1,0", "billing,1"})
    void makesKafkaPythonCloseItsConnection(String clientId, int firstCorrelationId) {
        client.clientId = clientId;
        client.nextCorrelationId = firstCorrelationId;
        partition.forwardsBatches = true;
        for (int value = 1; value <= 30; value++) {
            assertThat(produceValue(value).throttleTimeMs()).isZero();
            broker.scheduler.runForMs(5);
            assertThat(client.getUnparsedByteCount()).isZero();
            assertThat(client.isClosedWithin(5_000)).isFalse();
            assertThat(client.getUnparsedByteCount()).isOne();
        }
    }

    @Test
    void closesTheConnectionOfAReelectedLeaderOnRequest() {
        produceValue(1);
        partition.lastClient.requestClose();
        produceValue(2);

        assertThat(client.isClosedWithin(150)).isTrue();
    }

    @Test
    void metadataThatWaitsBehindABatchNamesTheLeaderAtTheEndOfTheWait() {
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(1)), 13);
        client.sendRequest(new MetadataRequestData().setTopics(null), 13);
        client.sendRequest(createProduce(topic, createBatch(2)), 13);
        broker.scheduler.runForMs(100);
        assertThat(partition.batches).hasSize(2);
        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH + 1);
        partition.commitBatches();
        client.receiveResponse(ProduceResponseData.class);

        MetadataResponseData response = client.receiveResponse(MetadataResponseData.class);
        assertThat(response.topics().find(topic.name()).partitions().getFirst().leaderId())
                .isEqualTo(2);
    }

    @Test
    void secondMetadataRequestBehindABatchBlocksNoLaterBatch() {
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(1)), 13);
        client.sendRequest(new MetadataRequestData().setTopics(null), 13);
        client.sendRequest(new MetadataRequestData().setTopics(null), 13);
        client.sendRequest(createProduce(topic, createBatch(2)), 13);
        broker.scheduler.runForMs(100);

        assertThat(partition.batches).hasSize(2);
    }

    @Test
    void throttlesKafkaPythonOnlyWhileTheBrokerStops() {
        client.clientId = "kafka-python";
        partition.forwardsBatches = true;
        assertThat(produceValue(1).throttleTimeMs()).isZero();
        var _ = broker.server.drainConnections();

        assertThat(produceValue(2).throttleTimeMs()).isEqualTo(MetadataRefreshTrigger.THROTTLE_TIME_MS);
        assertThat(client.isClosedWithin(2_200)).isTrue();
    }

    @Test
    void stoppingBrokerServesLibrdkafkaUntilItHasFollowedTheHint() {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName("librdkafka").setClientSoftwareVersion("2"),
                3,
                ApiVersionsResponseData.class);
        partition.forwardsBatches = true;
        produceValue(1);
        CompletableFuture<Void> drain = broker.server.drainConnections();
        for (int value = 2; value <= 10; value++) {
            broker.scheduler.runForMs(80);
            produceValue(value);
        }

        assertThat(partition.batches).hasSize(10);
        assertThat(client.isClosedWithin(120)).isTrue();
        assertThat(drain).isDone();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppingBrokerWaitsTwoSecondsForKafkaPythonToClose(boolean isClientClosing) {
        client.clientId = "kafka-python";
        produceValue(1);
        CompletableFuture<Void> drain = broker.server.drainConnections();
        assertThat(client.isClosedWithin(1_900)).isFalse();
        assertThat(client.getUnparsedByteCount()).isOne();
        if (isClientClosing) {
            var _ = client.channel.close();
        }
        broker.scheduler.runForMs(isClientClosing ? 20 : 120);

        assertThat(drain).isDone();
    }

    private ProduceResponseData produceValue(int value) {
        return client.callApi(createProduce(topic, createBatch(value)), 13, ProduceResponseData.class);
    }
}
