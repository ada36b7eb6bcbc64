package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.createProduce;
import static io.runflat.kafka.TestRequests.listOffsets;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.runflat.common.ControlBatches;
import io.runflat.common.TransactionalProducerIds;
import io.runflat.replication.PartitionError;
import io.runflat.replication.TransactionalClient;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests to a partition that has transactions. */
class TransactionalPartitionTest extends ProduceFixture {
    private static final long FIRST_ID = TransactionalProducerIds.createId(0, 1);
    private static final long SECOND_ID = TransactionalProducerIds.createId(0, 2);

    @ParameterizedTest
    @CsvSource({"11, false", "12, true"})
    void produceVersionTellsWhoAddsThePartition(int version, boolean expectsRegistration) {
        assertThat(produceInTransaction(FIRST_ID, version)).isEqualTo(Errors.NONE);

        assertThat(partition.lastTransactionalClient)
                .isEqualTo(new TransactionalClient("billing", expectsRegistration));
    }

    @ParameterizedTest
    @CsvSource({"10, INVALID_TXN_STATE", "11, TRANSACTION_ABORTABLE"})
    void failedVerificationHasACodeThatTheVersionKnows(int version, Errors expectedError) {
        partition.appendError = PartitionError.TRANSACTION_ABORTABLE;

        assertThat(produceInTransaction(FIRST_ID, version)).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource({
        "librdkafka, UNKNOWN_PRODUCER_ID",
        "wrapper, UNKNOWN_PRODUCER_ID",
        "apache-kafka-java, OUT_OF_ORDER_SEQUENCE_NUMBER"
    })
    void sequenceErrorHasACodeAfterWhichTheClientAborts(String softwareName, Errors expectedError) {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("2"),
                3,
                ApiVersionsResponseData.class);
        partition.appendError = PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER;

        assertThat(produceInTransaction(FIRST_ID, 10)).isEqualTo(expectedError);
        assertThat(produceBatch(TestBatches.createBatch(1)))
                .as("without a transaction")
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void transactionalFlagMustAgreeWithTheProducerId() {
        byte[] withoutFlag = TestBatches.editBatch(
                TestBatches.createTransactionalBatch(FIRST_ID, 1, 0),
                batch -> batch.putShort(TestBatches.ATTRIBUTES_INDEX, (short) 0));

        assertThat(List.of(produceInTransaction(7, 13), produceBatch(withoutFlag)))
                .containsOnly(Errors.INVALID_RECORD);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readCommittedOmitsAbortedBatchesAndEndsAtTheLastStableOffset(boolean joinsBatches) {
        partition.joinsBatches = joinsBatches;
        addTransactionalBatch(FIRST_ID);
        addTransactionalBatch(SECOND_ID);
        partition.addBatch(createBatch(10));
        addControlBatch(FIRST_ID, false);
        addTransactionalBatch(FIRST_ID);
        addControlBatch(SECOND_ID, true);
        partition.addBatch(createBatch(10));

        PartitionData committed = fetchRecords(0, IsolationLevel.READ_COMMITTED);
        assertThat(listOffsets(committed)).containsExactly(1L, 2L, 3L);
        assertThat(List.of(committed.lastStableOffset(), committed.highWatermark()))
                .containsExactly(4L, 7L);
        assertThat(listOffsets(fetchRecords(0, IsolationLevel.READ_UNCOMMITTED)))
                .hasSize(7);
    }

    /** librdkafka doubles its fetch size for each result without records, and reports errors from 1 GiB on. */
    @Test
    void abortedBatchesBeforeAnOpenTransactionBecomeAControlBatch() {
        addTransactionalBatch(FIRST_ID);
        addTransactionalBatch(FIRST_ID);
        addTransactionalBatch(SECOND_ID);
        addControlBatch(FIRST_ID, false);

        var records =
                (MemoryRecords) fetchRecords(0, IsolationLevel.READ_COMMITTED).records();

        assertThat(records.batches()).singleElement().satisfies(batch -> {
            batch.ensureValid();
            assertThat(batch.isControlBatch()).isTrue();
            assertThat(batch.countOrNull()).isEqualTo(1);
            assertThat(batch.nextOffset()).isEqualTo(2);
        });
    }

    @Test
    void fetchAtTheLastStableOffsetWaitsForTheControlBatch() {
        addTransactionalBatch(FIRST_ID);
        client.sendRequest(createRequest(0, IsolationLevel.READ_COMMITTED), 18);
        partition.addBatch(createBatch(10));
        assertThat(client.hasResponseWithin(100)).isFalse();

        addControlBatch(FIRST_ID, true);

        assertThat(client.hasResponseWithin(10)).isTrue();
        assertThat(listOffsets(receivePartition())).containsExactly(0L, 1L, 2L);
    }

    @Test
    void lastStableOffsetNeedsProofThatItIsCurrent() {
        addTransactionalBatch(FIRST_ID);
        partition.followersRespond = false;

        assertThat(fetchRecords(0, IsolationLevel.READ_COMMITTED).lastStableOffset())
                .isEqualTo(-1);
    }

    @Test
    void largeAbortedTransactionTakesSeveralRequestsUnlessTheIsolationLevelChanges() {
        for (int count = 0; count < 15; count++) {
            partition.addBatch(TestBatches.createTransactionalBatch(FIRST_ID, 100_000, 0));
        }
        addControlBatch(FIRST_ID, false);

        // A control batch moves the client's own position, so the progress does not depend on the session.
        assertThat(listOffsets(fetchRecords(0, IsolationLevel.READ_COMMITTED))).containsExactly(10L);
        assertThat(listOffsets(fetchRecords(0, IsolationLevel.READ_COMMITTED))).containsExactly(15L);
        assertThat(listOffsets(fetchRecords(0, IsolationLevel.READ_UNCOMMITTED)))
                .startsWith(0L);
    }

    @Test
    void followerUsesItsOwnLastStableOffset() {
        partition.addBatch(createBatch(10));
        addTransactionalBatch(FIRST_ID);
        partition.followerReadRack = "east";
        broker.setLeader(topic, 0, TestBroker.BROKER_ID + 1, TestBroker.LEADER_EPOCH + 1);

        client.sendRequest(createRequest(0, IsolationLevel.READ_COMMITTED).setRackId("east"), 18);

        assertThat(listOffsets(receivePartition())).containsExactly(0L);
    }

    @ParameterizedTest
    @CsvSource({"-1, 1, 2", "1000, 0, 0", "1001, -1, 1", "-3, -1, 1"})
    void listOffsetsEndsAtTheLastStableOffset(long timestamp, long committedOffset, long uncommittedOffset) {
        partition.addBatch(createBatch("none", 1, 1_000));
        addTransactionalBatch(FIRST_ID);

        assertThat(listOffset(timestamp, IsolationLevel.READ_COMMITTED)).isEqualTo(committedOffset);
        assertThat(listOffset(timestamp, IsolationLevel.READ_UNCOMMITTED)).isEqualTo(uncommittedOffset);
    }

    @Test
    void followerDescribesAnOpenTransaction() {
        partition.addBatch(createBatch(10));
        addTransactionalBatch(FIRST_ID);
        broker.setLeader(topic, 0, TestBroker.BROKER_ID + 1, TestBroker.LEADER_EPOCH + 1);
        var request = new DescribeProducersRequestData();
        request.topics()
                .add(new DescribeProducersRequestData.TopicRequest()
                        .setName(topic.name())
                        .setPartitionIndexes(List.of(0)));

        var response = client.callApi(request, 0, DescribeProducersResponseData.class);

        assertThat(response.topics().getFirst().partitions().getFirst().activeProducers())
                .extracting("producerId", "currentTxnStartOffset")
                .containsExactly(tuple(FIRST_ID, 1L));
    }

    @ParameterizedTest
    @CsvSource({"false, NONE", "true, INVALID_TXN_STATE"})
    void abortReportsTheCoordinatorsDecision(boolean isCommit, Errors expectedError) {
        addTransactionalBatch(FIRST_ID);

        sendMarker(0, false);
        assertThat(client.hasResponseWithin(100)).isFalse();
        assertThat(partition.abortedProducerIds).containsExactly(FIRST_ID);
        addControlBatch(FIRST_ID, isCommit);

        assertThat(receiveMarkerError()).isEqualTo(expectedError);
    }

    @ParameterizedTest
    @CsvSource({"0, true, INVALID_REQUEST", "1, false, INVALID_PRODUCER_EPOCH"})
    void otherMarkersChangeNothing(int producerEpoch, boolean isCommit, Errors expectedError) {
        addTransactionalBatch(FIRST_ID);

        sendMarker(producerEpoch, isCommit);

        assertThat(receiveMarkerError()).isEqualTo(expectedError);
        assertThat(partition.abortedProducerIds).isEmpty();
    }

    private Errors produceInTransaction(long producerId, int version) {
        var request = createProduce(topic, TestBatches.createTransactionalBatch(producerId, 1, 0));
        return getError(
                sendProduce(request.setTransactionalId("billing"), version).getFirst());
    }

    private void addTransactionalBatch(long producerId) {
        partition.addBatch(TestBatches.createTransactionalBatch(producerId, 10, 2_000));
    }

    private void addControlBatch(long producerId, boolean isCommit) {
        partition.addBatch(ByteBufUtil.getBytes(ControlBatches.writeBatch(
                Unpooled.buffer(), producerId, (short) 0, isCommit, 1, ControlBatches.NO_OFFSET, 0)));
    }

    private FetchRequestData createRequest(long offset, IsolationLevel level) {
        return createFetch(topic, createPosition(0, offset)).setIsolationLevel(level.id());
    }

    private PartitionData fetchRecords(long offset, IsolationLevel level) {
        client.sendRequest(createRequest(offset, level), 18);
        return receivePartition();
    }

    private PartitionData receivePartition() {
        return listPartitions(client.receiveResponse(FetchResponseData.class)).getFirst();
    }

    private long listOffset(long timestamp, IsolationLevel level) {
        var topicData = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName(topic.name())
                .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestamp)));
        var request = new ListOffsetsRequestData().setTopics(List.of(topicData)).setIsolationLevel(level.id());
        return client.callApi(request, 11, ListOffsetsResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .getFirst()
                .offset();
    }

    private void sendMarker(int producerEpoch, boolean isCommit) {
        var marker = new WriteTxnMarkersRequestData.WritableTxnMarker()
                .setProducerId(FIRST_ID)
                .setProducerEpoch((short) producerEpoch)
                .setTransactionResult(isCommit)
                .setTopics(List.of(new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                        .setName(topic.name())
                        .setPartitionIndexes(List.of(0))));
        client.sendRequest(new WriteTxnMarkersRequestData().setMarkers(List.of(marker)), 1);
    }

    private Errors receiveMarkerError() {
        var marker = client.receiveResponse(WriteTxnMarkersResponseData.class)
                .markers()
                .getFirst();
        return Errors.forCode(marker.topics().getFirst().partitions().getFirst().errorCode());
    }
}
