package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.TopicInfo;
import io.runflat.testkit.AllocationMeter;
import java.util.Collections;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData;
import org.junit.jupiter.api.Test;

/** The limit holds without escape analysis. It includes the heap buffers of the simulated socket. */
class ProduceAllocationTest extends ProduceFixture {
    private static final int MAX_BYTES_PER_BATCH = 288;
    private static final int SMALL_COUNT = 30;
    private static final int LARGE_COUNT = 330;
    private static final int ROUND_COUNT = 9;

    private final TopicInfo wideTopic = broker.createTopic("wide", LARGE_COUNT);

    @Test
    void batchAllocatesFewBytesFromItsFrameToItsResponse() {
        IntStream.range(0, LARGE_COUNT).forEach(index -> broker.getPartition(wideTopic, index).discardsBatches = true);

        long byteCount = measureRequest(LARGE_COUNT) - measureRequest(SMALL_COUNT);

        assertThat(broker.getPartition(wideTopic, LARGE_COUNT - 1).discardedCount)
                .isEqualTo(ROUND_COUNT);
        assertThat(byteCount / (LARGE_COUNT - SMALL_COUNT)).isLessThanOrEqualTo(MAX_BYTES_PER_BATCH);
    }

    private long measureRequest(int batchCount) {
        ProduceRequestData request = createProduce(
                wideTopic, Collections.nCopies(batchCount, createBatch(1)).toArray(byte[][]::new));
        long minBytes = Long.MAX_VALUE;
        for (int round = 0; round < ROUND_COUNT; round++) {
            client.sendRequest(request, 13);
            minBytes = Math.min(minBytes, AllocationMeter.measureBytes(() -> broker.scheduler.runForMs(5)));
            assertThat(receiveResults()).hasSize(batchCount).allMatch(result -> result.errorCode() == 0);
        }
        return minBytes;
    }
}
