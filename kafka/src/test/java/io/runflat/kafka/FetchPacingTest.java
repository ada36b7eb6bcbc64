package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.listOffsets;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.TopicInfo;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which fetches wait for further records while the broker's packets wait in queues. */
class FetchPacingTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();

    @BeforeEach
    void enablePacing() {
        broker.pacingIntervalNanos = 2_000_000;
    }

    @Test
    void tailConsumerGetsTheRecordsOfEightMillisecondsTogether() {
        fetchFirstBatch(10);

        sendSecondFetch(createFetch(topic, createPosition(0, 1)));

        assertThat(client.hasResponseWithin(4)).isFalse();
        partition.addBatch(createBatch(10));
        assertThat(client.hasResponseWithin(5)).isTrue();
        assertThat(receiveOffsets()).containsExactly(1L, 2L);
    }

    @Test
    void nothingWaitsWithoutQueues() {
        broker.pacingIntervalNanos = 0;
        fetchFirstBatch(10);

        sendSecondFetch(createFetch(topic, createPosition(0, 1)));

        assertThat(client.hasResponseWithin(1)).isTrue();
    }

    @Test
    void recordAfterAnIdleIntervalDoesNotWait() {
        fetchFirstBatch(10);
        client.sendRequest(createFetch(topic, createPosition(0, 1)), 18);
        assertThat(client.hasResponseWithin(9)).isFalse();

        partition.addBatch(createBatch(10));

        assertThat(client.hasResponseWithin(1)).isTrue();
    }

    @Test
    void fetchAfterALargeResponseDoesNotWait() {
        fetchFirstBatch(70_000);

        sendSecondFetch(createFetch(topic, createPosition(0, 1)));

        assertThat(client.hasResponseWithin(1)).isTrue();
    }

    @Test
    void replayWithSmallFetchesDoesNotWait() {
        partition.addBatch(createBatch(1_000));
        partition.addBatch(createBatch(1_000));
        client.sendRequest(createFetch(topic, createPosition(0, 0).setPartitionMaxBytes(1_500)), 18);
        assertThat(receiveOffsets()).containsExactly(0L);

        client.sendRequest(createFetch(topic, createPosition(0, 1)), 18);

        assertThat(client.hasResponseWithin(1)).isTrue();
    }

    @Test
    void waitEndsAtTheMaxWait() {
        fetchFirstBatch(10);

        sendSecondFetch(createFetch(topic, createPosition(0, 1)).setMaxWaitMs(2));

        assertThat(client.hasResponseWithin(3)).isTrue();
        assertThat(receiveOffsets()).containsExactly(1L);
    }

    @Test
    void laterRequestEndsTheWait() {
        fetchFirstBatch(10);
        sendSecondFetch(createFetch(topic, createPosition(0, 1)));

        client.sendRequest(new MetadataRequestData(), 13);

        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(receiveOffsets()).containsExactly(1L);
    }

    private void fetchFirstBatch(int valueSize) {
        partition.addBatch(createBatch(valueSize));
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        assertThat(receiveOffsets()).containsExactly(0L);
    }

    private void sendSecondFetch(FetchRequestData request) {
        partition.addBatch(createBatch(10));
        client.sendRequest(request, 18);
    }

    private List<Long> receiveOffsets() {
        return listOffsets(
                listPartitions(client.receiveResponse(FetchResponseData.class)).getFirst());
    }
}
