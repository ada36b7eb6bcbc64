package io.runflat.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.groups.GroupCluster;
import io.runflat.metadata.PartitionInfo;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client merges one listing per broker. Each request here uses a new connection, and broker 0 coordinates at first. */
class ListingCoverageTest {
    private final GroupCluster cluster = new GroupCluster(1);

    @BeforeEach
    void assertInitialListingsSucceed() {
        cluster.runForMs(10);
        assertListingsSucceed(0, 1, 2);
    }

    /** Broker 1 answered before its election. The new process has no record of the partitions that its predecessor led. */
    @Test
    void failsARetryOnARestartedBroker() {
        cluster.moveCoordinator(1);
        cluster.runForMs(60_000);
        int restartedId = cluster.addBroker();
        cluster.publishImage();

        assertThat(getListingError(restartedId)).isEqualTo(Errors.NOT_COORDINATOR);
        cluster.runForMs(10_000);
        assertThat(getListingError(restartedId)).isEqualTo(Errors.NOT_COORDINATOR);
        cluster.runForMs(2_100);
        assertListingsSucceed(0, 1, 2, restartedId);
    }

    @Test
    void failsARetryOnABrokerThatWasFenced() {
        cluster.setFenced(0, true);
        cluster.moveCoordinator(1);
        cluster.runForMs(60_000);
        assertListingsSucceed(1, 2);
        assertThat(getListingError(0)).isEqualTo(Errors.NOT_COORDINATOR);

        cluster.setFenced(0, false);

        assertThat(getListingError(0)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    /** The client's metadata may precede the unfencing. */
    @Test
    void failsAfterTheCoordinatorWasUnfenced() {
        cluster.setFenced(0, true);
        cluster.runForMs(60_000);
        cluster.setFenced(0, false);

        assertThat(getListingError(1)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    @Test
    void failsAFirstAttemptThatArrivesJustAfterAMove() {
        cluster.moveCoordinator(1);

        assertThat(getListingError(0)).isEqualTo(Errors.NOT_COORDINATOR);
        cluster.runForMs(2_100);
        assertListingsSucceed(0, 1, 2);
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

    /** Broker 1 answered before its election, and the client reaches broker 0 only later. */
    @Test
    @ExpectedToFail(value = "delayed-listing-omits-moved-groups", withExceptions = AssertionError.class)
    void failsAFirstAttemptThatArrivesLongAfterAMove() {
        cluster.moveCoordinator(1);
        cluster.runForMs(20_000);

        assertThat(getListingError(0)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    /** A client with current metadata does not ask broker 0, which broker 1 still takes for the coordinator. */
    @Test
    @ExpectedToFail(value = "outdated-image-omits-groups", withExceptions = AssertionError.class)
    void failsOnABrokerThatHasMissedTheCoordinatorsFencing() {
        cluster.freezeImage(1);
        cluster.setFenced(0, true);
        cluster.suspendCoordinator(PartitionInfo.NO_BROKER);

        assertThat(getListingError(1)).isEqualTo(Errors.NOT_COORDINATOR);
    }

    private void assertListingsSucceed(int... brokerIds) {
        for (int brokerId : brokerIds) {
            assertThat(getListingError(brokerId)).as("broker %d", brokerId).isEqualTo(Errors.NONE);
        }
    }

    private Errors getListingError(int brokerId) {
        return Errors.forCode(new WireClient(cluster, brokerId)
                .sendRequest(new ListGroupsRequestData(), 5, ListGroupsResponseData.class)
                .errorCode());
    }
}
