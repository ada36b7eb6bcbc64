package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.replication.ClientActivity;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InputBarrierTest extends ProduceFixture {
    private static final int NOT_REACHED = -1;
    private static final int MAX_REQUEST_COUNT = 1_024;

    @BeforeEach
    void sendFirstBatch() {
        produceBatch(createBatch(1));
    }

    @Test
    void waitsForABatchThatIsBeingValidated() {
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(topic, createBatch(3 << 20)), 13);
        AtomicInteger result = startBarrier(Set.of());
        broker.scheduler.runForMs(1_000);
        assertThat(result).hasValue(NOT_REACHED);

        broker.decompressionLoop.setStalled(false);
        broker.scheduler.runForMs(20);
        assertThat(result).doesNotHaveValue(NOT_REACHED);
    }

    @Test
    void waitsForABlockedConnectionOnlyIfItIsAProducerOfThePartition() {
        partition.autoCommit = false;
        for (int index = 0; index < MAX_REQUEST_COUNT + 10; index++) {
            client.sendRequest(createProduce(topic, createBatch(1)), 13);
        }
        AtomicInteger otherResult = startBarrier(Set.of());
        AtomicInteger result = startBarrier(Set.of(partition.lastClient));
        broker.scheduler.runForMs(1_000);
        assertThat(otherResult).hasValue(1 + MAX_REQUEST_COUNT);
        assertThat(result).hasValue(NOT_REACHED);

        partition.commitBatches();
        broker.scheduler.runForMs(100);
        assertThat(result).hasValue(1 + MAX_REQUEST_COUNT + 10);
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

        AtomicInteger result = startBarrier(Set.of(partition.lastClient));
        broker.scheduler.runForMs(100);

        assertThat(result).hasValue(4);
    }

    @Test
    void doesNotWaitForTheRestOfARequest() {
        client.sendBytes(Arrays.copyOf(client.encodeRequest(createProduce(topic, createBatch(2)), 13), 30));
        AtomicInteger result = startBarrier(Set.of(partition.lastClient));
        broker.scheduler.runForMs(60);

        assertThat(result).hasValue(1);
    }

    /** The result is set to the partition's batch count when the barrier is reached. */
    private AtomicInteger startBarrier(Set<ClientActivity> producers) {
        AtomicInteger result = new AtomicInteger(NOT_REACHED);
        broker.clientInput.runAfterInput(producers, () -> result.set(partition.batches.size()));
        return result;
    }
}
