package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.control.protocol.AllocateProducerIdsRequest;
import io.runflat.metadata.MetadataRecord;
import io.runflat.metadata.TopicCreation;
import io.runflat.replication.admission.DuplicateDetector;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An unknown producer may start above sequence 0 only if the partition can have lost its state. */
class UnknownProducerTest {
    private static final long NEXT_PRODUCER_ID = AllocateProducerIdsRequest.MIN_PRODUCER_ID + 50_000;
    private static final long EARLIER_ID = NEXT_PRODUCER_ID - 1;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker leader = cluster.getBroker(1);

    /** librdkafka reports the first batch as delivered when the second succeeds. */
    @ParameterizedTest
    @CsvSource({"false, -1", "false, 0", "false, 1000000", "true, 0", "true, 1000000"})
    void secondBatchOfANewProducerIsNotStoredWithoutTheFirst(boolean hasPredecessor, long idDistance) {
        setCreation(new TopicCreation(0, hasPredecessor, NEXT_PRODUCER_ID));
        long producerId = NEXT_PRODUCER_ID + idDistance;

        assertThat(sendRepeatedly(producerId, 1)).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(leader.readCommitted()).isEmpty();

        assertThat(List.of(sendBatch(producerId, 0), sendBatch(producerId, 1))).containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(0L, 1L);
    }

    /** Otherwise a producer that has abandoned its first batch would never continue. */
    @Test
    void permanentGapOfANewProducerIsASequenceError() {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ false, NEXT_PRODUCER_ID));
        sendRepeatedly(EARLIER_ID, 1);
        cluster.scheduler.runForMs(DuplicateDetector.SEQUENCE_ERROR_DELAY_MS);

        assertThat(sendBatch(EARLIER_ID, 1)).isEqualTo(PartitionError.OUT_OF_ORDER_SEQUENCE_NUMBER);
        assertThat(leader.readCommitted()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false, NOT_LEADER_OR_FOLLOWER", "true, NONE"})
    void topicOfClusterVersion3DependsOnItsPredecessor(boolean hasPredecessor, PartitionError expectedError) {
        setCreation(new TopicCreation(0, hasPredecessor));

        assertThat(sendRepeatedly(EARLIER_ID, 1)).isEqualTo(expectedError);
    }

    @Test
    void producerOfKafkaContinuesInATopicOfClusterVersion3() {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ false));

        assertThat(sendRepeatedly(42, 7)).isEqualTo(PartitionError.NONE);
    }

    /** The IDs are from Kafka, from before an accepted loss of metadata, and from another cluster. */
    @ParameterizedTest
    @ValueSource(longs = {42, NEXT_PRODUCER_ID - (1L << 40), NEXT_PRODUCER_ID + (1L << 55)})
    void producerOfAnotherMetadataHistoryContinues(long producerId) {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ false, NEXT_PRODUCER_ID));

        assertThat(sendRepeatedly(producerId, 7)).isEqualTo(PartitionError.NONE);
    }

    /** The first election precedes cluster version 5. The last ID is from another cluster. */
    @ParameterizedTest
    @CsvSource({"false, 0", "false, 1000000", "true, 0", "true, 999", "true, 36028797018963968"})
    void producerContinuesAfterAForcedElection(boolean hasBound, long idDistance) {
        forceElection(hasBound ? NEXT_PRODUCER_ID + 1_000 : 0);

        assertThat(sendRepeatedly(NEXT_PRODUCER_ID + idDistance, 7)).isEqualTo(PartitionError.NONE);
    }

    /** These IDs were allocated after the election, so their producers have lost no batch. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_000_000})
    void secondBatchOfALaterProducerIsNotStoredWithoutTheFirstAfterAForcedElection(long idDistance) {
        forceElection(NEXT_PRODUCER_ID + 1_000);

        assertThat(sendRepeatedly(NEXT_PRODUCER_ID + idDistance, 1)).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(leader.readCommitted()).isEmpty();
    }

    @Test
    void onlyTheExpiredProducerContinuesAfterADeletion() {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ false, NEXT_PRODUCER_ID));
        sendBatch(EARLIER_ID, 0);
        leader.execute(() -> leader.getPartition().advanceLogStartOffset(1, 5_000, _ -> {}));
        cluster.scheduler.runForMs(10_000);
        ProducerTables.forgetProducers(leader);

        assertThat(sendRepeatedly(NEXT_PRODUCER_ID, 1)).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(sendRepeatedly(EARLIER_ID, 1)).isEqualTo(PartitionError.NONE);
    }

    /** The first history of a protocol limit: sequence 0 was acknowledged in the deleted topic. */
    @Test
    void producerContinuesInARecreatedTopic() {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ true, NEXT_PRODUCER_ID));

        assertThat(List.of(sendRepeatedly(EARLIER_ID, 1), sendBatch(EARLIER_ID, 2)))
                .containsOnly(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(1L, 2L);
    }

    /** The second history of that protocol limit: the same requests arrive, but sequence 0 is still to be retried. */
    @Test
    void firstBatchThatWasOvertakenThreeTimesInARecreatedTopicIsNotStoredOutOfOrder() {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ true, NEXT_PRODUCER_ID));

        assertThat(sendRepeatedly(EARLIER_ID, 1)).isEqualTo(PartitionError.NONE);
        assertThat(sendRepeatedly(EARLIER_ID, 0)).isNotEqualTo(PartitionError.NONE);
        assertThat(leader.readCommitted()).containsExactly(1L);
    }

    private void forceElection(long nextProducerId) {
        setCreation(new TopicCreation(0, /* hasPredecessor= */ false, NEXT_PRODUCER_ID));
        cluster.producerIdBounds = new MetadataRecord.ProducerIdBounds(nextProducerId, nextProducerId);
        cluster.forcedElectionEpoch = cluster.leaderEpoch + 1;
        cluster.electLeader(1, List.of(1, 2, 3));
    }

    private void setCreation(TopicCreation creation) {
        cluster.topicCreation = creation;
        cluster.publishImage();
    }

    /** Returns the result of the attempt that counts as the producer's oldest batch. */
    private PartitionError sendRepeatedly(long producerId, int sequence) {
        for (int attempt = 1; attempt < DuplicateDetector.REQUIRED_ATTEMPT_COUNT; attempt++) {
            assertThat(sendBatch(producerId, sequence)).isEqualTo(PartitionError.NOT_LEADER_OR_FOLLOWER);
        }
        return sendBatch(producerId, sequence);
    }

    private PartitionError sendBatch(long producerId, int sequence) {
        return cluster.waitForResult(leader.append(sequence, producerId, 0, sequence)).error;
    }
}
