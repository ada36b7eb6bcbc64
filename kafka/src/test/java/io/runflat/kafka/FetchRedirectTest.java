package io.runflat.kafka;

import static io.runflat.kafka.TestBatches.createBatch;
import static io.runflat.kafka.TestRequests.createFetch;
import static io.runflat.kafka.TestRequests.createPosition;
import static io.runflat.kafka.TestRequests.listPartitions;
import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.TopicInfo;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A client with a rack and without leader epochs, such as KafkaJS, fetches from a broker that cannot serve it. */
class FetchRedirectTest {
    private static final int OTHER_BROKER_ID = 2;

    @AutoClose
    private final TestBroker broker = new TestBroker();

    private final TopicInfo topic = broker.createTopic("events", 1);
    private final FakePartition partition = broker.getPartition(topic, 0);
    private final TestClient client = broker.connectClient();
    private int leaderEpoch = TestBroker.LEADER_EPOCH;

    FetchRedirectTest() {
        partition.addBatch(createBatch(10));
    }

    @Test
    void formerLeaderSendsAnErrorAfterEachHandover() {
        for (int round = 0; round < 2; round++) {
            electLeader(TestBroker.BROKER_ID);
            assertResult(Errors.NONE, -1);
            electLeader(OTHER_BROKER_ID);
            assertResult(Errors.NOT_LEADER_OR_FOLLOWER, -1);
        }
    }

    @Test
    void redirectsAClientThatReturnsAfterTheError() {
        electLeader(OTHER_BROKER_ID);

        assertResult(Errors.NOT_LEADER_OR_FOLLOWER, -1);
        assertResult(Errors.NONE, OTHER_BROKER_ID);
    }

    /** A stopping broker may be gone before the client could return. */
    @Test
    void formerLeaderRedirectsAClientThatItServedAsAFollower() {
        electLeader(OTHER_BROKER_ID);
        partition.followerReadRack = "a";
        assertResult(Errors.NONE, -1);
        partition.followerReadRack = null;
        electLeader(TestBroker.BROKER_ID);
        assertResult(Errors.NONE, -1);

        electLeader(OTHER_BROKER_ID);

        assertResult(Errors.NONE, OTHER_BROKER_ID);
    }

    private void electLeader(int brokerId) {
        broker.setLeader(topic, 0, brokerId, ++leaderEpoch);
    }

    private void assertResult(Errors expectedError, int expectedPreferredReplica) {
        FetchResponseData response =
                client.callApi(createFetch(topic, createPosition(0, 0)).setRackId("a"), 11, FetchResponseData.class);
        PartitionData result = listPartitions(response).getFirst();
        assertThat(Errors.forCode(result.errorCode())).isEqualTo(expectedError);
        assertThat(result.preferredReadReplica()).isEqualTo(expectedPreferredReplica);
    }
}
