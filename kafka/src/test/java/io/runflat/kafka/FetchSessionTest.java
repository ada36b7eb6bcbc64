package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.listOffsets;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.protocol.TopicReference;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchSessionTest {
    private static final int PARTITION_COUNT = 30;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", PARTITION_COUNT);
    private final Uuid topicUuid = TopicReference.convertToUuid(topic.id());
    private final TestClient client = broker.connectClient();
    private final long[] offsets = new long[PARTITION_COUNT];
    private int sessionId;
    private int sessionEpoch;

    @Test
    void readsAndReturnsOnlyThePartitionsThatChanged() {
        assertThat(listPartitions(sendInSession(createFullFetch()))).hasSize(PARTITION_COUNT);
        int initialAccessCount = countAccesses();

        broker.getPartition(topic, 7).addBatch(createBatch(10));
        assertThat(listPartitions(sendInSession(createFetch(topic))))
                .extracting(PartitionData::partitionIndex)
                .containsExactly(7);
        assertThat(listPartitions(sendInSession(createFetch(topic, createPosition(7, 1)))))
                .isEmpty();

        assertThat(countAccesses() - initialAccessCount).isEqualTo(1);
    }

    @Test
    void rejectsAnIdlePartitionWhoseLeaderHasLostItsLease() {
        sendInSession(createFullFetch());
        assertThat(listPartitions(sendInSession(createFetch(topic)))).isEmpty();

        broker.leaseHeld = false;
        broker.getPartition(topic, 7).leadershipConfirmed = false;

        assertThat(listPartitions(sendInSession(createFetch(topic))))
                .singleElement()
                .satisfies(partition -> {
                    assertThat(partition.partitionIndex()).isEqualTo(7);
                    assertThat(partition.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
                });
    }

    @Test
    void doesNotReadIdlePartitionsOfASessionlessClient() {
        client.callApi(createFullFetch(), 11, FetchResponseData.class);
        int initialAccessCount = countAccesses();
        broker.getPartition(topic, 7).addBatch(createBatch(10));

        FetchResponseData response = client.callApi(createFullFetch(), 11, FetchResponseData.class);

        assertThat(response.sessionId()).isZero();
        assertThat(listPartitions(response))
                .hasSize(PARTITION_COUNT)
                .flatExtracting(TestRequests::listOffsets)
                .hasSize(1);
        // Besides the read, each partition is accessed once, to confirm its log end.
        assertThat(countAccesses() - initialAccessCount).isEqualTo(1 + PARTITION_COUNT);
        assertThat(listPartitions(
                        client.callApi(createFetch(topic, createPosition(1, 0)), 11, FetchResponseData.class)))
                .hasSize(1);
        assertThat(broker.getPartition(topic, 7).listeners).isEmpty();
    }

    @Test
    void repeatsDataAndErrorsUntilTheClientMovesOrForgetsThePartition() {
        sendInSession(createFullFetch());
        broker.getPartition(topic, 1).addBatch(createBatch(10));
        broker.setLeader(topic, 2, 3, 6);
        broker.scheduler.runForMs(1);
        for (int i = 0; i < 2; i++) {
            assertThat(listPartitions(sendInSession(createFetch(topic))))
                    .extracting(PartitionData::partitionIndex)
                    .containsExactlyInAnyOrder(1, 2);
        }

        var forgotten =
                new FetchRequestData.ForgottenTopic().setTopicId(topicUuid).setPartitions(List.of(1, 2));

        assertThat(listPartitions(sendInSession(createFetch(topic).setForgottenTopicsData(List.of(forgotten)))))
                .isEmpty();
        assertThat(broker.getPartition(topic, 1).listeners).isEmpty();
    }

    @Test
    void rejectsAWrongSessionIdEpochOrTopicIdentification() {
        sendInSession(createFullFetch());
        FetchRequestData request = createFetch(topic).setSessionId(sessionId).setSessionEpoch(1);

        assertThat(getError(broker.connectClient(), request, 18)).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND);
        assertThat(getError(client, request.duplicate().setSessionEpoch(2), 18))
                .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH);
        assertThat(getError(client, request, 12)).isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR);
        assertThat(getError(client, request.duplicate().setSessionEpoch(-1), 18))
                .isEqualTo(Errors.NONE);
        assertThat(getError(client, request, 18)).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND);
    }

    @Test
    void servesWithoutASessionWhenTheCacheIsFull() {
        sendInSession(createFullFetch());
        TopicInfo large = broker.createTopic("large", 5000);
        FetchPartition[] positions = IntStream.range(0, 5000)
                .mapToObj(index -> createPosition(index, 0))
                .toArray(FetchPartition[]::new);

        FetchResponseData response = broker.connectClient()
                .callApi(createFetch(large, positions).setSessionEpoch(0), 18, FetchResponseData.class);

        assertThat(response.sessionId()).isZero();
        assertThat(listPartitions(response)).hasSize(5000);
        assertThat(sendInSession(createFetch(topic)).errorCode()).isZero();
        assertThat(broker.getPartition(large, 0).listeners).isEmpty();
    }

    /** Batches above the partition limit can only be first in a response, and small ones compete for that position. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1 << 20})
    void servesEveryBackloggedPartitionUnderTheByteLimits(int maxBytes) {
        for (int index = 0; index < PARTITION_COUNT; index++) {
            for (int i = 0; i < 200; i++) {
                broker.getPartition(topic, index).addBatch(createBatch(index % 2 == 0 ? 100 : 1000));
            }
        }
        broker.scheduler.runForMs(1000);
        for (int i = 0; i < 2 * PARTITION_COUNT; i++) {
            FetchRequestData request = createFullFetch().setMaxBytes(maxBytes);
            request.topics().getFirst().partitions().forEach(position -> position.setPartitionMaxBytes(200));
            consumeRecords(client.callApi(request, 18, FetchResponseData.class));
        }

        assertThat(offsets).doesNotContain(0L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void deliversEveryRecordOnceAndWithoutDelayToTheJavaSessionHandler(int seed) {
        Random random = new Random(seed);
        int recordCount = 1500;
        for (int i = 0; i < recordCount; i++) {
            FakePartition partition = broker.getPartition(topic, random.nextInt(PARTITION_COUNT));
            byte[] batch = createBatch(random.nextInt(3000));
            broker.scheduler.scheduleNanos(random.nextLong(100_000_000), () -> partition.addBatch(batch));
        }
        FetchSessionHandler handler = new FetchSessionHandler(new LogContext(), TestBroker.BROKER_ID);
        int consumedCount = 0;
        while (consumedCount < recordCount && broker.scheduler.getNowMs() < TestRequests.MAX_WAIT_MS) {
            FetchSessionHandler.Builder builder = handler.newBuilder();
            for (int index = 0; index < PARTITION_COUNT; index++) {
                if (broker.scheduler.getNowMs() > 50 || random.nextInt(10) > 0) {
                    builder.add(
                            new TopicPartition(topic.name(), index),
                            new FetchRequest.PartitionData(topicUuid, offsets[index], -1, 2000, Optional.empty()));
                }
            }
            FetchSessionHandler.FetchRequestData data = builder.build();
            FetchRequest request = FetchRequest.Builder.forConsumer(
                            (short) 18, TestRequests.MAX_WAIT_MS, 1, data.toSend())
                    .setMaxBytes(5000)
                    .metadata(data.metadata())
                    .removed(data.toForget())
                    .build((short) 18);
            FetchResponseData response = client.callApi(request.data(), 18, FetchResponseData.class);
            assertThat(handler.handleResponse(FetchResponse.of(response), (short) 18))
                    .isTrue();
            assertThat(response.sessionId()).isPositive();
            consumedCount += consumeRecords(response);
        }

        assertThat(consumedCount).isEqualTo(recordCount);
        assertThat(broker.scheduler.getNowMs()).isLessThan(TestRequests.MAX_WAIT_MS);
    }

    private int consumeRecords(FetchResponseData response) {
        int recordCount = 0;
        for (PartitionData partition : listPartitions(response)) {
            for (long offset : listOffsets(partition)) {
                assertThat(offset).isEqualTo(offsets[partition.partitionIndex()]++);
                recordCount++;
            }
        }
        return recordCount;
    }

    private FetchRequestData createFullFetch() {
        return createFetch(
                topic,
                IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(index -> createPosition(index, offsets[index]))
                        .toArray(FetchPartition[]::new));
    }

    private FetchResponseData sendInSession(FetchRequestData request) {
        FetchResponseData response = client.callApi(
                request.setSessionId(sessionId).setSessionEpoch(sessionEpoch++), 18, FetchResponseData.class);
        sessionId = response.sessionId();
        assertThat(sessionId).isPositive();
        return response;
    }

    private int countAccesses() {
        return IntStream.range(0, PARTITION_COUNT)
                .map(index -> broker.getPartition(topic, index).accessCount)
                .sum();
    }

    private static Errors getError(TestClient sender, FetchRequestData request, int version) {
        return Errors.forCode(
                sender.callApi(request, version, FetchResponseData.class).errorCode());
    }
}
