package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.runflat.metadata.TopicConfig;
import io.runflat.replication.TestBroker.AppendResult;
import io.runflat.storage.history.ProducerTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated sequence succeeds only if the stored batch has the same content. */
class BatchContentTest {
    private static final long PRODUCER_ID = 42;
    private static final int BASE_TIMESTAMP_INDEX = 27;

    private final TestCluster cluster = new TestCluster();

    @Test
    void otherContentIsASequenceErrorAtAnyAge() {
        appendSequences(20);

        for (int sequence = 0; sequence < 20; sequence++) {
            assertThat(sendBatch(createBatch(1_000 + sequence, sequence)).error)
                    .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
        assertThat(cluster.getBroker(1).readCommitted()).hasSize(20);
    }

    @Test
    void oldRetryIsFoundOnDiskAmongOtherProducersAfterAFailover() {
        Random random = new Random(1);
        List<Long> offsets = new ArrayList<>();
        for (int sequence = 0; sequence < 100; sequence++) {
            offsets.add(sendBatch(createBatch(sequence, sequence)).baseOffset);
            cluster.commitValues(new long[random.nextInt(sequence % 10 == 0 ? 200 : 5)]);
        }
        cluster.electLeader(2, List.of(1, 2, 3));
        long endOffset = cluster.getBroker(2).getLog().getEndOffset();

        for (int sequence = 0; sequence < 100; sequence++) {
            assertThat(sendBatch(createBatch(sequence, sequence)).baseOffset).isEqualTo(offsets.get(sequence));
        }
        assertThat(cluster.getBroker(2).getLog().getEndOffset()).isEqualTo(endOffset);
    }

    @Test
    void rebuiltRetryIsADuplicateOnlyAmongTheLastFiveBatches() {
        appendSequences(6);

        assertThat(sendBatch(createBatch(5, 5).setLong(BASE_TIMESTAMP_INDEX, 77)).baseOffset)
                .isEqualTo(5);
        assertThat(sendBatch(createBatch(4, 4).setByte(TestBroker.BATCH_SIZE - 1, 1)).baseOffset)
                .isEqualTo(4);
        assertThat(sendBatch(createBatch(0, 0).setLong(BASE_TIMESTAMP_INDEX, 77)).error)
                .isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void deletedBatchIsADuplicateOnlyWithItsChecksum() {
        appendSequences(6);
        TestBroker leader = cluster.getBroker(1);
        leader.execute(() -> leader.getPartition().advanceLogStartOffset(6, 1_000, _ -> {}));

        assertThat(sendBatch(createBatch(1, 1)).baseOffset).isEqualTo(1);
        assertThat(sendBatch(createBatch(9, 1)).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(sendBatch(createBatch(0, 0)).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void batchInFlightAtAnElectionIsADuplicateAfterItsRemoval() {
        appendSequences(3);
        cluster.electLeader(2, List.of(1, 2, 3));
        for (int sequence = 3; sequence < 20; sequence++) {
            assertThat(sendBatch(createBatch(sequence, sequence)).baseOffset).isEqualTo(sequence);
        }
        TestBroker leader = cluster.getBroker(2);
        leader.execute(() -> leader.getPartition().advanceLogStartOffset(20, 5_000, _ -> {}));
        assertThat(sendBatch(createBatch(1, 1)).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);

        leader.clientsHaveUniqueSequences = true;
        assertThat(sendBatch(createBatch(1, 1)).baseOffset).isEqualTo(1);
        assertThat(sendBatch(createBatch(9, 2)).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(leader.getLog().getEndOffset()).isEqualTo(20);
    }

    @Test
    void rowOfFormatVersion1IsComparedWithTheLog() {
        appendSequences(3);
        ProducerTable producers = (ProducerTable) cluster.getBroker(1).getLog().getProducerHistory();
        ByteBuf encoded = Unpooled.buffer();
        producers.captureCommittedRows(0).encodePiece(0, encoded, 1);
        producers.replaceWith(new ProducerTable());
        producers.decodePiece(encoded, 1, 0);

        assertThat(sendBatch(createBatch(1, 1)).baseOffset).isEqualTo(1);
        assertThat(sendBatch(createBatch(9, 1)).error).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
    }

    @Test
    void retryReportsTheStoredLogAppendTime() {
        cluster.topicConfig = TopicConfig.create(Map.of("message.timestamp.type", "LogAppendTime"), Map.of());
        cluster.publishImage();
        List<Long> timestamps = new ArrayList<>();
        for (int sequence = 0; sequence < 7; sequence++) {
            timestamps.add(sendBatch(createBatch(sequence, sequence)).logAppendTimeMs);
            cluster.scheduler.runForMs(100);
        }
        cluster.electLeader(2, List.of(1, 2, 3));

        assertThat(timestamps).doesNotHaveDuplicates().isSorted();
        for (int sequence = 0; sequence < 7; sequence++) {
            assertThat(sendBatch(createBatch(sequence, sequence)).logAppendTimeMs)
                    .isEqualTo(timestamps.get(sequence));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderWithAPartlyRebuiltLogKnowsOnlyTheBatchesThatItHolds(boolean isRestarted) {
        cluster.commitValues(new long[10_000]);
        sendBatch(createBatch(0, 0));
        TestBroker first = cluster.getBroker(1);
        TestBroker third = cluster.getBroker(3);
        first.execute(() -> first.getPartition().advanceLogStartOffset(1_000, 5_000, _ -> {}));
        cluster.scheduler.runForMs(1_000);
        third.crash();
        third.fileSystem.wipeDisk();
        third.start();
        cluster.commitIsr(1, 2);
        cluster.waitUntil(() -> third.getLog().getStartOffset() > 0);
        cluster.isolate(3);
        if (isRestarted) {
            cluster.scheduler.runForMs(1_000);
            third.crash();
            third.start();
        }
        cluster.minInsyncReplicas = 1;
        cluster.electLeader(3, List.of(3), 3);
        long endOffset = third.getLog().getEndOffset();
        assertThat(endOffset).isBetween(1_000L, 9_999L);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(sendBatch(createBatch(0, 0)).baseOffset).isEqualTo(endOffset);
            assertThat(sendBatch(createBatch(1, 1)).baseOffset).isEqualTo(endOffset + 1);
        }
    }

    private void appendSequences(int batchCount) {
        for (int sequence = 0; sequence < batchCount; sequence++) {
            assertThat(sendBatch(createBatch(sequence, sequence)).baseOffset).isEqualTo(sequence);
        }
    }

    private ByteBuf createBatch(long value, int sequence) {
        return cluster.getBroker(1).createBatch(value, PRODUCER_ID, 0, sequence);
    }

    private AppendResult sendBatch(ByteBuf batch) {
        return cluster.waitForResult(cluster.getBroker(cluster.leader).appendBatch(batch, 1));
    }
}
