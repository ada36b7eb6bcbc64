package io.runflat.kafka.group;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static io.runflat.groups.GroupCluster.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.runflat.common.SocketPollTracker;
import io.runflat.groups.GroupCluster;
import io.runflat.kafka.api.RequestContext;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetApisTest {
    private static final Uuid ORDERS_ID = new Uuid(ORDERS.high(), ORDERS.low());
    private static final List<OffsetFetchRequestTopics> REQUESTED_TOPICS = List.of(new OffsetFetchRequestTopics()
            .setName("orders")
            .setTopicId(ORDERS_ID)
            .setPartitionIndexes(List.of(0, 1, 0)));

    private final GroupCluster cluster = new GroupCluster(1);
    private final WireClient client = new WireClient(cluster, 0);

    @Test
    void respondsRetriablyIfTheOffsetsDoNotFitIntoMemory() {
        OffsetFetchRequestData request = new OffsetFetchRequestData();
        for (int index = 0; index <= RequestContext.MAX_INLINE_ITEM_COUNT; index++) {
            var partition = new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(1);
            var topic = new OffsetCommitRequestData.OffsetCommitRequestTopic()
                    .setName("orders")
                    .setPartitions(List.of(partition));
            client.sendRequest(
                    new OffsetCommitRequestData().setGroupId("group" + index).setTopics(List.of(topic)),
                    8,
                    OffsetCommitResponseData.class);
            request.groups()
                    .add(new OffsetFetchRequestData.OffsetFetchRequestGroup()
                            .setGroupId("group" + index)
                            .setTopics(null));
        }
        client.heapAvailable = false;

        assertThat(client.sendRequest(request, 8, OffsetFetchResponseData.class).groups())
                .filteredOn(group -> group.topics().isEmpty())
                .map(group -> Errors.forCode(group.errorCode()))
                .containsExactly(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }

    static Stream<Integer> listCommitVersions() {
        return WireClient.listVersions(ApiKeys.OFFSET_COMMIT);
    }

    static Stream<Integer> listFetchVersions() {
        return WireClient.listVersions(ApiKeys.OFFSET_FETCH);
    }

    @ParameterizedTest
    @MethodSource("listCommitVersions")
    void commitsKnownPartitionsOnly(int version) {
        assertThat(commitOffsets(version, null, 0, 2, -1))
                .containsExactly(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        var topic = fetchOffsets(client, version, null).topics().getFirst();
        assertThat(version < 10 ? topic.name() : topic.topicId()).isIn("orders", ORDERS_ID);
        assertThat(topic.partitions())
                .containsExactly(new OffsetFetchResponsePartitions()
                        .setCommittedOffset(42)
                        .setCommittedLeaderEpoch(version < 6 ? -1 : 7));
    }

    @ParameterizedTest
    @MethodSource("listFetchVersions")
    void fetchesEachCommittedOrMissingOffsetOnce(int version) {
        commitOffsets(9, "note", 0);
        assertThat(fetchOffsets(client, version, REQUESTED_TOPICS)
                        .topics()
                        .getFirst()
                        .partitions())
                .extracting("partitionIndex", "committedOffset", "metadata", "errorCode")
                .containsExactly(tuple(0, 42L, "note", (short) 0), tuple(1, -1L, "", (short) 0));
    }

    @ParameterizedTest
    @MethodSource("listFetchVersions")
    void reportsWrongCoordinator(int version) {
        assertThat(fetchOffsets(new WireClient(cluster, 1), version, REQUESTED_TOPICS)
                        .errorCode())
                .isEqualTo(Errors.NOT_COORDINATOR.code());
    }

    @Test
    void hidesOffsetsFromRecreatedTopic() {
        commitOffsets(9, "", 0);
        cluster.recreateTopic("orders");
        assertThat(fetchOffsets(client, 9, null).topics()).isEmpty();
        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(-1);
        assertThat(fetchFirstPartition(10).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
        assertThat(commitOffsets(10, "", 0)).containsExactly(Errors.UNKNOWN_TOPIC_ID);
    }

    @Test
    void deletesOffsets() {
        var topic = new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName("orders");
        topic.partitions().add(new OffsetDeleteRequestData.OffsetDeleteRequestPartition().setPartitionIndex(0));
        topic.partitions().add(new OffsetDeleteRequestData.OffsetDeleteRequestPartition().setPartitionIndex(2));
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
        request.topics().add(topic);
        assertThat(client.sendRequest(request, 0, OffsetDeleteResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.GROUP_ID_NOT_FOUND.code());

        commitOffsets(9, "", 0);
        assertThat(client.sendRequest(request, 0, OffsetDeleteResponseData.class)
                        .topics()
                        .find("orders")
                        .partitions())
                .extracting(partition -> Errors.forCode(partition.errorCode()))
                .containsExactly(Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);
        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(-1);
    }

    @Test
    void storesBatchesThatKafkaClientsCanRead() {
        commitOffsets(9, "m".repeat(300), 0, 1);
        RecordBatch batch =
                MemoryRecords.readableRecords(cluster.getBatches().getFirst()).firstBatch();
        batch.ensureValid();
        assertThat(batch).singleElement().satisfies(stored -> {
            assertThat(stored.key().get()).as("format version").isEqualTo((byte) 1);
            assertThat(stored.valueSize()).isGreaterThan(600);
        });
    }

    /**
     * A client that is not a member commits leader epoch 7 of the deleted topic. The successor's epochs start above it.
     */
    @Test
    void positionInADeletedTopicIsNotCommittedToItsSuccessor() {
        cluster.raiseLeaderEpochTo(8);
        cluster.recreateTopic("orders");
        cluster.createLeaderReplica("orders", 0, 10);

        commitOffsets(9, "", 0);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(10);
    }

    /**
     * A protocol limit. Version 5 has no leader epoch, so a position in the deleted topic and a seek in its successor
     * are the same request.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionWithoutALeaderEpochIsStored(boolean wasCommittedToThePredecessor) {
        if (wasCommittedToThePredecessor) {
            commitOffsets(5, "", 0);
        }
        cluster.raiseLeaderEpochTo(8);
        cluster.recreateTopic("orders");

        commitOffsets(5, "", 0);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    /** The client has timed out, closed its connection and committed again before the broker reads the first commit. */
    @Test
    void commitOfAClosedConnectionDoesNotOverwriteALaterCommit() {
        commitBehindAnotherConnection(Duration.ZERO);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @Test
    void dropsRetransmittedCommitWhoseCloseFollows() {
        commitBehindAnotherConnection(Duration.ofMillis(200));

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @Test
    void dropsRetransmittedCommitWhoseCloseIsLost() {
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.runForMs(30_000);
        commitOffsets(9, "", 0);
        idleClient.acknowledgesProbes = false;

        commitPartition(idleClient, 0, 40);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @ParameterizedTest
    @ValueSource(longs = {100, 700})
    void dropsDeletionOfAConnectedClientWithATimeoutBelowASecond(long timeoutMs) {
        WireClient connectedClient = new WireClient(cluster, 0);
        cluster.runForMs(5_000);
        commitOffsets(9, "", 0);
        connectedClient.readDelayNanos = Duration.ofMillis(timeoutMs).toNanos();

        sendDeletion(connectedClient, ApiKeys.DELETE_GROUPS);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @Test
    void dropsLateCommitBehindOneOfAnotherPartition() {
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.runForMs(30_000);
        commitOffsets(9, "", 0);
        cluster.runForMs(1_000);
        idleClient.closeTimeNanos = idleClient.getMonotonicNanos();

        commitPartition(idleClient, 1, 40);
        commitPartition(idleClient, 0, 41);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    /** The broker answers the heartbeat before the commit and the close arrive. */
    @ParameterizedTest
    @ValueSource(longs = {0, 200})
    void dropsLateCommitBehindADelayedHeartbeat(long closeDelayMs) {
        assertCommitBehindAHeartbeatIsDropped(100, closeDelayMs);
    }

    @Test
    void dropsLateCommitLongAfterADelayedHeartbeat() {
        assertCommitBehindAHeartbeatIsDropped(700, 0);
    }

    private void assertCommitBehindAHeartbeatIsDropped(long commitDelayMs, long closeDelayMs) {
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.runForMs(30_000);
        commitOffsets(9, "", 0);
        cluster.runForMs(1_000);
        idleClient.sendRequest(new HeartbeatRequestData().setGroupId(GROUP_ID), 4, HeartbeatResponseData.class);
        cluster.runForMs(commitDelayMs);
        idleClient.closeTimeNanos =
                idleClient.getMonotonicNanos() + Duration.ofMillis(closeDelayMs).toNanos();

        commitPartition(idleClient, 0, 40);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    /** The deletion is in the socket from the start of the pause, and the coordinator reads a newer commit first. */
    @Test
    void dropsDeletionOfAConnectedClientThatWaitedDuringAShortPause() {
        WireClient connectedClient = new WireClient(cluster, 0);
        var polls = new SocketPollTracker(
                cluster.getShards(0).getShards().getFirst().getLoop());
        cluster.runForMs(5_000);
        cluster.pauseBroker(0, 1_200);
        connectedClient.readDelayNanos = polls.getReadDelayNanos(connectedClient.getMonotonicNanos());
        commitOffsets(9, "", 0);

        sendDeletion(connectedClient, ApiKeys.DELETE_GROUPS);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    /** The coordinator admits the commit between two deletions of other groups. */
    @ParameterizedTest
    @EnumSource(names = {"DELETE_GROUPS", "OFFSET_DELETE"})
    void dropsPipelinedDeletionAfterAnInterleavedCommit(ApiKeys apiKey) {
        WireClient pipeliningClient = interleaveWrite(() -> commitOffsets(9, "", 0));

        sendDeletion(pipeliningClient, apiKey);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @Test
    void dropsPipelinedCommitAfterAnInterleavedCommit() {
        WireClient pipeliningClient = interleaveWrite(() -> commitOffsets(9, "", 0));

        commitPartition(pipeliningClient, 0, 40);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @Test
    void dropsPipelinedCommitAfterAnInterleavedDeletion() {
        commitOffsets(9, "", 0);
        WireClient pipeliningClient = interleaveWrite(() -> sendDeletion(client, ApiKeys.DELETE_GROUPS));

        commitPartition(pipeliningClient, 0, 40);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(-1);
    }

    /**
     * Runs {@code foreignWrite} between two writes of the returned client, whose requests have waited in the socket for
     * 4 s.
     */
    private WireClient interleaveWrite(Runnable foreignWrite) {
        WireClient pipeliningClient = new WireClient(cluster, 0);
        cluster.runForMs(5_000);
        pipeliningClient.readDelayNanos = Duration.ofSeconds(4).toNanos();
        var deletion = new DeleteGroupsRequestData().setGroupsNames(List.of("other"));
        pipeliningClient.sendRequest(deletion, 2, DeleteGroupsResponseData.class);
        foreignWrite.run();
        pipeliningClient.sendRequest(deletion, 2, DeleteGroupsResponseData.class);
        return pipeliningClient;
    }

    @Test
    void storesCommitOfAWaitingClientBehindThatOfAnotherConnection() {
        commitBehindAnotherConnection(Duration.ofSeconds(30));

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(41);
    }

    @Test
    void storesLastCommitOfAClientThatExitsWithoutWaiting() {
        WireClient exitingClient = new WireClient(cluster, 0);
        cluster.runForMs(1_000);
        exitingClient.closeTimeNanos = exitingClient.getMonotonicNanos();

        commitPartition(exitingClient, 0, 40);
        commitPartition(exitingClient, 0, 41);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(41);
    }

    @Test
    void storesLastCommitOfAnExitingClientAfterItsOwnAndItsPredecessorsCommits() {
        WireClient exitingClient = new WireClient(cluster, 0);
        cluster.runForMs(1_000);
        commitOffsets(9, "", 0);
        for (int partitionIndex = 0; partitionIndex < 2; partitionIndex++) {
            cluster.runForMs(1_000);
            commitPartition(exitingClient, partitionIndex, 43);
        }
        cluster.runForMs(1_000);
        exitingClient.closeTimeNanos = exitingClient.getMonotonicNanos();

        commitPartition(exitingClient, 0, 44);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(44);
    }

    /** The offset is 42 if the deletion is dropped, and -1 if its client still waits. */
    @ParameterizedTest
    @CsvSource({
        "DELETE_GROUPS, 0, 42", "DELETE_GROUPS, 200, 42", "DELETE_GROUPS, 30000, -1",
        "OFFSET_DELETE, 0, 42", "OFFSET_DELETE, 200, 42", "OFFSET_DELETE, 30000, -1"
    })
    void deletionBehindALaterCommitNeedsAWaitingClient(ApiKeys apiKey, long closeDelayMs, long expectedOffset) {
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.runForMs(30_000);
        commitOffsets(9, "", 0);
        idleClient.closeTimeNanos =
                idleClient.getMonotonicNanos() + Duration.ofMillis(closeDelayMs).toNanos();

        sendDeletion(idleClient, apiKey);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(expectedOffset);
    }

    /** The client has timed out and stays connected. */
    @ParameterizedTest
    @EnumSource(names = {"DELETE_GROUPS", "OFFSET_DELETE"})
    void dropsDeletionThatWaitedInTheBrokerDuringALaterCommit(ApiKeys apiKey) {
        WireClient connectedClient = new WireClient(cluster, 0);
        cluster.runForMs(5_000);
        commitOffsets(9, "", 0);
        connectedClient.readDelayNanos = Duration.ofSeconds(4).toNanos();

        sendDeletion(connectedClient, apiKey);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(42);
    }

    @ParameterizedTest
    @EnumSource(names = {"DELETE_GROUPS", "OFFSET_DELETE"})
    void lateCommitDoesNotRestoreADeletedOffset(ApiKeys apiKey) {
        commitOffsets(9, "", 0);
        cluster.runForMs(1_000);
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.runForMs(30_000);
        sendDeletion(client, apiKey);
        idleClient.closeTimeNanos =
                idleClient.getMonotonicNanos() + Duration.ofMillis(200).toNanos();

        commitPartition(idleClient, 0, 40);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(-1);
    }

    @Test
    void lateCommitDoesNotRestoreAGroupThatAnInterimCoordinatorDeleted() {
        commitOffsets(9, "", 0);
        int otherBrokerId = cluster.addBroker();
        cluster.runForMs(1_000);
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.moveCoordinator(otherBrokerId);
        cluster.runForMs(5_000);
        sendDeletion(new WireClient(cluster, otherBrokerId), ApiKeys.DELETE_GROUPS);
        cluster.moveCoordinator(0);
        cluster.runForMs(5_000);
        idleClient.closeTimeNanos = idleClient.getMonotonicNanos();

        commitPartition(idleClient, 0, 40);

        assertThat(fetchFirstPartition(9).committedOffset()).isEqualTo(-1);
    }

    private static void sendDeletion(WireClient sender, ApiKeys apiKey) {
        if (apiKey == ApiKeys.DELETE_GROUPS) {
            sender.sendRequest(
                    new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)), 2, DeleteGroupsResponseData.class);
            return;
        }
        var request = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
        request.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName("orders")
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
        sender.sendRequest(request, 0, OffsetDeleteResponseData.class);
    }

    /** Commits offset 42, and then offsets 40 and 41 on a connection that was unresponsive meanwhile. */
    private void commitBehindAnotherConnection(Duration closeDelay) {
        WireClient idleClient = new WireClient(cluster, 0);
        cluster.runForMs(30_000);
        commitOffsets(9, "", 0);
        idleClient.closeTimeNanos = idleClient.getMonotonicNanos() + closeDelay.toNanos();
        commitPartition(idleClient, 0, 40);
        commitPartition(idleClient, 0, 41);
    }

    private static void commitPartition(WireClient sender, int partitionIndex, long offset) {
        var topic = new OffsetCommitRequestTopic()
                .setName("orders")
                .setPartitions(List.of(new OffsetCommitRequestPartition()
                        .setPartitionIndex(partitionIndex)
                        .setCommittedOffset(offset)));
        sender.sendRequest(
                new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic)),
                9,
                OffsetCommitResponseData.class);
    }

    private List<Errors> commitOffsets(int version, String metadata, Integer... partitionIndexes) {
        var topic = new OffsetCommitRequestTopic().setName("orders").setTopicId(ORDERS_ID);
        for (int index : partitionIndexes) {
            topic.partitions()
                    .add(new OffsetCommitRequestPartition()
                            .setPartitionIndex(index)
                            .setCommittedOffset(42)
                            .setCommittedLeaderEpoch(7)
                            .setCommittedMetadata(metadata));
        }
        var request = new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
        return client
                .sendRequest(request, version, OffsetCommitResponseData.class)
                .topics()
                .getFirst()
                .partitions()
                .stream()
                .map(partition -> Errors.forCode(partition.errorCode()))
                .toList();
    }

    private OffsetFetchResponsePartitions fetchFirstPartition(int version) {
        return fetchOffsets(client, version, REQUESTED_TOPICS)
                .topics()
                .getFirst()
                .partitions()
                .getFirst();
    }

    private static OffsetFetchResponseGroup fetchOffsets(
            WireClient target, int version, List<OffsetFetchRequestTopics> topics) {
        var batched = new OffsetFetchRequestData()
                .setGroups(List.of(
                        new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(topics)));
        OffsetFetchRequestData request = OffsetFetchRequest.Builder.forTopicIdsOrNames(batched, false)
                .build((short) version)
                .data();
        return new OffsetFetchResponse(
                        target.sendRequest(request, version, OffsetFetchResponseData.class), (short) version)
                .group(GROUP_ID);
    }
}
