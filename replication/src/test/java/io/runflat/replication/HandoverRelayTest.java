package io.runflat.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.runflat.metadata.security.AclSet;
import io.runflat.metadata.security.SecurityImage;
import io.runflat.replication.TestBroker.AppendResult;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 1 hands over to broker 2. The value of each batch is its sequence. */
class HandoverRelayTest {
    private static final long PRODUCER_ID = 42;

    private final TestCluster cluster = new TestCluster();
    private final TestBroker formerLeader = cluster.getBroker(1);
    private final TestBroker successor = cluster.getBroker(2);

    @BeforeEach
    void requestHandover() {
        formerLeader.clientsHaveUniqueSequences = true;
        cluster.waitForResult(sendBatch(formerLeader, 0));
        cluster.handoverTarget = 2;
        cluster.publishImage();
    }

    @Test
    void newBatchDoesNotWaitForTheRetriesOfRejectedOnes() {
        electSuccessor();
        AppendResult newBatch = sendBatch(successor, 3);
        List<AppendResult> rejected = List.of(sendBatch(formerLeader, 1), sendBatch(formerLeader, 2));

        assertThat(cluster.waitForResult(newBatch).baseOffset).isEqualTo(3);
        assertThat(rejected).allMatch(result -> result.error == PartitionError.NOT_LEADER_OR_FOLLOWER);
        assertThat(cluster.waitForResult(sendBatch(successor, 1)).baseOffset).isEqualTo(1);
        assertThat(cluster.waitForResult(sendBatch(successor, 2)).baseOffset).isEqualTo(2);
        assertStoredValues(0L, 1L, 2L, 3L);
    }

    @Test
    void batchesThatOnlyTheFormerLeaderAppendedReachTheSuccessor() {
        electSuccessor(2, 3);
        sendBatch(formerLeader, 1);
        sendBatch(formerLeader, 2);
        cluster.scheduler.runForMs(10);
        assertStoredValues(0L);

        cluster.publishImage();

        assertStoredValues(0L, 1L, 2L);
    }

    @Test
    void copiesWaitUntilTheSuccessorHasAppliedTheElection() {
        electSuccessor(1, 3);
        sendBatch(formerLeader, 1);
        sendBatch(formerLeader, 2);
        cluster.scheduler.runForMs(10);
        cluster.publishImage();

        assertStoredValues(0L, 1L, 2L);
    }

    @Test
    void copyIsNeitherStoredTwiceNorAfterAGap() {
        electSuccessor();
        cluster.waitForResult(sendBatch(successor, 1));
        for (int attempt = 0; attempt < 5; attempt++) {
            sendBatch(formerLeader, 1);
            sendBatch(formerLeader, 3);
        }

        assertStoredValues(0L, 1L);
    }

    @Test
    void delayedCopyIsNotStored() {
        electSuccessor();
        successor.setShardStalled(true);
        sendBatch(formerLeader, 1);
        cluster.scheduler.runForMs(1_100);
        successor.setShardStalled(false);

        assertStoredValues(0L);
    }

    @Test
    void copyThatOlderAclsAllowedIsNotStored() {
        cluster.security = new SecurityImage(
                new AclSet(List.of()),
                cluster.security.credentials(),
                cluster.security.quotas(),
                cluster.security.deletedUsers());
        electSuccessor(2, 3);
        sendBatch(formerLeader, 1);
        cluster.scheduler.runForMs(10);
        cluster.publishImage();

        assertStoredValues(0L);
    }

    @Test
    void rejectedBatchOfAClientThatReusesSequencesIsNotStored() {
        formerLeader.clientsHaveUniqueSequences = false;
        electSuccessor();
        sendBatch(formerLeader, 1);

        assertStoredValues(0L);
    }

    @Test
    void rejectedBatchThatViolatesTheTopicsRulesIsNotStored() {
        formerLeader.batchesViolateTopicRules = true;
        electSuccessor();
        sendBatch(formerLeader, 1);

        assertStoredValues(0L);
    }

    private void electSuccessor(int... informedBrokerIds) {
        cluster.electLeader(2, List.of(1, 2, 3), informedBrokerIds);
    }

    private static AppendResult sendBatch(TestBroker broker, int sequence) {
        return broker.append(sequence, PRODUCER_ID, 0, sequence);
    }

    private void assertStoredValues(Long... expectedValues) {
        cluster.scheduler.runForMs(100);
        assertThat(successor.readCommitted()).containsExactly(expectedValues);
    }
}
