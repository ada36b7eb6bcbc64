package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.kafka.network.ClientMemory.Pool;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.PartitionError;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Measures the heap that clients make a broker retain, and compares it with what the pools report. */
class RetainedHeapTest {
    /** For the connections themselves, class loading and the test's own objects. */
    private static final long TOLERANCE_BYTES = 4 << 20;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final TestClient client = broker.connectClient();

    @Test
    void fetchSessionRetainsNoTaggedField() {
        int sessionId = client.callApi(
                        createFetch(topic, createPosition(0, 0)).setSessionEpoch(0), 12, FetchResponseData.class)
                .sessionId();

        assertHeapIsCharged(() -> {
            for (int epoch = 1; epoch <= 32; epoch++) {
                var position = createPosition(epoch, 0);
                position.unknownTaggedFields().add(new RawTaggedField(99, new byte[1 << 20]));
                var request =
                        createFetch(topic, position).setSessionId(sessionId).setSessionEpoch(epoch);
                assertThat(client.callApi(request, 12, FetchResponseData.class).errorCode())
                        .isZero();
            }
        });
    }

    @Test
    void refusalsRetainNoRequestHeader() {
        broker.getPartition(topic, 0).appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        client.clientId = "c".repeat(32_000);

        assertHeapIsCharged(() -> {
            for (int i = 0; i < 1_000; i++) {
                long producerId = i;
                byte[] batch = TestBatches.editBatch(
                        TestBatches.createIdempotentBatch(5), bytes -> bytes.putLong(43, producerId));
                client.sendRequest(createProduce(topic, batch), 3);
                var unknownPartition = createProduce(topic, createBatch(1));
                unknownPartition
                        .topicData()
                        .iterator()
                        .next()
                        .partitionData()
                        .getFirst()
                        .setIndex(1 + i);
                client.sendRequest(unknownPartition, 3);
                client.receiveResponse(ProduceResponseData.class);
                client.receiveResponse(ProduceResponseData.class);
            }
        });
    }

    private void assertHeapIsCharged(Runnable load) {
        long initialBytes = measureUnchargedHeap();
        load.run();
        assertThat(measureUnchargedHeap() - initialBytes).isLessThan(TOLERANCE_BYTES);
    }

    private long measureUnchargedHeap() {
        System.gc();
        long chargedBytes =
                EnumSet.complementOf(EnumSet.of(Pool.REQUESTS, Pool.RESPONSES, Pool.OTHER_RESPONSES)).stream()
                        .mapToLong(broker::getUsedBytes)
                        .sum();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() - chargedBytes;
    }
}
