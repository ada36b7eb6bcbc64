package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestBatches.createIdempotentBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.TopicInfo;
import io.runflat.replication.PartitionError;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceTest extends ProduceFixture {
    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
    void appendsEachBatchToItsPartitionOnEveryShard(int version) {
        byte[][] batches =
                IntStream.range(0, 20).mapToObj(TestBatches::createBatch).toArray(byte[][]::new);
        batches[4] = null;

        List<PartitionProduceResponse> results = sendProduce(createProduce(topic, batches), version);

        for (int index = 0; index < 20; index++) {
            assertThat(results.get(index).index()).isEqualTo(index);
            assertThat(getError(results.get(index))).isEqualTo(index == 4 ? Errors.INVALID_RECORD : Errors.NONE);
            assertThat(broker.getPartition(topic, index).getSizeBytes())
                    .isEqualTo(index == 4 ? 0 : batches[index].length);
        }
    }

    @Test
    void rejectsInvalidAcksAndTheOffsetsTopic() {
        TopicInfo offsets = broker.createTopic(TopicInfo.OFFSETS_TOPIC_NAME, 1);

        assertThat(getError(
                        sendProduce(createProduce(offsets, createBatch(1)), 13).getFirst()))
                .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
        assertThat(getError(sendProduce(createProduce(topic, createBatch(1)).setAcks((short) 2), 13)
                        .getFirst()))
                .isEqualTo(Errors.INVALID_REQUIRED_ACKS);
    }

    @Test
    void reportsThePartitionsLogAppendTime() {
        TopicInfo stamped = broker.createTopic("stamped", 1, Map.of("message.timestamp.type", "LogAppendTime"));
        long nowMs = FakePartition.LOG_APPEND_TIME_MS;

        PartitionProduceResponse result = sendProduce(createProduce(stamped, createBatch("gzip", 10, 1, 2)), 13)
                .getFirst();

        RecordBatch stored = TestBatches.wrapBatch(
                        broker.getPartition(stamped, 0).batches.getFirst().array())
                .firstBatch();
        assertThat(result.logAppendTimeMs()).isEqualTo(nowMs);
        assertThat(stored.isValid()).isTrue();
        assertThat(stored.timestampType()).isEqualTo(TimestampType.LOG_APPEND_TIME);
        assertThat(stored.maxTimestamp()).isEqualTo(nowMs);
    }

    @Test
    void rejectsTheIdOfADeletedTopicAfterItsNameIsReused() {
        broker.deleteTopic(topic);
        assertThat(getError(
                        sendProduce(createProduce(topic, createBatch(1)), 12).getFirst()))
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        TopicInfo successor = broker.createTopic("events", 1);

        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
        assertThat(broker.getPartition(successor, 0).batches).isEmpty();
    }

    @Test
    void hintsAtTheNewLeaderFromVersionTen() {
        broker.setLeader(topic, 0, 2, 6);

        ProduceResponseData response =
                client.callApi(createProduce(topic, createBatch(1)), 10, ProduceResponseData.class);

        PartitionProduceResponse result =
                response.responses().iterator().next().partitionResponses().getFirst();
        assertThat(getError(result)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(result.currentLeader().leaderId()).isEqualTo(2);
        assertThat(result.currentLeader().leaderEpoch()).isEqualTo(6);
        assertThat(response.nodeEndpoints().find(2).host()).isEqualTo("external2");
        assertThat(getError(sendProduce(createProduce(topic, createBatch(2)), 9).getFirst()))
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void isolatedBrokerClosesTheConnectionOfAClientWithoutASoftwareName() {
        broker.isolated = true;

        client.sendRequest(createProduce(topic, createBatch(10)), 7);

        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(partition.getHighWatermark()).isZero();
    }

    @Test
    void sendsNoResponseWithoutAcksAndClosesOnError() {
        client.sendWithoutResponse(createProduce(topic, createBatch(1)).setAcks((short) 0), 13);
        assertThat(sendProduce(createProduce(topic, createBatch(1)).setAcks((short) 1), 13)
                        .getFirst()
                        .baseOffset())
                .isEqualTo(1);

        partition.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        client.sendWithoutResponse(createProduce(topic, createBatch(1)).setAcks((short) 0), 13);
        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(client.hasResponseWithin(10)).isFalse();
    }

    @Test
    void rejectsPipelinedBatchesUntilTheRejectedBatchIsRetried() {
        partition.appendError = PartitionError.STORAGE_ERROR;
        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        partition.appendError = PartitionError.NONE;

        assertThat(sendProduce(createProduce(topic, createBatch(2), createBatch(2)), 13))
                .extracting(ProduceTest::getError)
                .containsExactly(Errors.NOT_ENOUGH_REPLICAS, Errors.NONE);
        assertThat(partition.batches).isEmpty();

        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.NONE);
        assertThat(produceBatch(createBatch(2))).isEqualTo(Errors.NONE);
    }

    /** Attempts count only on one connection, so each needs its own history. */
    @Test
    void rejectionOnOneConnectionDoesNotAffectAnother() {
        partition.appendError = PartitionError.STORAGE_ERROR;
        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        partition.appendError = PartitionError.NONE;

        broker.connectClient().callApi(createProduce(topic, createBatch(2)), 13, ProduceResponseData.class);

        assertThat(partition.batches).hasSize(1);
    }

    @Test
    void rejectsPipelinedBatchesForAsLongAsTheRejectionIsUnsent() {
        broker.getPartition(topic, 1).autoCommit = false;
        partition.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        client.sendRequest(createProduce(topic, createBatch(1), createBatch(1)), 13);
        broker.scheduler.runForMs(1000);
        partition.appendError = PartitionError.NONE;
        client.sendRequest(createProduce(topic, createBatch(2)), 13);
        broker.getPartition(topic, 1).commitBatches();
        receiveResults();

        assertThat(getError(receiveResults().getFirst())).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        broker.scheduler.runForMs(60);
        assertThat(produceBatch(createBatch(3)))
                .as("a producer that does not retry")
                .isEqualTo(Errors.NONE);
    }

    @Test
    void rejectsPipelinedBatchesAfterAnUnknownTopicAppears() {
        broker.deleteTopic(topic);
        sendProduce(createProduce(topic, createBatch(1)), 9);
        TopicInfo created = broker.createTopic("events", 1);

        assertThat(getError(
                        sendProduce(createProduce(created, createBatch(2)), 9).getFirst()))
                .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void rejectsReversedRetriesAfterAnUnknownTopicAppears() {
        client.callApi(
                new ApiVersionsRequestData()
                        .setClientSoftwareName("apache-kafka-java")
                        .setClientSoftwareVersion("1"),
                3,
                ApiVersionsResponseData.class);
        broker.deleteTopic(topic);
        List.of(1, 2, 3).forEach(value -> sendProduce(createProduce(topic, createBatch(value)), 9));
        broker.createTopic("events", 1);
        broker.scheduler.runForMs(100);

        assertThat(Stream.of(3, 1, 3, 2, 3)
                        .map(value -> getError(sendProduce(createProduce(topic, createBatch(value)), 9)
                                .getFirst())))
                .containsExactly(
                        Errors.NOT_ENOUGH_REPLICAS, Errors.NONE, Errors.NOT_ENOUGH_REPLICAS, Errors.NONE, Errors.NONE);
    }

    @Test
    void leavesTheOrderOfIdempotentBatchesToTheirSequenceNumbers() {
        partition.appendError = PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER;
        partition.startOffset = 40;
        assertThat(sendProduce(createProduce(topic, createIdempotentBatch(0)), 13)
                        .getFirst()
                        .logStartOffset())
                .isEqualTo(40);
        partition.appendError = PartitionError.STORAGE_ERROR;
        produceBatch(createIdempotentBatch(0));
        partition.appendError = PartitionError.NONE;

        assertThat(produceBatch(createIdempotentBatch(1))).isEqualTo(Errors.NONE);
    }

    @Test
    void namesTheProducerLimitInAnErrorThatTheClientRetries() {
        partition.appendError = PartitionError.TOO_MANY_PRODUCERS;

        assertThat(produceBatch(createIdempotentBatch(0))).isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED);
        PartitionProduceResponse result =
                sendProduce(createProduce(topic, createIdempotentBatch(0)), 10).getFirst();
        assertThat(getError(result)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(result.errorMessage()).contains("limit of producer IDs");
    }

    @Test
    void acknowledgesAcksOneOnlyAfterTheCommit() {
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(10)).setAcks((short) 1), 9);
        assertThat(client.hasResponseWithin(1_000)).isFalse();

        partition.commitBatches();
        assertThat(client.hasResponseWithin(10)).isTrue();
    }
}
