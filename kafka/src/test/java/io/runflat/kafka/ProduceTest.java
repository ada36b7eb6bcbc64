package io.runflat.kafka;

import static io.runflat.controller.protocol.AllocateProducerIdsRequest.MIN_PRODUCER_ID;
import static io.runflat.kafka.TestBatches.ATTRIBUTES_INDEX;
import static io.runflat.kafka.TestBatches.LAST_OFFSET_DELTA_INDEX;
import static io.runflat.kafka.TestBatches.MAX_TIMESTAMP_INDEX;
import static io.runflat.kafka.TestBatches.RECORDS_INDEX;
import static io.runflat.kafka.TestBatches.RECORD_COUNT_INDEX;
import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestBatches.createIdempotentBatch;
import static io.runflat.kafka.TestBatches.editBatch;
import static io.runflat.kafka.TestBatches.replaceRecords;
import static io.runflat.kafka.TestRequests.createProduce;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.common.MalformedDataException;
import io.runflat.common.RecordBatches;
import io.runflat.kafka.record.BatchValidator;
import io.runflat.kafka.record.DecompressionLimitException;
import io.runflat.kafka.record.RecordComparison;
import io.runflat.metadata.TopicInfo;
import io.runflat.replication.PartitionError;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xerial.snappy.Snappy;

class ProduceTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 20);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
    void appendsEachBatchToItsPartitionOnEveryShard(int version) {
        byte[][] batches =
                IntStream.range(0, 20).mapToObj(TestBatches::createBatch).toArray(byte[][]::new);
        batches[4] = null;

        List<PartitionProduceResponse> results = sendProduce(createProduce(topic, batches), version);

        for (int index = 0; index < 20; index++) {
            assertThat(results.get(index).index()).isEqualTo(index);
            assertThat(getError(results.get(index))).isEqualTo(index == 4 ? Errors.INVALID_RECORD : Errors.NONE);
            assertThat(broker.getPartition(topic, index).getSizeBytes())
                    .isEqualTo(index == 4 ? 0 : batches[index].length);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void correctsTheMaximumTimestampAndKeepsTheCompressedBytes(String codec) {
        byte[] batch = createBatch(codec, 20_000, 5, 9, 7);

        assertThat(produceBatch(editBatch(batch, copy -> copy.putLong(MAX_TIMESTAMP_INDEX, 6))))
                .isEqualTo(Errors.NONE);

        ByteBuf stored = partition.batches.getFirst();
        assertThat(RecordBatches.getMaxTimestamp(stored, 0)).isEqualTo(9);
        assertThat(stored.array()).endsWith(Arrays.copyOfRange(batch, 16, batch.length));
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void refusesRecordsThatDisagreeWithTheHeader(String codec) throws IOException {
        byte[] batch = createBatch(codec, 100, 1, 2, 3);
        for (int count : List.of(2, 4)) {
            byte[] miscounted = editBatch(
                    batch, copy -> copy.putInt(RECORD_COUNT_INDEX, count).putInt(LAST_OFFSET_DELTA_INDEX, count - 1));
            assertThat(produceBatch(miscounted)).isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(produceBatch(editBatch(batch, copy -> copy.putInt(LAST_OFFSET_DELTA_INDEX, 7))))
                .isEqualTo(Errors.INVALID_RECORD);

        byte[] records = extractRecords(createBatch("none", 10, 1, 2, 3));
        records[3] = 2; // The offset delta of the first record becomes 1.
        assertThat(produceBatch(replaceRecords(batch, compressBytes(codec, records))))
                .isEqualTo(Errors.INVALID_RECORD);
        assertThat(partition.batches).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void acceptsCorruptedRecordsOnlyIfKafkasDecoderReadsThem(String codec) {
        Random random = new Random(1);
        byte[] batch = createBatch(codec, 30, 1, 2, 3);
        for (int i = 0; i < 400; i++) {
            int index = RECORDS_INDEX + random.nextInt(batch.length - RECORDS_INDEX);
            assertThat(produceBatch(editBatch(batch, copy -> copy.put(index, (byte) random.nextInt()))))
                    .isIn(Errors.NONE, Errors.INVALID_RECORD, Errors.MESSAGE_TOO_LARGE);
        }
        for (ByteBuf stored : partition.batches) {
            assertThat(TestBatches.wrapBatch(stored.array()).records()).hasSize(3);
        }
    }

    @Test
    void refusesSnappyBlockAboveTheDecompressionLimitBeforeDecodingIt() throws IOException {
        // Decoding would refuse the zeros as an invalid record.
        ByteBuf batch = Unpooled.wrappedBuffer(
                replaceRecords(createBatch("snappy", 10, 1), Snappy.compress(new byte[100_001])));

        assertThatThrownBy(() -> BatchValidator.checkRecords(batch, 0, 100_000))
                .isInstanceOf(DecompressionLimitException.class);
        assertThatThrownBy(() -> BatchValidator.checkRecords(batch, 0, 100_001))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void acceptsRawSnappyAndChecksItsDeclaredSizeBeforeAllocating() throws IOException {
        byte[] header = createBatch("snappy", 10, 1, 2);
        byte[] raw = Snappy.compress(extractRecords(createBatch("none", 10, 1, 2)));
        byte[] declaringTwoGibibytes = {-1, -1, -1, -1, 7, 0, 0};

        assertThat(produceBatch(replaceRecords(header, raw))).isEqualTo(Errors.NONE);
        assertThat(produceBatch(replaceRecords(header, declaringTwoGibibytes))).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(
                        replaceRecords(header, Snappy.compress(extractRecords(createBatch("none", 900_000, 1, 2))))))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void refusesABatchAboveTheDecompressionLimit() {
        assertThat(produceBatch(createBatch("zstd", 33 << 20, 1, 2))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    }

    @Test
    void keepsOrderWhileALargeBatchIsValidatedOffTheLoop() {
        byte[] large = createBatch("lz4", 1 << 20, 1);
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(topic, large), 13);
        client.sendRequest(createProduce(topic, createBatch(10)), 13);
        TestClient other = broker.connectClient();
        other.callApi(createProduce(topic, createBatch("lz4", 1000, 1)), 13, ProduceResponseData.class);
        assertThat(partition.batches).hasSize(1);

        broker.decompressionLoop.setStalled(false);

        assertThat(receiveResults().getFirst().baseOffset()).isEqualTo(1);
        assertThat(receiveResults().getFirst().baseOffset()).isEqualTo(2);
        assertThat(partition.batches.get(1).readableBytes()).isEqualTo(large.length);
    }

    @Test
    void validatesManyTinyCompressedBatchesOffTheLoop() {
        TopicInfo wide = broker.createTopic("wide", 600);
        byte[][] batches = new byte[600][];
        Arrays.fill(batches, createBatch("zstd", 1, 1));
        broker.decompressionLoop.setStalled(true);
        client.sendRequest(createProduce(wide, batches), 13);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.decompressionLoop.setStalled(false);

        assertThat(receiveResults())
                .extracting(ProduceTest::getError)
                .hasSize(600)
                .containsOnly(Errors.NONE);
    }

    @Test
    void refusesInvalidBatches() {
        byte[] batch = createIdempotentBatch(0);
        byte[] corrupted = batch.clone();
        corrupted[RECORDS_INDEX + 8] ^= 1;
        byte[] twoBatches =
                ByteBuffer.allocate(2 * batch.length).put(batch).put(batch).array();

        assertThat(produceBatch(corrupted)).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(produceBatch(Arrays.copyOf(batch, batch.length - 1))).isEqualTo(Errors.CORRUPT_MESSAGE);
        assertThat(produceBatch(twoBatches)).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(editBatch(batch, copy -> copy.put(16, (byte) 1))))
                .isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(editBatch(batch, copy -> copy.putInt(53, -1)))).isEqualTo(Errors.INVALID_RECORD);
        assertThat(produceBatch(createBatch(1_048_588))).isEqualTo(Errors.MESSAGE_TOO_LARGE);
        for (int attributes : List.of(0x05, 0x10, 0x20, 0x40)) {
            assertThat(produceBatch(editBatch(batch, copy -> copy.putShort(ATTRIBUTES_INDEX, (short) attributes))))
                    .isEqualTo(Errors.INVALID_RECORD);
        }
        assertThat(getError(sendProduce(createProduce(topic, createBatch("zstd", 1, 1)), 6)
                        .getFirst()))
                .isEqualTo(Errors.UNSUPPORTED_COMPRESSION_TYPE);
        assertThat(partition.batches).isEmpty();
    }

    @Test
    void refusesInvalidAcksAndTheOffsetsTopic() {
        TopicInfo offsets = broker.createTopic(TopicInfo.OFFSETS_TOPIC_NAME, 1);

        assertThat(getError(
                        sendProduce(createProduce(offsets, createBatch(1)), 13).getFirst()))
                .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
        assertThat(getError(sendProduce(createProduce(topic, createBatch(1)).setAcks((short) 2), 13)
                        .getFirst()))
                .isEqualTo(Errors.INVALID_REQUIRED_ACKS);
    }

    @Test
    void rejectsOnlyTheBatchesWithATimestampOutsideTheTopicsLimits() {
        TopicInfo limited = broker.createTopic(
                "limited",
                4,
                Map.of("message.timestamp.before.max.ms", "60000", "message.timestamp.after.max.ms", "10000"));
        long nowMs = broker.getShards().getFirst().getLoop().getClock().getWallClockMs();

        List<PartitionProduceResponse> results = sendProduce(
                createProduce(
                        limited,
                        createBatch("gzip", 10, nowMs, nowMs - 70_000, nowMs),
                        createBatch("none", 10, nowMs, nowMs + 20_000),
                        createBatch("gzip", 10, nowMs - 50_000, nowMs + 5_000),
                        createBatch("none", 10, -1)),
                13);

        assertThat(results)
                .extracting(result -> getError(result))
                .containsExactly(Errors.INVALID_TIMESTAMP, Errors.INVALID_TIMESTAMP, Errors.NONE, Errors.NONE);
    }

    @Test
    void reportsThePartitionsLogAppendTime() {
        TopicInfo stamped = broker.createTopic("stamped", 1, Map.of("message.timestamp.type", "LogAppendTime"));
        long nowMs = FakePartition.LOG_APPEND_TIME_MS;

        PartitionProduceResponse result = sendProduce(createProduce(stamped, createBatch("gzip", 10, 1, 2)), 13)
                .getFirst();

        RecordBatch stored = TestBatches.wrapBatch(
                        broker.getPartition(stamped, 0).batches.getFirst().array())
                .firstBatch();
        assertThat(result.logAppendTimeMs()).isEqualTo(nowMs);
        assertThat(stored.isValid()).isTrue();
        assertThat(stored.timestampType()).isEqualTo(TimestampType.LOG_APPEND_TIME);
        assertThat(stored.maxTimestamp()).isEqualTo(nowMs);
    }

    @Test
    void refusesTheIdOfADeletedTopicAfterItsNameIsReused() {
        broker.deleteTopic(topic);
        assertThat(getError(
                        sendProduce(createProduce(topic, createBatch(1)), 12).getFirst()))
                .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
        TopicInfo successor = broker.createTopic("events", 1);

        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
        assertThat(broker.getPartition(successor, 0).batches).isEmpty();
    }

    @Test
    void hintsAtTheNewLeaderFromVersionTen() {
        broker.setLeader(topic, 0, 2, 6);

        ProduceResponseData response =
                client.callApi(createProduce(topic, createBatch(1)), 10, ProduceResponseData.class);

        PartitionProduceResponse result =
                response.responses().iterator().next().partitionResponses().getFirst();
        assertThat(getError(result)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(result.currentLeader().leaderId()).isEqualTo(2);
        assertThat(result.currentLeader().leaderEpoch()).isEqualTo(6);
        assertThat(response.nodeEndpoints().find(2).host()).isEqualTo("external2");
        assertThat(getError(sendProduce(createProduce(topic, createBatch(2)), 9).getFirst()))
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void sendsNoResponseWithoutAcksAndClosesOnError() {
        client.sendWithoutResponse(createProduce(topic, createBatch(1)).setAcks((short) 0), 13);
        assertThat(sendProduce(createProduce(topic, createBatch(1)).setAcks((short) 1), 13)
                        .getFirst()
                        .baseOffset())
                .isEqualTo(1);

        partition.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        client.sendWithoutResponse(createProduce(topic, createBatch(1)).setAcks((short) 0), 13);
        assertThat(client.isClosedWithin(10)).isTrue();
        assertThat(client.hasResponseWithin(10)).isFalse();
    }

    @Test
    void refusesPipelinedBatchesUntilTheRefusedBatchIsRetried() {
        partition.appendError = PartitionError.STORAGE_ERROR;
        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        partition.appendError = PartitionError.NONE;

        assertThat(sendProduce(createProduce(topic, createBatch(2), createBatch(2)), 13))
                .extracting(ProduceTest::getError)
                .containsExactly(Errors.NOT_ENOUGH_REPLICAS, Errors.NONE);
        assertThat(partition.batches).isEmpty();

        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.NONE);
        assertThat(produceBatch(createBatch(2))).isEqualTo(Errors.NONE);
    }

    /** Attempts count only on one connection, so each needs its own history. */
    @Test
    void refusalOnOneConnectionDoesNotAffectAnother() {
        partition.appendError = PartitionError.STORAGE_ERROR;
        assertThat(produceBatch(createBatch(1))).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        partition.appendError = PartitionError.NONE;

        broker.connectClient().callApi(createProduce(topic, createBatch(2)), 13, ProduceResponseData.class);

        assertThat(partition.batches).hasSize(1);
    }

    @Test
    void refusesPipelinedBatchesForAsLongAsTheRefusalIsUnsent() {
        broker.getPartition(topic, 1).autoCommit = false;
        partition.appendError = PartitionError.NOT_ENOUGH_REPLICAS;
        client.sendRequest(createProduce(topic, createBatch(1), createBatch(1)), 13);
        broker.scheduler.runForMs(1000);
        partition.appendError = PartitionError.NONE;
        client.sendRequest(createProduce(topic, createBatch(2)), 13);
        broker.getPartition(topic, 1).commitBatches();
        receiveResults();

        assertThat(getError(receiveResults().getFirst())).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        broker.scheduler.runForMs(60);
        assertThat(produceBatch(createBatch(3)))
                .as("a producer that does not retry")
                .isEqualTo(Errors.NONE);
    }

    @Test
    void refusesPipelinedBatchesAfterAnUnknownTopicAppears() {
        broker.deleteTopic(topic);
        sendProduce(createProduce(topic, createBatch(1)), 9);
        TopicInfo created = broker.createTopic("events", 1);

        assertThat(getError(
                        sendProduce(createProduce(created, createBatch(2)), 9).getFirst()))
                .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }

    @Test
    void leavesTheOrderOfIdempotentBatchesToTheirSequenceNumbers() {
        partition.appendError = PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER;
        partition.startOffset = 40;
        assertThat(sendProduce(createProduce(topic, createIdempotentBatch(0)), 13)
                        .getFirst()
                        .logStartOffset())
                .isEqualTo(40);
        partition.appendError = PartitionError.STORAGE_ERROR;
        produceBatch(createIdempotentBatch(0));
        partition.appendError = PartitionError.NONE;

        assertThat(produceBatch(createIdempotentBatch(1))).isEqualTo(Errors.NONE);
    }

    @Test
    void namesTheProducerLimitInAnErrorThatTheClientRetries() {
        partition.appendError = PartitionError.TOO_MANY_PRODUCERS;

        assertThat(produceBatch(createIdempotentBatch(0))).isEqualTo(Errors.THROTTLING_QUOTA_EXCEEDED);
        PartitionProduceResponse result =
                sendProduce(createProduce(topic, createIdempotentBatch(0)), 10).getFirst();
        assertThat(getError(result)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
        assertThat(result.errorMessage()).contains("limit of producer IDs");
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void comparesRecordsApartFromTimestampsAndCompression(String codec) {
        ByteBuf stored = Unpooled.wrappedBuffer(createBatch(codec, 40_000, 1, 2));
        byte[] rebuilt = createBatch("none", 40_000, 500, 90_000);
        assertThat(RecordComparison.haveSameRecords(Unpooled.wrappedBuffer(rebuilt), stored))
                .isTrue();

        rebuilt[60_000] = 1;
        assertThat(RecordComparison.haveSameRecords(Unpooled.wrappedBuffer(rebuilt), stored))
                .isFalse();
    }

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
    void assignsNoProducerIdOfABlockFromBeforeTheUpgrade() {
        broker.scheduler.runForMs(10);
        broker.nextProducerId = 0;
        IntStream.range(0, TestBroker.PRODUCER_ID_BLOCK_SIZE).forEach(_ -> initProducerId(null));
        broker.nextProducerId = MIN_PRODUCER_ID + 1_000;

        assertThat(IntStream.range(0, 3 * TestBroker.PRODUCER_ID_BLOCK_SIZE)
                        .mapToObj(_ -> initProducerId(null).producerId()))
                .doesNotHaveDuplicates()
                .allMatch(producerId -> producerId >= MIN_PRODUCER_ID);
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
    void refusesTransactionalIdsWithAFatalError() {
        assertThat(initProducerId("payments").errorCode())
                .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
    }

    @Test
    void acknowledgesAcksOneOnlyAfterTheCommit() {
        partition.autoCommit = false;
        client.sendRequest(createProduce(topic, createBatch(10)).setAcks((short) 1), 9);
        assertThat(client.hasResponseWithin(1_000)).isFalse();

        partition.commitBatches();
        assertThat(client.hasResponseWithin(10)).isTrue();
    }

    private InitProducerIdResponseData initProducerId(String transactionalId) {
        return client.callApi(
                new InitProducerIdRequestData().setTransactionalId(transactionalId),
                5,
                InitProducerIdResponseData.class);
    }

    private Errors produceBatch(byte[] batch) {
        return getError(sendProduce(createProduce(topic, batch), 13).getFirst());
    }

    private List<PartitionProduceResponse> sendProduce(ProduceRequestData request, int version) {
        client.sendRequest(request, version);
        return receiveResults();
    }

    private List<PartitionProduceResponse> receiveResults() {
        return client.receiveResponse(ProduceResponseData.class)
                .responses()
                .iterator()
                .next()
                .partitionResponses();
    }

    private static Errors getError(PartitionProduceResponse result) {
        return Errors.forCode(result.errorCode());
    }

    private static byte[] extractRecords(byte[] batch) {
        return Arrays.copyOfRange(batch, RECORDS_INDEX, batch.length);
    }

    private static byte[] compressBytes(String codec, byte[] bytes) throws IOException {
        ByteBufferOutputStream compressed = new ByteBufferOutputStream(1024);
        try (OutputStream output =
                Compression.of(codec).build().wrapForOutput(compressed, RecordBatch.MAGIC_VALUE_V2)) {
            output.write(bytes);
        }
        return Arrays.copyOf(compressed.buffer().array(), compressed.position());
    }
}
