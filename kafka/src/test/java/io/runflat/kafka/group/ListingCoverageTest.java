package io.runflat.kafka.group;

import static io.runflat.groups.GroupCluster.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.groups.GroupCluster;
import io.runflat.kafka.protocol.ClientSoftware;
import io.runflat.metadata.PartitionInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A client concatenates one listing per broker. Brokers 0 to 2 have replicas, and broker 0 coordinates the only group
 * at first.
 */
class ListingCoverageTest {
    private final GroupCluster cluster = new GroupCluster(1);
    private final Map<Integer, WireClient> connections = new HashMap<>();
    private ClientSoftware software = ClientSoftware.OTHER;

    @BeforeEach
    void createGroup() {
        cluster.runForMs(10);
        OffsetCommitRequestData commit = new OffsetCommitRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetCommitRequestTopic()
                        .setName("orders")
                        .setPartitions(List.of(new OffsetCommitRequestPartition()))));
        new WireClient(cluster, 0).sendRequest(commit, 9, OffsetCommitResponseData.class);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "JAVA")
    void listsAGroupOnceImmediatelyAfterAnUnfencingAndAMove(ClientSoftware clientSoftware) {
        software = clientSoftware;
        cluster.setFenced(1, true);
        cluster.setFenced(1, false);
        cluster.moveCoordinator(1);

        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);
        assertThat(listGroups(2, 1, 0)).containsExactly(GROUP_ID);
    }

    @ParameterizedTest
    @EnumSource
    void listsAGroupThatMovesBetweenTwoRequests(ClientSoftware clientSoftware) {
        software = clientSoftware;
        List<String> groupIds = listGroups(1, 2);
        cluster.moveCoordinator(1);
        groupIds.addAll(listGroups(0));

        assertThat(groupIds).contains(GROUP_ID);
    }

    /** The new coordinator may have answered the client's first attempt, and is not asked again. */
    @Test
    void completesARetriedListingAfterTheCoordinatorHasMoved() {
        cluster.suspendCoordinator(0);
        assertThat(getListingError(0)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);

        cluster.resumeCommits();
        cluster.moveCoordinator(1);
        cluster.runForMs(60_000);

        assertThat(listGroups(0)).containsExactly(GROUP_ID);
    }

    /** The new process has no record of the partitions that its predecessor led. */
    @Test
    void completesAJavaListingThatIsRetriedOnARestartedBroker() {
        software = ClientSoftware.JAVA;
        List<String> groupIds = listGroups(1, 2);
        cluster.moveCoordinator(1);
        cluster.runForMs(60_000);
        groupIds.addAll(listGroups(cluster.addBroker()));

        assertThat(groupIds).contains(GROUP_ID);
    }

    @Test
    void completesAJavaListingWhoseMetadataLacksTheCoordinator() {
        software = ClientSoftware.JAVA;

        assertThat(listGroups(1, 2)).contains(GROUP_ID);
    }

    @Test
    void completesAJavaListingWhoseFirstRequestArrivesLongAfterAMove() {
        software = ClientSoftware.JAVA;

        assertDelayedListingIsComplete();
    }

    @Test
    void completesADelayedListingOnAConnectionThatHasListedBefore() {
        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);

        assertDelayedListingIsComplete();
    }

    /**
     * A protocol limit. Broker 0 gets the same first request at the end of an old listing as at the start of a new one.
     */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void firstRequestLongAfterAMoveCountsAsANewListing(boolean beganBeforeTheMove, int expectedGroupCount) {
        List<String> groupIds = beganBeforeTheMove ? listGroups(1, 2) : new ArrayList<>();
        cluster.moveCoordinator(1);
        cluster.runForMs(20_000);

        assertThat(listGroups(0)).isEmpty();

        groupIds.addAll(beganBeforeTheMove ? List.of() : listGroups(1, 2));
        assertThat(groupIds).hasSize(expectedGroupCount);
    }

    @Test
    void listsAMovedGroupUntilTheClientQueriesItsCoordinator() {
        assertThat(listGroups(0, 2)).containsExactly(GROUP_ID);
        cluster.moveCoordinator(1);
        for (int count = 0; count < 3; count++) {
            cluster.runForMs(20_000);
            assertThat(listGroups(0, 2)).containsExactly(GROUP_ID);
        }

        assertThat(listGroups(1, 0, 2)).containsExactly(GROUP_ID);
        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);
    }

    /** The client removes broker 0 from its metadata during the fencing. */
    @Test
    void ignoresAListingThatTheCoordinatorServedBeforeItsFencing() {
        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);
        cluster.moveCoordinator(1);
        assertThat(listGroups(1, 2)).containsExactly(GROUP_ID);
        cluster.moveCoordinator(0);

        assertThat(listGroups(1, 2)).containsExactly(GROUP_ID);
    }

    @Test
    void periodicKafkaJsListingHasNoDuplicateAfterAMove() {
        software = ClientSoftware.KAFKAJS;
        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);
        cluster.runForMs(3_000);
        cluster.moveCoordinator(1);

        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);
    }

    @Test
    void listingsOfOtherClientsAndClosedConnectionsCauseNoDuplicate() {
        getConnection(1).clientId = "monitor";
        assertThat(listGroups(1)).isEmpty();
        connections.clear();
        assertThat(listGroups(1)).isEmpty();
        getConnection(1).closeTimeNanos = Long.MIN_VALUE;
        connections.clear();
        cluster.moveCoordinator(1);

        assertThat(listGroups(0, 1, 2)).containsExactly(GROUP_ID);
    }

    /**
     * A protocol limit. Broker 1 cannot tell whether broker 0's response before the move belongs to this listing or to
     * an earlier one.
     */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 2"})
    void newCoordinatorListsItsGroupsAlthoughTheFormerOneHas(boolean isOneListing, int expectedGroupCount) {
        List<String> earlierGroupIds = listGroups(0);
        cluster.moveCoordinator(1);

        List<String> groupIds = listGroups(1, 2);

        groupIds.addAll(isOneListing ? earlierGroupIds : listGroups(0));
        assertThat(groupIds).hasSize(expectedGroupCount).containsOnly(GROUP_ID);
    }

    @Test
    void waitsForACoordinatorThatIsAbsentFromTheClientMetadata() {
        cluster.setFenced(0, true);
        cluster.getScheduler().scheduleMs(1_000, () -> cluster.setFenced(0, false));

        assertThat(listGroups(1, 2)).containsExactly(GROUP_ID);
    }

    @Test
    void waitsForTheImageThatElectsThisBroker() {
        cluster.freezeImage(1);
        cluster.blockLink(1, 0);
        cluster.setFenced(0, true);
        cluster.moveCoordinator(1);
        cluster.getScheduler().scheduleMs(1_000, () -> cluster.unfreezeImage(1));

        assertThat(listGroups(1, 2)).containsExactly(GROUP_ID);
    }

    /** A client with current metadata does not ask broker 0, which broker 1 still takes for the coordinator. */
    @Test
    void failsOnABrokerThatHasMissedTheCoordinatorsFencing() {
        cluster.freezeImage(1);
        cluster.setFenced(0, true);
        cluster.suspendCoordinator(PartitionInfo.NO_BROKER);

        assertThat(getListingError(1)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void failsWhileAPartitionHasNoLeader() {
        cluster.suspendCoordinator(PartitionInfo.NO_BROKER);
        cluster.runForMs(60_000);

        assertThat(getListingError(1)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void failsWhileTheLeaderHasNoUsableReplica() {
        cluster.closeReplica(0);
        cluster.runForMs(60_000);

        assertThat(getListingError(0)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void failsWithARetriableErrorWhileTheCoordinatorIsUnreachable() {
        cluster.blockLink(1, 0);
        cluster.blockLink(2, 0);

        assertThat(getListingError(1)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @ParameterizedTest
    @EnumSource
    void completesListingsWhileADemotedBrokerCannotReachTheCoordinator(ClientSoftware clientSoftware) {
        software = clientSoftware;
        cluster.blockLink(1, 0);
        cluster.demoteBroker(1);

        assertThat(listGroups(0, 1, 2)).containsOnly(GROUP_ID);
        assertThat(listGroups(0, 1, 2)).containsOnly(GROUP_ID);
    }

    /** The controller demotes at most a third of the brokers, so broker 1 is not demoted. */
    @Test
    void completesAListingWhileAReplicaThatIsNotDemotedCannotReachTheCoordinator() {
        software = ClientSoftware.JAVA;
        cluster.demoteBroker(2);
        cluster.blockLink(1, 0);
        cluster.runForMs(60_000);

        assertThat(listGroups(0, 1, 2)).containsOnly(GROUP_ID);
    }

    @Test
    void relayedQuerySuppliesTheGroupsOnceTheCoordinatorHasLoaded() {
        software = ClientSoftware.JAVA;
        cluster.blockLink(1, 0);
        cluster.suspendCoordinator(0);
        cluster.getScheduler().scheduleMs(2_000, cluster::resumeCommits);

        assertThat(listGroups(1)).containsExactly(GROUP_ID);
        assertThat(listGroups(1)).containsExactly(GROUP_ID);
    }

    /** A failed link between brokers that share no partition demotes neither. */
    @Test
    void completesAListingWhileABrokerWithoutAReplicaCannotReachTheCoordinator() {
        int brokerId = cluster.addBroker();
        cluster.blockLink(brokerId, 0);

        assertThat(listGroups(0, 1, 2, brokerId)).containsExactly(GROUP_ID);
    }

    @Test
    void failsOnADemotedBrokerWhoseImageIsNotConfirmed() {
        cluster.blockLink(1, 0);
        cluster.blockLink(1, 2);
        cluster.demoteBroker(1);
        cluster.stopLeaseRenewal(1);

        assertThat(getListingError(1)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    /** Broker 2 may have answered the client before its election. */
    @Test
    void failsOnADemotedBrokerIfTheUnreachableCoordinatorWasElectedAfterTheRequest() {
        cluster.blockLink(1, 0);
        cluster.blockLink(1, 2);
        cluster.demoteBroker(1);
        cluster.freezeImage(1);
        cluster.moveCoordinator(2);
        cluster.getScheduler().scheduleMs(500, () -> cluster.unfreezeImage(1));

        assertThat(getListingError(1)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    }

    @Test
    void failedResponseHasTheGroupsOfConfirmedPartitions() {
        cluster.addOfflinePartition();

        ListGroupsResponseData response = sendListRequest(0);

        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NOT_COORDINATOR);
        assertThat(response.groups()).extracting(group -> group.groupId()).containsExactly(GROUP_ID);
    }

    /** Broker 1 answers before its election, and the client reaches broker 0 only later. */
    private void assertDelayedListingIsComplete() {
        List<String> groupIds = listGroups(1, 2);
        cluster.moveCoordinator(1);
        cluster.runForMs(20_000);
        groupIds.addAll(listGroups(0));

        assertThat(groupIds).contains(GROUP_ID);
    }

    /** Requests the listings in the order of {@code brokerIds}, and fails if one has an error. */
    private List<String> listGroups(int... brokerIds) {
        List<String> groupIds = new ArrayList<>();
        for (int brokerId : brokerIds) {
            ListGroupsResponseData response = sendListRequest(brokerId);
            assertThat(Errors.forCode(response.errorCode()))
                    .as("broker %d", brokerId)
                    .isEqualTo(Errors.NONE);
            response.groups().forEach(group -> groupIds.add(group.groupId()));
        }
        return groupIds;
    }

    private Errors getListingError(int brokerId) {
        return Errors.forCode(sendListRequest(brokerId).errorCode());
    }

    private ListGroupsResponseData sendListRequest(int brokerId) {
        WireClient connection = getConnection(brokerId);
        connection.software = software;
        return connection.sendRequest(new ListGroupsRequestData(), 5, ListGroupsResponseData.class);
    }

    private WireClient getConnection(int brokerId) {
        return connections.computeIfAbsent(brokerId, _ -> new WireClient(cluster, brokerId));
    }
}
