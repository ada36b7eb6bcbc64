package io.runflat.kafka;

import static io.runflat.control.protocol.AllocateProducerIdsRequest.MIN_PRODUCER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.MetadataRecord;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class InitProducerIdTest extends ProduceFixture {

    @Test
    void assignsPrefetchedProducerIdsWhileTheControllerIsDown() {
        broker.scheduler.runForMs(10);
        broker.controllerAvailable = false;

        assertThat(IntStream.range(0, 2 * TestBroker.PRODUCER_ID_BLOCK_SIZE)
                        .mapToObj(_ -> initProducerId(null).producerId() - MIN_PRODUCER_ID))
                .containsExactly(0L, 1L, 2L, 100L, 101L, 102L);
        assertThat(initProducerId(null).errorCode()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());

        broker.controllerAvailable = true;
        broker.scheduler.runForMs(3000);
        assertThat(initProducerId(null).producerId()).isGreaterThan(MIN_PRODUCER_ID + 102);
    }

    @Test
    void servesMoreProducersThanTheReserveInArrivalOrder() {
        int requestCount = 100 * TestBroker.PRODUCER_ID_BLOCK_SIZE;
        for (int count = 0; count < requestCount; count++) {
            client.sendRequest(new InitProducerIdRequestData().setTransactionalId(null), 5);
        }

        assertThat(IntStream.range(0, requestCount)
                        .mapToObj(_ -> client.receiveResponse(InitProducerIdResponseData.class)
                                .producerId()))
                .allMatch(producerId -> producerId >= 0)
                .doesNotHaveDuplicates()
                .isSorted();
    }

    @Test
    void assignsNoIdFromBeforeALossOfProducerState() {
        broker.scheduler.runForMs(10);
        assertThat(initProducerId(null).producerId()).isEqualTo(MIN_PRODUCER_ID);
        long boundId = broker.nextProducerId;
        broker.producerIdBounds = new MetadataRecord.ProducerIdBounds(0, boundId);

        assertThat(initProducerId(null).producerId()).isEqualTo(boundId);

        broker.scheduler.runForMs(10);
        broker.controllerAvailable = false;
        assertThat(IntStream.range(1, 2 * TestBroker.PRODUCER_ID_BLOCK_SIZE)
                        .mapToObj(_ -> initProducerId(null).producerId() - boundId))
                .containsExactly(1L, 2L, 100L, 101L, 102L);
    }

    @Test
    void assignsOutdatedIdsAfterOneTimeoutWhileTheControllerIsDown() {
        broker.scheduler.runForMs(10);
        broker.controllerAvailable = false;
        long boundId = broker.nextProducerId;
        broker.producerIdBounds = new MetadataRecord.ProducerIdBounds(0, boundId);

        assertThat(initProducerId(null).producerId()).isEqualTo(MIN_PRODUCER_ID);
        long startTimeMs = broker.scheduler.getNowMs();
        assertThat(initProducerId(null).producerId()).isEqualTo(MIN_PRODUCER_ID + 1);
        assertThat(broker.scheduler.getNowMs() - startTimeMs).isLessThan(100);

        broker.controllerAvailable = true;
        broker.scheduler.runForMs(3000);
        assertThat(initProducerId(null).producerId()).isGreaterThanOrEqualTo(boundId);
    }

    private InitProducerIdResponseData initProducerId(String transactionalId) {
        return client.callApi(
                new InitProducerIdRequestData().setTransactionalId(transactionalId),
                5,
                InitProducerIdResponseData.class);
    }
}
