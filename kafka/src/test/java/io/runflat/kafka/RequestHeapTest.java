package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.MAX_WAIT_MS;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.security.SecurityConfig;
import io.runflat.metadata.TopicInfo;
import java.util.Collections;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RequestHeapTest {
    /** One request for this many partitions exhausts a budget. */
    private static final int PARTITION_COUNT = 600;

    @AutoClose
    private final TestBroker broker = new TestBroker(SecurityConfig.DISABLED, 256 * 1024);

    private final TopicInfo topic = broker.createTopic("events", 2 * PARTITION_COUNT);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();
    private final TestClient otherClient = broker.connectClient();

    @Test
    void largeProduceWaitsUntilTheBudgetIsReleased() {
        partition.autoCommit = false;
        client.sendRequest(createWideProduce(PARTITION_COUNT), 7);
        otherClient.sendRequest(createWideProduce(PARTITION_COUNT), 7);
        assertThat(otherClient.hasResponseWithin(100)).isFalse();
        assertThat(partition.batches).hasSize(1);

        partition.autoCommit = true;
        partition.commitBatches();

        assertThat(otherClient.hasResponseWithin(100)).isTrue();
        assertThat(partition.batches).hasSize(2);
    }

    @Test
    void smallProduceRequestsProceedOneAtATimeWhileTheBudgetIsExhausted() {
        broker.getPartition(topic, 1).autoCommit = false;
        otherClient.sendRequest(createWideProduce(PARTITION_COUNT), 7);
        assertThat(otherClient.hasResponseWithin(100)).isFalse();
        partition.autoCommit = false;

        client.sendRequest(createProduce(topic, createBatch(10)), 7);
        client.sendRequest(createProduce(topic, createBatch(20)), 7);
        assertThat(client.hasResponseWithin(100)).isFalse();
        assertThat(partition.batches).hasSize(2);

        partition.autoCommit = true;
        partition.commitBatches();
        client.receiveResponse(ProduceResponseData.class);
        client.receiveResponse(ProduceResponseData.class);
        assertThat(partition.batches).hasSize(3);
        broker.getPartition(topic, 1).commitBatches();
    }

    @Test
    void largeFetchWaitsForAnotherButDelaysNoProduce() {
        client.sendRequest(createWideFetch(PARTITION_COUNT), 4);
        otherClient.sendRequest(createWideFetch(PARTITION_COUNT).setMaxWaitMs(0), 4);
        assertThat(otherClient.hasResponseWithin(MAX_WAIT_MS / 2)).isFalse();

        TestClient producer = broker.connectClient();
        producer.sendRequest(createWideProduce(PARTITION_COUNT), 7);

        assertThat(producer.hasResponseWithin(MAX_WAIT_MS / 5)).isTrue();
        assertThat(otherClient.hasResponseWithin(100)).isTrue();
    }

    @Test
    void requestAboveTwiceTheBudgetClosesTheConnection() {
        client.sendRequest(createWideProduce(2 * PARTITION_COUNT), 7);
        otherClient.sendRequest(createWideFetch(2 * PARTITION_COUNT), 4);

        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(otherClient.isClosedWithin(10)).isTrue();
        assertThat(partition.batches).isEmpty();
    }

    @Test
    void longPollDoesNotKeepThePoolExhausted() {
        client.sendRequest(createWideFetch(PARTITION_COUNT).setMaxWaitMs(60_000), 4);
        broker.scheduler.runForMs(100);

        otherClient.sendRequest(createWideFetch(PARTITION_COUNT).setMaxWaitMs(0), 4);

        assertThat(otherClient.hasResponseWithin(1_000)).isTrue();
    }

    private ProduceRequestData createWideProduce(int partitionCount) {
        return createProduce(
                topic, Collections.nCopies(partitionCount, createBatch(10)).toArray(byte[][]::new));
    }

    private FetchRequestData createWideFetch(int partitionCount) {
        return createFetch(
                topic,
                IntStream.range(0, partitionCount)
                        .mapToObj(index -> createPosition(index, 0))
                        .toArray(FetchPartition[]::new));
    }
}
