package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.common.DirectoryId;
import io.runflat.common.LogPosition;
import io.runflat.control.protocol.ControllerError;
import io.runflat.control.protocol.DeleteRecordsRequest;
import io.runflat.kafka.memory.ClientMemory;
import io.runflat.metadata.PartitionInfo;
import io.runflat.metadata.TopicCreation;
import io.runflat.metadata.TopicInfo;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetQueryTest {
    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();

    @BeforeEach
    void acceptDeletions() {
        broker.adminResponder = request -> request.createErrorResponse(ControllerError.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void returnsTheLogStartAndTheHighWatermark(int version) {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        partition.autoCommit = false;
        partition.addBatch(createBatch(1));
        partition.startOffset = 1;

        assertThat(listOffset(-2, version).offset()).isEqualTo(1);
        assertThat(listOffset(-1, version).offset()).isEqualTo(3);
        assertThat(listOffset(-1, version).leaderEpoch()).isEqualTo(version >= 4 ? TestBroker.LEADER_EPOCH : -1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
    void findsTheFirstRecordAtOrAfterUnorderedTimestamps(String codec) {
        partition.addBatch(createBatch(codec, 10, 10, 50, 20));
        partition.addBatch(createBatch(codec, 10, 30, 90, 60, 90));

        assertThat(List.of(0L, 20L, 50L, 51L, 91L, -3L))
                .extracting(timestamp -> listOffset(timestamp, 11).offset())
                .containsExactly(0L, 1L, 1L, 4L, -1L, 4L);
        assertThat(listOffset(51, 11).timestamp()).isEqualTo(90);

        partition.startOffset = 2;
        assertThat(listOffset(20, 11).offset()).isEqualTo(2);
        assertThat(listOffset(25, 11).offset()).isEqualTo(3);
    }

    @Test
    void maxTimestampIgnoresRecordsBelowTheLogStart() {
        partition.addBatch(createBatch("none", 10, 90, 20, 60, 60, 30));
        partition.startOffset = 1;
        assertThat(listOffset(-3, 11).offset()).isEqualTo(2);

        partition.addBatch(createBatch("none", 10, 40, 60, 50));
        assertThat(List.of(1L, 3L, 4L, 7L, 8L))
                .extracting(startOffset -> {
                    partition.startOffset = startOffset;
                    return listOffset(-3, 11).offset();
                })
                .containsExactly(2L, 3L, 6L, 7L, -1L);
    }

    @Test
    void reportsADeletionOnlyOnceItIsCommitted() {
        partition.addBatch(createBatch("none", 10, 10, 20, 30));
        partition.startOffset = 2;
        partition.committedStartOffset = -1L;
        assertThat(listOffset(-2, 11).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());

        partition.committedStartOffset = 1L;
        assertThat(listOffset(-2, 11).offset()).isEqualTo(1);
        assertThat(listOffset(20, 11).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());

        broker.scheduler.scheduleMs(50, () -> partition.committedStartOffset = null);
        assertThat(listOffset(20, 11).offset()).isEqualTo(2);
    }

    @Test
    void respondsToTheTieredStorageQueries() {
        assertThat(List.of(-4L, -5L, -6L))
                .extracting(timestamp -> listOffset(timestamp, 11).offset())
                .containsExactly(0L, -1L, -1L);
        assertThat(listOffset(-7, 11).errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    }

    @Test
    void rejectsRepliesThatDependOnTheLogEndUntilTheMarkerCommits() {
        partition.epochMarkerCommitted = false;

        assertThat(listOffset(-1, 5).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
        assertThat(listOffset(-1, 4).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(listOffset(5, 11).errorCode()).isEqualTo(Errors.OFFSET_NOT_AVAILABLE.code());
        assertThat(listOffset(-2, 11).offset()).isZero();

        broker.scheduler.scheduleMs(50, () -> partition.epochMarkerCommitted = true);
        assertThat(listOffset(-1, 11).offset()).isZero();
    }

    @Test
    void waitsForAnExpectedLeadershipOnly() {
        broker.setLeader(topic, 0, 2, 6);
        assertThat(listOffset(-1, 11).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());

        partition.leadershipExpected = true;
        broker.scheduler.scheduleMs(50, () -> broker.setLeader(topic, 0, TestBroker.BROKER_ID, 7));
        assertThat(listOffset(-1, 11).leaderEpoch()).isEqualTo(7);
    }

    @Test
    void earliestOffsetWaitsForAPendingDeletion() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        partition.startOffset = 2;
        partition.committedStartOffset = 0L;
        broker.getShard(partition.getId()).getLoop().scheduleMs(300, () -> partition.committedStartOffset = null);

        assertThat(listOffset(-2, 11).offset()).isEqualTo(2);
    }

    /** librdkafka repeats the request after REQUEST_TIMED_OUT, and then returns the first response's offset of -1. */
    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, 11, OFFSET_NOT_AVAILABLE, 10",
        "librdkafka, 7, OFFSET_NOT_AVAILABLE, 55",
        "librdkafka, 2, NOT_LEADER_OR_FOLLOWER, 55",
        "kafka-python, 5, OFFSET_NOT_AVAILABLE, 20"
    })
    void boundsTheWaitForAStalledDisk(String softwareName, int version, Errors expectedError, long expectedSeconds) {
        client.callApi(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"),
                3,
                ApiVersionsResponseData.class);
        partition.lookupsStalled = true;
        client.sendRequest(createRequest(topic, new ListOffsetsRequestData.ListOffsetsPartition()), version);

        assertThat(client.hasResponseWithin(expectedSeconds * 1_000 - 100)).isFalse();
        assertThat(client.hasResponseWithin(200)).isTrue();
        assertThat(receiveResults().getFirst().errorCode()).isEqualTo(expectedError.code());
        partition.stalledLookups.forEach(Runnable::run);
    }

    @Test
    void laterLeaderEpochGetsAnErrorThatLibrdkafkaReports() {
        var position =
                new ListOffsetsRequestData.ListOffsetsPartition().setCurrentLeaderEpoch(TestBroker.LEADER_EPOCH + 1);
        client.sendRequest(createRequest(topic, position), 7);

        assertThat(receiveResults().getFirst().errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void manyLookupsWaitForTheObjectStoreAtOnce() {
        TopicInfo evicted = broker.createTopic("evicted", 400);
        List<FakePartition> partitions = IntStream.range(0, 400)
                .mapToObj(index -> broker.getPartition(evicted, index))
                .toList();
        for (FakePartition leader : partitions) {
            leader.addBatch(createBatch("none", 1, 10));
            leader.isEvicted = true;
            leader.lookupsStalled = true;
        }
        client.sendRequest(
                createRequest(
                        evicted,
                        IntStream.range(0, 400)
                                .mapToObj(index ->
                                        new ListOffsetsRequestData.ListOffsetsPartition().setPartitionIndex(index))
                                .toArray(ListOffsetsRequestData.ListOffsetsPartition[]::new)),
                7);

        int roundTripCount = 0;
        for (; !client.hasResponseWithin(100); roundTripCount++) {
            for (FakePartition leader : partitions) {
                leader.stalledLookups.forEach(Runnable::run);
                leader.stalledLookups.clear();
            }
        }

        assertThat(roundTripCount).isLessThanOrEqualTo(400 / 16);
        assertThat(receiveResults()).hasSize(400).allMatch(result -> result.offset() == 0);
    }

    @Test
    void lookupReadsALargeBatchAgainIfThePoolHasFilledMeanwhile() {
        partition.addBatch(createBatch("none", 200_000, 10));
        partition.lookupsStalled = true;
        client.sendRequest(createRequest(topic, new ListOffsetsRequestData.ListOffsetsPartition()), 7);
        broker.scheduler.runForMs(100);
        var pool = broker.server.getMemory().getBudget(ClientMemory.Pool.LOOKUPS);
        pool.addBytes(pool.getLimitBytes());
        partition.lookupsStalled = false;
        partition.stalledLookups.forEach(Runnable::run);

        assertThat(client.hasResponseWithin(1_000)).isFalse();
        pool.releaseBytes(pool.getLimitBytes());
        assertThat(receiveResults().getFirst().offset()).isZero();
    }

    private static ListOffsetsRequestData createRequest(
            TopicInfo queriedTopic, ListOffsetsRequestData.ListOffsetsPartition... positions) {
        return new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(queriedTopic.name())
                        .setPartitions(List.of(positions))));
    }

    private List<ListOffsetsPartitionResponse> receiveResults() {
        return client.receiveResponse(ListOffsetsResponseData.class)
                .topics()
                .getFirst()
                .partitions();
    }

    @Test
    void holdsFewBatchesForManyLookupsAndCompletesAll() {
        partition.addBatch(createBatch("gzip", 10, 10, 50, 20));
        partition.lookupsStalled = true;
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(topic.name())
                        .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(30)))));
        List<TestClient> clients =
                Stream.generate(broker::connectClient).limit(100).toList();
        clients.forEach(other -> other.sendRequest(request, 7));
        broker.scheduler.runForMs(500);

        assertThat(partition.stalledLookups).hasSizeBetween(1, 4);
        partition.lookupsStalled = false;
        partition.stalledLookups.forEach(Runnable::run);
        assertThat(clients)
                .map(other -> other.receiveResponse(ListOffsetsResponseData.class)
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .offset())
                .containsOnly(1L);
    }

    @Test
    void stalledDirectoryDelaysNoLookupInAnother() {
        TopicInfo other = broker.createTopic("other", 64);
        stallLookups(other);

        assertThat(listOffset(5, 11).errorCode()).isZero();
        broker.scheduler.runForMs(21_000);
        assertThat(broker.getUsedBytes(ClientMemory.Pool.LOOKUPS)).isZero();
        resumeLookups(other);
    }

    @Test
    void stalledLookupsFailWhenTheLeadershipMoves() {
        TopicInfo other = broker.createTopic("other", 64);
        TestClient otherClient = stallLookups(other);

        for (int index = 0; index < 64; index++) {
            broker.setLeader(other, index, 2, TestBroker.LEADER_EPOCH + 1);
        }

        assertThat(otherClient
                        .receiveResponse(ListOffsetsResponseData.class)
                        .topics()
                        .getFirst()
                        .partitions())
                .allMatch(result -> result.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code());
        resumeLookups(other);
    }

    private TestClient stallLookups(TopicInfo stalledTopic) {
        var topicData = new ListOffsetsRequestData.ListOffsetsTopic().setName(stalledTopic.name());
        for (int index = 0; index < stalledTopic.partitions().size(); index++) {
            broker.getPartition(stalledTopic, index).directoryId = new DirectoryId(2);
            broker.getPartition(stalledTopic, index).lookupsStalled = true;
            topicData.partitions().add(new ListOffsetsRequestData.ListOffsetsPartition().setPartitionIndex(index));
        }
        TestClient otherClient = broker.connectClient();
        otherClient.sendRequest(new ListOffsetsRequestData().setTopics(List.of(topicData)), 7);
        broker.scheduler.runForMs(100);
        return otherClient;
    }

    private void resumeLookups(TopicInfo stalledTopic) {
        for (int index = 0; index < stalledTopic.partitions().size(); index++) {
            broker.getPartition(stalledTopic, index).stalledLookups.forEach(Runnable::run);
        }
    }

    @Test
    void findsTheEndOfEachLeaderEpoch() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        partition.epochStartOffsets.putAll(Map.of(2, 0L, 5, 2L));

        assertThat(List.of(1, 2, 4, 5, 6))
                .map(epoch -> describeEpochEnd(epoch, 4))
                .containsExactly("1:0", "2:2", "2:2", "5:3", "-1:-1");
    }

    @Test
    void deletedEpochEndsAtTheLogStart() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        partition.epochStartOffsets.putAll(Map.of(2, 0L, 5, 1L));
        partition.advanceLogStartOffset(2, 0, _ -> {});

        assertThat(List.of(2, 4)).map(epoch -> describeEpochEnd(epoch, 4)).containsExactly("2:2", "4:2");
    }

    @Test
    void predecessorEpochEndsAtTheLogStartInTheFirstEpochOfTheSuccessor() {
        broker.setCreation(topic, new TopicCreation(2, /* hasPredecessor= */ true));
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        partition.epochStartOffsets.putAll(Map.of(2, 0L, 5, 2L));
        partition.advanceLogStartOffset(1, 0, _ -> {});

        assertThat(List.of(0, 2)).map(epoch -> describeEpochEnd(epoch, 4)).containsExactly("2:1", "2:2");
    }

    @Test
    void version2GetsTheEndOfThePreviousEpochUnlessAForcedElectionFollowed() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3, 4));
        partition.epochStartOffsets.putAll(Map.of(1, 0L, 2, 1L, 4, 2L, 5, 3L));

        assertThat(List.of(0, 1, 2, 3, 4, 5, 6))
                .map(epoch -> describeEpochEnd(epoch, 2))
                .containsExactly("0:0", "4:3", "4:3", "2:2", "4:3", "5:4", "-1:-1");
        assertThat(describeEpochEnd(1, 3)).isEqualTo("1:1");

        PartitionInfo info = topic.partitions().getFirst();
        topic.partitions()
                .set(
                        0,
                        new PartitionInfo(
                                info.replicas(),
                                info.directories(),
                                List.of(),
                                info.isr(),
                                info.leader(),
                                info.leaderEpoch(),
                                0,
                                2,
                                2,
                                -1,
                                false,
                                /* forcedElectionEpoch= */ 2,
                                List.of()));

        assertThat(List.of(1, 2)).map(epoch -> describeEpochEnd(epoch, 2)).containsExactly("1:1", "4:3");
    }

    @Test
    void deletesRecordsUpToTheHighWatermark() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        broker.createTopic(TopicInfo.OFFSETS_TOPIC_NAME, 1);

        assertThat(deleteRecords("events", 4).errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
        assertThat(deleteRecords("events", 2).lowWatermark()).isEqualTo(2);
        assertThat(deleteRecords("events", -1).lowWatermark()).isEqualTo(3);
        assertThat(deleteRecords("missing", 0).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        assertThat(deleteRecords(TopicInfo.OFFSETS_TOPIC_NAME, 0).errorCode())
                .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
    }

    @Test
    void deletionNamesItsLeaderEpochAndIncludesTheLogStart() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        deleteRecords("events", 2);
        deleteRecords("events", 1);

        var deletion =
                new DeleteRecordsRequest.Deletion(partition.getId(), new LogPosition(TestBroker.LEADER_EPOCH, 2));
        assertThat(broker.adminRequests).hasSize(2).containsOnly(new DeleteRecordsRequest(List.of(deletion)));
        assertThat(broker.forwardedOrigins).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "TIMED_OUT, REQUEST_TIMED_OUT",
        "NOT_CONTROLLER, REQUEST_TIMED_OUT",
        "STALE_LEADER_EPOCH, NOT_LEADER_OR_FOLLOWER",
        "UNKNOWN_TOPIC_ID, UNKNOWN_TOPIC_OR_PARTITION"
    })
    void leaderDeletesNothingThatTheControllerHasNotStored(ControllerError error, Errors expectedError) {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        broker.adminResponder = request -> request.createErrorResponse(error);

        assertThat(deleteRecords("events", 2).errorCode()).isEqualTo(expectedError.code());
        assertThat(partition.startOffset).isZero();
    }

    @Test
    void partitionWithContinuousAppendsAcceptsTheDeletionOfAllRecords() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        broker.process.pause();
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(30_000), 2);
        broker.scheduler.runForMs(2);
        partition.addBatch(createBatch(1));
        broker.process.resume();

        assertThat(client.hasResponseWithin(1_000)).isTrue();
        assertThat(partition.startOffset).isGreaterThanOrEqualTo(3);
    }

    @Test
    void replacedLeaderDeniesNoRecordDuringItsLease() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        partition.followersRespond = false;

        assertThat(listOffset(2, 11).offset()).isEqualTo(1);
        assertThat(List.of(-1L, -3L, 4L))
                .extracting(timestamp -> listOffset(timestamp, 11).errorCode())
                .containsOnly(Errors.OFFSET_NOT_AVAILABLE.code());
        assertThat(List.of(-1L, 4L))
                .extracting(offset -> deleteRecords("events", offset).errorCode())
                .containsOnly(Errors.LEADER_NOT_AVAILABLE.code());
        assertThat(partition.startOffset).isZero();
        assertThat(List.of(5, 6))
                .extracting(epoch -> queryEpochEnd(epoch, 4).errorCode())
                .containsOnly(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }

    @Test
    void deletionOfCommittedOffsetsNeedsNoConfirmation() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        partition.followersRespond = false;

        assertThat(deleteRecords("events", 3).lowWatermark()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedDeletionHasNoEffectAfterItsClientClosesOrItsTimeout(boolean closesConnection) {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1);
        broker.process.pause();
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(1_000), 2);
        if (closesConnection) {
            var _ = client.channel.close();
        } else {
            broker.scheduler.runForMs(1_001);
        }
        broker.process.resume();
        broker.scheduler.runForMs(1_000);

        assertThat(partition.startOffset).isZero();
    }

    @Test
    void retransmittedDeletionHasNoEffectIfItsCloseFollowsOneRoundTripLater() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(30_000);
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(30_000), 2);
        broker.scheduler.runForMs(100);
        var _ = client.channel.close();
        broker.scheduler.runForMs(1_000);

        assertThat(partition.startOffset).isZero();
    }

    @Test
    void retransmittedDeletionBehindACompletedRequestHasNoEffect() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(30_000);
        listOffset(-1, 11);
        broker.scheduler.runForMs(10);
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(30_000), 2);
        broker.scheduler.runForMs(100);
        var _ = client.channel.close();
        broker.scheduler.runForMs(1_000);

        assertThat(partition.startOffset).isZero();
    }

    /** The deletion is in the socket from the start of the pause, and its client stays connected. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletionThatWaitedDuringAPauseAppliesOnlyWithoutALaterBatch(boolean hasLaterBatch) {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1_000);
        broker.process.pause();
        broker.scheduler.runForMs(1_200);
        broker.process.resume();
        if (hasLaterBatch) {
            partition.addBatch(createBatch(1));
        }
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(30_000), 2);

        assertThat(client.hasResponseWithin(1_000)).isTrue();
        assertThat(partition.startOffset).isEqualTo(hasLaterBatch ? 0 : 3);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 1_200})
    void deletionWithAKnownArrivalTimeKeepsTheBatchesThatFollowAPause(long pauseMs) {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1_000);
        broker.process.pause();
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(30_000), 2);
        broker.scheduler.runForMs(pauseMs);
        partition.addBatch(createBatch(1));
        partition.commitBatches();
        broker.process.resume();

        assertThat(client.hasResponseWithin(1_000)).isTrue();
        assertThat(partition.startOffset).isEqualTo(3);
    }

    @Test
    void deletionKeepsABatchThatArrivesDuringItsWaitForAClose() {
        partition.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.scheduler.runForMs(1_000);
        client.sendRequest(createDeletion("events", -1).setTimeoutMs(30_000), 2);
        broker.scheduler.runForMs(300);
        partition.addBatch(createBatch(1));

        assertThat(client.hasResponseWithin(1_000)).isTrue();
        assertThat(partition.startOffset).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedDeletionOfAnExplicitOffsetSparesATopicThatWasCreatedLater(boolean isCreatedLater) {
        TopicInfo ordersTopic = broker.createTopic("orders", 1);
        broker.process.pause();
        client.sendRequest(createDeletion("orders", 2).setTimeoutMs(30_000), 2);
        broker.scheduler.runForMs(1_500);
        if (isCreatedLater) {
            broker.deleteTopic(ordersTopic);
            ordersTopic = broker.createTopic("orders", 1);
        }
        FakePartition orders = broker.getPartition(ordersTopic, 0);
        orders.addBatch(createBatch("none", 1, 1, 2, 3));
        broker.process.resume();

        assertThat(client.hasResponseWithin(1_000)).isTrue();
        assertThat(orders.startOffset).isEqualTo(isCreatedLater ? 0 : 2);
    }

    private ListOffsetsPartitionResponse listOffset(long timestamp, int version) {
        var topicData = new ListOffsetsRequestData.ListOffsetsTopic()
                .setName(topic.name())
                .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestamp)));
        var response = client.callApi(
                new ListOffsetsRequestData().setTopics(List.of(topicData)), version, ListOffsetsResponseData.class);
        return response.topics().getFirst().partitions().getFirst();
    }

    private String describeEpochEnd(int epoch, int version) {
        var end = queryEpochEnd(epoch, version);
        return end.leaderEpoch() + ":" + end.endOffset();
    }

    private OffsetForLeaderEpochResponseData.EpochEndOffset queryEpochEnd(int epoch, int version) {
        var request = new OffsetForLeaderEpochRequestData();
        var partitionData = new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition().setLeaderEpoch(epoch);
        request.topics()
                .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                        .setTopic(topic.name())
                        .setPartitions(List.of(partitionData)));
        var response = client.callApi(request, version, OffsetForLeaderEpochResponseData.class);
        return response.topics().find(topic.name()).partitions().getFirst();
    }

    private DeleteRecordsResponseData.DeleteRecordsPartitionResult deleteRecords(String topicName, long offset) {
        var response = client.callApi(createDeletion(topicName, offset), 2, DeleteRecordsResponseData.class);
        return response.topics().find(topicName).partitions().find(0);
    }

    private static DeleteRecordsRequestData createDeletion(String topicName, long offset) {
        var topicData = new DeleteRecordsRequestData.DeleteRecordsTopic()
                .setName(topicName)
                .setPartitions(List.of(new DeleteRecordsRequestData.DeleteRecordsPartition().setOffset(offset)));
        return new DeleteRecordsRequestData().setTopics(List.of(topicData));
    }
}
