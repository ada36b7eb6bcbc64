package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.MAX_WAIT_MS;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.listOffsets;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.runflat.metadata.TopicInfo;
import io.runflat.storage.ReadStatus;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 8);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();

    @ParameterizedTest
    @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18})
    void returnsOnlyCommittedBatchesOfAnySize(int version) {
        addBatches(0, 10, 600_000, 10, 5000);
        addBatches(1, 10);
        partition.autoCommit = false;
        addBatches(0, 10);

        List<PartitionData> results = sendFetch(
                createFetch(topic, createPosition(0, 1), createPosition(1, 0), createPosition(2, 0))
                        .setIsolationLevel((byte) 1),
                version);

        assertThat(results)
                .extracting(TestRequests::listOffsets)
                .containsExactly(List.of(1L, 2L, 3L), List.of(0L), List.of());
        assertThat(results).extracting(PartitionData::highWatermark).containsExactly(4L, 1L, 0L);
        assertThat(results).extracting(PartitionData::lastStableOffset).containsExactly(4L, 1L, 0L);
    }

    @Test
    void waitsForDataUntilMaxWait() {
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        assertThat(client.hasResponseWithin(MAX_WAIT_MS - 5)).isFalse();
        assertThat(client.hasResponseWithin(10)).isTrue();
        assertThat(listOffsets(receiveResults().getFirst())).isEmpty();

        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();
        partition.addBatch(createBatch(10));
        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(listOffsets(receiveResults().getFirst())).containsExactly(0L);
    }

    @Test
    void accumulatesMinBytesAcrossCommitsAndPartitions() {
        client.sendRequest(
                createFetch(topic, createPosition(0, 0), createPosition(1, 0)).setMinBytes(3000), 18);
        addBatches(0, 1000);
        addBatches(1, 1000);
        assertThat(client.hasResponseWithin(100)).isFalse();

        addBatches(0, 1000);

        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(receiveResults())
                .extracting(TestRequests::listOffsets)
                .containsExactly(List.of(0L, 1L), List.of(0L));
    }

    @Test
    void endsTheWaitWhenAnotherRequestQueuesBehindIt() {
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();

        client.sendRequest(new MetadataRequestData(), 13);

        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(listOffsets(receiveResults().getFirst())).isEmpty();
    }

    @Test
    void onlyTheFirstFetchAfterAnEpochQueryDoesNotWait() {
        client.sendRequest(new OffsetForLeaderEpochRequestData(), 4);
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        client.receiveResponse(OffsetForLeaderEpochResponseData.class);

        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(listOffsets(receiveResults().getFirst())).isEmpty();
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();
    }

    @Test
    void respondsToPipelinedFetchesInOrder() {
        addBatches(0, 10);
        client.sendRequest(createFetch(topic, createPosition(0, 1)), 18);
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);

        assertThat(listOffsets(receiveResults().getFirst())).isEmpty();
        assertThat(listOffsets(receiveResults().getFirst())).containsExactly(0L);
    }

    @Test
    void reportsCurrentHighWatermarksOfPartitionsBeyondTheResponseLimit() {
        FetchPartition[] positions = new FetchPartition[8];
        for (int index = 0; index < positions.length; index++) {
            addBatches(index, 5000);
            positions[index] = createPosition(index, 0);
        }
        sendFetch(createFetch(topic, positions), 18);
        for (int index = 0; index < positions.length; index++) {
            addBatches(index, 5000);
        }

        List<PartitionData> results = sendFetch(createFetch(topic, positions).setMaxBytes(100), 18);

        assertThat(results).flatExtracting(TestRequests::listOffsets).containsExactly(0L);
        assertThat(results).extracting(PartitionData::highWatermark).hasSize(8).containsOnly(2L);
    }

    @Test
    void returnsOneOversizedBatchAboveBothLimits() {
        addBatches(1, 5000, 10);
        addBatches(2, 5000, 10);
        FetchRequestData request = createFetch(topic, createPosition(0, 0), createPosition(1, 0), createPosition(2, 0));
        request.topics().getFirst().partitions().forEach(position -> position.setPartitionMaxBytes(100));

        assertThat(sendFetch(request.setMaxBytes(100), 18))
                .flatExtracting(TestRequests::listOffsets)
                .containsExactly(0L);
    }

    @Test
    void retainsALargeBatchOnlyUntilItsResponseIsSent() {
        addBatches(0, 100_000, 10);
        client.sendRequest(createFetch(topic, createPosition(0, 0)).setMinBytes(200_000), 18);
        assertThat(client.hasResponseWithin(1)).isFalse();
        assertThat(partition.batches).extracting(ByteBuf::refCnt).containsExactly(2, 1);

        assertThat(client.hasResponseWithin(MAX_WAIT_MS)).isTrue();
        assertThat(listOffsets(receiveResults().getFirst())).containsExactly(0L, 1L);
        assertThat(partition.batches).extracting(ByteBuf::refCnt).containsExactly(1, 1);
    }

    @Test
    void returnsHotPartitionsWithoutWaitingForColdOnes() {
        addBatches(0, 10);
        addBatches(1, 10);
        partition.readStatus = ReadStatus.PENDING;
        client.sendRequest(createFetch(topic, createPosition(0, 0), createPosition(1, 0)), 18);

        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(receiveResults()).extracting(TestRequests::listOffsets).containsExactly(List.of(), List.of(0L));
    }

    @Test
    void waitsABoundedTimeForADiskReadEvenWithoutMaxWait() {
        addBatches(0, 10);
        partition.readStatus = ReadStatus.PENDING;
        FetchRequestData request = createFetch(topic, createPosition(0, 0)).setMaxWaitMs(0);
        client.sendRequest(request, 18);
        assertThat(client.hasResponseWithin(990)).isFalse();
        assertThat(client.hasResponseWithin(20)).isTrue();
        assertThat(getError(receiveResults().getFirst())).isEqualTo(Errors.NONE);

        client.sendRequest(request, 18);
        assertThat(client.hasResponseWithin(100)).isFalse();
        partition.readStatus = ReadStatus.OK;
        partition.notifyListeners();
        assertThat(listOffsets(receiveResults().getFirst())).containsExactly(0L);
    }

    @Test
    void reportsLostRecordsWithAnErrorThatClientsRaise() {
        addBatches(0, 10);
        partition.readStatus = ReadStatus.LOST;

        assertThat(getError(
                        sendFetch(createFetch(topic, createPosition(0, 0)), 6).getFirst()))
                .isEqualTo(Errors.CORRUPT_MESSAGE);
    }

    @Test
    void reportsAFailedReadWithAnErrorThatTheVersionKnows() {
        addBatches(0, 10);
        partition.readStatus = ReadStatus.FAILED;

        assertThat(getError(
                        sendFetch(createFetch(topic, createPosition(0, 0)), 6).getFirst()))
                .isEqualTo(Errors.KAFKA_STORAGE_ERROR);
        assertThat(getError(
                        sendFetch(createFetch(topic, createPosition(0, 0)), 5).getFirst()))
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void treatsOnlyOffsetsOutsideTheLogAsOutOfRange() {
        addBatches(0, 10, 10);
        partition.autoCommit = false;
        addBatches(0, 10, 10);
        partition.startOffset = 1;

        assertThat(List.of(0L, 1L, 3L, 4L, 5L))
                .extracting(offset -> getError(fetchOffset(offset)))
                .containsExactly(
                        Errors.OFFSET_OUT_OF_RANGE, Errors.NONE, Errors.NONE, Errors.NONE, Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void reportsADeletionOnlyOnceItIsCommitted() {
        addBatches(0, 10, 10, 10);
        partition.startOffset = 2;
        partition.committedStartOffset = 1L;

        assertThat(getError(fetchOffset(0))).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
        PartitionData undecided = fetchOffset(1);
        assertThat(getError(undecided)).isEqualTo(Errors.NONE);
        assertThat(undecided.logStartOffset()).isEqualTo(1);
        assertThat(listOffsets(undecided)).isEmpty();
        assertThat(listOffsets(fetchOffset(2))).containsExactly(2L);
    }

    @Test
    void withholdsTheHighWatermarkAndRangeErrorsUntilTheMarkerCommits() {
        addBatches(0, 10);
        partition.epochMarkerCommitted = false;

        assertThat(getError(fetchOffset(9))).isEqualTo(Errors.NONE);
        assertThat(fetchOffset(1).highWatermark()).isEqualTo(-1);
        assertThat(listOffsets(fetchOffset(0))).containsExactly(0L);

        addBatches(0, 10);
        FetchRequestData firstBatchOnly =
                createFetch(topic, createPosition(0, 0)).setMaxBytes(1);
        assertThat(sendFetch(firstBatchOnly, 18).getFirst().highWatermark()).isEqualTo(-1);
    }

    @Test
    void reportsADivergingEpoch() {
        partition.epochStartOffsets.putAll(Map.of(2, 0L, 5, 2L));
        addBatches(0, 10, 10, 10, 10);

        PartitionData diverged = sendFetch(
                        createFetch(topic, createPosition(0, 3).setLastFetchedEpoch(3)), 12)
                .getFirst();
        PartitionData matched = sendFetch(
                        createFetch(topic, createPosition(0, 2).setLastFetchedEpoch(2)), 12)
                .getFirst();

        assertThat(diverged.divergingEpoch().epoch()).isEqualTo(2);
        assertThat(diverged.divergingEpoch().endOffset()).isEqualTo(2);
        assertThat(listOffsets(diverged)).isEmpty();
        assertThat(listOffsets(matched)).containsExactly(2L, 3L);
    }

    @Test
    void endsTheWaitWithAHintWhenLeadershipMoves() {
        client.sendRequest(createFetch(topic, createPosition(0, 0).setCurrentLeaderEpoch(5)), 16);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.setLeader(topic, 0, 3, 6);

        assertThat(client.hasResponseWithin(1)).isTrue();
        FetchResponseData response = client.receiveResponse(FetchResponseData.class);
        PartitionData result = listPartitions(response).getFirst();
        assertThat(getError(result)).isEqualTo(Errors.FENCED_LEADER_EPOCH);
        assertThat(result.currentLeader().leaderEpoch()).isEqualTo(6);
        assertThat(response.nodeEndpoints().find(3).host()).isEqualTo("external3");
    }

    @Test
    void servesNothingWhileTheLeadershipIsUnconfirmed() {
        addBatches(0, 10);
        partition.leadershipConfirmed = false;
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);

        PartitionData result = receiveResults().getFirst();
        assertThat(getError(result)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(listOffsets(result)).isEmpty();
    }

    @Test
    void followerServesCommittedRecordsOfItsRackAndNeverResetsAPosition() {
        addBatches(0, 10, 10);
        partition.autoCommit = false;
        addBatches(0, 10);
        partition.startOffset = 1;
        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH);
        partition.followerReadRack = "a";

        assertThat(listOffsets(fetchFromRack("a", 1))).containsExactly(1L);
        assertThat(getError(fetchFromRack("a", 3))).isEqualTo(Errors.NONE);
        assertThat(List.of(fetchFromRack("a", 0), fetchFromRack("a", 4), fetchFromRack("b", 1)))
                .allSatisfy(result -> assertRedirected(result, 2));
        assertThat(getError(fetchFromRack("", 1))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void followerReportsTheLogEndOnlyAfterALeaseForThatRequest() {
        followWithoutLeaseRenewal();
        assertThat(fetchFromRack("a", 1).highWatermark()).isEqualTo(-1);

        partition.renewsLease = true;
        assertThat(fetchFromRack("a", 1).highWatermark()).isEqualTo(1);
    }

    @Test
    void followerReportsNoUnconfirmedLogEndWithItsRecords() {
        followWithoutLeaseRenewal();
        assertThat(fetchFromRack("a", 0).highWatermark()).isEqualTo(-1);
    }

    @Test
    void laterCommitEndsAFollowersWaitForTheConfirmation() {
        addBatches(0, 10);
        partition.autoCommit = false;
        followWithoutLeaseRenewal();
        client.sendRequest(createFetch(topic, createPosition(0, 0)).setRackId("a"), 11);
        assertThat(client.hasResponseWithin(100)).isFalse();

        partition.commitBatches();
        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(receiveResults()).map(PartitionData::highWatermark).containsExactly(2L);
    }

    private void followWithoutLeaseRenewal() {
        addBatches(0, 10);
        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH);
        partition.followerReadRack = "a";
        partition.renewsLease = false;
    }

    @Test
    void sessionlessResponseWithRecordsConfirmsTheLogEndOfAnIdlePartition() {
        addBatches(0, 10);
        FetchRequestData request =
                createFetch(topic, createPosition(0, 1), createPosition(1, 0)).setMaxWaitMs(0);
        assertThat(sendFetch(request, 11)).map(PartitionData::highWatermark).containsExactly(1L, 0L);
        partition.followersRespond = false;
        addBatches(1, 10);

        assertThat(sendFetch(request, 11)).map(PartitionData::highWatermark).containsExactly(-1L, 1L);
    }

    @Test
    void followerRedirectsAWaitingFetchWhenItLeavesTheIsr() {
        addBatches(0, 10);
        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH);
        partition.followerReadRack = "a";
        client.sendRequest(
                createFetch(topic, createPosition(0, 0)).setMinBytes(1000).setRackId("a"), 11);
        assertThat(client.hasResponseWithin(100)).isFalse();

        partition.followerReadRack = null;
        partition.notifyListeners();

        assertThat(client.hasResponseWithin(1)).isTrue();
        assertRedirected(receiveResults().getFirst(), 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingFetchDiscardsRecordsThatWereDeleted(boolean isFollower) {
        addBatches(0, 10, 10);
        if (isFollower) {
            broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH);
            partition.followerReadRack = "a";
        }
        client.sendRequest(
                createFetch(topic, createPosition(0, 0)).setMinBytes(1000).setRackId("a"), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();

        partition.startOffset = 1;
        if (!isFollower) {
            partition.notifyListeners();
        }

        PartitionData result = receiveResults().getFirst();
        assertThat(listOffsets(result)).isEmpty();
        assertThat(getError(result)).isEqualTo(isFollower ? Errors.NONE : Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void followerReportsNoLogEndBelowADeletionThatPrecedesTheConfirmation() {
        addBatches(0, 10);
        partition.autoCommit = false;
        followWithoutLeaseRenewal();
        client.sendRequest(
                createFetch(topic, createPosition(0, 1)).setMaxWaitMs(0).setRackId("a"), 11);
        assertThat(client.hasResponseWithin(100)).isFalse();

        partition.commitBatches();
        partition.startOffset = 2;

        assertThat(receiveResults()).map(PartitionData::highWatermark).containsExactly(-1L);
    }

    @Test
    void reportsNoLogEndBelowADeletionThatPrecedesTheConfirmation() {
        addBatches(0, 10);
        partition.followersRespond = false;
        client.sendRequest(createFetch(topic, createPosition(0, 1)).setMaxWaitMs(0), 11);
        assertThat(client.hasResponseWithin(100)).isFalse();

        partition.addBatch(createBatch(10));
        partition.startOffset = 2;

        assertThat(receiveResults()).map(PartitionData::highWatermark).containsExactly(-1L);
        assertThat(getError(fetchOffset(1))).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    @Test
    void waitingFetchDiscardsRecordsWhenTheLeaseEnds() {
        addBatches(0, 10);
        client.sendRequest(createFetch(topic, createPosition(0, 0)).setMinBytes(1000), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();

        partition.leadershipConfirmed = false;

        PartitionData result = receiveResults().getFirst();
        assertThat(listOffsets(result)).isEmpty();
        assertThat(getError(result)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }

    /** Offset 0 has the last record, 1 is the high watermark, and 5 is above the log end. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 5})
    void reportsTheLogEndOnlyAfterAConfirmationForThatRequest(long offset) {
        addBatches(0, 10);
        FetchRequestData request = createFetch(topic, createPosition(0, offset)).setMaxWaitMs(0);
        PartitionData expected = sendFetch(request, 11).getFirst();
        partition.followersRespond = false;

        PartitionData unconfirmed = sendFetch(request, 11).getFirst();
        assertThat(getError(unconfirmed)).isEqualTo(Errors.NONE);
        assertThat(unconfirmed.highWatermark()).isEqualTo(-1);

        client.sendRequest(request, 11);
        assertThat(client.hasResponseWithin(2)).isFalse();
        partition.followersRespond = true;
        assertThat(client.hasResponseWithin(2)).isTrue();
        assertThat(receiveResults()).containsExactly(expected);
    }

    @Test
    void unconfirmedIdlePartitionDoesNotDelayRecordsOfOtherPartitions() {
        FetchRequestData request =
                createFetch(topic, createPosition(0, 0), createPosition(1, 0)).setMaxWaitMs(10);
        partition.followersRespond = false;
        client.sendRequest(request, 11);
        assertThat(client.hasResponseWithin(200)).isFalse();

        addBatches(1, 10);
        assertThat(client.hasResponseWithin(1)).isTrue();
        assertThat(receiveResults()).map(PartitionData::highWatermark).containsExactly(-1L, 1L);

        client.sendRequest(request, 11);
        assertThat(client.hasResponseWithin(15)).isTrue();
        List<PartitionData> results = receiveResults();
        assertThat(results).map(TestRequests::listOffsets).containsExactly(List.of(), List.of(0L));
        assertThat(results).map(PartitionData::highWatermark).containsExactly(-1L, 1L);
    }

    @Test
    void offsetAboveTheLogEndIsConfirmedDespiteRecordsOfOtherPartitions() {
        addBatches(1, 10);
        partition.followersRespond = false;
        client.sendRequest(createFetch(topic, createPosition(0, 5), createPosition(1, 0)), 11);
        assertThat(client.hasResponseWithin(200)).isFalse();

        partition.followersRespond = true;
        assertThat(getError(receiveResults().getFirst())).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }

    /** Most clients ignore the preferred replica of a result with an error. */
    private static void assertRedirected(PartitionData result, int leaderId) {
        assertThat(getError(result)).isEqualTo(Errors.NONE);
        assertThat(result.preferredReadReplica()).isEqualTo(leaderId);
        assertThat(result.highWatermark()).isEqualTo(-1);
        assertThat(listOffsets(result)).isEmpty();
    }

    @Test
    void omitsALeaderHintThatMayBeOutdated() {
        broker.setLeader(topic, 0, TestBroker.BROKER_ID, 6);
        partition.leadershipConfirmed = false;
        PartitionData sameEpoch = sendFetch(
                        createFetch(topic, createPosition(0, 0).setCurrentLeaderEpoch(6)), 18)
                .getFirst();
        assertThat(getError(sameEpoch)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(sameEpoch.currentLeader().leaderId()).isEqualTo(-1);

        broker.setLeader(topic, 0, 3, 7);
        broker.isolated = true;
        assertThat(fetchFromRack("", 0).currentLeader().leaderId()).isEqualTo(-1);
    }

    @Test
    void omitsTheLeaderHintForAClientWithARack() {
        broker.setLeader(topic, 0, 3, 6);

        assertThat(fetchFromRack("", 0).currentLeader().leaderId()).isEqualTo(3);
        assertThat(fetchFromRack("a", 0).currentLeader().leaderId()).isEqualTo(-1);
    }

    @Test
    void redirectsAClientWithARackToTheLeaderThatItKnows() {
        broker.setLeader(topic, 0, 3, TestBroker.LEADER_EPOCH);
        FetchPartition position = createPosition(0, 0).setCurrentLeaderEpoch(TestBroker.LEADER_EPOCH);
        FetchRequestData request = createFetch(topic, position).setRackId("a");

        assertRedirected(sendFetch(request, 18).getFirst(), 3);

        broker.setLeader(topic, 0, 2, TestBroker.LEADER_EPOCH + 1);
        assertThat(sendFetch(request, 18).getFirst().preferredReadReplica()).isEqualTo(-1);
    }

    private PartitionData fetchFromRack(String rack, long offset) {
        return sendFetch(createFetch(topic, createPosition(0, offset)).setRackId(rack), 18)
                .getFirst();
    }

    @Test
    void waitsForAnExpectedLeadership() {
        addBatches(0, 10);
        broker.setLeader(topic, 0, 2, 5);
        partition.leadershipExpected = true;
        client.sendRequest(createFetch(topic, createPosition(0, 0).setCurrentLeaderEpoch(6)), 18);
        assertThat(client.hasResponseWithin(100)).isFalse();

        broker.setLeader(topic, 0, TestBroker.BROKER_ID, 6);

        assertThat(listOffsets(receiveResults().getFirst())).containsExactly(0L);
    }

    @Test
    void resolvesARecreatedTopicByNameButNotByItsOldId() {
        addBatches(0, 10, 10);
        FetchRequestData request = createFetch(topic, createPosition(0, 0));
        sendFetch(request, 12);
        broker.deleteTopic(topic);
        assertThat(getError(sendFetch(request, 12).getFirst())).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);

        broker.getPartition(broker.createTopic("events", 1), 0).addBatch(createBatch(10));

        assertThat(listOffsets(sendFetch(request, 12).getFirst())).containsExactly(0L);
        assertThat(getError(sendFetch(request, 13).getFirst())).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
    }

    @Test
    void releasesAnUnconfirmedFetchWhenTheClientDisconnects() {
        addBatches(0, 10);
        partition.followersRespond = false;
        client.sendRequest(createFetch(topic, createPosition(0, 0)), 18);
        assertThat(client.hasResponseWithin(200)).isFalse();

        client.channel.finishAndReleaseAll();
        broker.scheduler.runForMs(1);

        assertThat(broker.process.getAllocatedBytes()).isZero();
    }

    @Test
    void releasesAWaitingFetchWhenTheClientDisconnects() {
        addBatches(0, 10);
        client.sendRequest(
                createFetch(topic, createPosition(0, 0)).setMinBytes(1000).setMaxWaitMs(50_000), 18);
        broker.scheduler.runForMs(10);
        assertThat(partition.listeners).hasSize(1);

        client.channel.finishAndReleaseAll();
        broker.scheduler.runForMs(10);

        assertThat(partition.listeners).isEmpty();
        assertThat(broker.process.getAllocatedBytes()).isZero();
    }

    private void addBatches(int index, int... valueSizes) {
        for (int valueSize : valueSizes) {
            broker.getPartition(topic, index).addBatch(createBatch(valueSize));
        }
        broker.scheduler.runForMs(1);
    }

    private PartitionData fetchOffset(long offset) {
        return sendFetch(createFetch(topic, createPosition(0, offset)), 18).getFirst();
    }

    private List<PartitionData> sendFetch(FetchRequestData request, int version) {
        client.sendRequest(request, version);
        return receiveResults();
    }

    private List<PartitionData> receiveResults() {
        return listPartitions(client.receiveResponse(FetchResponseData.class));
    }

    private static Errors getError(PartitionData result) {
        return Errors.forCode(result.errorCode());
    }
}
