package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.RECORDS_INDEX;
import static io.runflat.kafka.TestBatches.editBatch;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.runflat.kafka.memory.ClientMemory.Pool;
import io.runflat.kafka.memory.RequestHeap;
import io.runflat.kafka.record.InvalidRecords;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The record errors of KIP-467. */
class RecordErrorTest extends ProduceFixture {
    private static final byte[] KEY = {1};
    private static final int MAX_COUNT = InvalidRecords.MAX_LISTED_COUNT;

    private final TopicInfo compacted = broker.createTopic(
            "compacted", 3, Map.of("cleanup.policy", "compact", "message.timestamp.before.max.ms", "600000"));
    private final long nowMs =
            broker.getShards().getFirst().getLoop().getClock().getWallClockMs();

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void listsEachRecordWithoutAKey(String codec) {
        PartitionProduceResponse result =
                sendBatch(createBatch(codec, 100, index -> createRecord(nowMs, index % 10 == 3 ? null : KEY)), 13);

        assertThat(getError(result)).isEqualTo(Errors.INVALID_RECORD);
        assertThat(listIndexes(result)).containsExactly(3, 13, 23, 33, 43, 53, 63, 73, 83, 93);
        assertThat(result.recordErrors())
                .allSatisfy(error -> assertThat(error.batchIndexErrorMessage()).contains("without a key"));
        assertThat(result.errorMessage()).contains("batch: 10", "index 3");
        assertThat(broker.getPartition(compacted, 0).batches).isEmpty();
    }

    @Test
    void listsTheViolationsOfBothRulesForAnIdempotentBatch() {
        byte[] batch = toBytes(MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                7,
                (short) 0,
                0,
                createRecord(nowMs, null),
                createRecord(nowMs, KEY),
                createRecord(nowMs - 700_000, KEY)));

        PartitionProduceResponse result = sendBatch(batch, 8);

        assertThat(getError(result)).isEqualTo(Errors.INVALID_TIMESTAMP);
        assertThat(listIndexes(result)).containsExactly(0, 2);
        assertThat(result.recordErrors().getFirst().batchIndexErrorMessage()).contains("without a key");
        assertThat(result.recordErrors().getLast().batchIndexErrorMessage())
                .contains("message.timestamp.before.max.ms");
    }

    @Test
    void listsARecordWithAWrongOffsetDelta() {
        byte[] batch = createBatch("none", 3, _ -> createRecord(nowMs, KEY));
        int recordSize = (batch.length - RECORDS_INDEX) / 3;

        PartitionProduceResponse result =
                sendBatch(editBatch(batch, copy -> copy.put(RECORDS_INDEX + recordSize + 3, (byte) 0)), 13);

        assertThat(getError(result)).isEqualTo(Errors.INVALID_RECORD);
        assertThat(listIndexes(result)).containsExactly(1);
    }

    /** Clients would report the records as invalid if their retries ended with this response. */
    @Test
    void listsNoRecordsWithARetriableError() {
        broker.setLeader(compacted, 0, TestBroker.BROKER_ID + 1, TestBroker.LEADER_EPOCH + 1);

        PartitionProduceResponse result = sendBatch(
                toBytes(MemoryRecords.withIdempotentRecords(
                        Compression.NONE, 7, (short) 0, 0, createRecord(nowMs, null))),
                13);

        assertThat(getError(result)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(result.recordErrors()).isEmpty();
    }

    @Test
    void versionWithoutRecordErrorsGetsTheErrorCode() {
        assertThat(getError(sendBatch(createKeylessBatch(10), 7))).isEqualTo(Errors.INVALID_RECORD);
    }

    @Test
    void limitsTheErrorsOfABatchToItsFirstRecords() {
        PartitionProduceResponse result = sendBatch(createKeylessBatch(MAX_COUNT + 5), 13);

        assertThat(listIndexes(result))
                .isEqualTo(IntStream.range(0, MAX_COUNT).boxed().toList());
        assertThat(result.errorMessage()).contains("batch: " + (MAX_COUNT + 5));
    }

    @Test
    void limitsTheErrorsOfARequestButListsTwoOfEachBatch() {
        byte[] batch = createKeylessBatch(MAX_COUNT);

        assertThat(sendProduce(createProduce(compacted, batch, batch, batch), 13))
                .extracting(result -> result.recordErrors().size())
                .containsExactlyInAnyOrder(MAX_COUNT, 4, 2);
    }

    @Test
    void chargesTheErrorsOfAWaitingBatchToTheHeapPool() {
        FakePartition target = broker.getPartition(compacted, 0);
        target.holdsBatches = true;
        SimpleRecord[] records = IntStream.range(0, 1_002)
                .mapToObj(_ -> createRecord(nowMs, null))
                .toArray(SimpleRecord[]::new);
        byte[] batch = toBytes(MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, records));
        client.sendRequest(createProduce(compacted, batch), 13);
        assertThat(client.hasResponseWithin(100)).isFalse();

        assertThat(broker.getUsedBytes(Pool.PRODUCE_HEAP)).isGreaterThanOrEqualTo(1_000L * RequestHeap.BYTES_PER_FIELD);
        target.appendHeldBatches();
        assertThat(receiveResults().getFirst().recordErrors()).hasSize(1_002);
    }

    /** Each response is about forty times as large as its request. */
    @Test
    void unreadResponsesStayNearTheLimitOfTheirPool() {
        client.channel.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void flush(ChannelHandlerContext context) {
                // The socket accepts nothing.
            }
        });
        byte[] batch = createKeylessBatch(MAX_COUNT);
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(topic, TestBatches.createBatch("lz4", 1 << 20, 1)), 13);
        for (int count = 0; count < 100; count++) {
            client.sendRequest(createProduce(compacted, batch), 13);
        }
        broker.scheduler.runForMs(100);
        broker.decompressionLoop.setStalled(false);
        broker.scheduler.runForMs(1_000);

        assertThat(broker.getUsedBytes(Pool.OTHER_RESPONSES))
                .isBetween(TestBroker.MEMORY_BYTES, 2 * TestBroker.MEMORY_BYTES);
    }

    private PartitionProduceResponse sendBatch(byte[] batch, int version) {
        return sendProduce(createProduce(compacted, batch), version).getFirst();
    }

    private byte[] createKeylessBatch(int recordCount) {
        return createBatch("zstd", recordCount, _ -> createRecord(nowMs, null));
    }

    private static byte[] createBatch(String codec, int recordCount, IntFunction<SimpleRecord> createRecord) {
        return toBytes(MemoryRecords.withRecords(
                Compression.of(codec).build(),
                IntStream.range(0, recordCount).mapToObj(createRecord).toArray(SimpleRecord[]::new)));
    }

    private static SimpleRecord createRecord(long timestampMs, byte[] key) {
        return new SimpleRecord(timestampMs, key, new byte[1]);
    }

    private static byte[] toBytes(MemoryRecords records) {
        return Utils.toArray(records.buffer());
    }

    private static List<Integer> listIndexes(PartitionProduceResponse result) {
        return result.recordErrors().stream()
                .map(BatchIndexAndErrorMessage::batchIndex)
                .toList();
    }
}
