package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.RecordBatches;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.ReadStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches over offsets that compaction has removed. */
class FetchGapTest {
    private static final int UNCACHED_PARTITION_COUNT = 5_000;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", UNCACHED_PARTITION_COUNT);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsAGapBatchOnlyBeforeTheHighWatermark(boolean joinsBatches) {
        addGaps(2);
        partition.addBatch(createBatch(10));
        addGaps(2);
        partition.addBatch(createBatch(10));
        addGaps(2);
        partition.joinsBatches = joinsBatches;

        assertThat(fetchEndOffsets(0)).containsExactly(3L, 6L);
        assertThat(fetchEndOffsets(6)).containsExactly(8L);
    }

    @Test
    void sessionContinuesAfterGapsThatPrecedeASlowDiskRead() {
        startSlowReadAfterGaps(1);
        assertThat(receiveEndOffsets()).containsExactly(3L);

        replaceGapsWithRecords();
        assertThat(fetchEndOffsets(0)).containsExactly(4L);
        broker.setLeader(topic, 0, TestBroker.BROKER_ID, TestBroker.LEADER_EPOCH + 1);
        assertThat(fetchEndOffsets(0)).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void clientWithoutACachedSessionAdvancesByAGapBatch() {
        startSlowReadAfterGaps(UNCACHED_PARTITION_COUNT);

        assertThat(receiveEndOffsets()).containsExactly(3L);
    }

    /** librdkafka doubles its fetch size after an empty batch, and KafkaJS ignores it. */
    @ParameterizedTest
    @CsvSource({"librdkafka, 0, 16, true", "other, 1, 11, true", "other, 0, 11, false", "other, 1, 10, false"})
    void clientThatFiltersControlBatchesAdvancesByOne(
            String softwareName, byte isolationLevel, int version, boolean expectsControlBatch) {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"),
                3,
                ApiVersionsResponseData.class);
        addGaps(3);
        var request = createFetch(topic, createPosition(0, 0)).setIsolationLevel(isolationLevel);

        var result = listPartitions(client.callApi(request, version, FetchResponseData.class));

        assertThat(((MemoryRecords) result.getFirst().records()).batches())
                .singleElement()
                .satisfies(batch -> {
                    batch.ensureValid();
                    assertThat(batch.nextOffset()).isEqualTo(3);
                    assertThat(batch.isControlBatch()).isEqualTo(expectsControlBatch);
                });
    }

    private void startSlowReadAfterGaps(int partitionCount) {
        addGaps(3);
        FetchPartition[] positions = IntStream.range(0, partitionCount)
                .mapToObj(index -> createPosition(index, 0))
                .toArray(FetchPartition[]::new);
        client.sendRequest(createFetch(topic, positions), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();
        partition.readStatus = ReadStatus.PENDING;
        partition.addBatch(createBatch(10));
    }

    /** Makes a repeated read of the gaps visible, as a forced election could. */
    private void replaceGapsWithRecords() {
        partition.readStatus = ReadStatus.OK;
        for (int offset = 0; offset < 3; offset++) {
            ByteBuf batch = Unpooled.wrappedBuffer(createBatch(10));
            RecordBatches.setPosition(batch, 0, TestBroker.LEADER_EPOCH, offset);
            partition.batches.set(offset, batch).release();
        }
    }

    private void addGaps(int gapCount) {
        for (int count = 0; count < gapCount; count++) {
            ByteBuf gap = Unpooled.buffer();
            RecordBatches.writeEmptyBatch(gap, TestBroker.LEADER_EPOCH, partition.getLogEndOffset(), 1);
            partition.batches.add(gap);
        }
        partition.commitBatches();
    }

    private List<Long> fetchEndOffsets(long fetchOffset) {
        client.sendRequest(createFetch(topic, createPosition(0, fetchOffset)), 18);
        return receiveEndOffsets();
    }

    private List<Long> receiveEndOffsets() {
        List<Long> endOffsets = new ArrayList<>();
        FetchResponseData response = client.receiveResponse(FetchResponseData.class);
        ((MemoryRecords) listPartitions(response).getFirst().records())
                .batches()
                .forEach(batch -> {
                    batch.ensureValid();
                    endOffsets.add(batch.nextOffset());
                });
        return endOffsets;
    }
}
