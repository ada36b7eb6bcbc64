package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.PartitionId;
import io.runflat.common.TopicId;
import io.runflat.metadata.SecurityState;
import io.runflat.metadata.security.QuotaKey;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputBarrierTest extends ProduceFixture {
    private static final int NOT_REACHED = -1;
    private static final TopicId OTHER_TOPIC_ID = new TopicId(77, 5);
    private static final int MAX_REQUEST_COUNT = 1_024;

    @BeforeEach
    void sendFirstBatch() {
        produceBatch(createBatch(1));
    }

    @Test
    void waitsForABatchThatIsBeingValidated() {
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(topic, createBatch(3 << 20)), 13);
        AtomicInteger result = startBarrier(topic.id());
        broker.scheduler.runForMs(1_000);
        assertThat(result).hasValue(NOT_REACHED);

        broker.decompressionLoop.setStalled(false);
        broker.scheduler.runForMs(20);
        assertThat(result).doesNotHaveValue(NOT_REACHED);
    }

    @Test
    void waitsForABlockedConnectionOnlyIfItIsAProducerOfTheTopic() {
        partition.autoCommit = false;
        for (int index = 0; index < MAX_REQUEST_COUNT + 10; index++) {
            client.sendRequest(createProduce(topic, createBatch(1)), 13);
        }
        AtomicInteger otherResult = startBarrier(OTHER_TOPIC_ID);
        AtomicInteger result = startBarrier(topic.id());
        broker.scheduler.runForMs(1_000);
        assertThat(otherResult).hasValue(1 + MAX_REQUEST_COUNT);
        assertThat(result).hasValue(NOT_REACHED);

        partition.commitBatches();
        broker.scheduler.runForMs(100);
        assertThat(result).hasValue(1 + MAX_REQUEST_COUNT + 10);
    }

    @Test
    void waitsForAThrottledConnectionOnlyIfItIsAProducerOfThePartition() {
        SecurityState state = new SecurityState();
        state.setQuota(
                new QuotaKey(
                        QuotaKey.Selector.create(QuotaKey.Match.DEFAULT, ""),
                        QuotaKey.Selector.create(QuotaKey.Match.OMITTED, ""),
                        QuotaKey.Type.PRODUCER_BYTE_RATE),
                1_000L);
        broker.securityImage = state.createImage();
        for (int index = 0; index < 200; index++) {
            client.sendRequest(createProduce(topic, createBatch(20_000)), 13);
        }
        broker.scheduler.runForMs(100);
        AtomicInteger result = startBarrier(topic.id());
        AtomicInteger otherResult = new AtomicInteger(NOT_REACHED);
        pollBarrier(new PartitionId(topic.id(), 1), getNowMs(), otherResult);

        broker.scheduler.runForMs(1_000);

        assertThat(otherResult).doesNotHaveValue(NOT_REACHED);
        assertThat(result).hasValue(NOT_REACHED);
    }

    /** Held batches may occupy the memory, or the requests in flight, for which the connection waits. */
    @Test
    void skipsABlockedProducerWhileAFlushOfThisBrokerIsStalled() {
        partition.autoCommit = false;
        for (int index = 0; index < MAX_REQUEST_COUNT + 10; index++) {
            client.sendRequest(createProduce(topic, createBatch(1)), 13);
        }
        broker.scheduler.runForMs(100);
        long flushTimeMs = getNowMs();
        AtomicInteger result = startBarrier(topic.id());
        broker.scheduler.runForMs(1_000);
        broker.clientInput.recordStalledFlush();
        broker.scheduler.runForMs(50);
        assertThat(result).hasValue(1 + MAX_REQUEST_COUNT);

        partition.commitBatches();
        broker.scheduler.runForMs(100);
        assertThat(partition.batches).hasSize(1 + MAX_REQUEST_COUNT + 10);
        assertThat(partition.lastMinArrivalTimeMs).isLessThan(flushTimeMs);
    }

    @Test
    void laterRequestOfAnIdleConnectionIsNotDatedBeforeTheBarrier() {
        long flushTimeMs = getNowMs();
        AtomicInteger result = startBarrier(topic.id());
        broker.scheduler.runUntil(() -> result.get() != NOT_REACHED, 1_000);
        produceBatch(createBatch(2));

        assertThat(partition.lastMinArrivalTimeMs).isGreaterThanOrEqualTo(flushTimeMs);
    }

    @Test
    void queriesShareOneScanOfTheConnections() {
        long timeMs = getNowMs();
        long startCount = broker.scheduler.getEventCount();
        for (int index = 0; index < 100_000; index++) {
            assertThat(broker.clientInput.hasDispatchedInput(new PartitionId(topic.id(), 0), timeMs))
                    .isFalse();
        }
        broker.scheduler.runForMs(100);

        assertThat(broker.clientInput.hasDispatchedInput(new PartitionId(topic.id(), 0), timeMs))
                .isTrue();
        assertThat(broker.scheduler.getEventCount() - startCount).isLessThan(1_000);
    }

    /** The held batch may wait for the broker that has requested this barrier. */
    @Test
    void dispatchesTheRequestsOfAConnectionWhoseCloseWaitsForAHeldBatch() {
        partition.forwardsBatches = true;
        produceBatch(createBatch(1));
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(1)), 13);
        broker.scheduler.runForMs(500);
        client.sendRequest(createProduce(topic, createBatch(1)), 13);
        broker.scheduler.runForMs(500);
        assertThat(partition.batches).hasSize(3);

        AtomicInteger result = startBarrier(topic.id());
        broker.scheduler.runForMs(100);

        assertThat(result).hasValue(4);
    }

    @Test
    void doesNotWaitForTheRestOfARequest() {
        client.sendBytes(Arrays.copyOf(client.encodeRequest(createProduce(topic, createBatch(2)), 13), 30));
        AtomicInteger result = startBarrier(topic.id());
        broker.scheduler.runForMs(60);

        assertThat(result).hasValue(1);
    }

    /** The result is set to the partition's batch count when the barrier is reached. */
    private AtomicInteger startBarrier(TopicId topicId) {
        AtomicInteger result = new AtomicInteger(NOT_REACHED);
        pollBarrier(new PartitionId(topicId, 0), getNowMs(), result);
        return result;
    }

    private void pollBarrier(PartitionId partitionId, long timeMs, AtomicInteger result) {
        if (broker.clientInput.hasDispatchedInput(partitionId, timeMs)) {
            result.set(partition.batches.size());
        } else {
            broker.scheduler.scheduleMs(1, () -> pollBarrier(partitionId, timeMs, result));
        }
    }

    private long getNowMs() {
        return broker.decompressionLoop.getClock().getMonotonicMs();
    }
}
